# The swarm pauses for good after many lost disks and one silent voter

**Found by** the project's own records (K37), in [recovery.md](recovery.md).

**How it showed.** Only a successor gets out of it.

**Cause.** The silent voter may be honest and cut off, and alone hold a saved step. So no peer can safely go on.

**Open.** It has not been rechecked since, and no fix has been tried.

**Test.** None yet.
