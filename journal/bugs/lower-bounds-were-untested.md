# The oldest allowed transformers could not load an exported adapter

**Found by** an independent review of the code (X4).

**How it showed.** With transformers 5.0 a LoRA run trained and exported, but `from_pretrained` failed on the export. With 5.27.1 it loads.

**Cause.** The export relies on how later versions find the base model, and no test ran at the lower bounds of pyproject.toml.

**Fix.** Each lower bound is now the minor release on which the tests run, except PyTorch's. Only exact gradients have been compared under its 2.6, but a forced upgrade could take the members of a running plain run off their reference.

**Cost.** Installing may upgrade libraries that would have worked.

**Test.** `tests/test_requirements.py` holds each bound to the pinned series. The adapter tests of tests/tasks failed with transformers 5.0 in that review, and it can no longer be installed.
