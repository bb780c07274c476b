# The organizer's key alone could swap the data (Z43)

**Found by** an independent reading of the project's records. The threat model listed it as a remaining risk.

**Cause.** A peer consented by itself to any amendment that fitted its disk. So whoever held the organizer's key could have every volunteer train on poisoned data, and every check would confirm it.

**Fix.** A peer consents to new data only after `amend --accept`, or if its owner joined with `--any-data`. If a quorum agrees without it, it computes nothing on that data and takes a break. It is local policy, so it holds at either revision.
To join is to agree to the data that the run has then. The peer notes that amendment's number once its ledger has first caught up, or at its first start with this release. Without that, every run that had changed its data would have paused as its peers upgraded.

**Cost.** New data waits for people. Those who sleep through the question sit out until they answer, so a run can pause at night. So do members that upgrade while new data is scheduled, although their peers had consented: among four real peers, the organizer then trained on alone.

**The same key could also spoil the model by its settings.** A peer agreed by itself to any rate, weight decay or momentum. It now agrees only to [a short list of mild changes](../mild-amendments.md), and asks its owner about the rest.
`test_a_peer_does_not_consent_by_itself_to_a_ruinous_rate` and the tests after it in `tests/node/test_consent.py` show this.

**A newcomer agreed to the data at its admission,** which can be hours after its `join`, as a review of the known bugs found. It now notes the number when it has read the ledger, and asks about every later amendment (`test_a_newcomer_that_waits_for_admission_is_asked_about_data_that_comes_meanwhile`). `join` itself has only the run file, so it cannot show the amendments.

**What remains besides.** The organizer can still invite itself past 15%: no peer can tell its keys from strangers'.
The question says only that the data is new, and not which it is.

**Tests.** `test_nobody_trains_on_new_data_without_having_agreed_to_it` in `tests/cli/test_amend.py`, and `test_data_that_a_member_had_under_the_last_release_needs_no_new_word` in `tests/node/test_consent.py`.
