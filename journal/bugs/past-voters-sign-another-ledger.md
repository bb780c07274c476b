# Past voters can sign a second ledger for an empty disk (a limit of the design)

**Found by** the project's own records (K4), in [third-protocol-review.md](../third-protocol-review.md).

**How it showed.** It has not been reproduced.

**Cause.** A peer with no ledger trusts any chain of certificates from the run file on, and keys stay valid after their seats have gone.

**What guards against it.** An invitation names the organizer's latest block, and a newcomer stops at a ledger without it. A member with a ledger accepts only blocks that extend it. That leaves a peer whose ledger and invitation are both older than the set of voters that has turned.
A snapshot is proved only by a roll of the last 30 days. That does not help here, since a forger can serve blocks instead.

**Limit.** No rule can protect that peer. Compare two histories that part at a block which is later than all that the peer knows.

| History | Ledger X | Ledger Y |
|---|---|---|
| A | The swarm wrote it | The voters of that block forged it later, with new members of their own making |
| B | Those voters forged it | The swarm wrote it |

The peer has the same folder in both histories, and can be sent the same bytes. So a rule that accepts X in the first accepts the forgery in the second. Only news from outside the ledger can decide. A fresh invitation from a member whom the owner trusts is such news, and `join` demands one from a folder that has lost its ledger.
Keys that change over time, with the old ones erased, would stop a later thief. They would not stop voters who keep their old keys, and they would end recovery from a saved `key` file.

**Test.** The guard is tested in tests/cli/test_membership.py.

No expected failure shows this limit.
