# A member on 0.3.0 is not told to upgrade for a new successor

**Found by** an independent test of successors.

**How it shows.** A member on 0.3.0 joins with the line of a successor that this release has founded. After 20 s it reads "the peer broke a rule: it does not send the run file", and is told to renew the line. It loses nothing, and the same line works once it has upgraded.

**Cause.** A successor's run file now goes only to a caller that shows a member's signature or a pass. 0.3.0 shows neither, and prints no message that a peer sends on that call. It could not join the run anyway, which is founded at revision 2.

**Open.** 0.3.0 advises an upgrade in three cases, and none is a small change:

- A line of a later version. Given `swarmgrad2-`, it says "this invitation has version 2 and this swarmgrad reads 1: upgrade swarmgrad". This is the fix to try. But whatever picks the line out of the output of `init` looks for `swarmgrad1-`, as ten files of our own tests do.
- Another version in the greeting. Both releases greet alike, so the listener cannot tell whom to refuse. New callers would need a second handshake to go on talking to 0.3.0.
- A run file of a later format. It is checked against the line's digest, so no other can be sent.

The manual tells members to upgrade first.

**Test.** There is no expected failure any more. The one that ran release 0.3.0 went with format 6, and that release has not been tried against a run of format 7. The message comes from the old release, so only a test that installs that release can show it.
