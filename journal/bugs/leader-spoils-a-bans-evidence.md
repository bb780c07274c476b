# A hostile leader could spoil the evidence of a ban

**Found by** the independent check, by reading which code uses a signature that a block checks only as part of a sum.

**How it showed.** A block that banned a member was still valid after the signatures of two of its tallies had been swapped. A pruned ledger keeps only that block as evidence, and `verify` checks the wrong share's signature by itself. So `verify` would have failed for good on every honest pruned folder, and `status` would have shown a false signature. No honest member could be banned this way, since the sum still proves that each signer signed.

**Cause.** [The sum of signatures](../quick-blocks.md) assumed that nothing reads a single one.

**Fix.** A tally that differs from a certified root is checked by itself. `test_a_leader_cannot_spoil_the_signature_behind_a_ban` fails without that.

**Cost.** One more signature check for each such tally, and those are rare.

**True tallies.** A leader can still swap the signatures of two true tallies. The lab's `UpdateRecord.check_signatures` read those one by one, and raised although all had signed. It now falls back on the sum of the block that holds the tally. `test_true_updates_pass_although_a_leader_has_swapped_their_signatures` fails without that.
