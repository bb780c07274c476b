# A factory that standardizes its data gave a run that its founder could not join

**Found by** an independent test of the fixes. It is [a script's fault](standardized-data-is-refused.md) in a factory.

**How it showed.** `init` succeeded. `join` on the same machine said that it did not reproduce the reference gradient.

**Cause.** In `init` torch added the data up on all cores, and in `join` on one.

**Fix.** Every command starts torch with one thread, as it does NumPy, so a factory prepares its data more slowly.

**Open.** A peer with `--threads` still runs a factory on those, which stored runs may need. If that changes the data, it is turned away until it joins with `--threads 1`.

**Test.** `test_init_gives_a_factory_as_many_threads_as_a_peer_does`, and the expected failure after it.
