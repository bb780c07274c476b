# `verify` of an unmigrated folder checks no evidence for its bans

**Cause.** Format 7 has deleted the rules of the earlier formats. [Their readers](../reading-format-6.md) check a ledger's certificates, and take its bans from the entries that a quorum has signed.

**Open.** So `verify` of a folder of format 6 or earlier computes no banned result again, and such a ban rests on the voters' signatures alone. The same holds for the runs under `earlier/` after a migration. The release that wrote the folder can still check it before the migration. `test_verify_recomputes_the_evidence_for_a_ban` in `tests/migration/test_format4.py` is a strict expected failure.
