# A peer that ends with an error may log no reason

**Found by** an independent test of the volunteer's client (N16).

**How it showed.** With its port in use, `status` said only `stopped`.

**Cause.** Only a crash logs `failed`.

**Open.** No fix has been tried.

**Test.** `test_a_peer_whose_port_is_taken_logs_why_it_failed` in `tests/cli/test_volunteers_limits.py` is expected to fail.
