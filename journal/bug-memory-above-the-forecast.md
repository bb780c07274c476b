# A peer takes more memory than is foretold

**Found by** a measurement of what a wider carry costs.

**How it showed.** `python benchmarks/peer_memory.py --peers 8 --floats 10e6 --steps 16 --no-faults` gave 15.5 bytes for each float on the busiest peer, against 9.5 foretold. Release 0.1.0 took 8.2, so it was a regression.

**Cause.** A round is now computed twice before it is signed, and the first result was held during the second.

**Fix.** It is let go first. The busiest peer then took 10.7 bytes, in a run of 10 steps. Each figure is from one run, on a busy machine.

**Open.** That is still an eighth over the forecast, on which the README's figures rest. The cause of the rest is not known. Tiles that are clipped twice, and inputs that are now saved, are the first things to rule out.

**Test.** `test_the_first_gradient_is_let_go_before_it_is_computed_again` in tests/faults/test_bad_batches.py. The rest has none, and only the benchmark shows it.
