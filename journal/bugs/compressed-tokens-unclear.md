# A compressed `.npy` file got the wrong advice

**Found by** an independent test.

**How it showed.** `init` said to save it with `numpy.save`, as it had been.

**Cause.** Tokens are mapped from the file itself, and so were not unpacked.

**Fix.** The error says to unpack it.

**Cost.** None.

**Test.** `test_compressed_tokens_are_refused_with_the_remedy` in tests/tasks/test_data.py.
