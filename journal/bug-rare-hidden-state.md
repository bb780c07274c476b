# Rare hidden state in a task escapes founding

**Found by** the project's own records (K13), in [hidden-state.md](hidden-state.md).

**How it showed.** By reading. It can give a wrong model or a ban.

**Cause.** Founding tries 48 batches. Tripwires now watch `time`, the system's randomness and files in every call, but `datetime.now` reads the clock in C. A task that scaled its gradient by the weekday was founded.

**Fix, in part.** The founder's second process and the second half of its rehearsal run in a time zone where it is another day and hour. That also finds a factory that reads timestamps in local time. Tasks migrated from format 3 are exempt.

**Open.** A task that reads the time in UTC through `datetime`, the month, an environment variable or the host's name still passes, as does a local date that only rarer batches read. The methods of `datetime` cannot be replaced. A profiler's hook would see the call, at a cost to every call, but could not shift its result. That was not built.

**Tests.** `test_a_task_that_reads_the_local_date_is_refused` in `tests/tasks/exact/test_founding.py`, and `test_what_only_a_few_batches_draw_on_is_refused` in `tests/tasks/test_hidden_state.py`, whose case for the year is expected to fail.

## The refusal named the wrong cause

**Found by** an independent test of models. A migrated script that calls `datetime.fromtimestamp(t).hour` was refused a successor, with a message about processors.

**Fix.** The refusal stays, since peers in other zones would be banned. If the second process differs, a third runs in the founder's zone. If that one agrees, the message names the zone and the edit, as CHANGELOG.md does.

**Test.** `test_an_exact_task_that_reads_the_local_hour_is_told_to_name_a_zone` in `tests/tasks/exact/test_founding.py`.
