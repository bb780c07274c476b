# The only member with an open port left before the others had linked up

**Found by** `test_the_only_dialable_member_is_called_after_it_has_expired`, which failed now and then.

**How it showed.** The organizer stopped just after a second member behind NAT had got its seat, and exited a second after its release. The two had not yet punched a link, and had nobody left through whom to arrange one, so the run paused.

**Cause.** A leaver waited for its step and its data, but not for those who needed it as a relay.

**Fix.** If no other member with an open port stays, it relays until each of the others has announced that it has punched links, or for 20 s. An owner's limit or a second Ctrl-C ends that wait.

**Test.** `tests/faults/test_last_relay.py`.
