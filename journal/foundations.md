# Three choices that the rest stands on

**Changed in part.** All three choices still hold. The grid that this page mentions is gone, and the radius now has [another rule](slices.md).

These were made on paper before the first line of code, and no rival was built.

## The radius is kept by projection

Clipping bounds a liar's pull only while most inputs are honest, which depends on how the grid was drawn. The third
promise was not to depend on luck. So every peer projects each finished slice into the ball of half the radius
around zero. The honest result and the attacked one both lie in that ball, and are therefore at most a radius apart,
even in a captured column. A centre at the last aggregate [was dropped](starting-point.md#ideas-that-the-first-draft-got-wrong).

The price is that a long honest gradient is shortened too. That is why the radius is
[at least 2.5 slice lengths](grid-and-agreement.md#smaller-departures), and why it is a loose bound when gradients
have little noise. It moves by a factor of at most 1.25 a step, so no single step can open it wide.

## Agreement is a published protocol

Peers must apply the same steps without trusting a clock, and an applied step cannot be taken back. That asks for
blocks that are final at once. The design allowed Tendermint or HotStuff-2, with the locking rules unchanged, so that
the argument for safety is theirs and not a new one. The code follows Tendermint. The leader gathers the votes into
BLS certificates, because votes from all to all would be n² messages.

What we added is not covered by that argument: lost disks, evictions and a changing set of voters. Those were
[model-checked](model-checking.md), and the rule for lost disks [had to change](recovery.md).

## The protocol does no I/O

A peer takes an event and the time, and returns effects. Arrays pass through it as opaque blobs, and slow work is a
job for its host. The idea comes from etcd's raft library, and the seeded simulator around the real code from
TigerBeetle.

So sockets and the simulator host the same rules, a fault repeats exactly from its seed, and an attacker is a wrapper
in `lab`, with no flag in the code that volunteers run. The price is that every write, read and computation is split
into a job and a continuation, and that two hosts must agree on what each effect means.
