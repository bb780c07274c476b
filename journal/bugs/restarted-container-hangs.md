# A restarted container hung without a word (OU7)

**Found by** an independent reading of the code against its libraries and tools. It imitated the container's input with a pipe.

**How it showed.** `join -` in a folder that had joined waited for ever on an input that stayed open and empty.

**Cause.** It always read to the end of its input.

**Fix.** In such a folder it waits 10 s for input that is not a terminal, says so, and resumes. An empty input resumes at once. The cost is that a slower pipe's invitation is not read.

**Test.** `test_a_folder_resumes_although_its_input_stays_open_and_empty` in `tests/cli/test_debts.py`.
