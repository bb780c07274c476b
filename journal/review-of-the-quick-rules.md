# A second reading of the rules that made format 7 quick

A reader who wrote none of them went through the rules that changed after b2faf387. "Read" means that no test was written for the point.
[The changed tests](changed-tests.md#after-the-switch-to-format-7) have their own verdicts.

## Faults

All three are fixed, and each has a test that failed before.

| Fault | What it needed | What it did |
|---|---|---|
| [A second certificate](bugs/second-certificate-spoils-slices.md) | a faulty chip and an attacker in a crew with a member to spare | Healthy members signed a wrong slice, and took each other for forgers |
| [A leader picked its successors](bugs/leader-picks-its-successors.md) | a hostile leader during a call, and a crew with members to spare | Its allies made every block of a closing |
| [A prepared step kept its old rates](bugs/prepared-step-keeps-old-rates.md) | an amendment between two tries that give the same slices | One member had a wrong model |

[A leader could also spoil a ban's evidence](bugs/leader-spoils-a-bans-evidence.md). The independent check found that first.

## What held

**The ring's odds.** A call's members are fixed in the block that opens its try, and honest members sign for a try only after that block, also when they work ahead. The prices of all certificates add up to at most 1.
All calls spend less than their odds, and the hashed rings' share is kept back from those. So the total stays under 0.1%. This was read. A signature has only one form: points outside the group, and a coordinate with the prime added, were tried and refused.

**Signatures checked together.** Junk beside keys that cancel was refused, and true signatures whose sum is zero were accepted. A leader checks each entry as it arrives, so one liar cannot spoil the sum of its block. A remembered sum proves no single signature.

**Working ahead.** A guessed job is signed only if the ledger's step, the job's name, the columns and the model's hash all match. A slice that arrives before its certificate is stored only under the certified root. This was read.

**The plan of a split crew** is fixed early only once every member has signed a root, so no honest share is lost. The attacker has the same veto as by silence, and now risks a conviction for it. This was read.

**Misses and leaders.** A closing counts all the demoted as honest. That is right if they are demoted without regard to the order. Attackers know the order, and can give a miss to a mate who stands between two allies, but they get one too. This was read, and not measured.
Allies who lead a whole closing by chance can give everybody a miss. It is then forgiven as common, and so is one earlier miss of each attacker in the crews.

**Leavers.** An heir reports a step only once its block and its aggregate are saved, and a pack is never written over. An aggregate is taken from memory only after its write has returned. No way to lose a saved step was found by reading.

## Six bits

They are acceptable if the loss stays within 0.5%, and steering under 0.001 of a batch's deviation in a step.

**The loss** is shown for small models of `text` under AdamW. With width 128 the mean was 0.13% ± 0.25%, and one of four seeds was over the limit. `hf` was not measured, so it now keeps 8 bits.

**Steering** had been put at 0.0005, from the gain of an attacker who vetoes at every chance. But one who has few vetoes saves them for its best chances. `python journal/veto_gains.py` adds up what each veto gains, which leaves out the noise of the other steps.

| Members | Steps | Share of chances taken | Vetoes | Gain of each | Shift in a step | After step 128 |
|--:|--:|--:|--:|--:|--:|--:|
| 20 | 640 | 3% | 13 | 0.048 | 0.00097 | 0.00084 |
| 20 | 640 | 3% | 14 | 0.040 | 0.00087 | 0.00085 |
| 20 | 640 | 5% | 12 | 0.052 | 0.00098 | 0.00081 |
| 40 | 384 | 5% | 11 | 0.033 | 0.00094 | 0.00060 |
| 40 | 512 | 10% | 19 | 0.018 | 0.00065 | 0.00046 |

So the bound held in all five runs, but with no margin. After step 128 these attackers used only 40% to 85% of the vetoes that the bench allows. With all of them at the same gain, the first row would be 0.0011.
A veto also rounds the slices afresh, so the reader expected the shift to grow with the swarm. The runs with 40 members do not show that. No larger swarm was measured, although the benchmarks have 100 members and more.

## Not reviewed

The links, the pacemaker, the waits for failing batches, and the native arithmetic were not read.
