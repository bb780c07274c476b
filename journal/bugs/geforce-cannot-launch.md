# GeForce cards could not launch attention with wide heads, and the container could not start Triton

With heads of 256, two backward kernels kept three blocks of 32 kB in shared memory, and asked for 106,496 bytes where a GeForce allows 101,376. Data-centre cards have more, and the device's test stopped at heads of 64.

**Fix.** Such a kernel loads its own slopes anew for each other block. The results are the same bytes, and the cost in time is unknown, since no GPU has run it. The device's test now has heads of 128 and 256.
`tests/tasks/exact/test_geforce.py` compiles every kernel for three cards, and showed that very figure before the fix.

Triton also builds a module in C at its first launch, and the container had no compiler. It now installs one, and any other machine gets advice in place of Triton's error. We did not fall back on the slow specification, which would hide the cause.
