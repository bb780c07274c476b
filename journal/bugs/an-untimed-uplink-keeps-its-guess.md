# An uplink that was never timed kept too quick a guess

**Found by** a test of slow uplinks, once members worked ahead from the first step on.

**How it showed.** On modelled links that drop nothing, a member with 0.5 MB/s took orders for 66 MB in 87 s. Its queue grew to 55 s, so everything that it sent came too late. Real links drop a try's blobs as it ends, and gauge the line, so they suffer less.

**Cause.** A member learns its rate from confirmations within a try. If its first blobs are so late that none comes, it goes on with the guess of 1 MB/s, and so stays late.

**Fix.** Each try without any confirmation halves a guess that has never been tested, down to a quarter. The busiest slow member then sent 29 to 37 MB in four seeds, where it had sent 51 to 66 in three.

**Test.** `test_quick_uplinks_carry_the_load_of_slow_ones` in `tests/protocol/test_training.py`.
