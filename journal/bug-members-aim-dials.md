# A member can make its neighbours dial a third party

**Found by** the project's own records (K55), in [addresses-and-guests.md](addresses-and-guests.md).

**How it showed.** That comes to about 200 times in a day.

**Cause.** An announced address is tried before anybody can know whose it is.

**Open.** It has not been rechecked since, and no fix has been tried.

**Test.** None yet.
