# A sign-up key took the room of invitations that the ledger had not heard of (S16)

**Found by** an independent test of admission.

**How it showed.** The organizer printed two lines while its peer was stopped. A sign-up key took the last two places, and a printed line was refused.

**Cause.** The ledger keeps room only for invitations that a block has told it of.

**Fix.** The register has each key's uses. While the organizer's peer is stopped and others may go on, `invite` refuses lines whose places a key can still take.

**Cost.** With a key that has the default `--uses`, the organizer's peer must run for `invite`.

**Open.** A key can still take a place before a block has the organizer's word. To close that, `invite` would have to wait for such a block before it prints.

**Test.** `test_no_invitation_is_printed_whose_place_a_key_could_take_unseen` in tests/cli/test_sign_up.py. `test_a_sign_up_in_the_block_before_the_organizers_word_takes_no_printed_invitations_place` in tests/protocol/test_invited.py is expected to fail.
