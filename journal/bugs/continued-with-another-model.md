# An amendment changed the model's configuration or tokenizer

**Found by** an independent test of the clients.

**How it showed.** `amend` accepted another `rope_theta`. The run reported a loss of 0.33, and its export gave 2.5 in transformers. Another tokenizer was accepted too.

**Cause.** The model's files are shards like the data, and new shards counted as new data.

**Fix.** Cutting data for a run that exists compares the new model shards with the old. Other settings, moved tokens and other pretrained weights are refused, in amendments and successors alike. Dropout, an unscaled length, the start and end tokens and added tokens may change. A successor can therefore no longer change `rope_theta`; that takes a new run on an export.

**Test.** `test_a_run_goes_on_only_with_the_model_that_it_has_trained` in `tests/tasks/test_hf_exports.py`.
