# An interrupted `invite` left invitations that nobody had

**Found by** an independent test of the fix for [sign-ups that take an invitation's place](key-takes-the-room-of-invitations.md). An organizer with a sign-up key ran `invite --count 30` in a paused run, and pressed Ctrl-C while it waited for a block. No line was printed, but the ledger later expected 30 more members, so the next newcomer neither voted nor trained.

**Cause.** The invitations were taken back only when the wait ran out.

**Fix.** They are taken back after any error or Ctrl-C. A command that is killed still leaves them, and `--withdraw-unused` ends them. The error now also says that the organizer's peer must not be on a break, since such a peer tells the ledger nothing.

**Test.** `test_an_interrupted_wait_for_a_block_leaves_no_unprinted_invitation` in tests/cli/test_sign_up.py.
