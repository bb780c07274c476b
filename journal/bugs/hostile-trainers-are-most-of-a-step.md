# Where few train, attackers can supply most of a step's inputs

**Found by** the promise checker's verdict `contributors`, on 14 real peers under faults, two of them hostile.

**Open.** Where everybody trains, a slice needs more than twice as many inputs as there are attackers. Where few train it needs over a third of the trainers, which is two of three to five.
Of 600 steps, attackers supplied half of the inputs in 38, and two of three in 12. By the rule they could supply all. Without faults, 3 simulated attackers among 20 supplied half in 2 of 150 steps.

Each of those inputs was its batches' true gradient, and each slice kept to the radius. But the clipping no longer has an honest majority to centre on, so [a choice among true values](trainers-rounding-is-a-choice.md) weighs more in such a step.
A cure needs more trainers than twice the hostile, which small swarms cannot have together with full lines.

**Test.** `test_most_inputs_of_each_step_are_honest` in `tests/faults/test_few_train.py` is expected to fail.
