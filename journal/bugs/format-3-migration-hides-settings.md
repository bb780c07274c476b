# A follower of a migration from format 3 was shown few settings, and is still not shown its radius

**Found by** the review of [what a successor can hide](successor-hides-a-setting.md), and shown by an independent test of the fixes.

**How it showed.** A migrated run with a rate of 77.25 was listed as one that changes nothing.

**Cause.** Only the name, seed, length, organizer and task's name were compared.

**Fix.** The follower derives the task, optimizers, precision and rules from its own folder, as a migration does, and lists each difference.

**Cost.** A follower of an `hf` run writes the tokenizer's converted shards before it is asked. One that has yet to fetch the tokenizer cannot compare the shards.

**Open.** A migration measures the clipping radius afresh, and a follower does not measure it again. Nor does it derive the table of tensors or the arithmetic.

**Test.** In `tests/migration/test_migrate.py`, `test_a_follower_is_shown_what_a_migration_should_not_have_changed`, and the expected failure `test_a_follower_of_format_3_is_shown_a_radius_that_clips_nothing`.
