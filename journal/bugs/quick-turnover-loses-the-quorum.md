# Members who come and go within a minute take the quorum with them

**Found by** shortened [days and nights](../nights.md#short-days), on d67d8f43 (Z25), and again by an independent test of stalls (U2).

**How it showed.** Blocks stopped although enough members were awake, and came again at about the same hour of the next day. Days of 30 minutes were enough for that.

**Cause.** Only a quorum of the old voters can seat new ones, so a lost quorum lasts until the same members are back. Only notices hurried the beats. The silent kept their seats for two minutes, and those who had woken waited for the step.

**Fix.** Beats also hurry for the silent, for a committee that has lost half, and to seat those who have woken. Six hurried beats after a tick free a silent seat.

**Open.** A dead link shows only after 10 s, and members without one learn of a death from the ledger, after up to a minute. Each dead or stalling leader adds 4 s to a beat, and a voter that has just started sits out its first rounds.
So the run still pauses if its spare votes go within about a minute and a half. Attackers who keep their seats but withhold their votes use up some of those, unseen.

| Swarm | Lost the quorum when |
|---|---|
| 60 simulated, a day of 30 minutes, steps of 52 s | five of 30 voters died in 25 s, after five others had gone |
| 100 real, a day of 10 minutes, 8 under `last-moment` | 11 of about 50 went in 30 s |
| 300 simulated, a day of 30 minutes, 24 under `last-moment` | 26 of 151 went in three minutes. A layout took eight steps, and the hurry began just as the honest ceased to be a quorum |
| 14 real, two of which stall | five died in 80 s, in one try of two |
| 17 real, 12 of them awake | one froze as another woke, five times at 7 s apart |

The hurry begins only when half of the spare votes are known to be lost. In the last row that was at 17 s, and the quorum went at 21 s. The hurry can also end while the dead hold seats, and an eviction first waits for a tick.
Hurrying at a quarter saved none of three such runs. Hurrying for each member that wakes saved one, and would let a liar cause hurries.

To hurry at a quarter of the spare votes would help, but the hostile alone hold that many. It might be free just after a step, while gradients are computed. That was not tried.
To discount voters that show themselves only by entries (fd27792e) changed nothing among the 300, and was dropped. Most likely a late sign of life still reaches the same height's block.
To poll all voters as soon as one is found dead saved seven of eight simulated runs at 7 s, against six, and none at 5 s. It was dropped too.
`init` counts how many are awake, but not how quickly they change.

**Test.** `test_blocks_go_on_while_a_third_of_the_voters_is_silently_relieved_in_a_minute` in `tests/faults/test_nights.py` passes with one death in 15 s, and is expected to fail with one in 10 s.
