# A watcher and its public page showed "training" during a pause

**Found by** looking at the pages of a real swarm in a browser.

**How it showed.** With three of seven members frozen for a second time, a watcher said "training" for 148 s. One that started
during a pause, or before enough members had joined, said so throughout. Its speed then read an eighth of the true one.

**Cause.** A stall was a wait of three times the slowest recent step, and an earlier pause counted as a step. With no timed step,
no wait was a stall. Only members logged why a run was waiting.

**Fix.** The usual step is the median. Three missed ticks of the ledger are a stall however slow the steps are. A watcher reads
the cause of a wait from the ledger, and says "starting" until it has seen the run move.

**Test.** `test_an_earlier_pause_neither_hides_the_next_nor_slows_the_pace` and the tests after it in `tests/monitoring/test_true_figures.py`.
