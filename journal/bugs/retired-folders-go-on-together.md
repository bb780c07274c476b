# Retired folders vouched for each other, and trained a second ledger (LG2, OP7)

Found by independent tests of recovery and of the operator's tools. Both voters of a pair were retired and copied. When the originals were started again, they took saved steps a second time.

**Cause.** Retiring only made a folder unproven, as a reboot does, and unproven voters accept each other's word. The marker was empty, so the original could not be told from its copy.

**Fix.** The marker holds the inodes of the folder and of its key. A folder that has those refuses to start without `--moved`. Its copy starts as before. The machine's id is not used, since containers often lack one or get a new one. A disk that is cloned whole keeps its inodes, so that copy needs `--moved` too. A marker of release 0.5.0 is empty, and such a folder must be retired again.

**Test.** `test_retired_originals_do_not_vouch_for_each_other_and_their_copies_go_on` in `tests/cli/test_restores.py`.
