# Some liars stayed unpunished for long

**Found by** the project's own records (K20), in [second-protocol-review.md](../second-protocol-review.md).

**How it showed.** A leader that hid its plan allowed 6 to 103 lies before a first ban.

**Cause.** Auditors on duty depend on what leaders and owners show them.

**Fix.** An auditor that has not seen its target's tile in some column by the commit now asks two of that column's members for it, by row. The block shows where the inputs went, so the plan no longer matters. Members answer for one more block.
A case about a tile now stays open, and can be opened, until both its owner and its attester are banned.

**Cost.** A few small messages when a plan or a header is late, and those columns of the auditor's gradient stay in memory for a block longer.

**Since then** [every gradient has a line](../lines.md), and sampled audits and their tests are gone.

**Test.** `test_auditors_on_duty_follow_the_block_if_they_were_shown_no_plan` in `tests/lab/test_attacks_on_audits.py`, where nobody was banned in 60 steps before.
`test_an_attester_is_tried_although_the_owner_is_banned_for_something_else` is in `tests/protocol/test_cases.py`.
