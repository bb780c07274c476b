# `--export-every` dropped exports that were due (OP8, RC4)

**Found by** an independent test of the operator's tools, and an independent record of a load.

**How it showed.** An archive that had slept reported one failed export, skipped up to eleven more in silence, and exited with 0. `join` also exited with 0 if its last export failed.

**Cause.** One failure cancelled all queued exports, and the next success recorded them as done.

**Fix.** The record lists each step that is owed. They are tried again whenever no newer export waits, at the exit and at the next start. Only a step that a pruning peer lacks is given up. The exit names all of them, and is an error. An export that keeps failing costs at most a sixth of a core, and is tried ever more rarely.

**Test.** The last three tests in `tests/cli/test_export_every.py`.
