# A peer notices the end of a long outage late

**Found by** the project's own records (K41), in [addresses-and-guests.md](addresses-and-guests.md).

**How it showed.** After a day's outage that could be 90 minutes.

**Cause.** Dialling backs off.

**Open.** It has not been rechecked since, and no fix has been tried.

**Test.** None yet.
