# A run never begins if fewer than `min_peers` come (US3)

**Found by** an independent test of organizing a small run.

**How it showed.** Ten people were invited, `min_peers` was 6, and four came. As the manual advises, the organizer ran `swarmgrad invite --withdraw-unused`. That voided the only invitations that could have filled the run, and no step followed. `amend` refused to lower `min_peers`, and `status` named no way out.

**Cause.** `course.has_gathered` waits for `min_peers` members, however few invitations are left. No amendment can change that number.

**Open.** The organizer must invite more people or found a successor. A cap on `min_peers`, or an amendment of it, would change the ledger's rules, and neither has been tried. `test_four_of_ten_begin_once_the_unused_invitations_are_withdrawn` in `tests/faults/test_small_turnouts.py` is expected to fail with `min_peers = 6`.
