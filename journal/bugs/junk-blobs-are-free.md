# A neighbour's junk blobs were not charged (part of Z45)

**Found by** an independent test of [the bound on neighbours](floods-delay-restarts.md), on real peers.

**How it showed.** One liar's blobs put its victim's event loop at 0.56 of a core. That was one run, without a matching control.

**Cause.** A neighbour paid for its messages, and not for decrypting and hashing their bytes. Otherwise a large honest exchange would be throttled.

**Fix.** Each link keeps a tab of the time that its bytes have taken. A blob comes off it if it was asked for, or is within the four gradients that a neighbour may push in an exchange. All other bytes are charged to the neighbour's share as soon as their message is whole or cancelled. That includes long headers, and blobs that are begun and never finished.
Asking each part of the protocol whether it had a use for a blob was not chosen. Early and relayed blobs are kept or passed on unread, so junk would pass as useful.

**Cost.** A liar's first four gradients in each exchange stay free, as an honest neighbour's are. A relay that passes on more than that is read at its share of the processor. The effect on real peers under that attack was not measured again.

**Test.** The three tests in `tests/node/test_bounds.py` that begin with `test_a_neighbour_pays`, and `test_only_blobs_that_were_asked_for_and_a_few_gradients_are_due` in `tests/faults/test_budgets.py`.
