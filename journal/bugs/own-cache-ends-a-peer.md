# A script's own cache ended its peer at the first break

**Found by** [an independent test](../review-of-data-fixes.md) of [the comparison of files](configuration-files-unchecked.md).

**How it showed.** A script saved an index with its own paths, and loaded it if it was there. A volunteer trained, was paused and resumed, and exited: its index "differs from the founder's". 5bb052e went on training. It happened with `torch.save`, and also with `pickle` if the founder had tried the script before `init`, as the manual advises. A checkpoint that an evaluation saves and a build loads did the same.

**Cause.** A file counted as the task's own only if the same process had seen Python write it, or had read it before. `torch.save` writes in native code, and a break starts a new process.

**Fix.** A file that dates from one of this process's builds is the task's own. A peer also [keeps the times](lacked-file-is-never-compared.md) of its builds and evaluations on disk.

**Failed attempt.** Keeping the times of a peer's builds on disk cured the caches, but not a checkpoint from an evaluation.

**Limits of the fix.** An edit during a build is not noticed. One who has a cache from before joining is asked for the founder's.

**Tests.** `tests/cli/test_caches_on_disk.py`. Eight of its twelve ways to keep such a file failed without the fix.
