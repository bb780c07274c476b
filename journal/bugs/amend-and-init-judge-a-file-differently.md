# `amend` refused a sound momentum, and took rates that `init` refuses

**Found by** independent tests of the operator's tools, on 00a47b9d.

**How it showed.** SGD's `momentum` could not go from or to 0, and the error named `optimizer.brakes`, which no file has. A group could get its own rate in rounds of 2 bits.

**Cause.** `brakes` was derived again and compared like a key of the file. The precision was not checked again at all.

**Fix.** A run keeps its brakes, which do nothing without momentum. It cannot gain them, since they change what the published radius means, and the error now names `momentum`. `amend` makes the founder's check of the precision.

**Cost.** None.

**Test.** `test_sgd_can_lose_its_momentum_and_is_told_why_it_cannot_gain_one` and `test_no_amendment_gives_a_group_its_own_rate_at_two_bits` in `tests/cli/test_amend_files.py`.
