# A volunteer that first lacked a task's file could then train with any version of it

**Found by** a review of [the fix for a task's own caches](own-cache-ends-a-peer.md). A script read its class weights from a file, if that was there. A volunteer without it failed the test of its machine, and then added a version with another weight for a rare class.
It took part, and the two honest peers accused each other within 25 steps, in a new run and in a migrated one. Without its `lacked-files.json` it was turned away.

**Cause.** The first build had noted that it did without the file, although its test then showed that it could not.

**Fix.** A failed test deletes those notes.

A second review found that a note lasted for ever. A real peer added the founder's version, trained, and then started again with an edited one. A build that finds the founder's version now drops the note, and so does one of a successor that no longer names the file. The notes are also replaced whole, since a write to a full disk emptied them.

**A second fix** replaced those notes, since a machine that passed its test without the file could still add any version. A peer now notes when its task is built or evaluated (`tasks/custom/times.py`), and only a file that dates from then is the task's own. `test_another_version_is_refused` shows that. An edit during such a call still passes, and so does one that is older than the last 256 calls when a build first reads it.

**Tests.** tests/cli/test_late_settings.py, tests/tasks/test_task_times.py, and `test_a_file_without_which_the_machine_failed_its_test_must_still_be_the_founders` in tests/cli/test_caches_on_disk.py.
