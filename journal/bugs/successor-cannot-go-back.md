# A successor could not go back to a good step (OP10)

**Found by** an independent test of the operator's tools.

**How it showed.** After a harmful amendment, an archive that asked for an earlier step was told to leave out `--at-step`.

**Cause.** That option only confirmed a step that `init` had chosen itself.

**Fix.** `init --from` starts from any held step whose loss has not blown up, with that step's place in the data.

**Test.** `test_a_successor_can_begin_at_any_step_that_is_held`.
