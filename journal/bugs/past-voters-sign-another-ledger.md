# Past voters can sign a second ledger for an empty disk (a limit of the design)

**Found by** the project's own records (K4), in [third-protocol-review.md](../third-protocol-review.md).

**How it showed.** It has not been reproduced.

**Cause.** A peer with no ledger trusts any chain of certificates from the run file on, and keys stay valid after their seats have gone.

**What guards against it.** An invitation names the organizer's latest block, and a newcomer stops at a ledger without it. A member with a ledger accepts only blocks that extend it. That leaves a peer whose ledger and invitation are both older than the set of voters that has turned.
A snapshot is proved only by a roll of the last 30 days. That does not help here, since a forger can serve blocks instead.

**Limit.** No fix is possible for that peer. Take two worlds. In one the swarm wrote ledger A, and the old voters, with keys of their own making, forged B. In the other the roles are exchanged. The peer has the same folder in both and can be sent the same bytes, so any rule that accepts A in the first accepts the forgery in the second. Only news from outside can decide, and a fresh invitation is that.
Keys that evolve and are erased would stop a later thief, but not voters who keep theirs. They would also end recovery from a saved `key` file. The threat model now has this as a limit.

**Test.** The guard is tested in tests/cli/test_membership.py.
