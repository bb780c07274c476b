# BLS signing is not strictly constant in time

**Found by** the project's own records (K57), in [library-review.md](../library-review.md). A review of 0.3.0 lists what remained as Z50.

**How it showed.** A reading of pyblst found it.

**Cause.** It lies in the library.

**Open.** We timed the multiplication 6,000 times for each of seven scalars, in shuffled order on a busy machine. It took 116 µs.

| Scalar | Median difference from a random key |
|---|---|
| The same key again | 5 ns |
| Another random key | -10 ns |
| 255 bits, of which one is set | 61 ns |
| 254 bits, all set | 0 ns |
| 192 bits | 411 ns |
| 64 bits | 211 ns |

A third of the samples gave medians of up to 65 ns for the same key, so only the short scalars stand out. A key has 192 bits or fewer with odds of about 2^-62.

The part that varies is the reduction of the scalar, which sees the key and never the message. `Identity` passes the same number each time, already
reduced. So an attacker cannot steer that part, and any number of signatures measure only one fixed time. That is an argument and no proof,
and it does not cover a program on the same machine that watches the caches. [The threat model](../../docs/threat-model.md#remaining-risks) says so.

A binding that takes the key as bytes would remove the reduction. It would give the same signatures, so no rule of the ledger would change. That has not been tried.

**Test.** `test_signing_gives_the_secret_to_no_arithmetic_that_varies_in_time` in `tests/crypto/test_keys.py` is a strict expected failure. It shows that the key reaches that reduction, since a difference of under 0.4% in time cannot be asserted on a busy machine.
