# `--export-every` skipped steps, and left another run's models under their names (J6, S10)

**Found by** independent tests of the operator's tools and of admission.

**How it showed.** After a rehearsal, or in a successor that had given up steps, `join --export-every` wrote nothing for the steps that the folder had seen before. It exited with 0, and the files held the other run's models.

**Cause.** The folder's record had a step and no run. Any `hf` folder of the right name also passed for a finished export.

**Fix.** The record names its run. A folder of an unrelated run is refused. A successor goes back to the last step that it kept, and moves later exports to `given-up-ID/`, since they may be the only copies. An `hf` folder counts as written only if this run began it.

**Cost.** A record of 0.3.0 names no run, so its last export's header decides. If those are `hf` folders or have been moved away, it is refused only if it is ahead of the peer.

**Test.** `test_a_folder_with_another_runs_exports_is_refused` and the next test in `tests/cli/test_export_every.py`.
