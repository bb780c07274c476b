# Successors and migration in format 7

A successor [claims nothing](successors-claim-nothing.md), and a migration is a successor of an old folder. Format 7 had no first state for either. The rules are now in `protocol/rules/inheritance.py`.

## One record for every source

Format 6 inherited every field of its state that a list did not exclude, as a dictionary that each rule had to distrust. `Origin` now has a typed field for each thing that is kept. A source of any format gives one, and a follower compares the founder's with the one that its own folder gives. Formats 4, 5 and 6 share one class, and `verify` and `export` read an unmigrated folder through it too. Format 3 still needs a founding, since its run file has no table of tensors.

## The place in the data

Formats 4 to 6 dealt whole shards along a stride, and each member drew from a hand. Format 7 shuffles all batches of an epoch. So no position in the new order means the same as the old place.

| Option | Result |
|---|---|
| Go on at the position that equals the number of used batches | Half way through an epoch, a quarter of the data would come twice in it and a quarter never. Not built |
| Walk the new order, and skip what was used | It is exact, but the last thousandth of an epoch costs a thousand shuffles for each batch, and positions no longer count batches. Not built |
| **List the rest of the epoch, and give it that epoch's last positions** | It is exact. The run file holds a bit for each shard and four bytes for each batch in a hand, and the order needs 25 more lines |

The list is not compressed, so members with different compressors still get one id. The stored runs show that the rest of the epoch has exactly the batches that the release's own state had left. Format 6 stored that state only [now and then](reading-format-6.md), so up to 31 steps' batches still count twice, and `migrate` names the steps. In a live run that was paused at step 91, the pause's blocks had brought the stored state up to date, and none was dealt again.

## Too few members for the bound

A source may have counted invitations that nobody used, and have lost members since. Its successor then has fewer members than the floor of seats. A new run gives all its founders a seat and allows for no liar until the floor is filled. A successor's founders are strangers, and the hostile may be a third of them, so they could fork the blocks that admit the others.

In that case only the organizer has a seat, as in a run with one founder, and no step begins. That trusts nobody new, since the organizer could fill the roll with liars anyway. Only the organizer can end the wait in any case, by inviting or by withdrawing. Sixty drawn origins check that no try opens under the floor, and that no member off the roll gets a seat.

A successor that has steps behind it waits only for the floor of its inherited census. So it needs neither the lowered `min_peers` and `planned_peers` of format 6, nor its search for the fewest places that keep the bound.

## Who sits first

We first seated those who were present at the source's last block. In a live migration of four members, who had paused and then stopped one by one, that left the last two to stop as the only voters, and the run needed both. Every migration to format 7 takes such a common stop. So the voters of the last step now sit too, which also makes members agree on the id more often.

All founders count as heard at the first block. So whoever has no seat begins as away, or a newcomer that had died would be counted and seated at once.

## The size of a step

A migrated run ends by its steps and keeps its rates, so it keeps one batch for each member on the roll. The last step's own count would be wrong, since members leave during the last steps. Rounds keep their number too, although a new run would give each crew only one.

## Not done

- `node/succession` did not shrink to the 600 lines that were planned. The swap and the list of changes are half of it, and neither depended on the old step.
- A migration has one first radius for the whole vector, from the last step's columns. The old formats had none for each piece.
