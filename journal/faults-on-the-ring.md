# The old faults, against the new peer

Format 7 had run only with faked arithmetic and a disk that knew no damage. The fault tests of format 6 hold years of
found bugs. What happens when the new peer meets them?

## One simulator

The simulator now runs the real engine and the real storage jobs on short vectors. With `floats`, it runs on sizes
alone: the model is a hash, and all blobs of one size share their bytes. Both modes use the same jobs for the ledger.

We deleted the model of processor time. It was fitted to the jobs of format 6, and nobody had measured those of format 7.

The checker changed with the step. It no longer follows who repeated which gradient. It demands an honest signer for
every update and every slice, that no batch counts twice or is lost, that nobody vouches for a step before it is on
disk, and that no sound machine is convicted. `tests/lab/test_simulator.py` breaks each of these rules, to show that
the schedules notice.

## What failed, and the cures

| What the old tests showed | Cure | What else we considered |
|---|---|---|
| One of four voters crashed, and another left politely. The dead one still counted as heard, so the seats went to three, and the run stopped | A leaver keeps its seat until a quorum of the new list has signed something since its notice. Those silent for one tick are dropped if that frees it | To hold back the whole list until everybody had answered the latest notice. Two members who leave in turn could then freeze the seats for good |
| In a slow step, a leave took four ticks. A shutdown kills a peer after 10 s | A leader proposes half a second after the last block while seats change | Eight quick blocks after each tick. The closings of failed tries used them up. One second for half a second made one leave take 13.4 s |
| Leavers went at once if the run could not spare them, a second before their relief came | Such a leaver stays for 4 s, and for up to 45 s while members are coming back | |
| On slow lines, a leaver took two missed ticks for a pause, and went in the middle of its handover | It goes early only if too few voters answer | |
| A lost disk kept its seat while it loaded its model. It could vouch for no step, so one leave stopped the run | A member whose model has been far behind for a tick says that it is away | |
| Such a member blocked every step while its model was only a few steps behind, since the ledger then got no further ahead | Once a try has failed, two steps behind count as far | |
| It had given up its seat, and then leavers needed it for a quorum | It takes a seat again if those who stay lack a quorum of the fewest seats | To take one whenever the present voters lack a quorum. It then kept seats that the others could have done without |
| A member that had been silent for a tick could be given a seat | It keeps a seat for up to six ticks, but gets none | |
| After a general restart, every height lost its first round. The others proposed one long tick again and again, which the restarted could not vouch for | A leader tries a long tick only until a block has done without it | |
| Voters that sit out a round after a reboot were waited for | A round that too many sit out ends at once | To make such a block due at once. That saved 0.2 s of 11 |
| A leader that hung cost a timeout at each of its turns until it lost its seat | It is passed over until it is heard again | |
| A corrupted model stopped a pair for good, since nobody could outvote it | After three setbacks without a published hash, each peer computes its model again | |
| A member that restarted never trained again. It stated 65 ms where the others had stated 63 | The pace is the longest time that keeps nine tenths of the best rate | |
| After one conviction, a member computed twice for ever. It stated the time of one computation, and so missed every deadline | It states twice the time, and only for as long again as its notice lasted | |
| A restarted member timed a batch after its job, which held up the next step | Its job gives it a time | |
| A lone founder outran a newcomer on a narrow line | It [rests](outrun.md) as in format 6. A peer also no longer asks its only source twice while that is still sending | |

Archives, full disks, the wait at the end of a run, and leaving for good had not been wired in at all.

## Random schedules

About 300 schedules of `benchmarks/schedules.py` broke no promise of safety, but two did not recover. Both causes were mended.
These ran afterwards, and none failed:

| Kind | Schedules | Median time to heal | Longest |
|---|---|---|---|
| usual, with both of those seeds | 133 | 8.6 s | 79 s |
| rounds | 139 | 8.1 s | 362 s |
| slow | 60 | 68 s | 396 s |
| amendments | 20 | 12 s | 66 s |
| large: 40 to 87 peers, and one each of 161 and 300 | 9 | 4.2 s | 16 s |

The two largest had only 20 and 16 blocks, so they show little.

## What is worse than in format 6

- A calm step has two blocks. With 0.15 s of delay it takes 11 round trips, where it took under 8.
- Twenty members with 0.3 s of delay, of whom 16 are behind NAT and cannot punch, need 26 s for a step. When all 16 left
  and came back within a minute, no step was made in that minute.
- A member that hangs costs its crew a deadline and a closing, as well as one round.
- A pair pauses whenever one of them is away. If the last two leave one after the other, the one that left first must
  come back, even if others are awake.
- A newcomer can complete a census just after members have crashed. The seats then go to the dead, and the run pauses
  until they return. The window is up to two ticks.
- A newcomer [does not train](bugs/spare-invitations-idle-newcomers.md) until a census has counted it.
- Steps that suddenly take a thousand times as long fail several tries before the members have stated their new time.

## Wrong guesses

- We expected the recovery of lost and old disks to need new rules, since seats are now fixed two blocks ahead. It
  needed none.
- We expected the simulator to have a slow spot. It has none: a peer handles about 150 events in a step, and no part takes
  more than a fifth of the time. So tests that wait for ticks use slow gradients.
