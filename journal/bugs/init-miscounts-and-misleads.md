# `init` counted padding, took an empty name for a folder, and gave two wrong reasons

**Found by** an independent test of tasks and data.

**How it showed.** Conversations of 2,800 tokens were reported as 205,000. `data = ""` gave volunteers the run file's whole folder. An adapter as `model` got "choose another model". `torch.set_flush_denormal(True)` got "check the hardware".

**Cause.** Tokens were counted by the bytes of padded windows. An empty name was joined to the folder. The other two fell through to general errors.

**Fix.** The counts leave padding out, and an empty name is refused. The adapter and the setting are still refused, now by name and with what to do.

**Cost.** None.

**Test.** The last four tests in `tests/tasks/test_mismatched_inputs.py`.
