# Members who stop before the organizer download the whole model to follow

**Found by** an independent test of the operator's tools (P15).

**How it showed.** A member that was one or two steps behind was sent 26 MB, for parameters of 12 MB. It also takes the successor's model on trust.

**Cause.** A follower keeps its model only if it holds the successor's first step, and nobody serves the earlier run's last blocks.

**Open.** No fix has been tried.

**Test.** It has no test yet.
