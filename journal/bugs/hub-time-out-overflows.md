# Tests with pretrained models failed on a busy machine

**Found by** a full run of the tests, and then by `PretrainedTextEncoder`'s parity test alone: `OverflowError: timeout is too large`.

**Cause.** The environment set `HF_HUB_ETAG_TIMEOUT` to 47 years. httpcore2 2.19 passes that to `epoll` when it connects, and `epoll` takes at most 24.8 days. A quick test reuses its first connection, but one that has been idle for 5 s is replaced. The first guess, that the guard's moved clocks had reached the library, was wrong.

**Fix.** `tests/conftest.py` lowers a longer time-out to 23 days. Two downloads 6 s apart failed before, and work now. The commands themselves leave the variable alone.
