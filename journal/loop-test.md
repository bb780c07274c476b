# Testing a script against its own loop

## The problem

A swarm trains with the objects that a script hands over, and never saw its loop. Three rounds of fixes had added
detectors that guessed at it: probes of the scheduler, counts of a sampler's rows, trials with thawed weights, and NaN in
old memory. Eight bugs stayed open. Two of them had a sound twin that hands over the very same objects, so no detector
could ever settle them. Ten scripts whose loop did more than the task were all founded, and trained another model.

## What we chose

The script keeps its loop after a `yield`. Founding runs that loop in a second process, for a few batches of each epoch,
and compares each step with the task. [The manual](../docs/scripts.md#the-test-against-your-loop) has the limits. The task
gets the loop's weights at each step, so errors cannot grow. The steps go through a pipe, so the memory does not grow either.

Where that test is blind, the interface is narrower: only PyTorch's samplers, no `set_epoch` on a data set, an emptied
optimizer, and weights that are also written to their first memory.

| Question | Choice | What lost, and why |
|---|---|---|
| A script without a loop | It is held against the usual loop that its arguments describe | Testing nothing would have let through what the deleted probes refused: a reentrant checkpoint behind frozen layers, a float64 buffer, or an `eval()` that `train()` does not undo |
| A loop after `return`, as the old manual had it | The function is compiled again with a `yield` there | Refusing it would break sound scripts, and ignoring it would miss the very scripts that the test is for |
| Accumulation | An argument, `accumulate`, which a refusal names | Reading it from the loop would not serve a script without one, and the run's length is needed before the loop runs |
| A gradient that differs in exact arithmetic | Founding tries float64 and then plain arithmetic, and only the last refuses | A refusal at once would turn away a frozen encoder that is right in float64. A refusal now takes up to three foundings: 58 s where a success took 23 s |
| How often the scheduler is stepped | Its calls are counted | In 60 steps, a long schedule moves the rate by far less than the limit of 5% |
| The owner's files | The usual ways to save do nothing outside a scratch folder. Python's audit hook and Linux's Landlock refuse the rest | The audit hook alone does not see native writers. Refusing every write would end most loops after one epoch |

`script_schedule.py` stays, for scripts without a loop only. Nothing else can tell that such a script meant its scheduler
to be stepped once an epoch.

## Twenty scripts that it was not tuned on

[sound_scripts.py](sound_scripts.py) has twenty sound scripts, which a model wrote before the test first ran. They include
early stopping, mixed precision, BERT and a Llama with LoRA that both accumulate, a loop that counts steps, a packed GRU,
sparse embeddings, experts, `torch.compile`, TensorBoard and a `DistributedSampler`.

**In the first run, 19 were founded and one was wrongly refused.** In the contrastive script, a single learnt number moved
9% otherwise than in the loop. `OneCycleLR` varies the momentum, the run records that to 0.1%, and the error adds up in the
optimizer's state. It shows where the number turns round. The comparison now uses the loop's own momentum whenever the
recorded one is within its tolerance. After that all 20 were founded, so that second result is no longer an untuned one.

A later check for [weights that the optimizer skips](bugs/momentum-moves-idle-weights.md) rightly refused the script `experts`. It now calls `zero_grad(set_to_none=False)`, and is founded again. So are the other nineteen, unchanged.

Sixteen are exact, and the other four are not for reasons that have nothing to do with this test. The test reached every epoch, except where the
loop stopped early by itself, in epoch 68 of 200. A whole `init` took 25 to 120 s on a machine with more work than cores.
We did not time the test by itself.

## The prototype's scripts

The design came from a prototype with 47 scripts, so these are no independent test. We ran each through `init` with the
first version of the test.

| Scripts | Result |
|---|---|
| 21 sound ones | 20 were founded, one of them with `accumulate`. The one with its own sampler was refused |
| 9 for the open bugs | 4 were refused. 1 follows its view, 1 went to float64 and 2 to plain arithmetic. The one that reads its rate late was founded, and such a batch raises when it comes |
| 7 that the detectors refused | 6 were refused, and the one with a view was founded |
| 10 whose loop does more | 9 were refused. The rate that is cut at step 300 was missed |

## Wrong guesses

- We gave the loop an epoch's last, short group of batches. A loop that drops that group then seemed to accumulate six
  batches instead of four. Loops differ there, so they now get only whole groups, and that short step is not compared.
- We stopped the process when the last epoch's batches ran out. A loop that stopped early then went on to the code after
  it, which might upload the model. Nor could we see that a loop had more epochs than its task. A trace function now ends
  the process when the script passes its last loop.
- The usual loop first took the schedule's first eight steps from the script's first weights. That would miss a scheduler
  with late side effects, and a fault behind a layer of zeros, which the old probes caught. It now spans the schedule, and
  moves such weights off zero.
- A run that continues another keeps that run's fixed buffers, so its task rightly differed from a fresh loop. The loop now
  gets those buffers too.

## Scripts that were written to break it

A second model then wrote 16 sound scripts and 18 whose loop does more, or does it in an odd way. Nine of the 18 were
founded although they would have trained otherwise. One more, which keeps a moving average beside its model, was founded
and trains the same model. A sound script was refused because TensorBoard names its file in bytes, and an odd one
because it gives its optimizer a closure. Both are now founded. A loop over `itertools.cycle(loader)` stays refused, since it
repeats its first epoch's batches.

| The loop | Why the comparison missed it | What we did |
|---|---|---|
| steps a `ReduceLROnPlateau` or a `StepLR` that the task lacks, or clips at a length that the task lacks | None of them had an effect within 60 steps | The calls themselves are refused, in `loop_calls.py` |
| changes to a new optimizer in a later epoch, in two scripts | Only the first optimizer's steps were reported, so the test just covered fewer epochs | A step of any other optimizer on the model is refused |
| skips some batches | Only the batches that it trained on were compared | Training after a skipped batch of the same pass is refused |
| has `range(3)` where the task has ten epochs | That looked like early stopping | The trace function notes whether the loop ran out of its `range` or left it |
| replaces its checkpoint with `os.replace`, and cuts the rate in epoch 3 | The refused write ended the test in epoch 1 | Copying, renaming and removing now do nothing outside the scratch folder, as saving already did |
| moves its weights by hand from epoch 3 on, which we tried afterwards | Only the optimizer's steps were reported | A loop that goes on with more batches than one step takes is refused |
| leaves each epoch after 30 batches | The test gives it fewer than that | Nothing. It would have to run a whole epoch |

A lone peer then trained 15 of the sound scripts. For 14, its held-out loss was at most 0.02 above that of the script run
alone, and at most 0.07 below. The other one stops early and loads its best checkpoint, for a loss of 0.43. The swarm went
through all 12 epochs and ended at 0.55, so the manual now says that it does not stop early.

## Dealing the rows

A script's batches were drawn with replacement. The ledger deals only a dataset's batches, and a gradient's seed names
the batch but not the ledger's epoch. We considered three ways, and built the last.

| Way | Verdict |
|---|---|
| One batch of the ledger for each batch of an epoch | Each epoch would be a pass, but with the same batches every time. `drop_last` would drop the same rows for good, and batch normalization would always see the same neighbours |
| Working out the epoch from the step | The number of batches in a step varies with the number of peers |
| One batch of the ledger for each batch of every epoch | The run uses exactly the batches that the script would. The ledger's order mixes the epochs, so rows have counted equally often only at the end of its pass |

Each of those batches holds only eight bytes that mark the script's files, since the task needs just its number. A sampler
that draws with replacement gets no dataset, and draws each batch anew. A ledger that dealt a script's numbers in order
would make each epoch a pass of its own, without any change to the task.

## What it could not see

[A later change](loop-source.md) tightened the limits, and closed most of these gaps.

- What the loop begins to do after the compared steps, such as a rate that is cut at step 300, and what only rare rows do.
- A loop that fails or stops after its first step is accepted for what was compared. `init` says where it stopped, and why.
- Without Landlock, a native library can still write outside the scratch folder. The loop may use the network.
