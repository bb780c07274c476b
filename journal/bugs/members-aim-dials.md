# A member can make its neighbours dial a third party

**Found by** the project's own records (K55), in [addresses-and-guests.md](../addresses-and-guests.md).

**How it showed.** That comes to about 200 times in a day.

**Cause.** An announced address is tried before anybody can know whose it is.

**Limit.** Only a dial can show who listens at an address. A false address that stays silent looks just like a true one whose
machine is off, so a peer that stops dialling the first also stops dialling the second, and a swarm could stay paused for good after an outage.
Having others vouch for an address only moves the dials to them. So the dials can be made rare, but cannot end. [The threat model](../../docs/threat-model.md#remaining-risks) says so.

Rechecked on the real backoff with a simulated clock, six runs gave 210 to 214 dials in the first day and 343 to 353 in a year.
That is for each neighbour. The guard for a peer's own router has still been tried on no home router.

**Restarts (Z48).** The count began again at each restart, so a neighbour that restarted every hour made 3,369 dials in a simulated day. A peer now keeps the counts of addresses that have never answered in its file `unanswered`, which it writes at most once a minute and as it stops. After a start each member gets one dial at once, and then the wait goes on where it was.
The cost is that a restart no longer brings a run of quick dials to a member whose address has never answered. Its presence in the ledger, or a pause, still shortens the wait. `test_a_restart_adds_one_dial_of_a_false_address_even_after_a_crash` shows the bound.

**Test.** `test_a_false_address_is_dialled_ever_less_whatever_its_owner_does` in `tests/node/test_connecting.py` holds the bound, and passes.

No expected failure shows this limit.
