# Hostile voters could bring in later rules early, and so pause the run (Z39)

**Found by** an independent reading of the project's records. It had been [chosen](../amendments.md) over a hostile veto.

**Cause.** Near the floor of seats, a quorum and f more is more than the honest have. So all but f voters sufficed, and f of those claims could be lies. The honest who lacked the release then stopped, and the rest were no quorum.

**Fix.** From revision 2 on, all but f suffice only once the organizer has declared the later rules too, or has left the roll. Until then it takes a quorum and f more.

**Cost.** While an organizer on the roll lacks the release, hostile voters can put an upgrade off until nearly all members are awake.

**What cannot be mended.** Let f voters claim the release and f others not. Either the first are hostile and the others honest and late, or the first are honest and the others hostile. The ledger is the same, so any rule either pauses the first run or lets liars forbid the upgrade of the second. The organizer breaks that tie, so a hostile one can still pause the run, as it can by an amendment. The step from revision 1 goes by the old rule.
A second reader could not refute this. A trial period or a proof of the release tells nothing, since liars can run it until the change is final. Waiting tells nothing either, since an honest owner may be late for any time.

**Test.** `test_at_the_floor_the_hostile_alone_neither_bring_in_later_rules_nor_forbid_them` in `tests/protocol/test_revisions.py`.
