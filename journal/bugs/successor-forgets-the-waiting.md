# A successor forgot the members who were waiting for votes

**Found by** an independent test of the fixes.

**How it showed.** Five of six invited had joined, and waited. The first of them to follow a successor got a vote at once, in a layout for no hostile. When the founder slept, that one member of seven was the only voter.

**Cause.** A successor lists waiting members as off the roll. Their invitations were used, so nothing counted them until they called. The seeded test of the roll made the same exception.

**Fix.** From revision 2 on they are `awaited`, and count as unused invitations do, until they call or `expiry_days` pass. `--without` leaves them out.

**Cost.** If they never follow, newcomers can wait that long for their votes. No withdrawal ends that wait. [A migration](successor-uncounts-the-invited.md) still forgets them.

**Test.** `test_a_waiting_member_gains_no_vote_by_following_a_successor_first` and the next in tests/protocol/test_invited.py.
