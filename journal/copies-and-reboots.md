# Telling a restored quorum from one that has rebooted

Three of four voters must go on after a power cut, although the fourth stays down. Three that were restored from backups must not. The earlier argument was that both cases look the same. That holds only for disk images, and only while nobody with later steps is awake.

## What was tried

| Rule | Result |
|---|---|
| An unproven quorum waits for every voter, or for `--moved` | Not built. It stops the three after a power cut, and one silent liar would stop every run after a general reboot |
| It waits for a fixed 2 s, as before | An awake voter behind NAT redials only every 30 s after a long pause. The restored quorum forked in 5 of 6 simulated runs with pauses of 5 and 20 minutes |
| It waits for as long as a redial can take: 3 s and 6% of its own absence, at most 33 s | Kept. None of those runs forks, and a short crash costs little |
| The same beyond a mesh | Dropped. A grid of 50 made its first block after 5.6 s in place of 2.7, although all were up. Such swarms always lack somebody |
| The same for an only voter whose marks are sound | Dropped for a fixed 3 s. Each morning's start would stand still for half a minute, and the test of damaged files met that as a pause |
| A mark whose change time is later than its write time is a copy | Not built. `chown` and a switch of runs have that effect too, and plain `cp` has not |
| A mark whose inode is not the noted one is a copy | Kept. It survives renames and changes of owner, and old folders have no note, so they behave as before |

## The rule

A copy is still a witness for others, but goes only by voters that have resumed, or by its owner's word. So a few copies come back unaided, and a quorum of them does not. Only an owner can make an honest folder a copy, so liars cannot cause this wait. They can cause the other, which is bounded.

A copy of a retired folder did not count at first, and [that was a mistake](bugs/old-disks-as-witnesses.md).

## Costs

- After a general reboot with a member absent or an invitation unused, the first block comes up to 33 s later.
- An only voter that has invited people waits 3 s at each start, and up to 33 s with `--moved`.
- If most voters move at once, or have file systems whose inodes change at a reboot, their owners need `--moved`.

## What it misses

A disk image keeps the inode. A file system may hand out the same number again, which [its generation shows](bugs/restored-files-reuse-inodes.md), unless the file system reports none.
