# Rot in a task's files can reach a signed gradient

**Found by** the project's own records (K12), in [hidden-state.md](hidden-state.md).

**How it showed.** By reading. It would mean a ban.

**Cause.** The checks follow the page cache and inotify, and some readers bypass those.

**Open.** It has not been rechecked since, and no fix has been tried.

**Test.** None yet.
