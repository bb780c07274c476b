# The only voter can vouch for an old disk of its own, and train a second ledger

**Found by** independent tests of recovery, of the operator's tools, of the volunteer's client and of a record of peers under load, and by a review of the known bugs. Each time saved steps got a second hash under the same id, and `verify` passed both ledgers.

| Way in | Ids |
|---|---|
| A backup is restored in place, or as a disk image | K1, V4, P1 |
| A recognised copy catches up to a night when it was alone | V1, R1 |
| A start after a lost ledger is cut short, and forgets the loss | A1, V3 |
| One bit of SQLite's log flips | K3 |
| The key is put back after a refused `join` | V9, N2 |
| `init --from` and `--undo` bless a copy | P14 |

**Cause.** A ledger counted as whole unless something in the folder said otherwise, and the only voter needed no other witness. The earlier fix noted the change time of the key, which each of these left alone or renewed.

**Fix.** `node/marks.py` replaces that, and turns the default round. Each vote is marked beside the database, under a checksum of the run and the key, and again in `/dev/shm`, before it leaves.
A folder without the inner mark, or behind either mark, is lost. One without the outer mark is unproven. So is one that meets its own vote in a block that it has no record of, which catches a copy that ran on another machine.
Neither kind is its own witness, and both sit out two heights behind a fence. That closes K2 for every rollback within one boot, for every damaged log, and for an old copy's second vote at the current height.
`--moved` no longer changes a file. It holds only for the ledger that the peer started with, and only after members have had 5 s to show a later block.

**A wrong guess.** At first an unproven disk needed as many other witnesses as a lost one. Five of seven voters then never resumed after a reboot. From seven members on, the faulty voters that are allowed for include an old disk, so an unproven voter now needs one witness fewer there.

**Cost.** One more sync for each vote. A peer that is the only voter needs `--moved` once after each reboot, in each new container, and after a migration. After a reboot, other voters sit out up to two heights.

**Moving a folder (Z1).** `swarmgrad retire` makes a stopped folder unproven, as a reboot does. An owner runs it before copying, and a service that starts the original later then waits.
It is not automatic. Retiring at each clean stop would need `--moved` after each Ctrl-C, and a file's time of access shows a backup as well as a move.

**Asking the invited.** A review of the known bugs proposed that a folder which has printed invitations should ask whether anybody has joined. It knows no address of theirs, but they dial its own. So an only voter with unused invitations or absent members now [gives them time to call](../copies-and-reboots.md): 3 s if its marks are sound, and with `--moved` as long as a redial can take. A member who is awake then shows it the later blocks (`test_the_only_voter_hears_whom_it_has_invited_before_it_trains_alone_again`).
It does not help if those members sleep or do not dial it in that time, or if only the copy printed their invitations.

**Limit.** While a run has only one voter, that voter can begin a second ledger if its folder is copied without `retire`, or if its virtual machine is restored with its memory. To see why no rule can prevent this, suppose that the only voter stops after block h, and compare two histories.

| History | What happens while it is stopped | What it should do at its next start |
|---|---|---|
| A | Its folder is copied to a backup, which nobody runs | Go on from h, as after any crash |
| B | Its folder is copied to another machine, where the copy saves later steps and then stops | Not go on from h |

The first machine has the same disk, memory and clock in both histories, and no peer answers it. So any rule does the same in both, and is wrong in one.
A rule that always waits for the owner would end resuming after a crash. Owners would then put `--moved` into every script, where it guards nothing. A rule that refuses every copy of a folder that was not retired would prevent B, but also every recovery from a dead machine's backup.

**Two seats.** This argument holds only for a single voter. With two, the copy needs the other voter's signature, and that voter then refuses a second ledger. Format 6 let a run shrink to one voter when the others took a break. Format 7 keeps two seats while the run has two members, so the limit is left only to a run with one member, and to copies from that time. The price is that a pair pauses while one of them is away. Once two such ledgers meet, [the fork is reported](rival-ledger-unnoticed.md).

An unproven disk still counts as a witness for others ([the rest of K2](old-disks-as-witnesses.md)), since a swarm in which all have rebooted looks the same as one in which all disks went back.

**Tests.** tests/node/test_marks.py, tests/faults/test_old_disks.py and tests/cli/test_restores.py, which has the retired folder. tests/cli/test_one_ledger.py puts real peers through a seeded mix of these faults, and each of its three seeds fails on dad6e3a.

`test_a_folder_whose_copy_has_gone_on_elsewhere_begins_no_second_ledger` in tests/cli/test_restores.py shows the two seats with real peers. For a copy from the time of a single member, `test_the_only_voter_does_not_fork_a_run_that_its_copy_took_further` in `tests/faults/test_copied_folders.py` is expected to fail.
