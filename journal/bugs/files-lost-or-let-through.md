# A pattern lost a packed file, the hub's cache was refused, and a sign-up key was let through (FR4, OU9)

**Found by** three independent tests: of public bug reports, of the product's dependencies, and of its clients.

**How it showed.** `parts/*.jsonl.gz` skipped a file that had an unpacked copy, which the pattern did not match. A data set in today's hub cache "led out of the data's folder". `amend` sent a `signup.key` in the data to every member.

**Cause.** Each of three rules knew too little: the first looked at the folder and not at what is read, the second did not know the store that repositories share, and the third did not know that key's prefix.

**Fix.** A packed file is skipped only if some entry of `data` covers its copy. The shared store is allowed, and the key is refused. None has a cost.

**Test.** `test_a_packed_file_with_an_unpacked_copy_is_read_exactly_once` in `tests/tasks/test_formats.py`. In `tests/tasks/test_data.py`, `test_bad_data_gets_one_line` and the test of links into a store.
