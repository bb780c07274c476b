# Some liars stay unpunished for long

**Found by** the project's own records (K20), in [second-protocol-review.md](second-protocol-review.md).

**How it showed.** A leader that hid its plan allowed 6 to 103 lies before a first ban.

**Cause.** Auditors on duty depend on what leaders and owners show them.

**Open.** It has not been rechecked since, and no fix has been tried.

**Test.** None yet.
