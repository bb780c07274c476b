# Members never found each other

**Found by** independent tests of recovery and of the volunteer's client. Each was a stall, with the other side running at an address that somebody knew.

| Id | How it showed | Cause | Fix |
|---|---|---|---|
| V10 | A returning member dialled only the one voter that it remembered | It counted itself towards a quorum's links although it had no seat | It counts only as a voter. Without a link to a voter it also dials the members that it lists as asleep |
| V11 | The only dialable member never came back after it had expired | Contacts were dialled only by a peer that was out of place | A peer behind NAT dials its contacts while it has no link to a dialable member |
| V12 | An organizer without a seat was never called after it had lost its ledger | It has no contacts, and nobody dialled a member without a seat | Three voters keep dialling an absent organizer |
| N1 | Volunteers dialled a contact's old address for ever | The invitation's address replaced the ledger's | The two are dialled in turn |

**Cost.** A few more dials, which back off as the others do. So an organizer that has been away for a day may wait over an hour for its call, unless it joins with a renewed invitation.

An expired member that is in nobody's invitation was still not called. So while the ledger shows nobody present who can be dialled, members dial the 12 latest of those that are off the roll.
The ledger does not tell expiry from leaving for good, so those who left get these dials too.
That missed a last dialable voter that dies, since no block can then show it as absent. So one whose link is down counts as absent too.

**Tests.** tests/cli/test_finding_the_run.py.

`test_the_only_dialable_member_is_called_after_it_has_expired` in `tests/faults/test_stalls.py` has a contact and a member that is none. The test after it has the dead voter.
