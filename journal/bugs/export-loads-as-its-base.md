# An export did not behave as the trained model

**Found by** trying other projects' bug reports on swarmgrad.

**How it showed.** Without peft, the LoRA export of a model from a folder loaded as the untrained base. A base model that had learnt
conversations did not stop at the end of its turn. A LoRA run could be founded on tokens that it could never learn to write.

**Cause.** The base's weights lay beside the adapter. The stops were only those of the tokenizer and the base. Nothing looked at the frozen head.

**Fix.** Such an export holds the merged model, the token that ends a turn becomes a stop, and `init` refuses the tokens.
[The design](../exports.md) has the reasons. Stored runs get the merged export, but keep the stops that they were founded with.

**Test.** `tests/tasks/test_hf_exports.py`.
