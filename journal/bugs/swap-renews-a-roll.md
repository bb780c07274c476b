# A successor without a step made an old roll look new

**Found by** reading, in an independent test of the operator's tools.

**How it showed.** After `init --from`, and again after `init --undo`, a roll whose last news was 31 days old counted as new. It could then have proved [a successor](old-roll-proves-a-successor.md) or a snapshot. A test showed the wrong age, and no forgery was staged.

**Cause.** A roll is at most as old as the run file, and a swap wrote the earlier run's file anew. The check also read the successor's file and mark.

**Fix.** The kept file has its old date, or its invitation's if that is earlier. The check reads the file and the mark of the run that it is about.

**Cost.** A watcher has no votes to date its roll by. If it joined over 30 days ago and the successor has replaced its bookmark, a snapshot after an undo needs a renewed line.

**Test.** `test_a_successor_without_a_step_does_not_change_the_age_of_a_roll` in `tests/cli/test_successor_proofs.py`.

**Since then,** [a successor claims nothing](../successors-claim-nothing.md), and this mechanism has been deleted with its tests.
