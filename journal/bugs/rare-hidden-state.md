# Rare hidden state in a task escapes founding

**Found by** the project's own records (K13), in [hidden-state.md](../hidden-state.md). A review of 0.3.0 lists what remained as Z17.

**How it showed.** By reading. It can give a wrong model or a ban.

**Cause.** Founding tries 48 batches. Tripwires now watch `time`, the system's randomness and files in every call, but `datetime.now` reads the clock in C. A task that scaled its gradient by the weekday was founded.

**A first fix.** The founder's second process and the second half of its rehearsal run in a time zone where it is another day and hour. That also finds a factory that reads timestamps in local time. Tasks migrated from format 3 are exempt.

**Fix.** One table, `tasks/custom/surroundings`, lists the calls that tell the date, the host, the user, the working folder, the process and the cores, and what each could answer elsewhere. Only the task's own code gets such answers. We had thought that the methods of `datetime` cannot be replaced, but its dictionary can be written to. There are three checks:

- A gradient that draws on one of them is computed again with other answers, and is not signed if it changes. That holds however rare the batch is.
- If the task's code has drawn on any, or on the environment, founding builds it in a second process with other answers, and compares up to 48 small batches. That finds a value which the build has kept.
- The run file holds those batches' references, and a machine that differs is turned away. So a task may still take a setting from a variable that all peers set alike. A variable that founding never saw used is hidden in the repeat of the first check.

**What lost.** A second process with a really different folder and environment would refuse tasks that find their files through those. The other working folder is therefore only another spelling of the same one, and a task that fails under a false name is let through.

**Cost.** A gradient that reads one of these, even for a log, is computed twice. Such a task's founding takes one more process, and each start of a peer up to about 3 s more. A task that makes a folder named after the date leaves a misdated one, [in the past](false-date-deletes-files.md).

**Limit.** No test can show that a program never depends on something. So these pass: a condition that the other answers happen not to meet, a kept value or known variable that far under one batch in ten uses, and [a transform that differs by processor](numpy-transform-differs.md) only in batches that founding does not make. They break the documented rule for tasks, and the threat model lists them. A peer that differs is suspended. From revision 2 it [cannot be banned for that](both-passes-err-alike.md).

**Open.** What a library or native code reads for the task passes too, and that argument does not cover it: a repeat in a process whose C library gives other answers would find it. That was not tried.
`test_a_rare_batch_gives_no_result_from_a_date_that_a_library_reads` in `tests/tasks/test_surroundings.py` is a strict expected failure.

**Routers of experts.** `has_kinks` no longer exists, and a task has nothing to declare. One that cannot be exact is [checked by its roots in float64](../one-check.md).

**Tests.** `tests/tasks/test_surroundings.py`, `test_what_only_a_few_batches_draw_on_is_refused` in `tests/tasks/test_hidden_state.py`, and `test_a_task_that_reads_the_local_date_is_refused` in `tests/tasks/exact/test_founding.py`.

## The refusal named the wrong cause

**Found by** an independent test of models. A migrated script that calls `datetime.fromtimestamp(t).hour` was refused a successor, with a message about processors.

**Fix.** The refusal stays, since peers in other zones would be banned. If the second process differs, a third runs in the founder's zone. If that one agrees, the message names the zone and the edit, as CHANGELOG.md does.

**Test.** `test_an_exact_task_that_reads_the_local_hour_is_told_to_name_a_zone` in `tests/tasks/exact/test_founding.py`.
