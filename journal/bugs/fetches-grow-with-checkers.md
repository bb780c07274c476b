# Peers fetch several times the data that they train on

**Found by** an independent test of links (Y10).

**How it showed.** The manual promised under twice. Seven real peers fetched twice what they trained on, and twenty about 4.5 times.

**Cause.** Each checker of a gradient fetches its batch too.

**Open.** No fix was tried. A checker cannot repeat a gradient without its batch, and fewer checkers would let more lies through. Asking the batch's owner first would spare the source, but not lower the total. The manual now gives the measured figures.

**Test.** `test_twenty_peers_fetch_under_twice_what_they_train_on` in tests/protocol/test_streaming.py is expected to fail. It measures 4.2 times.
