# The test of damaged files failed unless Python's output was unbuffered

**Found by** a run of the whole CI without `PYTHONUNBUFFERED`, which our machines happen to set.

**How it showed.** All six cases of `tests/cli/test_each_file_damaged.py` failed in their set-up, since `invite` had printed nothing.

**Cause.** The test forks each command and ends it with `os._exit`, which drops buffered output. The product was not at fault.

**Fix.** The test starts its Python with `-u`.

**Cost.** None.

**Test.** That file, with the variable unset.
