# The held-out loss measures only the first files

**Found by** an independent test of data (D6).

**How it showed.** A corpus with an easy file first reported a loss of 0.07, where a fair sample cannot give under 2.72.

**Cause.** Sections are held out only until there are enough, which is after about 5 million tokens.

**Open.** No fix has been tried.

**Test.** `test_the_held_out_text_comes_from_all_of_a_large_corpus` in `tests/tasks/test_data.py` is expected to fail.
