# `local` succeeded although a batch was refused

**Found by** an independent test of [the fix that keeps a refusing peer voting](rare-batch-stops-a-peer.md) (Z32).

**How it showed.** One of four peers met a batch that exact arithmetic refuses. `local` said nothing, trained on with three, and exited with 0. The earlier release named the operator and exited with 1.

**Cause.** The launcher learnt of a refusal only from the peer's exit. The peer now stays, and only `join` raised the refusal at the end.

**Fix.** The `unfit` event says whether a refusal caused it. The launcher prints the cause at once, lists it in the report, and exits with 1 as before.

**Cost.** None.

**Test.** `test_a_run_fails_if_its_task_has_refused_a_sound_batch` in `tests/lab/test_local.py`.
