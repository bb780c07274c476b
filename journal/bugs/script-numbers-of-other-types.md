# `clip_norm=None`, `epochs=3.0` and NumPy's numbers gave raw errors

**Found by** an independent test of tasks.

**Cause.** `ScriptTask` put its arguments and the optimizer's settings into the run file as they came.

**Fix.** They are turned into Python's numbers, and `None` means none. What is no such number is refused by name.

**Tests.** The last two in `tests/tasks/test_script_side_effects.py`.
