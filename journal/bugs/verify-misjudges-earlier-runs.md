# `verify` missed lost steps of earlier runs and a swapped model, and blamed a sound folder (OP5, OP6, OP9)

Found by an independent test of the operator's tools.

**Cause.** The event log says which steps a peer must hold, and it stays behind when a run moves to `earlier/`. So checking the whole folder demanded no step of that run, and checking the run alone demanded every step. An unmigrated folder was never compared with its log. Nothing compared a successor with its source.

**Fix.** A run that is left gets a list of its packs, and `verify` demands those that were not pruned since. `join --repair` writes the list anew. An unmigrated folder must reach the last step that its peer took. Each successor is compared with the kept run's model, optimizer, members and bans, by the check that a follower makes. `verify` says so if it could not. A run that release 0.5.0 has left has no list, so no step of it is demanded.

**Test.** `tests/cli/test_earlier_runs.py`, and `test_verify_fails_an_unmigrated_folder_that_has_lost_its_last_steps` in `tests/migration/test_earlier_steps.py`.
