# Attackers can learn where nobody audits

**Found by** the project's own records (K53), in [second-protocol-review.md](second-protocol-review.md).

**How it showed.** By reading.

**Cause.** An auditor's requests for data and its abstention give it away.

**Open.** It has not been rechecked since, and no fix has been tried.

**Test.** None yet.
