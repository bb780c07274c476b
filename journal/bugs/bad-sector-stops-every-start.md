# One unreadable old pack ended every start, and `export` (F4)

**Found by** an independent test of recovery and storage.

**How it showed.** `join`, `join --repair` and `export` ended with "Input/output error", although the peer did not need that pack.

**Cause.** The store read each pack's index as it opened, and only later reads outlasted such an error.

**Fix.** The pack is left out [until it can be read](damaged-packs-are-never-fetched.md). It is not set aside, since the error may pass.

**Test.** `test_a_pack_on_a_bad_sector_keeps_no_other_from_being_read_and_is_left_alone` in `tests/node/test_store.py`.
