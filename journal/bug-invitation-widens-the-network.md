# A member can make a newcomer of an internet run dial its own loopback

**Found by** an independent test of the volunteer's client (N14).

**How it showed.** A member renewed an invitation with another `network` and address. The newcomer dialled 127.0.0.1, joined, and kept `network: machine`.

**Cause.** The network comes from the invitation, which nobody signs, and is never compared with the founders' addresses.

**Open.** No fix has been tried.

**Test.** `test_an_invitation_cannot_widen_the_network_of_an_internet_run` in `tests/cli/test_invited_network.py` is expected to fail.
