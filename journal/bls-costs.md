# What BLS costs at 1,000 peers

Measured with pyblst on a loaded 32-core EPYC VM, for 667 signers of 1,000.

| Operation | ms |
|---|---|
| verify one signature | 1.5 to 2.0 |
| verify an aggregate, adding up all its keys | 4.4 to 5.0 |
| the same, correcting the last sum, for an unrelated set of signers | 3.0 to 4.9 |
| the same, for the same signers | 2.1 to 2.3 |
| parse 1,000 keys, once | 130 to 160 |
| combine 667 signatures never seen before | 60 to 77 |

The earlier estimate of 1.6 ms for a certificate is about the cost of the pairing alone. The verifier keeps
the sum of all keys and its last sum, and corrects the nearer. On a busy machine the first two thirds to vote
differ each time, so 333 absentees beat about 444 changes.

Combining was the surprise. Nearly all of it is parsing, with a subgroup check that pyblst cannot skip. Parsed
signatures are cached, so a leader can pay for each as it arrives, and a search for a bad one does not pay again.

The standard proof of possession shows that somebody holds the key, not that the applicant does. Anyone could
copy a member's key and proof, and then double its signatures, or copy an applicant's and get in first. So the
proof also signs the Ed25519 key. `bls_verify` and admission still refuse a repeated key.

## Checking tickets together

Four of a block's seven checks were audit tickets, all on one message. Checking their plain sum would be wrong:
two allies could add and subtract any point, and so pick tickets that are drawn. Each ticket and its key get a
128-bit weight from a hash of them all, so every peer reaches the same verdict.

| Operation, on an idle core | us |
|---|---|
| a Miller loop, of which a check needs two | 263 |
| the final exponentiation | 351 |
| hashing a message, or parsing a signature | 63 |
| weighting a signature, and a key | 88 and 174, however short the weight |

From these, four tickets cost 2.0 ms together, against 4.0 apart. Adding the beacon would save 0.35 ms more.
