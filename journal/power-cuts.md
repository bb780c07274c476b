# Power cuts

Why did a large swarm need minutes for its first step after a general reboot?

## The problem

After a power cut of 1,000 real peers of 0.5.0, with the attackers silent, the first step came after 114 s, or after 227 s if 15% of the honest stayed away. One first block took nine rounds. We traced 120 simulated members, and found four causes.

1. **Everybody polled everybody three times.** The first poll shows where the voters stand. The [fence](recovery.md#when-to-vote) took a second one, and a third at the next height.
2. **Polls of the dead held up those of the living.** A peer has 64 polls under way. While under a third had been answered, each counted as lost only after 8 s. That is the usual state just after the start, and again once mostly the dead are left.
3. **Most polls went through silent relays,** and each repeat then took some 25 messages.
4. **Some voters waited out rounds in which nobody could vote.** They left a round early only if most of their links were in doubt too, and silent attackers were most of those links.

## What was built

- **A rebooted voter closes the round that is on its disk,** and says so in its first answer. The fence needs witnesses whose locks are final, and a promise to vote no more in a round is as good as having left it. The promise outlasts a crash, since the disk stays unproven at that height. It needs a new message, so it begins with revision 2. A mesh does without it, as its polls are quick.
- **At the next height a voter sits out only the first round.** Enough witnesses have said that they had not reached that height, so it had no certificate, and a past life can have cast only a first prevote there.
- **A poll is lost after twice the time that answers take.** A peer also polls back whoever polls it, by the same relay, and prefers relays that have brought it answers.
- **A voter would leave any round that it sits out.** That has an effect only if a quorum does.

`LOSSES=1 FENCED CLOSING` in tests/model/agreement.pml is safe in 4.1 million states, with four voters, one liar and three rounds. Without the closing, asking once forks (`ASK_ONCE`). The model has one height, so the second rule rests on the argument alone.

## What each change gains

These are the seconds from the restart to the first step, among 120 simulated members with 18 silent attackers. Each row adds to the one above, and has two seeds.

| | All come back | 15% stay away | Messages with a poll |
|---|---|---|--:|
| With the changes for [hostile leaders](hostile-leaders.md) | 34, 26 | 34, 45 | 200,000 to 250,000 |
| Closed rounds, the next height, and proven relays | 18, 16 | 33, 36 | 40,000 to 43,000 |
| Lost polls, and polling back | 14, 14 | 34, 34 | 44,000 to 52,000 |
| Leaving idle rounds | 15, 14 | 22, 31 | 44,000 to 52,000 |

Sixty real peers on four cores took 14 s against 27 s, in one run each. One thousand took 38 s, and 47 s with 15% away, in one run. Both sizes committed their first two blocks in rounds 2 and 1, which is the least that these rules allow.

## Wrong guesses and rejected options

- We first added a field to `Status`. Every field of a record is always encoded, so older releases would have refused every status. A test of revision 1 showed that, and the promise became a message of its own.
- A mutant of the model that takes any closed round for the fence's own is not caught within three rounds, nor in a narrowed search of four. So the model does not show that this comparison is needed.
- Polling a random sample would end the square law, but would make the rule only probably right.

## What stands in the way

The first poll still takes a signed answer for every pair of voters. After it come three idle rounds, and the deadline and closing of a try whose crews have lost members.
With 15% away, the routes are too narrow until the ledger has noticed, so each block needs late votes and takes 3 to 5 s.
