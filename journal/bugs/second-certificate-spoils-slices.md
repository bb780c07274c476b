# A second certificate made healthy members sign wrong slices

**Found by** a second reader of [working ahead](../review-of-the-quick-rules.md), before any release.

**How it showed.** A crew with a member to spare can certify two roots, if a faulty chip gets one and an attacker signs both. Members begin on the first certificate that they see, but the ledger may take the other.
They then added up inputs of the losing root under the name of the ledger's plan. That slice could be certified, or could convict its signers.
Members that had seen different certificates also took each other's shares for forgeries, and dropped each other's votes until they restarted.

**Cause.** An input was checked against its root only once. And a plan was named by its number of jobs, which two rival plans share.

**Fix.** Each block drops the inputs whose root it contradicts, and no input is kept for a job that is certified as missing or failed. A slice's share and certificate carry the slice's name, and those of another plan are set aside without blame.
All four cases in `tests/protocol/test_second_certificates.py` failed before that.
