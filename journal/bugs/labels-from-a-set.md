# Labels numbered from a set turned peers away at random

**How it showed.** A script numbered two labels with `enumerate(set(names))`. `init` accepted it, and the founder's own peer was then refused, with advice about libraries.

**Cause.** Each Python process hashes strings with a seed of its own. Founding compares with one second process, which has the same order of two labels half of the time.

**Fix.** The `swarmgrad` command starts itself again with `PYTHONHASHSEED=0`, and gives that to the processes in which it builds tasks. It overrides an inherited value, since many scripts set that variable for their children, and a volunteer's shell may have one. `SWARMGRAD_HASH_SEED` chooses another.

**Not chosen.** Refusing such scripts would take ten more builds to miss only one in a thousand, and they work in PyTorch.

**Gaps,** found by [an independent test](../review-of-data-fixes.md), and mended:

- Under `python -E` or `-I` the seed was ignored. The command now starts again without that flag and without Python's other variables.
- A program on standard input that called `main()` was started again without its text, and exited with 0 having done nothing. It now keeps its own seed.
- A drill's attacker kept a random seed.
- A bad `SWARMGRAD_HASH_SEED` was a fatal error of Python's.

**Cost.** Each command starts Python twice, which adds 44 ms. A hostile peer that knows the seed can [slow look-ups](../review-of-data-fixes.md#chosen-keys) in a table that it can fill. The table of all members' keys, which an open run lets anybody fill, is therefore salted (Z50).

**Limits of the fix.** A program that uses swarmgrad as a library must set `PYTHONHASHSEED=0` itself.

**Test.** `tests/cli/test_hash_seed.py`, and `tests/node/test_key_table.py` for the salt.
