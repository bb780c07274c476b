# Members who come and go within a minute take the quorum with them

**Found by** shortened [days and nights](../nights.md#short-days), on d67d8f43 (Z25), and again by an independent test of stalls (U2).

**How it showed.** Blocks stopped although enough members were awake, and came again at about the same hour of the next day. Days of 30 minutes were enough for that.

**Cause.** Only a quorum of the old voters can seat new ones, so a lost quorum lasts until the same members are back. Only notices hurried the beats. The silent kept their seats for two minutes, and those who had woken waited for the step.

**Fix.** Beats also hurry for the silent, for a committee that has lost half, and to seat those who have woken. Six hurried beats after a tick free a silent seat.

That was not enough. The table shows where the quorum was still lost, and `benchmarks/turnover.py` then showed four more causes. There 15 of 100 members keep their seats and never vote, and a third of the others sleep.

1. The hurry began when half of the spare votes were known to be gone. Of 21 spare votes 15 were hostile, so the quorum went first, 100 to 130 s into the day, in two runs of two.
2. An eviction waited for a tick, which came with the next block, up to 40 s after the last. And if that block held a vote of the dead in its parent's certificate, it took another tick.
3. A layout that was ready, but had the dead in it, held up both the evictions and the next layout.
4. Voters without a link to the dead refused the early beats. With the hostile silent, a few refusals cost the round.

**Second fix.** Beats hurry once a quarter of the *honest* spare votes are gone, or fewer if members wait for seats. Attackers can bring that about, so this hurry undoes no work: it makes interludes until a layout is ready, and the step's block seats that.
It ends an exchange only once most of the honest spare votes are gone, counting only hostile votes that no recent certificate holds, and within the budget of three handovers and a respite. Leavers stay up to 30 s for it. A tick that an eviction needs comes at once, after one block that takes the old votes.
Evictions go on beside a ready layout, and a voter grants an early interlude if it cannot know of every death. All this is policy: it changes only when valid blocks are proposed and accepted.

**Cost.** More blocks, and more layouts. While members come and go, a step of 20 s among 100 takes 23 to 30 s, and longer if it is regrouped. Attackers can cause the interludes in every step, and a few regroupings by falling silent.

| Swarm | Lost the quorum when |
|---|---|
| 60 simulated, a day of 30 minutes, steps of 52 s | five of 30 voters died in 25 s, after five others had gone |
| 100 real, a day of 10 minutes, 8 under `last-moment` | 11 of about 50 went in 30 s |
| 300 simulated, a day of 30 minutes, 24 under `last-moment` | 26 of 151 went in three minutes. A layout took eight steps, and the hurry began just as the honest ceased to be a quorum |
| 14 real, two of which stall | five died in 80 s, in one try of two |
| 17 real, 12 of them awake | one froze as another woke, five times at 7 s apart |

**Failed attempts.** To hurry at a quarter of all spare votes saved none of three runs of the last row. To hurry for each member that wakes saved one, and would let a liar cause hurries.
To discount voters that show themselves only by entries (fd27792e) changed nothing among the 300. Most likely a late sign of life still reaches the same height's block.
To poll all voters as soon as one is found dead saved seven of eight simulated runs at 7 s, against six, and none at 5 s.
To count leavers against the honest spare votes where steps take only a few round trips made steps of 4 s take 16. To let every hurried beat wait for such steps kept leavers longer and ended more exchanges.
To end exchanges for hostile votes that were still coming [starved the steps](hurried-beats-starve-steps.md) again: that case on real peers had 5 steps and a gap of 103 s. It now has 13 and 24 s, against 11 and 21 s before the second fix, in one run each.
That mend took one vote for proof that a voter votes, but a withholder signs the blocks that it leads. Our test of 28 simulated peers lost its quorum again, so it now takes two of the last twelve certificates. Eight seeds then held. A withholder that votes that often still passes for a voter.

**In format 7** a silent voter first kept its seat for six ticks. Among 17 real peers, of which two withheld their votes, one death every 20 s then stopped the ledger after 78 s, before any seat had been freed.
Silent members now lose their seats after one tick, once they hold over a quarter of the honest spare votes. `test_blocks_go_on_while_over_a_third_die_in_turn_beside_attackers_who_withhold_their_votes` shows it.

**Open.** The window is shorter, but it cannot be closed. Once a third of the seated are silent, the others cannot tell sleep from a partition, so to replace them could fork the run.
A dead link shows after 10 s, and a silent voter keeps its seat for up to two ticks. So the run still pauses if its spare votes go within about half a minute, less those of attackers who withhold theirs.
In format 6, the table's last row, simulated with six seeds and two lengths of step, held in 11 of 12 runs at 10 s, 9 at 7 s and 7 at 5 s. A draft without the earlier tick held in 8, 7 and 1. Those figures are from before the last small changes.
On real peers and busy cores that row (U2) still lost the quorum in two runs of two. In the one whose log was read, those who had woken were entered only at 19 s, and the quorum went at 21.
`init` counts how many are awake, but not how quickly they change.

**Tests.** In `tests/faults/test_nights.py`: `test_steps_go_on_while_members_go_beside_attackers_who_withhold_their_votes`
and `test_blocks_go_on_while_a_third_of_the_voters_is_silently_relieved_in_a_minute`, which failed with one death in 10 s and is expected to fail with one a second.
