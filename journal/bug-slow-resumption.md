# Training resumes slowly after faults

**Found by** the project's own records (K40), in [recovery.md](recovery.md).

**How it showed.** The longest step after a loss of all power took 20 to 99 s.

**Cause.** Timeouts stay long, and a restarted peer guesses the time of a step.

**Open.** It still shows in the simulator, but takes a second fault. After a loss of all power alone, the first step of 7 or 12 peers took 0.2 to 5.1 s, where steps took 0.15 to 1 s.
If the next two leaders of seven peers lose power just after a general restart, two steps of 0.15 s take 10.2 to 12 s with each of eight seeds. That is about as long as their dead links stay open. Without the restart the same takes 1.3 to 5.3 s.
Real processes were not measured again.

No fix has been tried. The likely one is to save the measured pace with the ledger, and to begin with that in place of the guess of 3 s.

**Test.** `test_peers_that_have_just_restarted_soon_pass_over_two_leaders_without_power` in `tests/faults/test_delays.py` is expected to fail. It allows 6 s.
