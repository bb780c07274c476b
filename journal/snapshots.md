# Joining from a snapshot

## The problem

A newcomer replayed every block, so no peer could prune one. The plan was in [The signed state](signed-state.md). This page has what was built, and where that differs.

Real newcomers joined a lone founder that kept an archive and went on training, with 500 floats on a busy machine. Each row has three joins, and those of the first two rows alternated.
The time is from the start of `join` until the peer took part. For a replay, `FAR_BLOCKS` was out of reach.

| Way | Blocks in the ledger | Seconds | Memory, MB |
|---|---|---|---|
| Replay | 3,283 to 5,190 | 24, 29, 40 | 147 to 179 |
| Snapshot | 3,106 to 5,017 | 2.2, 2.6, 2.1 | 85 to 87 |
| Snapshot | 20,231 to 20,854 | 2.2, 2.8, 2.4 | 84 to 85 |

## The rule

A base is proved once the blocks after it have more signers from a known roll than can be faulty, [with a margin](#more-signers-z3). `rules/state/trust` holds that rule, and `sync/snapshots` does the asking.
A peer sends its roll to three others. Each offers the latest base that this roll proves. One whose checkpoint has been pruned only gives a later roll, with which the peer asks again.

| Question | Planned | Built, and why |
|---|---|---|
| Whose signatures count | those on the base's child | those on up to 63 descendants together. A certificate may lack a third of the voters, and an early invitation knows only the founder |
| How long a roll counts | `expiry_days` | 30 days. The default expiry is 14, so a member that came back after two weeks would have been turned away |
| What an invitation names | a base and its roll | the last block as before, the last base's roll, and a date. Only the block tells two ledgers of the same members apart. The new fields come last, so an older release still reads the line |
| A state's age | since the peer got it | since its last vote or its invitation. Anybody can feed a peer true old blocks, and so make an old state look new |
| What is decoded first | nothing, until the seal matches | only the members. A forger makes the seal too, so a match means nothing until the signatures hold, and those need the keys |
| How a peer learns of pruning | not planned | from the answer to its request. A height in each status would have had to follow the host's pruning |
| Certificates before the base | not planned | checked by the seals. No digest covers them, and the peer will serve them |

## What the plan missed

- **A small roll.** Under seven members one signer proved a base, although a block takes a quorum. A lone owner's restored copy could thus have pulled a member off the ledger that held its saved steps.
  So the new state must keep the peer's own members, bans, first step and every member's last sign of life. A voter also asks for no state while a quorum is level with it.
- **An old disk.** A peer found out that it was a restored copy by meeting its own forgotten vote in a block, and a snapshot skips those blocks. It now reads the same from `seen` in the state.
- **A lost database.** Its peer would have had only its first invitation, and so needed its owner after 30 days. A running peer now writes the same facts to a file of its own (`node/bookmark`).
- **Copies of a key.** The search for the block where two ledgers part began at block 1. A pruned block now counts as common. A copy that is too far behind for that is shown its own vote in the latest block.
- **Pages in the way.** At first a newcomer went on replaying while it fetched the state. In two of three real joins it replayed about 1,000 blocks or more and took 8 s, and in the one that was traced the transfer timed out behind those pages.
  It now asks for no blocks during a transfer, until one has failed.

## Small rolls

[One liar among friends could forge a base](bugs/one-key-forges-a-snapshot.md). These cures were weighed, and only the last was built.

| Cure | Verdict |
|---|---|
| Always ask for a quorum of the known voters | Friends sleep, and one trains alone. Whoever left first would need a new invitation on most mornings |
| Take one signer only after a wait, if nobody objects | The liar wins whenever the others sleep, or it is the only relay |
| Keep every block that changes the voters | It grows with each night |
| Keep such a block until a later one has all its signers | Whoever would believe the first believes the second, so a path to the present voters always remains. A block also stays if an offered base lies between the two |

At first, voters whose keys the sleeper could not know counted as having signed. A liar that sat with one newcomer could then still forge. So the seal of a handover now names the keys.
A peer that jumps stores the handovers that it was shown, or it could not prove the night that it slept through to the next sleeper. Their signatures are all checked, so that a liar's cannot displace true ones.
In 80 random schedules of sleeping, joining and leaving among up to six members, all of 171 snapshots were taken, and no peer ended with over 12 handovers.

## More signers (Z3)

One more key than the faulty forged a base: about 18% of a roll, and three of seven. A review of the known bugs suggested asking for as many as the ledger has. The offered state cannot say how many that is, since a forger writes it, and can invent newcomers for every missing signer. So the number must follow from the known roll.
Every true certificate has twice the faulty and one, but newcomers are among them. In six simulated schedules, a member of eight slept while four to eight joined and two to six left. Asking for that whole number locked it out once. With one and a half times the faulty and one, it always came back.

That is now the rule: about 26% of a large roll, and four of seven. `test_one_key_more_than_the_faulty_forges_nothing` shows it.
It has costs. Peers keep a hop after less turnover, so their eight hops reach less far back, and the slack for a state between two bases fell from a quarter to a tenth. A peer of 0.3.0 may offer a base with too few signers. Whoever finds no proof needs a renewed invitation.

### Tried again in format 7

Asking for 2t + 1 signers would raise the price of a forgery from 26% to 35% of a roll. We simulated rolls of 7 to 14 in which one member slept, while 4 to 10 joined and 2 to 5 left for good. With today's number all seven schedules ended well. With 2t + 1, both schedules of seven members left a running peer behind the others' pruning for the 300 s that we waited. The five larger rolls were not affected.

A swarm at its floor of seats has certificates of exactly 2t + 1, so there one signer whom the sleeper does not know can spoil a proof. That is an ordinary event. A forgery needs the 15% and the keys of another 11% of the same roll, and the higher number would only move that to 20%. So the number stays.

## What remains

- A forgery takes about 26% of a roll's keys, or a third of those whom a small roll's handover seated, where a chain of blocks takes two-thirds of its voters. That is the price of skipping. An archive replays while anybody has the blocks.
- A peer that is not to be fooled by a liar that once was alone on the roll still needs [a late invitation](bugs/lost-disk-follows-a-past-only-voter.md).
- Two bases of one step stop a peer. A forger that has enough keys just picks another step, so this catches accidents.
- A copy of an only voter that has pruned all the heights which the others hold is not told that it is a copy. They refuse its state, and report the fork.
- A false offer shows only after its download, so [its size is limited](bugs/false-snapshot-shows-late.md) at first. That liar's offers then go last. A size in the seal would not help, since a forger makes the seal.
- If everybody whom a peer of a larger roll knows leaves before a base lists their heirs, no hop exists. The peer asks for a renewed invitation.

## Tests

`tests/protocol/test_trust.py` has the rule with real keys, and shows that a made-up key does pass once its proof of possession goes unchecked. `tests/faults/test_snapshots.py` has simulated liars, crashes and old disks,
and `tests/cli/test_joining_late.py` real peers. The simulator's checker compares every snapshot that an honest peer takes with the true block.
Seeded fault schedules with pruning after six blocks found [one bug](bugs/damage-before-a-snapshot.md).
