# What belongs in the manual

## The problem

The first release's manual had 27,000 words, and a reviewer found it too long and too compressed. Rewriting it page by page, while local rounds, exact gradients,
streaming and successors were added, left 24,900. Every sentence was true, so nothing looked as if it could go.

## What worked

Most of the length was a second copy of something. Cutting by kind brought it to 13,700.

| Kind | Where it is now |
|---|---|
| Each attack, with its settings | `python -m swarmgrad.lab.attacks`, which prints the classes' own docstrings and defaults |
| Options and Prometheus metrics | `--help`, and each metric's help text |
| Optional members of `Task`, `Setup` and `Attack` | their docstrings |
| The promise checker's verdicts | beside the checker, in `tests/promises` |
| Policies that decide only speed | the module that the specification names, and its journal entry |

The price is that a reader has to run a command or open a file for the last details. In return those cannot go out of date.

## Lesser limits

These left the threat model because each is a detail of a risk that it names. Those of the sampled audits and challenges went with them, in 66484c69.

- A jury's case gets up to four draws, and a hostile leader can pick its accuser among its allies.
- Each carried rounding error is itself rounded, to 8 bits.
- A peer that cannot punch depends on dialable members, who may mostly be hostile.
- A newcomer's link needs 8 MiB to spare in every 32 steps.
- Every peer keeps a ban's exhibits up to 1 MiB, except those of a wrong slice in a swarm of over 100. Jurors keep the rest.
- A swarm of two or three pauses if a peer vanishes without giving up its seat, until that peer returns.
- A leader learns its beacon first, and may give up a few turns to get another. One that signs two blocks under two start-up numbers looks like one that restarted from an old disk.
