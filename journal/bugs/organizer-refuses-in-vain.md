# The organizer's `amend --refuse` reported success and did nothing

**Found by** an independent test of the operator's tools.

**How it showed.** The command said that the peer would take a break, and exited with 0. The amendment took effect, and that peer trained on under it.

**Cause.** The command saved an answer for anybody, but the organizer's peer always agrees.

**Fix.** The command refuses the organizer, and names `--withdraw`.

**Cost.** None.

**Test.** `test_the_organizer_cannot_refuse_since_its_peer_always_agrees` in `tests/cli/test_amend.py`.
