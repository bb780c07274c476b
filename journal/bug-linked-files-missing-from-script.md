# A script's data folder loses the second name of a linked file

**Found by** an independent test of scripts and data.

**How it showed.** With `train/` made of links into `all/`, the swarm trained on 32 of 128 examples.

**Cause.** The search for files drops one that it has seen, which suits a corpus. For a script the name is the label and the split.

**Open.** No fix has been tried.

**Test.** `test_a_script_gets_each_name_of_a_linked_file` in `tests/tasks/test_data.py` is expected to fail.
