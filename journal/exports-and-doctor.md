# Scheduled exports, and testing a machine

No rival to either design was measured.

## `join --export-every` (6db13b96)

A timer around `export` gave arbitrary steps, so checkpoints could not be published on a schedule. Now the peer queues each Nth step, and the last.

- Each export is `swarmgrad export --step` in another process, so no step waits for it. It has a low priority, and Linux kills it first when memory runs out. The cost is a second copy of the model.
- The owner's command has a queue of its own, so a slow upload delays no export. It runs without a shell.
- Progress is kept in a record apart from the exports, since the command may move them. What a stop cuts short is done again, so a command may run twice for a step.
- After a failed export the backlog is skipped. Otherwise exports that are slower than the steps would fall behind until all were pruned.

Tests: `tests/cli/test_export_every.py`.

## `doctor` (8e531afd)

Nobody could test a card before spending an invitation. `doctor` needs no run. It checks the pinned hashes on each device, times a gradient, and names the quickest device. Its report has no path, address or user, so it can be posted.

It cannot tell whether a machine rounds as a plain run's founder does. Only `join` has that run's references.

Tests: `tests/cli/test_doctor.py`.
