# `retire` said "Retired", and the only voter still went on (Z1)

**Found by** an independent test of the fixes to forks and trust.

**How it showed.** The only peer of a local swarm was retired at step 194, and `swarmgrad local` then trained it to step 317. A folder also resumed after a `retire` that had been given another `/dev/shm` than its peer, as sudo or a second container would give it. With a copy elsewhere, each is a fork.

**Cause.** `retire` changed only the outer marks that it could see, and finding none counted as success.

**Fix.** It also leaves an empty file beside each ledger in the folder. That ledger is unproven until its peer has resumed by other voters or `--moved`. The outer mark is still changed, in case a backup from just before is restored.

**Cost.** The launcher no longer vouches for a retired local peer.

**Test.** `test_a_folder_is_retired_from_another_account_or_container_too` in `tests/cli/test_restores.py`.
