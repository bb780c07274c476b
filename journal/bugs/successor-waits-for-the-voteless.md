# A successor never began without members who had had no vote

**Found by** an independent test of the fixes.

**How it showed.** Five newcomers had waited for votes beside two voters, and gave up. The voter that was not the organizer founded a successor. It took no step, although `init` had said that it would not wait for the five.

**Cause.** [Counting them](successor-forgets-the-waiting.md) also raised the voters that the first step needs, unless the successor had inherited invitations. Nobody expires before the first step.

**Fix.** The first step does not wait for them. They still count when newcomers are to get votes.

**Cost.** None.

**Test.** `test_another_organizers_successor_begins_without_the_members_who_were_waiting` in tests/protocol/test_invited.py.
