# An accusation that was entered again lost its jury

**Found by** reading, and reproduced on the ledger's rules.

**How it showed.** A wrong round was accused before the true one was confirmed. Once it was, anybody could enter the same accusation again as a refutation. The case then began anew, with another jury.

**Cause.** A refutation is exempt from the limit of one open case, and overwrote the case of the same name. That worked once for each case, and benched the liar, so it gained a delay and a second draw of its jury.

**Fix.** A refutation marks the open case if there is one.

**Test.** `test_a_case_that_becomes_a_refutation_keeps_its_jury` in `tests/protocol/test_stalled_trials.py`.

**Since then,** `test_a_case_that_becomes_a_refutation_keeps_its_jury` has gone with 66484c69, "Count no gradient until its line has confirmed it, and delete sampled audits".
