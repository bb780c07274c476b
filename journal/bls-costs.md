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
its last sum of keys and corrects it, which gains most when the same peers are punctual.

Combining was the surprise. Nearly all of it is parsing, with a subgroup check that pyblst cannot skip. Parsed
signatures are cached, so a leader can pay for each as it arrives, and a search for a bad one does not pay again.

The standard proof of possession shows that somebody holds the key, not that the applicant does. Anyone could
copy a member's key and proof, and then double its signatures, or copy an applicant's and get in first. So the
proof also signs the Ed25519 key. `bls_verify` and admission still refuse a repeated key.
