# Past voters can sign a second ledger for an empty disk

**Found by** the project's own records (K4), in [third-protocol-review.md](third-protocol-review.md).

**How it showed.** It has not been reproduced.

**Cause.** A peer with no ledger trusts any chain of certificates from the run file on, and keys stay valid after their seats have gone.

**Open.** It has not been rechecked since, and no fix has been tried.

**Test.** None yet.
