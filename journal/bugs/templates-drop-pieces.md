# Chat templates mangled content parts, and dropped tool calls

**Found by** a trial as a new user.

**How it showed.** Content in parts was learnt as `[{'type': 'text', ...}]`, and each tool call as an empty answer. Reasoning and system messages could vanish in the same way.

**Cause.** Messages went to the template as they were, and nothing checked what came out.

**Fix.** Each message is brought into the form that the template takes. A second rendering [with marks](../reading-data.md#what-a-template-drops) shows what the template drops, which is refused or reported.

**Tests.** `tests/tasks/test_shapes.py`, above all `test_what_cannot_be_trained_as_meant_is_refused_with_its_cause_and_line`.
