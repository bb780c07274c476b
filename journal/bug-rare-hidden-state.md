# Rare hidden state in a task escapes founding

**Found by** the project's own records (K13), in [hidden-state.md](hidden-state.md).

**How it showed.** By reading. It can give a wrong model or a ban.

**Cause.** Founding tries 48 batches, and cannot see a clock, a file or entropy.

**Open.** It has not been rechecked since, and no fix has been tried.

**Test.** None yet.
