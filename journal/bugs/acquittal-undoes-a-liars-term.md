# A liar in float64 could undo the term for each of its vetoes

**Found by** an independent test of the fixes, on real peers. No release had it: it came with the fix for [late checkers](late-checkers-bench-the-honest.md).

**How it showed.** One liar of seven vetoed 24 of 1,025 blocks over false roots of its own, and its term never grew. Under revision 1 the same attack got 5 vetoes.

**Cause.** An unsure juror sent its acquittal together with its other ballot, and an acquittal ends the term. A leader knows who leads after its block. So the liar vetoed only when it led next as well, and then entered the acquittal. We had expected terms to grow 15% more slowly, as if liars could not choose their moment.

**Fix.** An unsure juror shows its acquittal only once a whole panel has hung. To show it as the first jurors hang would not do, since the vetoing leader also knows who those are. The same attack then got 2 vetoes in 1,003 blocks.

**Cost.** If unlike machines split a jury so that neither finding has its votes, the acquittal comes after eight blocks. The author sits out until then.

**Tests.** `test_a_liar_that_leads_twice_cannot_undo_the_term_for_its_veto`, with the attack `trials:Encore`, and `test_unsure_jurors_acquit_only_once_a_whole_panel_has_hung`.
