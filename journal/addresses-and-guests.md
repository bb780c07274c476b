# Addresses and guests

## When an address counts

Two volunteers who forgot to forward their ports stopped a run of six: their addresses made them owners that nobody could
send to.

A proof in the ledger, signed by whoever reached the address, would add nothing: an attacker's allies sign anything, and
[lapses](behind-nat.md#owners) deal with the result. Only honest mistakes need catching, so the peer tests its own address.
The call comes under a new key, since the same key would displace the link that asked for it. No
answer is sent, because a hostile "I could not reach you" proves no more than silence. The same six real peers then made 870
gradients in 20 s, against 852 with no addresses.

## Where an address may aim a peer

**A third party.** Dials came every 2 s for ever. A fixed number of tries would leave a swarm paused for good after one
night, and doubling without end would make it wait a second night. Waits of 6% of the outage give about 200 dials in a day and
300 in a year. They are counted for the member and not the address, or it could name a new port each time. A paused peer waits at
most 30 s for an address at which its member has answered. For any other its waits start again from 30 s and grow in the same way, or a
false address would be dialled without end. So a peer that starts during a day's outage may notice its end 90 minutes late.

**The peer's own router,** whose public address passes any test of ranges.

| Option | Why not |
|---|---|
| Refuse the address that neighbours report as ours | Most neighbours may be hostile, and would report the honest dialable peers' addresses |
| Refuse whatever answers a packet with a TTL of 1 | User-space NAT and some clouds pass any packet in one hop |
| Ask the router, by UPnP or NAT-PMP | Often switched off, and it is traffic that nobody asked for |

We refuse when the first two agree. The probe goes to the member's own port, so a port that the router forwards to a second
peer in the same home still works. It was tested against a Linux router in network namespaces, and on no home router.

## Who is served

Anybody who knew the run's id got the text, the model and the addresses, since a newcomer had to catch up before it could learn
that its invitation was spent.

Admitting first and serving afterwards would put members on the roll that are hours from being ready, and would shut newcomers
out of a finished or paused run. So a guest shows its application, and is served while the ledger would take it. The price is
that whoever holds an unused invitation can read without joining, until it is used or withdrawn. The check sits in
`Context.send`, so that a new kind of message is private unless somebody decides otherwise.
