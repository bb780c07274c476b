# Floods can delay restarts and trials

**Found by** the project's own records (K51), in [third-protocol-review.md](third-protocol-review.md).

**How it showed.** It has not been reproduced.

**Cause.** Polls, exhibits and answers share their queues with what others send.

**Open.** It has not been rechecked since, and no fix has been tried.

**Test.** None yet.
