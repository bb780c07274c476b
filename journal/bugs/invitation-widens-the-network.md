# An invitation can make a newcomer dial a private address

**Found by** an independent test of the volunteer's client (N14).

**How it showed.** A member renewed an invitation with another `network` and address. The newcomer dialled 127.0.0.1, joined, and kept `network: machine`.

**Cause.** The network comes from the invitation, which nobody signs, and is never compared with the founders' addresses.

**Fix.** Once it has the run file, `join` refuses an invitation whose network opens more addresses than the organizer's own address does. The one call for the run file comes before that, so on a terminal `join` first names the addresses and asks.

**Second fix (Z47).** An unattended `join` still called, and a run file that named such a network made it go on to dial whatever the members announced. An outsider could serve that file from its own public address, and so search a home network or loopback for as long as it liked. Three rules take that away.

- The file of a private run is fetched only from contacts inside that network, and each name is looked up once. So an outsider cannot open the network, and no contact or name server of its own sees how the calls went.
- Loopback is called only if the owner has given an address there, if this user has that run on loopback, or if a process of swarmgrad listens at the port. The marks outside the folders show the second, also those of 0.3.0 and behind a proxy.
- A renewed line no longer changes a folder's network. An organizer that had put a private address into the run file could invite for the internet first, and widen that later without any question.

Signing the network, or binding it into the run's id, would stop no attacker, since anybody can found a true run.

**Third fix.** An unattended `join` still greeted up to four contacts on a private network, for 20 seconds. That line is byte for byte what a user's own swarm on another machine gives, so only the owner can tell them apart. We had avoided an option, because it breaks scripts for a home network. But one word in such a script costs less than calls on a stranger's word.
It now calls there only with `--private-network`, if the owner has given an address on a private network, or if the folder's run is on one.
The call cannot carry a command to another service: it is a fixed preamble, a fresh key and a hash of those, and `test_that_call_carries_no_byte_that_the_inviter_chose` keeps it so.

**Cost.** On a terminal, one more question for such runs, and one look-up of the organizer's name. A script that joins a loopback run through a tunnel, or as another user, must add `--listen`.

**Test.** `tests/cli/test_invited_network.py`.
