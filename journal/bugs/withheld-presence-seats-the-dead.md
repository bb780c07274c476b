# A presence that is kept back can seat a dead member

**Found by** reading, in [an independent check](../independent-check.md).

**Cause.** A presence was valid for `absence_blocks`, and 64 beats take about 21 minutes. A liar that held one could submit it at any time until then.

**Fix.** It is now also no older than the six ticks of silence that cost a seat. So no presence seats a member later than that after its death, and spares can at most double the time for which it keeps its seat.

**Reproduced** in the simulator, with eight peers in an hour-long step. One spare presence bought about 140 s of a seat:

| Submitted after the death | The dead member is a voter |
|---|---|
| Never | until 160 s |
| At 90 s | until 301 s |
| At 600 s | until 160 s, and from 661 to 802 s |
| At 1,150 s | until 160 s, and from 1,223 to 1,363 s |

By reading, holding the seat throughout takes several spares of different heights. That was not tried. Nor was the withholding itself: the liar was handed a presence that the member had signed just before its death.

**Test.** `test_a_presence_that_was_kept_back_for_ten_minutes_seats_no_dead_member` in `tests/faults/test_attacks_on_beats.py`.
