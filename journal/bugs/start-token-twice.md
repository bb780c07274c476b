# Rendered chats got two start tokens and two end tokens

**Found by** imitating other projects' bug reports.

**How it showed.** The export learnt to write `<bos><bos>`.

**Cause.** Every document of text got both tokens, also one that a chat template had rendered already.

**Fix.** A document, a completion or an answer gets only those that it lacks.

**Test.** `test_rendered_text_gets_no_second_start_or_end_token` in `tests/tasks/test_shapes.py`.
