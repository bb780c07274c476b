# Owners that served half of a column stalled the run

**Found by** the full CI, once every tile had a line of attesters. The weakness is older, and the new timing led one seed into it.

**How it showed.** Three hostile relays and the organizer were the only owners among 20 simulated peers. No step came in 400 s, where one takes half a second.

**Cause.** The hostile owners sent their tiles to about half of the column. That is too many for a lapse, and too few for the quorum of reports that a plan needs. The others reported only at their fallback, which each redraw lengthens.

**Fix.** Once redraws have lengthened the fallback, a member that lacks tiles asks two other members for each, and again at doubling intervals. Any tile that an honest member holds then spreads. The same seed took 5 s.

**Failed attempts.** After a failed round, we let the leader plan the tiles that a third hold, and then also plan without a quorum of reports. The seed still took over 400 s and 272 s, so neither was kept.

**It came back** when an unrelated message changed the test's random draw. Members asked around only once they held over a quarter of the tiles, and in one committee the only honest owner of four has exactly a quarter. They now ask whatever they hold. With one committee, one of the test's six seeds stalled before that.

**Cost.** After two redraws a tile may be sent several times. Such owners still cost those redraws: the slowest of 32 seeds took 65 s for three steps.

**Test.** `tests/faults/test_half_served_columns.py`, and the trial of hostile relays in `tests/faults/test_stand_ins.py`.
