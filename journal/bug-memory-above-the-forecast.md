# A peer takes more memory than is foretold

**Found by** a measurement of what a wider carry costs.

**How it showed.** `python benchmarks/peer_memory.py --peers 8 --floats 10e6 --steps 16 --no-faults` gave 15.5 bytes for each float on the busiest peer, against 9.5 foretold. That was one run, on a busy machine.

**Open.** The cause is not known, nor whether 0.1.0 did the same. Results that are now computed twice, and inputs that are now saved, are the first things to rule out. The README's figures for memory rest on the same forecast.

**Test.** None yet.
