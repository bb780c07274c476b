# The model was asked with another prompt than it was trained on (FR2)

**Found by** an independent test that tried public bug reports on the product.

**How it showed.** A template ended its prompt with `<think>`, and rendered finished answers without it. The export never closed the thought, so a server found an empty answer.

**Cause.** The training text was the finished conversation, and nothing compared it with the prompt. The same held for tokens: a tokenizer joined the prompt's last blank or line break to the answer.

**Fix.** The training tokens now [begin with the prompt's own](../reading-data.md#two-checks-on-every-conversation), for the last answer of a conversation and for a completion. An open thought is closed first. A prompt with any other unknown addition is refused.

**Test.** `tests/tasks/test_chat_properties.py`, over 13 templates, 2 kinds of tokenizer and 7 conversations.
