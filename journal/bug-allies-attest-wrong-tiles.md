# Wrong tiles that an ally attests stay in the model

**Found by** the project's own records (K17), in [independent-check.md](independent-check.md).

**How it showed.** Four allies got 14 wrong tiles committed.

**Cause.** One attestation is enough in single steps, and audits come afterwards.

**Open.** It has not been rechecked since, and no fix has been tried.

**Test.** None yet.
