# On slow uplinks, a calm swarm gave up its exchange or asked for blobs again and again

**Found by** independent tests of stalls (U3) and of slow slices (U4), on real peers.

**How it showed.** 14 peers on 0.4 Mbit/s gave up five or six exchanges in 260 s, where a step's bytes take 65 s. 20 peers of whom few train, on 0.25 Mbit/s, had no step after 600 s in one try. On lines that the kernel shapes, they had two blocks in 421 s.

**Causes.**
1. Timers went by a guess that ignored the lines, or by earlier steps, and measured times were cut down to those. So tiles closed while inputs still travelled, and late slices counted as a failed step.
2. A request that had timed out was never withdrawn, so every source that was asked sent its copy. The slices of a replaced proposal were fetched until the step committed.
3. The gauge saw a queue only on links that carry over 0.65 Mbit/s each. So a slow line was never paced, all its blobs came last, and votes waited ten seconds behind them.
4. A newcomer allowed 20 s for a run file of up to 16 MB.

**Fix.**
1. A peer times each blob while it travels (`protocol/line_speed`). A wait for bytes ends no sooner than those bytes can have come, by what is known when it would end (`Scope.allow`). After a step on fallen lines, the times of earlier steps are dropped.
2. Once a slow blob has come, its other sources get a `Lack`, and drop their copies. A proposal that my own slices confirm ends the fetches for its rivals.
3. The gauge also reads quiet links, samples for longer on a slow line, and drains the kernel's backlog. A distant link begins with small pieces.
4. A newcomer waits on while a run file comes at 2 KB/s or more, but no longer than the largest would take.

**Liars.** Nobody's own progress earns it time. The figure is that of the quickest quarter of the sources that a peer has asked or that owe it work. It rises to their median only if the peer's own uplink is as slow.
Under twelve slow and withholding attacks at 1 Mbit/s, no simulated step took four times its bytes.

An independent test of this fix found that two liars could still set the figure beside a small model. A real link brings blobs of up to 32 KiB in one piece, which cannot be timed, so the liars' slow messages were the only ones that counted. The simulator times every blob, and had hidden that.
Among 14 real peers of whom few train, two that began a large message and never ended it allowed 2 steps in 60 s. Timed sources must now outnumber those whose blobs came in one piece, and the same attack allowed 39 steps. `test_liars_lengthen_nobodys_patience_where_honest_blobs_are_too_small_to_time` shows it.

| Real peers | Before | After |
|---|---|---|
| 14 on 0.4 Mbit/s | one step in 260 s | two in 163 s, and none given up |
| 20 on 0.25 Mbit/s, a step's bytes take 133 s | none in 602 s; 268 s | 157 s, and 1.05 times those bytes |
| 20 on kernel-shaped lines, rates untold, bytes of 83 s | none in 421 s | 154 s, and 1.02 times those bytes |

Each figure after the fix is one run. New runs send twice the bytes for a float, so the last two rows have half the floats that they had before.

**What failed.** With the first two parts alone, the kernel-shaped lines had no step in 198 s. With a gauge that found the rate but left the backlog, a message still waited up to 17 s.
A first version forgot that relays carry others' blobs, and did not believe a peer's own uplink before a source had been timed. Behind NAT it gave up three to six exchanges after a fall.

**Cost.** Until a step has been timed on its lines, a leader or relay that withholds is waited for about as long as a step's bytes take. With stalling leaders at 10 Mbit/s, a first step took a third longer.
Where all train and uplinks range from 0.2 to 20 Mbit/s, the slow are waited for longer: four simulated steps took 1.5, 3.2 and 0.6 times as long as before, by the draw.
That lasts. Slow owners used to miss the first exchange and lose their tiles to the quickest. They now deliver and keep them, and the ledger's speeds differ too little to move them: in one draw, steps still took 60 to 100 s after 40 steps, against about 30 s with the measured speeds switched off.
Receivers that read slowly can now talk a peer's gauge down to 4 KB/s while it sends to nobody else, and it then needs some seconds to recover.
A fall takes a second or two to show, so it can still cost an exchange, or two behind NAT. Copies that wait at a relay are not withdrawn, so there the first step after a fall took up to three times as long as later ones.
Peers of 0.3.0 ignore withdrawals. The gauge works only on Linux. A peer that catches up still asks another source for a late page of blocks, which was not measured on slow lines.

**Tests.** tests/faults/test_slow_lines.py has uplinks of 0.1 to 100 Mbit/s, told and untold, falls, NAT and the attacks. `test_the_rate_of_a_real_uplink_is_found_although_no_link_of_it_is_busy` is in tests/node/test_gauge.py, and tests/node/test_slow_run_file.py has the newcomer.
