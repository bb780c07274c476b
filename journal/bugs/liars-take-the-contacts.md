# Liars took all the contacts of an invitation (LD1)

**Found by** an independent test of leaders. Three liars of twenty announced something in each block and ignored strangers. Once the inviter had stopped, nobody could join.

**Cause.** Contacts were ranked by when they were last seen, and an announcement shows a block sooner than a vote.

**Fix.** They are drawn by lot among the dialable members who are here, and each `--renew` draws again. If 15% of those lie, three contacts are all liars in under 0.4% of the draws. A line still has four contacts, since release 0.5.0 cannot read more.

**Cost.** A member that crashed a moment ago is as likely to be drawn as any other.

**Test.** tests/node/test_contacts.py.
