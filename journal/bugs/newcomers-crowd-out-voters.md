# Quick newcomers crowded the voters out of steps

**Found by** simulated schedules of faults with 200 unused invitations, in two of 35.

**How it showed.** The only voter's gradient was in none of 200 steps. Three members without a vote, who may all be hostile, supplied every input.

**Cause.** A wait for inputs or tiles counts from when half of them are there. That is safe only while most senders are honest.

**Fix.** Where at least half of the places have no vote, a voter's part is awaited for one and a half times as long as the waiting peer's own gradient takes. The crowd's checks take longer than that anyway.
With 18 hostile members beside six voters under `all` of `journal/voteless_steering.py`, the honest work used went from 66% to 99.8% over 400 steps. The shift was 0.020 and 0.017, each ± 0.005.

A voter that begins a step late can still miss it: each of two missed about one step in six beside newcomers twenty times as quick.

**Test.** `test_quick_newcomers_do_not_crowd_out_the_voters` in `tests/protocol/test_sign_up.py`.
