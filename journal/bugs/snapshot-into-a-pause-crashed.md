# A snapshot into a pause ended `join` at every start

**Found by** an independent test of a recorded load.

**How it showed.** The organizer paused at a checkpoint's step. Each peer that came by a snapshot ended with a `TypeError`, before it had saved it. One was needed for a quorum, so the members could not end the pause.

**Cause.** A snapshot does not show when an amendment took effect, and `join` formatted the missing step. Any error in showing an event ended the peer.

**Fix.** The sentence takes its step from the ledger. No other reader uses the step of that event, or of `lapsed`. An error in the narration, in TensorBoard's log or in the exporter is now told once, and the peer goes on.

**Cost.** None.

**Test.** Both in tests/cli/test_narrating.py.
