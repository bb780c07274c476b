# An answer whose role is `Assistant` does not count

**Found by** reading the data's formats as people type them.

**How it showed.** Beside other answers, it was read and not learned, and `init` said nothing.

**Cause.** Only the exact word marks an answer.

**Fix.** `init` reads that word as `assistant` in any case, and with blanks or a stop around it, and says so.

**Test.** `test_each_usual_shape_is_the_same_conversation_without_a_field` in `tests/tasks/test_shapes.py`.
