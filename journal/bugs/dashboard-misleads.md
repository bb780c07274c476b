# The dashboard showed old or local figures as the run's present ones

**Found by** an independent test of the page in a browser, which listed nine faults.

| How it showed | Cause | Fix |
|---|---|---|
| A watcher's page said "training" in a stall, and never gave a speed | Only blocks with marks were timed, and a watcher's have none | It times each step whose predecessor it had applied |
| The time shares stood still | They were not in the key for redrawing | They are |
| The time left ignored an agreed end | Only the run's length counted | An end with a quorum's consent is the last step |
| A spectator could not tell the host's break from the swarm's pause | Reasons are private, and none took their place | Fixed sentences, which name no address or path |
| A finished run's figures looked live | `finished` was exempt from the grey | They are grey, under a notice |
| Checks were called "combining tiles" | The legend predates them | It names both |
| The time shares stood under "its last 20 steps" | That caption is the other figure's | They name their own span |
| The badge said "stopped" when only the server had gone | The page guessed | It says "no contact" |
| After a restart in a pause, "It has not yet trained in a step" | Resuming cleared the shares | The first new share does |

**Cost.** The page of `join --dashboard` also says "no contact" once its peer has stopped, since it cannot tell the two apart.

**Tests.** `tests/monitoring/test_true_figures.py`. Four run in a browser, and the others read the overview. None uses real peers.
