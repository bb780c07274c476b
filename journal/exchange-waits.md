# The waits of an exchange

All figures are from the simulator, with one seed each.

## A calm swarm flooded itself

100 members had 20 Mbit/s, round trips of 150 ms, 4 million floats at 8 bits, and 96 batches of 0.2 s in a step. Steps grew from 6 s to 11.5 s, and
the tenth exchange was given up. A step needs 1,300 inputs, and the ninth sent 5,395.

A wait was 1.5 times the usual time from the plan until two thirds of a member's inputs had come. But inputs begin to travel before the plan, so
that time was near zero, and the wait fell to 0.9 s while the last inputs needed 1.2 s. Columns were then widened, which tripled the traffic and made
honest neighbours look late. A wait now also covers one vector at the member's own upload rate.

| | Seconds for a step | Batches a second | Inputs sent in a step |
|---|---|---|---|
| before | 9.5 | 9.6 | 1,245 to 12,255 |
| after | 5.8 | 16.6 | 1,300 or 1,301 |

We did not time the wait by the columns' certificates, because attackers can delay most columns, and each wait would then lengthen the next.

## Slow lines

| Change | Scene | Before | After |
|---|---|---|---|
| Waits follow the line speed that the host reports while blobs travel | 20 members at 0.25 Mbit/s, until all have applied the first step | 444 s | 253 s |
| While most of a member's own blobs are unconfirmed, no wait ends within 4 s | 0.5 Mbit/s, first step | 133 s | 34 s |
| | uplinks fall from 100 to 1 Mbit/s | 81 s | 21 s |
| A member that has failed is trusted only for the parts that it was asked for | 1 Mbit/s, three members offer everything and send nothing | 102 s | 40 s |

The host needs up to 3 s to report a slow line. Before the second change, the waits of that time had already widened the columns and sent nearly
six times the inputs that the step needed.

## Relays

20 members had one honest relay and three hostile ones that delayed everything. They kept 14% of their calm goodput. We first guessed that the usual
time for a letter had become the attackers' own, and favoured quick relays, which gave 15%. In fact the honest relay dropped letters over its quota
of 96, which offers exceed, so senders took it for the worst relay. With a quota of 256 they kept 61%. The quota now grows with the number of crews.

## After the commit

On such lines, a member that lacked slices when the step was committed fetched them anew, and could miss its next
job. At 0.25 Mbit/s the last members applied the first step 131 s after the others. [That is mended](bugs/missed-slices-wait-behind-the-next-step.md).
