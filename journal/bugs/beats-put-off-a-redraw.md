# Beats put off the redraw of a step that cannot succeed

**Found by** a seeded test, after another change had altered its draws.

**How it showed.** Five of seven members had restarted behind NAT, and the other two were dead, so a committee had no majority. In 4 of 24 seeds, three steps took over 90 s.

**Cause.** Only a third round may redraw, and each beat begins the rounds again. In a bare quorum no round ends without its leader's vote, and that leader's beat came before its own timeout.

**Fix.** Once a step has failed twice, a leader whose wait runs out without slices resigns at once, whatever its round. One of the 24 seeds still takes over 90 s. Nobody there has had a link to the dead, and [only timeouts lead to each redraw](turnover-slows-steps.md).

**Cost.** None that we saw.

**Failed attempts.** To count a wait that a beat has cut short as a failure mended one seed, and added nothing to this fix. To go by the voters whom the ledger has not shown came too late.

**Test.** `test_beats_do_not_keep_a_bare_quorum_from_its_redraw` in `tests/faults/test_starved_steps.py`. The remaining seed is expected to fail.
