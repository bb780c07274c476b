# A slow peer always took the first rows of a script's batch

**Found by** an independent test of tasks and data.

**How it showed.** With a sampler that lists one class first, two slow peers of seven moved its probability from 0.500 to 0.543.

**Cause.** A smaller batch was the start of the whole. [That had been mended](slow-peers-take-first-rows.md) only for `text` and `hf`.

**Fix.** The seed chooses where it begins, at a multiple of the common divisor of both sizes. Each row is as likely, and pairs stay together.

**Cost.** A run that 0.3.0 founded keeps the fault, since its bytes must not change. Its successor is mended.

**Test.** `test_a_slow_peer_takes_each_row_of_a_scripts_batch_as_often` in `tests/tasks/test_revised_tasks.py`. Its tests of stored runs pass on 0.3.0 too.
