# A member can make a newcomer of an internet run dial its own loopback

**Found by** an independent test of the volunteer's client (N14).

**How it showed.** A member renewed an invitation with another `network` and address. The newcomer dialled 127.0.0.1, joined, and kept `network: machine`.

**Cause.** The network comes from the invitation, which nobody signs, and is never compared with the founders' addresses.

**Fix.** Once it has the run file, `join` refuses an invitation whose network opens more addresses than the organizer's own address does. The one call for the run file comes before that, and is announced. It cannot be avoided, since anybody can write an invitation to a run on loopback.

**Cost.** One look-up of the organizer's name. A name that does not resolve leaves the invitation's word standing.

**Test.** tests/cli/test_invited_network.py.
