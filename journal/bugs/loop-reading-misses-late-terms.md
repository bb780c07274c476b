# The reading of a loop missed late terms, and refused a logged loss

**Found by** an independent test of [the reading](../loop-source.md).

**How it showed.** `init` said "matches" for a loop that added a penalty in every 100th step, switched one on at step 100, gave one its own `backward()` from then on, or stopped early by `sys.exit(0)`. It refused a sound loop that set `loss = loss.item()` for its log, after the step.

**Cause.** The reading looked only for `<` and `>` above an assignment to the loss, and took all of a name's assignments in any order. Only `break` and `return` were stops.

**Fix.** A count of steps that is tested by `==` is found too, and so is a limit above a `backward()`. The reading follows a name back only as far as an assignment that always replaces it. An `exit` that reports success is a stop. The cost is that a harmless term behind such a test is refused too.

**Open.** A part that the loop puts in evaluation mode after the tested steps is missed, and so is a late stop by an exception. Sound loops do both, to evaluate and to report errors. No fix was tried. `test_a_late_change_of_mode_or_stop_by_an_exception_is_refused` is the strict expected failure.

**Test.** `tests/tasks/test_script_source.py`.
