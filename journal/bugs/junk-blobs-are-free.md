# A neighbour's junk blobs are not charged (part of Z45)

**Found by** an independent test of [the bound on neighbours](floods-delay-restarts.md), on real peers.

**How it showed.** One liar's blobs put its victim's event loop at 0.56 of a core. That was one run, without a matching control.

**Cause.** A neighbour pays for its messages, and not for decrypting and hashing their bytes. Otherwise a large honest exchange would be throttled.

**Open.** The charge would have to follow once a blob has proved useless. That was not tried.

**Test.** `test_a_neighbour_pays_for_decrypting_blobs_that_nobody_wants` in `tests/node/test_bounds.py` is expected to fail.
