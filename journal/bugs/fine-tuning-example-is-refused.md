# `init` refused the example of fine-tuning

**Found by** an independent test of models.

**How it showed.** `init examples/fine-tune.toml` said that an image is not text.

**Cause.** Its data was the whole journal, which had gained a plot.

**Fix.** It reads journal/bugs.

**Test.** `test_the_data_of_the_fine_tuning_example_can_be_read`.
