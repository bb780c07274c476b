# A rare batch can stop a peer

**Found by** the project's own records (K43), in [hidden-state.md](hidden-state.md).

**How it showed.** By reading.

**Cause.** It uses an operator, or writes a tensor, that founding never saw.

**Open.** It has not been rechecked since, and no fix has been tried.

**Test.** None yet.
