# One passing error can stop a peer's model for good (RV6)

**Found by** an independent review of the protocol, which raised one error in each of 322 methods of a simulated voter. After two of them the peer neither went on nor exited.

**Cause.** `Replica._apply_held` marks the replica as busy before it builds the job. If an error such as `MemoryError` comes in between, the peer survives it, but no job exists whose end would clear the mark. The mark also silences the replica's complaint.

**Open.** Such an error should end the peer, or leave the replica free. The strict expected failure is `test_one_error_while_a_step_is_queued_does_not_stop_the_model_for_good` in tests/faults/test_passing_errors.py.
