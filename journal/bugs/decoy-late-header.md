# A decoy tile blinded an auditor after the commit

**Found by** reading, and reproduced in the simulator with nine peers whose auditors get no plan.

**How it showed.** An auditor that has not seen its target's tile in another column asks two members for it after the commit. The owner sent it a version without the target first, and the committed tile was never inspected.

**Cause.** The auditor took the first well-formed header from anybody. A block does not name its tiles, so it could not tell a decoy from the true one.

**Fix.** It inspects every version that comes from a member whom it has asked, up to four from each. Naming each tile in the block would also work, but would add a fingerprint for each to every block.

**Cost.** In a task that is not exact, an auditor keeps its values for those columns until the audit is dropped. It still misses the tile if both members are hostile.

**Test.** `tests/protocol/test_late_headers.py`.

**Since then,** `test_late_headers.py` has gone with 66484c69, "Count no gradient until its line has confirmed it, and delete sampled audits".
