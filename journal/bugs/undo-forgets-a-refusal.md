# A refusal of new data was forgotten in a successor

**Found by** an independent test of the operator's tools, on real peers.

**How it showed.** A member refused new data, followed a successor and went back with `init --undo`. It then trained on that data for 22 steps. Another refuser founded a successor from a file without `[task]`, and trained on it too, untold.

**Cause.** A folder kept the answers for one run, and took any other run for one that its owner had just joined. `init --from` compared the successor with the run as amended, and not as accepted.

**Fix.** The folder keeps the answers for each of its runs. `init --from` lists the changes since what its owner has accepted, and refuses to keep data that they have not.

**Cost.** Such a founder must first run `amend --accept`, or name other data.

**Tests.** `test_a_refusal_outlasts_a_stay_in_a_successor` and `test_a_member_founds_no_successor_on_data_that_it_has_not_accepted`.
