# A careful liar was never banned

**Found by** a review of the known bugs against the promise that proven cheaters are banned.

**How it showed.** A member signed a wrong result, sat out its notice, and lied again. After its third conviction it never trained again, but it kept its vote and its access to the run. None of its lies counted.

**Cause.** Only a wrong result that was signed during a notice banned, since such a liar signs the same bytes as [an honest machine with a lasting fault](flaky-machine-signs.md).

**Fix.** At revision 2 [the third standing conviction bans](../convictions.md), and honest code stops training after its second. Convictions lapse with work, so rare faults no longer add up.

**What remains.** A liar that stops after two lies, or does 256 honest jobs for each, behaves like honest code and is treated like it.

**Test.** `tests/protocol/test_standing.py`, `tests/cli/test_faulty_machine.py`, and `test_a_liar_that_sits_out_its_notices_is_banned_at_its_third_conviction` in `tests/lab/test_attacks.py`.
