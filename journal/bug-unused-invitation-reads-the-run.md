# An unused invitation reads the data and the model without joining

**Found by** the project's own records (K54), in [addresses-and-guests.md](addresses-and-guests.md).

**How it showed.** By reading.

**Cause.** A newcomer must catch up before it asks for a seat.

**Open.** It has not been rechecked since, and no fix has been tried.

**Test.** None yet.
