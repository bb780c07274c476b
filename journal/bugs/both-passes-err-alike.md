# An honest peer was banned when both of its passes erred alike

**Found by** a review of the known bugs (Z17 to Z20).

**How it showed.** [Hidden state](rare-hidden-state.md), [a setting for rare batches](configuration-files-unchecked.md), [a tie](ties-convict-in-float64.md) or [a lost disk](marked-without-its-case.md) let a marked peer pass all of its own tests and sign a second wrong root. That was a ban in the simulator, and among seven real peers with a task that reads a flag through native code. With the fix, that peer was only suspended twice.

**Cause.** The ladder took two equal passes for proof of a sound machine, and a mark never lapsed.

**Fix.** From revision 2, a wrong root bans only if its signer was on notice at that step, and an honest peer on notice signs none. It reports itself unfit, and still votes, aggregates and judges. The notice lasts 32 steps after a first conviction, 1,024 after a second, and for the rest of the run after a third. So a liar that goes on is banned at its second lie as before, and one that waits at its fourth.
Notices count steps. If no step can be made, or three redraws come in a row, the ledger therefore lifts those of the members who sit them out.

**What lost,** by reasoning alone. A second pass in a fresh process reads the same wrong file and breaks the same tie. An author that waits for its checkers' root misses the tiles, and late lines are drawn only after it has signed. Marks that always lapse would never ban a patient liar.

**Cost.** One flipped bit now costs 32 steps of training instead of 4, which is much of a run of rounds. A patient liar gets two more lies, and one more after each successor, lifted notice or upgrade. None of them counts, and each is convicted.

**Limit.** Such a machine is still convicted and suspended, since its signed bytes are a liar's. In format 7 the notices last 32 tries, then 128, and then for good. A wrong slice no longer bans it either. Revision 2 of that format has [another ladder](../convictions.md). No expected failure shows this limit.

**Tests.** `test_a_machine_that_always_errs_alike_only_votes_after_its_second_conviction` and `test_a_machine_that_spoils_its_slices_is_not_banned` in `tests/faults/test_faulty_machines.py`.
