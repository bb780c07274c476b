# The dashboard passed old figures off as live, and could not be published

A trial in a browser found these. Most had one cause: the page knew only whether the peer's process ran.

- When the server of `join --dashboard` ended with its peer, the page forgot how the run stood. A break or a ban left the figures looking live, and a finished run was called old.
- A pause counted as applying a step, and tripled the step's time for 20 steps. Waiting for a slow uplink counted as computing. A download showed as "no seat yet".
- Banned members led the leaderboard, long names pushed the scores off a phone, the command that checks a ban lacked its folder, and charts needed a pointer.
- Every page held the members' addresses.

**Fix.** The page keeps the last condition, and the server outlives its peer by one poll. A public overview is built from a list of the fields that may be shown, so a new field is private until somebody adds it.
We first meant only to blank the addresses. But reasons name paths, and a signed statement can hold anything. `tests/cli/test_join_dashboard.py` and `tests/monitoring` show each.

A hundred readers that each polled once a second cost the server 11% of a core among 7 peers, and none waited over 85 ms.
