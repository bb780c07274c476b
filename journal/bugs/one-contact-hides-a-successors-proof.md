# One lying contact kept a member out of a true successor (Z46)

**Found by** an independent test of the fixes to forks and trust.

**How it showed.** A member behind a real founder also had a simulated contact that linked first. It was refused with "nobody has proved that run's model", and advised to trust the founder instead.

**Cause.** One false block ended the replay of the missed steps for all contacts. And when the liar named a made-up piece of a state, the member asked each honest contact for it, and dropped each for lacking it.

**Fix.** All questions of an attempt go to one contact, and a failure drops only that one (`Caller.from_any`).

**A slow contact** could still use up its time limit for each question, as a reading of the code showed: 55 minutes for the 32 pieces of a made-up state, and hours for 1,024 missed steps.
Now another contact is tried beside an attempt that has lasted 20 s, and the next attempt goes to whoever was quickest. A slow line may so fetch one state or step more than once.
An independent test of that change found that the search gave up on an overtaken contact whose attempt ended over 20 s after the others had failed. So a liar that served one step and lacked the next hid the proof. The search now goes on with that contact.

**Test.** `test_one_lying_contact_does_not_hide_the_proof_of_a_model` in `tests/cli/test_successor_proofs.py`, and `test_a_slow_contact_is_overtaken` and the last test in `tests/node/test_caller.py`.

**Since then,** [a successor claims nothing](../successors-claim-nothing.md), and this mechanism has been deleted with its tests.
