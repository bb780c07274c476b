# A newcomer may never catch up

**Found by** the project's own records (K39), in [outrun.md](outrun.md).

**How it showed.** A link that barely carried the aggregates was admitted, and stayed behind.

**Cause.** It cannot follow a swarm that steps or prunes faster than it fetches.

**Open.** It has not been rechecked since, and no fix has been tried.

**Test.** None yet.
