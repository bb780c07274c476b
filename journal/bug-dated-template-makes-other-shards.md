# A chat template that writes the date makes other shards each day

**Found by** an independent test of scripts and data.

**How it showed.** A lost copy of the data could not be made again on the next day.

**Cause.** The template reads the clock, and the run does not record the date.

**Open.** No fix has been tried.

**Test.** `test_a_template_that_writes_the_date_gives_the_same_shards_again` in `tests/tasks/test_hf_recipes.py` is expected to fail.
