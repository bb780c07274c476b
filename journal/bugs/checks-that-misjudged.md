# One verdict failed sound blocks, and two checks could not fail (Z58, part of Z60)

**Found by** a recorded load, and an independent review of the tests.

**How it showed.** `two-thirds` failed six blocks whose certificates had 9 of 13 voters. The verdict `upgrade` would have passed had the liars blocked a revision. One assertion of `test_members_with_no_link_to_a_line_get_its_inputs` was always true under attack.

**Cause.** The checker dropped a leaver after about four blocks, although it keeps its seat until a new layout begins. `upgrade` asked only that the rules ever began, and the liars get the release in the end. The assertion began with `attack or`.

**Fix.** A recent leaver counts as a voter of each block for which its own log shows a vote. The rules must begin before the liars have the release. Only attackers may be left out.

**Cost.** None. The load that first showed the false verdict was not kept, so its case is rebuilt from written logs.

**Test.** The two cases with a leaver in `tests/promises/test_collected_logs.py`. The stricter `upgrade` has no test of its own.
