# A slow task computed 50 gradients at each start

**Found by** real peers with slow gradients, whose seats came back very late.

**Cause.** A task that reads its surroundings has up to 48 small references, which every start repeated. Founding took as many as fitted in 3 s of its own processor time.
That bounds nothing if the task waits for a device, or if a volunteer is far slower than the founder.

**Fix.** Founding also stops after 20 s on the clock. A folder notes the host and the values of the task's variables with which it has passed. While those stay the same, no small batch begins more than 10 s into the test.
A quick task still repeats them all. The two full references remain at every start, since they are what finds a changed library or device.

**Tests.** `test_a_task_that_waits_for_a_device_gets_few_references` and `test_a_slow_machine_repeats_its_whole_test_only_if_a_variable_has_changed` in `tests/tasks/test_surroundings.py`.
