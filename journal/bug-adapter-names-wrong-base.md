# An adapter for a model in a folder loads on another model

**Found by** an independent test of data (D8).

**How it showed.** transformers silently loaded the adapter on another folder of the same name.

**Cause.** The base's path is cut down to its last part, which the adapter then names.

**Open.** No fix has been tried.

**Test.** `test_an_adapter_loads_on_the_model_that_it_was_trained_on` in `tests/tasks/test_hf_recipes.py` is expected to fail.
