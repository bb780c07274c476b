# Reasoning in an answer's content is learnt after an empty thought

An independent test of the readers gave 118 published templates answers that begin with `<think>`, as much reasoning data has them. Those of Qwen 3.8, DeepSeek V4.1 and Laguna write an empty thought first. So the model learnt to skip its thought, and then to reason in its visible answer. Nothing said so.

**Cause.** The checks asked only whether each piece is shown and learnt, which it was.

**Fix.** An answer whose thought follows one that the template has closed is refused, and the error names `reasoning_content`. No other of the tested conversations is affected.

**Test.** `test_a_thought_in_the_content_is_learnt_as_the_only_one_or_refused` in tests/tasks/test_chat_properties.py.
