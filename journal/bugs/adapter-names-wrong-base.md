# An adapter for a model in a folder loads on another model

**Found by** an independent test of data (D8).

**How it showed.** transformers silently loaded the adapter on another folder of the same name.

**Cause.** The base's path is cut down to its last part, which the adapter then names.

**Fix.** Unless the base has a full name on the hub, the adapter names none, and the export holds [the merged model](../exports.md).
That also mends the exports of earlier runs.

**Cost.** Such an export is as large as the model, and takes a second copy of it in memory.

**Test.** `test_an_adapter_loads_on_the_model_that_it_was_trained_on` in `tests/tasks/test_hf_recipes.py`.
