# Hostile relays cost honest owners their tiles

**Found by** the project's own records (K26), in [punching.md](punching.md).

**How it showed.** At 600 peers, 29 honest owners got a lapse as an attack began.

**Cause.** It is not known.

**Open.** It has not been rechecked since, and no fix has been tried.

**Test.** None yet.
