# Some scripts failed at `init` with a misleading message

**Found by** an independent test of models.

**How it showed.** `model.double()` gave a bare error about types, `set_default_dtype` blamed the hardware, and rewriting a data file during the build blamed the disk. The manual allowed all three.

**Cause.** Nothing looked for them, so a later check failed.

**Fix.** Each is refused by name. A model in float64 whose loss works in float32 still trains.

**Four more (Z55),** from a review of the known bugs. Torch allows `set_num_interop_threads` once in a process, so a second build now ignores its refusal. TorchScript rewrote a function after its first calls, which passed for hidden state, so runs founded at revision 2 switch that off. Both kinds of script now train.

**In format 7** every job takes whole batches, so a script may count on its batch size. `test_a_script_may_count_on_its_batch_size` in `tests/tasks/test_ordinary_scripts.py` now passes.

**Open.** A SQLite file in WAL mode that a batch first reads is still refused, since a write in the data's folder looks like damage. The message gives the edit that mends it. `test_a_script_may_read_a_database_in_wal_mode` in `tests/tasks/test_ordinary_scripts.py` is a strict expected failure.

**Tests.** `test_a_script_may_tune_torch` and the next two in `tests/tasks/test_ordinary_scripts.py`, `test_a_model_in_float64_is_refused_by_name_unless_it_trains_in_float32` and the next in `tests/tasks/test_script_like_pytorch.py`, and `test_a_script_that_rewrites_a_file_while_it_is_built_is_told_so` in `tests/tasks/test_script.py`.
