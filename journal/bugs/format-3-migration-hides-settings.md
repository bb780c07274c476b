# A follower of a migration from format 3 was shown few settings

**Found by** the review of [what a successor can hide](successor-hides-a-setting.md), and shown by an independent test of the fixes.

**How it showed.** A migrated run with a rate of 77.25 was listed as one that changes nothing.

**Cause.** Only the name, seed, length, organizer and task's name were compared.

**Fix.** The follower derives the task, optimizers, precision and rules from its own folder, as a migration does, and lists each difference.

**Cost.** A follower of an `hf` run writes the tokenizer's converted shards before it is asked. One that has yet to fetch the tokenizer cannot compare the shards.

**The radius.** A migration measures it afresh, with the table of tensors and the arithmetic, and a follower took those from the successor. It now measures them on its own last model, which costs it as much time as a migration. One that lacks the data or the model is told the radius, and that it cannot measure it.

**Test.** In `tests/migration/test_migrate.py`, `test_a_follower_is_shown_what_a_migration_should_not_have_changed`, and `test_a_follower_of_format_3_is_shown_a_radius_that_clips_nothing`.
