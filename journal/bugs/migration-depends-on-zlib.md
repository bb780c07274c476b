# Members with different zlib libraries migrated to different runs (X3)

**Found by** an independent review of the code.

**How it showed.** Two of four members had zlib-ng. The four founded two runs, and both paused.

**Cause.** The run file held the compressed list of unused batches, and its digest is the run's id.

**Fix.** A migration writes that stream in stored blocks, which any zlib reads. Level 0 of the library would not do, since each library may cut its blocks elsewhere.

**Cost.** Four bytes for each unused batch in the run file, or about 7 MB for 1,800 full hands. Above three million batches the list would not fit and is still compressed, so unlike members then need `--follow`. A member that migrates such a run with 0.3.0 gets another id than one with this release, and one follows the other as for any two successors.

**Test.** `test_members_with_different_compressors_found_the_same_run` in `tests/migration/test_same_run.py`.
