# An adapter loaded onto another base or without its stop, and an export lacked its processor (OU5, FR7)

**Found by** three independent tests: of the product's dependencies, of public bug reports, and of its clients.

**How it showed.** transformers loaded an adapter from a chosen `revision` onto `main`. An adapter did not stop at the end of its turn if only the base's `config.json` named that token. A tuned Gemma 3 had no image processor.

**Cause.** An export decided from the run's own files whether the base has all the rest, but only founding sees the base. Only the tokenizer's and the model's files were carried.

**Fix.** Founding records that the whole model must be exported if the commit is not that of `main`, or the base's generation settings lack the stop. The card of an adapter names its commit and the loader that respects it, since `main` may move later. A model that reads images or sound carries its processor's files.
Stored runs keep their shards, so they need `export --merge` and a copy of those files.

**Test.** Three tests after `test_an_adapter_pins_the_commit_of_its_base` in `tests/tasks/test_hf_exports.py`, and that one.
