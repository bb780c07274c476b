# An only voter may never resume under the example service

**Found by** an independent test of the fixes for forks, by reading.

**How it showed.** It has not been run.

**Cause.** The unit's dynamic user loses its files in `/dev/shm` at each stop, and a `--moved` by hand marks another user's. So each start of the service finds its folder unproven.

**Open.** No fix has been tried.

**Test.** None yet.
