# A stranger filled a peer's memory, kept newcomers out and caused an error (NE4, NE5, NE14)

**Found by** an independent test of admission. A stranger with a withdrawn invitation grew the organizer to 2 GB in two minutes. With 4 Mbit/s it kept an invited newcomer out. Its `Meet` raised an `IndexError`.

**Cause.** A record that waited for its turn was kept in a closure, which outlived its link. Strangers, applicants and watchers shared one queue, with a turn of one record each, whatever that cost. Each type of message had to refuse strangers by itself, and `Batch` and `Meet` did not.

**Fix.** Unread bytes belong to their link, go with it, and count against the room of unasked links. Applicants and watchers each have a queue and a share of their own. In each queue, a link whose last record was cheap goes first. `wire` lists what a peer reads from strangers and from guests, so any other type is for members alone. The cost is that visitors may now take 0.6 of a processor in place of 0.2.

**Test.** `tests/node/test_visitors.py`, `tests/node/test_turnstile.py` and `tests/protocol/test_budget.py`.
