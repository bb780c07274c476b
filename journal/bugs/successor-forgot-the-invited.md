# A successor seated those who were waiting, or never began

**Found by** reading, and shown on the ledger's rules. In no release did invitations outlive their run.

**How it showed.** A run had one voter, and the first three of 200 invited were waiting for votes. In its successor those three went on the roll at once, although all of them may be hostile.
If a fourth came before the successor's first step, that step waited for 103 voters.

**Cause.** The earlier invitations counted only once one of them was used, and then as those of a new run do.

**Fix.** They count from the start. The first step of a successor that inherits steps and invitations waits only for `min_peers` and `planned_peers`.

**Cost.** Spare invitations keep a successor's newcomers from voting, as they did before it, and their 14 days begin again. A sign-up key's day still ends with its run.

**Test.** `test_a_successor_seats_nobody_who_was_waiting_for_the_other_invited` and `test_an_old_invitation_does_not_hold_up_a_successors_first_step`.
