# An upgrade can miss expired invitations that still admit

**Found by** an independent test of the fixes.

**How it showed.** Under the last release three members signed up, two invitations expired, and another was printed. After the upgrade an expired one admitted its holder, who got a vote in a layout for no hostile. The true roll was seven.

**Cause.** Revision 1 forgets an expiry once more invitations are issued. So the upgrade counts all that were issued and not spent, and it took each sign-up for a spent one.

**First fix.** It left out this run's sign-ups, and the revoked keys that admitted them. But invitations that were spent before a `--withdraw-unused` were still subtracted twice, with the same result.

**Fix.** The state has only the keys of spent invitations, and not their numbers. So it subtracts only the fewest that can have been spent. A run that is too young for any to have expired keeps its count.

**Cost.** In an older run, withdrawn and used invitations can count again, until they expire or `invite --withdraw-unused` ends them. So can planned peers whose places sign-ups took. Newcomers may wait for votes meanwhile.

**Tests.** `test_an_upgrade_takes_no_sign_up_for_a_used_invitation` in tests/protocol/test_invited.py, and the next.
