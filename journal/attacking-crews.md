# Attackers for crews

How do the lab's attackers work in format 7, and what did they find?

## The design

An attacker is still the honest peer with hooks ([hostile-peers.md](hostile-peers.md)). Three things changed.

- **Allies need no channel to collude.** A job is public and deterministic, so a lie that depends only on the job gives every ally the same root. A false slice is a fixed string of bytes, which allies can sign for every column without its inputs.
- **Nearly every hook is in the peer,** and only `gradient` needs the engine. So the same attacks run in the simulator on sizes alone, where a lie is just another root.
- **Attackers hide their own evidence.** They show a lie to their mates, but not to the leader unless it has enough signers. The first draft of the rules had been tested only with liars who submitted their own tallies.

The attacks took about 3,600 lines before, and take about half as many now.

**Records compute inputs again.** The rival was to have each crew archive its inputs, as owners archived tiles. That would have needed a new kind of pack and a write in each step, only for the lab. A job's root shows whether the repeated bytes are the signed ones. The price is that a false update which has counted can be seen to be false, but not read.

## What they found

| Fault | How it showed | Fix |
|---|---|---|
| No wrong update was ever convicted in a crew without slack | `sign-flip` among 14: no conviction in 15 steps. The ledger saw one root, so it held no trial | After the deadline, mates also send the leader the rival roots that they hold |
| Liars spoiled each other's trials, and were benched before they were convicted | See the next table | Whoever lost a dispute sits out the next try, and every crew may hold a trial, not only half |
| A forged certificate that came early was logged as the peer's own mistake | `fuzz` | Early messages are replayed through the usual path |
| Voters waited out a round whose leader had proposed an invalid block | `forger` among 27 made 28.2 batches a second, and `cry-wolf` 51.3, against a calm 60.1 | They leave such a round at once: 35.5 and 54.7 |

These are the liars convicted after 8 simulated steps of `sign-flip`, and the batches a second. Each cell is one seed.

| Members | Liars | Half of the crews hold trials | All do, without the suspects |
|---|---|---|---|
| 20 | 3 | 3 and 12.7; 2 and 10.8 | 3 and 13.0; 3 and 12.8 |
| 54 | 8 | 3 and 16.7 | 8 and 19.2 |
| 100 | 15 | 8 and 26.4 | 15 and 34.1 |

The two parts of that change were not measured apart. We had expected a try full of trials to cost goodput. It gained some, since the liars stop breaking crews a step sooner.

## Bans need the liar's help

A ban follows only a false share from within a notice, and no crew holds a member on notice. Such a share gains its signer nothing, so a careful liar is never banned. It loses its crews for good at its third conviction instead.
The built-in liars sign that share by default, so that the rule is exercised and a user can watch a ban. `patient = true` is the stronger attack, and planting uses it.

A wrong update in a run's last step gets no trial, since no try follows. It does not count either.

## What attackers still cost

[More figures](more-figures.md#under-attack) has the rates on real peers. The lasting costs are those that earn no miss: withholding slices, signing after the deadline, and wasting a turn as leader.

One cure for the last was weighed and not built. Members with misses could lead last, which would keep `lurk` from leading after its first try. But attackers can give misses to honest mates, so they could thin out the order until enough allies lead in a row to close a try alone.

Among 60 simulated peers on home links with NAT, `lurk` cost a tenth: 7.1 batches a second against 7.9. The relays set the pace there.

## Steering

[More figures](more-figures.md#steering) has the figures. The reference is a run with steps of the same sizes that takes the batches in their order, since chance alone moves each step of an unpaired run by 0.2.

We had expected the job's seed to end the choice among rounding errors. It does so only within one step. A batch that returns has another job, and so another error.
The gradients here have a few values 32 times as large as the rest, which makes their rounding coarser than that of even values.
