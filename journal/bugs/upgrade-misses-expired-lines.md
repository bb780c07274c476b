# An upgrade can miss expired invitations that still admit

**Found by** an independent test of the fixes.

**How it showed.** Under the last release three members signed up, two invitations expired, and another was printed. After the upgrade an expired one admitted its holder, who got a vote in a layout for no hostile. The true roll was seven.

**Cause.** Revision 1 forgets an expiry once more invitations are issued. So the upgrade counts all that were issued and not spent, and it took each sign-up for a spent one.

**Fix.** It leaves out this run's sign-ups, and the revoked keys that admitted them.

**Cost.** Revision 1 numbers planned peers as invitations. Where sign-ups took their places and they expired, they can count again until they expire again or are withdrawn.

**Open.** Invitations that were spent before a `--withdraw-unused` are still subtracted twice, with the same result. By reading, an earlier run's invitations and other revoked keys lower the count too. The state has only their keys, and counting them all as unused would hold back votes in runs where nothing has expired. `invite --withdraw-unused` ends the expired ones.

**Test.** `test_an_upgrade_takes_no_sign_up_for_a_used_invitation` in tests/protocol/test_invited.py, and the next, which is expected to fail.
