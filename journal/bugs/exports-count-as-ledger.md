# Exports in a peer's folder made it delete its history and stop

**Found by** an independent test of the clients.

**How it showed.** After 360 MB of exports into its folder, an only member with a limit of 450 MB pruned its old steps, and then took a break for good because "the ledger has outgrown its disk limit".

**Cause.** Four places counted every file at the top of the folder as the ledger's.

**Fix.** One function counts the peer's own files by their names.

**Test.** `test_an_owners_files_in_the_folder_cost_no_history_and_force_no_break` in `tests/node/test_limits.py`.
