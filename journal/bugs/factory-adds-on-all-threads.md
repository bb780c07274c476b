# A factory that standardizes its data gave a run that its founder could not join

**Found by** an independent test of the fixes. It is [a script's fault](standardized-data-is-refused.md) in a factory.

**How it showed.** `init` succeeded. `join` on the same machine said that it did not reproduce the reference gradient.

**Cause.** In `init` torch added the data up on all cores, and in `join` on one.

**Fix.** Every command starts torch with one thread, as it does NumPy, so a factory prepares its data more slowly.

**With `--threads`,** a peer still ran a factory on those, and was turned away. In a run founded at revision 2 torch now has one thread until the factory returns. A run of 0.3.0 builds as it did, so there such a peer needs `--threads 1`.

**Test.** `test_init_gives_a_factory_as_many_threads_as_a_peer_does`, and the one after it.
