# With very few dialable members, each is linked to everybody

Where few could be dialled, a leader read each report once for every relay, and each relay had a link to every member. [Batches and pooled gateways](../busiest-peer.md) mend most of that.

**Limit.** If nearly all dialable members may be hostile, which is the case with under about 18% of them, the swarm stays a star at any size, since a lone honest relay needs every link.
