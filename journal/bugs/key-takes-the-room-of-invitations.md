# A sign-up key took the room of invitations that the ledger had not heard of (S16)

**Found by** an independent test of admission.

**How it showed.** The organizer printed two lines while its peer was stopped. A sign-up key took the last two places, and a printed line was refused.

**Cause.** The ledger keeps room only for invitations that a block has told it of.

**Fix.** The register has each key's uses. While the organizer's peer is stopped and others may go on, `invite` refuses lines whose places a key can still take.

**Cost.** With a key that has the default `--uses`, the organizer's peer must run for `invite`.

**While the peer runs,** a key could still take a place before a block had the organizer's word. Now `invite` prints such lines only once a block has kept their places. After 30 s without one, or if the places are gone, it withdraws them and fails. A sole member may invite while it is stopped, since it enters its own word before any application.

**Test.** `test_no_invitation_is_printed_whose_place_a_key_could_take_unseen` and the test after it in tests/cli/test_sign_up.py.
