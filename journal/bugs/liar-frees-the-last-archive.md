# One liar let the only archive leave

**Found by** an independent test of the changes to leaving.

**How it showed.** In a run of eight real peers, one member answered each request for steps with "I hold them all". The only archive's `leave` exited with 0 in both of two runs, and no other honest folder could export step 3. Without the lie it exited with 2.

**Cause.** Shards and the last step needed the word of more members than may be hostile, but an archive's old steps needed only one.

**Fix.** `outweigh_liars` is the rule for shards and for old steps. A proof of possession would not do instead, since a liar can fetch a step from the leaver, prove that it has it, and delete it.

**Cost.** From seven members on, an archive's `leave` fails until two other archives hold its steps, or the organizer's does. The member is off the roll all the same, and its owner can still decide that nobody wants them.

**Test.** `test_no_lone_member_that_could_be_a_liar_frees_an_archive` in `tests/faults/test_debts.py`.
