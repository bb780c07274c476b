# An unused invitation reads the data and the model without joining

**Found by** the project's own records (K54), in [addresses-and-guests.md](../addresses-and-guests.md).

**How it showed.** By reading.

**Cause.** A newcomer must catch up before it asks for a seat.

**Limit.** No fix is possible. Whoever holds an invitation can join, read everything and leave, so no order of those steps keeps anything from it. Admitting first would only list its key, and would shut newcomers out of a paused or finished run.
The threat model counts invited people among those who get the data. Withdrawing the invitation ends the reading at the next block.

**Test.** `test_a_guest_is_served_until_its_invitation_is_withdrawn` in `tests/protocol/test_guest_admission.py`.

No expected failure shows this limit.
