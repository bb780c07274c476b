# The reading of a loop missed late terms, and refused a logged loss

**Found by** an independent test of [the reading](../loop-source.md).

**How it showed.** `init` said "matches" for a loop that added a penalty in every 100th step, switched one on at step 100, gave one its own `backward()` from then on, or stopped early by `sys.exit(0)`. It refused a sound loop that set `loss = loss.item()` for its log, after the step.

**Cause.** The reading looked only for `<` and `>` above an assignment to the loss, and took all of a name's assignments in any order. Only `break` and `return` were stops.

**Fix.** A count of steps that is tested by `==` is found too, and so is a limit above a `backward()`. The reading follows a name back only as far as an assignment that always replaces it. An `exit` that reports success is a stop. The cost is that a harmless term behind such a test is refused too.

A later fix covers a change of a gradient, a switch of a part's mode and a stop by an exception. The first two are refused only under a condition on a count or a result that the optimizer's step does not share. For a mode, the reading follows all switches from one step to the next, and objects only if a part that reads its mode trains in the other one. So an evaluation that calls `train()` afterwards passes. An exception is a stop if it is a quiet built-in one, has "stop" in its name, or is the script's own and caught by name. Any other reports an error.

**Test.** `tests/tasks/test_script_source.py`.
