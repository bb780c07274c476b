# An error in leading stopped the leader's votes and beats

**Found by** a reading of the code. We know of no input that raises such an error.

**How it showed.** With an error planted in `Leader.review`, seven simulated peers committed no block in 120 s.

**Cause.** The error was [contained](others-bytes-end-the-peer.md) only around the whole review of the height, in which leading comes before voting and beats.

**Fix.** Leading is a piece of work of its own. The same swarm commits five beats in that time, so seats still follow the clock.

**Cost.** None that we know of.

**Test.** `test_an_error_in_leading_stops_neither_votes_nor_beats` in `tests/protocol/test_containment.py`.
