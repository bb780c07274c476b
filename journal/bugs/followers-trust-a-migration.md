# Whoever follows a migration must trust the steps that it never saw

**Found by** the project's own records (K56), in [migration.md](../migration.md).

**How it showed.** By reading.

**Cause.** Nobody serves the blocks of an earlier run.

**What was worse,** as an independent test of the operator's tools also found. A follower was told only the step. The run that it followed could have another task, other rules, another organizer and more members, and since the folder then held that run, `join` did not ask about its code.

**Fix.** `migrate --follow` and `join` show what the run changes and whether its model could be checked, and ask, as they do for any successor. The reader of format 4 checks each committee's majority in an audit certificate.

**Catching up (Z46).** Members who have migrated now serve the old run's blocks and slices. Unless enough of them vouch for one successor, `join` fetches what its old folder lacks, checks each certificate by that format's rules, and stores it there (`node/migration/last_blocks`). It then founds the successor itself, so the sender's run file counts for nothing.
`test_a_voter_that_died_in_its_vote_takes_one_members_certified_step` shows it for formats 3 to 5, with false blocks and slices. The first version failed on real peers: after a crash, the open reader made SQLite's log read-only.

**What remained.** `migrate --follow`, and `join` with a migration's line, fetch no old blocks. They say that they cannot check the model, and ask. So does a folder that has already founded an earlier successor. The reader of format 3 checks only the quorum of an audit certificate.
Fetching the old blocks there too was not tried. `test_a_follower_that_is_behind_takes_no_false_model` in `tests/migration/test_migrate.py` was a strict expected failure.

**Root fix.** [A successor now claims nothing](../successors-claim-nothing.md), and the automatic migration is deleted. A follower that cannot check the model is refused, with its own step and the new run's, unless its owner adds `--trust-founder`.

**Test.** `test_a_follower_that_is_behind_takes_no_false_model` and `test_a_follower_is_shown_what_a_migration_should_not_have_changed` in `tests/migration/test_migrate.py`.
