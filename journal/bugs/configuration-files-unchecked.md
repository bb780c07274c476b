# A volunteer could build the task from another configuration file

**Found by** an independent test of the clients and connectors. A review of 0.3.0 lists what remained as Z20.

**How it showed.** By reading: a file that a task reads while it is built was compared with nothing, so a setting that matters only in some batches would get its peer banned.

**Cause.** Files were watched only during gradients.

**Fix.** The run file has the name and digest of each file that the founder's task read while it was built, tried or evaluated. A peer that reads other contents under that name does not start. Refusing all such reads was dropped, since scripts load tokenizers and weights then.

**A first fix that was too narrow** counted eight suffixes, and only around the task's code, for fear of turning peers away over their logs and caches. With another `strength.txt`, which one batch in forty used, a volunteer was banned by step 22. Being turned away with a file's name costs far less than a ban, and a task writes its own logs and caches, which exempts them. Now any kind of file counts, anywhere, except hidden ones and those of the system, the libraries and the hub's client.

**A file that only a volunteer has** is now refused, if it lies beside the code or in the working folder. A cache must pass, so the run file has the names of all that the founder's two processes read, and a peer [knows when its own task ran](lacked-file-is-never-compared.md).

**A file that only the founder has** got its volunteer suspended, since a build that does without a setting looks like one that has yet to write its checkpoint. The run file now has the paths of those that the founder's build read beside its code or in its working folder, and `init` lists them.
A peer whose build has neither read nor made one evaluates once, in case that writes it, and otherwise stops with the file's name before it signs anything. `test_so_is_a_volunteer_that_lacks_a_settings_file` shows it.
Files that only an evaluation reads are not required, since they reach no gradient. Nor are those from further away, which may belong to the founder's machine.

**Open.** Python sees no file that native code opens, and nobody is asked for a distant one. Those are covered only by the machine's test, which misses a setting for rare batches. Such a volunteer's gradient never counts, but it is suspended once, and then stops with advice.
[An edit while the task is built or evaluated](lacked-file-is-never-compared.md) passes for the task's own, with the same result.
Watching the opens through the kernel was not tried. `test_a_volunteer_with_other_settings_that_native_code_reads_is_refused` in `tests/tasks/test_helpers.py` is a strict expected failure.

**Test.** `tests/tasks/test_other_machines.py`, `test_a_volunteer_with_another_configuration_file_is_refused`, and `tests/tasks/test_helpers.py`.

## A record of the best score ended its peer

An independent test of this fix found that a script which reads `results.json`, and rewrites it in `metrics`, ended its peer at the next build and at every later start. 0.1.0 trained it.

**Cause.** Every such file that a build read counted as configuration.

**Fix.** A file that the task writes or replaces while it is built or evaluated does not count. `init` lists the files after its evaluations. One that is first written later gets a hidden mark beside it, so that later starts and other peers in that folder know. Skipping the check at a rebuild was dropped, since a real change would then get the peer banned.

**Limits of the fix.** A write by another thread, another process or native code, such as `torch.save`, shows only by the file's time, so only for a file that was read before, and not during a gradient. A newcomer who gets the rewritten file without its mark is asked for the founder's.

**Test.** `tests/tasks/test_traces.py`, `test_a_file_that_an_evaluation_writes_is_no_configuration`.
