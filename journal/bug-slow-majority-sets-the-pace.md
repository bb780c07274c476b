# A slow majority sets the pace

**Found by** the project's own records (K36), in [second-outside-review.md](second-outside-review.md).

**How it showed.** With 8 of 10 peers 200 times slower, a step took 49 s.

**Cause.** A wait begins only when half of the inputs are in.

**Open.** It has not been rechecked since, and no fix has been tried.

**Test.** None yet.
