# Bans of faulty machines shortened late lines

**Found by** two readers of the rule, and by arithmetic on the ledger's account.

**How it showed.** Of 1,000 members, 75 faulty ones are banned, and 138 of the other 925 are hostile, which is within 15%. The account allowed for 75.
In a ring of 850, one of 276 single lies then counted in 6.81% of runs. In a ring of 600 it was 14.36%.

**Cause.** Since bf84cc78 each ban took one off the hostile in a ring, down to half. But an honest machine can be banned too, and the threat model allows 15% of the roll at every height.

**Fix.** The rule is deleted, with its field in the state. Those odds are now 0.43% and 0.51%.

**Test.** `test_bans_take_no_hostile_out_of_a_ring_since_they_may_have_hit_faulty_machines` in `tests/protocol/test_pledges.py`.
