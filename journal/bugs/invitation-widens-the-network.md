# An invitation can make a newcomer dial a private address

**Found by** an independent test of the volunteer's client (N14).

**How it showed.** A member renewed an invitation with another `network` and address. The newcomer dialled 127.0.0.1, joined, and kept `network: machine`.

**Cause.** The network comes from the invitation, which nobody signs, and is never compared with the founders' addresses.

**Fix.** Once it has the run file, `join` refuses an invitation whose network opens more addresses than the organizer's own address does. The one call for the run file comes before that, so on a terminal `join` first names the addresses and asks.

**Open.** An unattended `join` still calls once. Anybody can found a true run on loopback or a private network, with any port, and hand out its invitation. That is byte for byte what a user's own script gets from their own swarm. So signing the network, or binding it into the run's id, would stop no attacker. Only the user can tell the two apart, and an option that they must give would break every script for a swarm on one machine or LAN.
The call cannot carry a command to another service: it is a fixed preamble, a fresh key and a hash of those, and `test_that_call_carries_no_byte_that_the_inviter_chose` keeps it so.
If a contact then serves a run file that names such a network, the peer goes on to dial that run's members there, with the same bytes.

**Cost.** One more question for such runs, and one look-up of the organizer's name. A name that does not resolve leaves the invitation's word standing.

**Test.** tests/cli/test_invited_network.py.

For the one call, `test_an_unattended_join_calls_no_private_address_on_an_invitations_word` in `tests/cli/test_invited_network.py` is expected to fail.
