# A lost disk follows the ledger of a liar that once was the only voter

The founder, one liar of seven, went back to a height at which it was the only voter. A simulated member that had lost its disk heard it first, was cleared by a block of that ledger, and resumed at step 6 with over 60 saved.
When the honest members could dial it from its start, they won the race in both tries. Nobody can dial a member behind NAT.

The other five rejected that ledger and went on, and nobody was banned. But the member had voted in 32 of its blocks. After it had started afresh on the true ledger, the liar showed it one of them, and it stopped, as any copied key does.
So each such victim costs the run a voter until it takes a new key.

It resumed even with an invitation that named a later block, since only the request for a seat waited for that block. Now a lost disk takes no part before it, with or without `--moved`, and says so.

`invite --renew` used to keep the first invitation's block, so only the organizer could give a later one. Now any member can.
A peer in a swarm of seven or more also keeps a late block's digest in its `bookmark`, so one that loses only its database waits for that block.

**A lost folder.** Its member usually comes back with its first invitation, whose block and roll are both from the liar's time alone.
The honest members' answers are no cure: the second ledger need not list them, or can evict them. To stop at the sight of a rival ledger would let the same liar stop every newcomer.
So `join` refuses a key without a folder. It draws a code, and takes only a line that a member has made for that code (`tests/cli/test_early_invitations.py`, and on real peers in `tests/cli/test_nat.py`).
At first a line that claimed a roll of seven passed, although its writer chooses that claim, and so did any run on loopback (Z2). Now every lost folder needs the code, unless the run file allows for no hostile member. That costs each owner one message to a member, and scripts a step.
A folder that has its run file, but neither its ledger nor its bookmark, needs the code too. A bookmark from a roll of under seven names no block, so it is deleted once the roll has grown. A ledger that is lost before the next checkpoint then costs its owner that message.
A peer that has followed the wrong ledger is [warned](rival-ledger-unnoticed.md) once it meets the other.

The first rule took any line of the last hour. That left the hour open, and the founder could postdate its invitation.
The real peers also showed that the advised line, from `invite --renew` without an invitation, had never worked for an invited member. `join` asked it for a pass, and then the peer refused itself by a block from before it had joined. Now only a ledger that has reached the line's block can refuse a peer.

**An emptied ledger.** An independent test of that fix found that a folder without a bookmark was not asked if its ledger's file remained, but was empty or garbled. Only the file's existence was checked.
Now such a folder tries the rescue on a temporary copy, and needs the code if that finds no block (`test_so_does_one_whose_ledger_cannot_be_read`). To ask at any damage would have shut out a lone founder whose blocks can be saved.

**An early backup.** A review of the known bugs proposed that every unproven folder whose ledger ends with one voter should need the code. That would also stop each newcomer that reboots while it waits for a seat. So `join` asks only if the folder [is a copy](../copies-and-reboots.md) or is behind its outer mark, and that voter is another member. The folder then counts as lost, and takes no part before the line's block.
`test_a_members_backup_from_the_founders_time_alone_needs_a_coded_line` in tests/cli/test_restores.py shows both sides.

**Limit.** A founder who was the only voter at the block that an invitation names can show that invitation's holder a second ledger. It can fill that ledger with as many members as the true one has, all of its own making.
The newcomer has the same folder and hears the same bytes whichever ledger is the true one, so [no rule of its own can choose](past-voters-sign-another-ledger.md). If it refused every ledger that follows from a single voter, no run could get its second member.
For the same reason a lost folder must trust whoever answers its code. An early disk image, or a ledger of which only early blocks can be rescued, looks like the folder of a member who has slept since.

This follows from letting a founder train alone and invite people later. A run whose id were fixed only once all its first voters are known would not have this limit. But its founder could not invite anybody before that, and could still give a newcomer the id of another run. A newcomer must trust its inviter for the run's id in any design.

Test: `test_a_liar_that_once_was_the_only_voter_does_not_make_a_lost_disk_resume`. Its case without a new invitation is a strict expected failure, since format 7 has the same limit.
