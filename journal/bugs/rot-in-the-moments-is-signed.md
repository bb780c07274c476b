# A flipped bit in the optimizer's state was signed and published (DK4)

**Found by** an independent test of storage, in a peer that kept its model in files.

**How it showed.** An only member published hashes that its steps do not give, and could then neither resume nor export. One of four members was suspended.

**Cause.** Only the parameters had a checksum, and only a gradient checked it. A step turned damaged moments into wrong parameters with a matching checksum.

**Fix.** The update kernel sums the moments and the old parameters of each piece as it comes to it, and the moments again as it leaves. The moving average is summed likewise, and a checkpoint's stripe is vouched for after it is hashed. At a mismatch the peer replays its model from the disk, and logs `rebuilding`. Sums before and after the whole update would have needed no change to the kernel, but would miss whatever flips during it. On one busy core, three alternating runs of AdamW's update took 46 to 50 ms for 20M floats, where they had taken 36 to 42. For 100,000 floats it was 0.34 to 0.38 ms against 0.32 to 0.34.

A model was still unguarded while it was loaded. A peer now loads it twice, and takes it only if both loads have the same checksums. The model of step 0 is held against the run file's hash instead. Carrying the sums through the steps that are replayed between a checkpoint's stripes would save the second load, but Muon and the filling of each stripe would need paths of their own. The cost is that a load takes twice as long, with no more memory.

**Open.** New parameters are unguarded between their writing and their hash if Muon or flags change them outside the kernel. No test shows that.

**Test.** `test_a_bit_that_flips_in_any_array_of_the_model_reaches_no_hash` and `test_a_bit_that_flips_while_a_model_is_loaded_reaches_no_hash` in `tests/node/test_engine.py`.

**A regression.** The first check of a loaded start demanded that the moving average equal the parameters. A start that is read from its stored checkpoint has an average of zeros, so every script with `average_decay` failed at once. The full tests showed that in `test_a_script_trains_and_a_latecomer_exports_the_same_moving_average`. Both forms now pass.
