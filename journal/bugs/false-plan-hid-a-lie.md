# A false plan hid a lie from its auditors

**Found by** an attacker in the simulator, with one liar among nine peers.

**How it showed.** The liar lied in its own tile whenever it led and nobody on duty sat in its committee. It showed the other committees a plan that named a version of that tile with its true input. Their auditors checked that version, and never the committed one. In eight runs of up to 200 steps it told 40 lies and was banned seven times. Without the false plan it told 19, and was banned in all eight.

**Cause.** After the commit, an auditor asked only for the columns in which it had not seen its target, and never for its own. A block does not name its tiles, and a second plan under another nonce is no offence.

**Fix.** An auditor of all columns asks for its target's tile in every column whose committed slice it has not computed itself. It checks each tile and each input once. The same liar now tells 14 lies in those runs, and is banned in all eight.

**Cost.** Two more requests and headers for each of those columns. It keeps no more values than before: if a second input of the target turns up, it computes the gradient again.

**Limits of the fix.** It misses the tile if both asked members are hostile. One that audits only its own columns asks for nothing, so a leader and an owner can blind it if they guess that it audits and keep it out of the committee's majority. We did not try that.

**Test.** `test_a_leader_cannot_hide_a_lie_from_its_auditors_by_showing_them_another_plan` in `tests/protocol/test_late_headers.py`.

**Since then,** `test_a_leader_cannot_hide_a_lie_from_its_auditors_by_showing_them_another_plan` and `test_late_headers.py` have gone with 66484c69, "Count no gradient until its line has confirmed it, and delete sampled audits".
