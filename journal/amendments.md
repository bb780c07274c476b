# Amendments and upgrades

## The problem

An organizer who wanted another rate founded a successor while two members ran on. They were never told, and passed its first step within seconds. It worked once all three had stopped and pasted a line.
Nobody could pause or end a run. At a new release, four members who migrated one by one got four runs, and every announced invitation died.

## Settings by step

[The design](signed-state.md#5-amendments) was changed in five places. None of the rivals was built.

| Question | Built | The design, and why not |
|---|---|---|
| Where settings live | A view's `run` has the state's changes applied, and `run.at(step)` goes back | Moving the fields out of `Run` would have touched about 70 lines, and most of them want the present value. Only replays, jurors and the loader ask for another step |
| When | Two steps after a quorum has agreed, or at a chosen step | Two checkpoints ahead is 64 steps, over half of a projected run of 110 rounds. With steps of 20 ms it is a second, in which no owner can answer. Consent is the guard, and notice only keeps a change off gradients that are under way |
| Consent | An entry that names the amendment's digest | A field of `Presence`, which the ledger takes once a height and whose every field describes a seat |
| A pause or an end | Needs a quorum like any other | Without consent, `--ask` would not bind the organizer |
| Odds | By the founded length | By the length at the step: each extension would spend nine tenths of the run's odds anew |

The founded length keeps the sum bounded, because each doubling of a run gets half of what is left. That costs checkers. These are the leads at the last step, by calculation:

| Members | 1,000 steps | Founded with 10,000 | Lengthened to that | Founded with 100,000 | Lengthened to that |
|---|---|---|---|---|---|
| 100 | 9 | 10 | 11 | 10 | 12 |
| 1,000 | 12 | 13 | 16 | 15 | 18 |

Spreading half of the reserve evenly over the new length would win back about half of that, and was not built.

**Changes are stored as bytes.** The state hashes them at each block without walking a schedule's points. A change must be in the usual encoding: one with whole numbers for floats grew past its field's limit when it was stored, and the state could then not have been decoded.
A dataset's shards are bounded too, since one shard of 2^22 batches puts 16 MB in each hand, and a script's unpacked size follows from its shards and not from the organizer's word. Reading the rules as a hostile organizer found all three.

**New data** builds the task anew, and a peer holds one build. A juror of an earlier step builds the old one again. Machines are still tested on the first data, since new references would be the organizer's word where the first are part of the run's id.
A peer consents only once it has fetched one random batch. That stops data which nobody serves, but not an organizer who serves some and leaves. Such an organizer could as well end the run.

**Not amendable:** `max_invitations`, on which volunteers rely, and `few_train`, which changes who checks and what each uploads.

## Pauses

A pause makes no blocks. With beats, a week's pause would add 30,000 blocks that no checkpoint prunes, and would run the clock on which members expire. The price is that silent seats are not freed meanwhile.

The draw for the next step is known all through a pause, and the organizer chooses when it ends. It could wait until the honest checkers of an ally are asleep. So a pause ends with a new draw.

Two thirds of 1,800 volunteers will never type a command. So one member's request is enough once the organizer's peer has not answered it for an hour. A hostile member can thus end the pause of an organizer who is offline, which only lets training go on.

## Measured

One run each, on a busy machine.

| | |
|---|---|
| From proposal to effect, simulated, 7, 40 and 250 peers | 4, 3 and 4 steps. A consent takes 130 bytes, and a block 128 of them |
| New text for DistilGPT2, two real peers | the command took 18 s. The first step on it took 2.2 s, and the others 0.6 s |
| Seven real peers, 14 amendments of which 7 of data and 3 with a pause, 35 kills just after them, 2 restores, and a newcomer from a snapshot | all took effect. All eight ended at step 1,386 with one model, verified and exported it, and nobody was accused. A command took 1.4 to 4 s |
| `schedules.py --amendments`, seeds 340 to 539 | none failed. An amendment took effect in 115, and new rules in 22 |

Five seeds had failed on earlier code: 47, 69, 253, 302 and 349. In the four that were looked at, few trained, and a member that had been silent twice sat out 128 steps, which is longer than a schedule waits. All five pass since the changes to that mode.

## Revisions of the rules

A quorum and `tolerated` more, as designed, is 18 of 20 voters, and the 17 honest could never upgrade. A quorum and f more is 17, and leaves an honest quorum even if the hostile have lied.
Near the floor of seats even that is more than the honest have, so all but f do. There the hostile can bring the rules in early and pause the run until more have installed them. That seemed better than letting them forbid a fix for good.

No step is fixed ahead. The count must hold at two bases in a row, so a member who goes back to the old release, or new voters, call it off.

`test_rolling_upgrade.py` gives seven real peers a copy of the package with another field in the state and another divisor for each slice. They are killed or stopped in turn while the run trains.
An old release may be unable to read a later state at all, so each `Status` names its revision too, and a peer that waits says what most of its links claim.

### From 0.5.0 to revision 2

An independent test founded real swarms with 0.5.0, and upgraded one member at a time while they trained, by Ctrl-C and SIGKILL in turn. Members were slowed at random so that they missed deadlines. Each swarm also had one liar of the lab, which never upgraded. The optimizer was AdamW with clipping, decay and a moving average, and many steps were short. After the change one member was killed, and another lost its ledger and packs.

| Honest members | Liar | Run | Steps | Blocks |
|---|---|---|---|---|
| 7 | `two-roots`, banned early | by steps | 85 | 205 |
| 7 | `veto` | by epochs | 87 | 214 |
| 10 | `veto` | rounds | 101 | 265 |
| 10 | `veto` | rounds, after the fix below | 114 | 274 |

Every swarm went over. Each step had one hash in all logs, the liar's too, each height had one block, and `verify` passed. In the swarms of ten, one honest member was down during the change and came back with 0.5.0. It stopped and named the revision, and caught up once it was upgraded.

Rounds had slowed down after the change, which proved to be [a bug](bugs/rounds-stall-on-a-guessed-divisor.md).

## Migrating at `join`

Members who stopped at one step already got one run. But members who stop one by one with Ctrl-C never do: in one trial they left at steps 87, 118, 157 and 212.

Founding is safe for a member with a seat in its last block. Its successor needs a quorum of those voters, all stopped at that step. A leaver has no seat, and three leavers could otherwise go on from a step that the fourth has long passed.
Following is safe once more members than can be hostile name the same run. Following the organizer would reach more, but it is not trusted with the model.

Real peers of each of the three releases were killed in turn and started again with `join` alone, and each four ended in one run that trained on. In a trial of format 5 one had founded its own at step 86, and went over to step 107 by itself.
After Ctrl-C in turn, all four also got one run, but its only voter waited for `--moved`, as it does after any migration.

## Invitations

A link's first bytes prove that the caller knows the run's id, so an old line reached nobody. Accepting the old id would link the successor to peers that are still in the old run. So newcomers call under an alias of it, and get a line with a new anchor.
Only the organizer's answer counts, since any contact could invent a successor. A signature that others could pass on would work while it is down, and was not built.

The used and withdrawn keys go in the successor's run file, 32 bytes each, and followers check them. Unused ones first counted on the roll only once one of them came, so that no successor would wait for people who may never join. [That failed both ways](bugs/successor-forgot-the-invited.md).
Grants of format 3 name no count, so they lapse.
