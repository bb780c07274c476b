# Answers that the data marked as not to be learnt were learnt (FR1)

**Found by** an independent test that tried public bug reports on the product.

**How it showed.** A bad answer with `"trainable": false` was learnt, and the export gave it. `init` said only that it left the key out.

**Cause.** The reader knew three names for such a switch, and took every other key for harmless. Without a chat template it also ignored `weight`.

**Fix.** A key of an answer or of its parts that nothing reads is refused if its value is true, false, 0 or 1. So is a field beside the messages whose name speaks of a mask, a loss, a weight or training. `weight` counts with and without a template.
The cost is that harmless flags, such as `"toxic": false` on every answer, must be removed first.

**Test.** `test_an_answer_that_may_be_marked_as_not_to_be_learnt_is_never_learnt` in `tests/tasks/test_chat_properties.py`, and those on marks in `tests/tasks/test_formats.py`.
