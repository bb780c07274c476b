# An exported model never stopped writing

**Found by** two independent tests of data (D7 and U1).

**How it showed.** A base model that was tuned with a chat tokenizer wrote on past its end token. And where only the model named an end token, records were glued together.

**Cause.** Three places each had their own idea of the end token: the mask of a conversation, the end of a record, and the saved settings for generating.

**Fix.** All use one list, with the tokenizer's token first and then the model's. A run that was founded earlier keeps its shards and settings.

**Cost.** None.

**Test.** `test_the_export_stops_at_the_end_token_that_it_was_trained_with` and `test_records_end_with_the_models_end_token_if_the_tokenizer_names_none` in `tests/tasks/test_hf_recipes.py`.

**Later.** A new run also stops at the token with which its chat template ends a turn. That changes which tokens are learnt, so amending a run of release 0.4.0 with its unchanged file proposed new data. `init` now reports the added token, and such an amendment stops until its organizer sets `read_anew`. `test_a_released_run_gets_a_new_stop_token_only_if_its_organizer_asks` in `tests/tasks/test_hf_exports.py` checks that.
