# After everybody had restarted, one member made a step that nobody checked

**Found by** the `power_cuts` and `striped_power_cuts` trials of tests/promises, on a draft of format 7. Their task writes down who computes each batch.

**How it showed.** Six members lost power at once. In five of seven such restarts, the first new step held seven batches that a single member had computed. The model was right, but a faulty machine would not have been noticed, and promise 5 was broken.

**Cause.** A restarted peer states no time for a batch until it has loaded its model and timed its machine. The rules took that for a wish not to train, and lowered `least_signers` to the one member that was left. Swarms with room for a liar were safe, since their rings ask for more signers by themselves.

**Fix.** The number falls below two only if the census has a single member, or if the run file says so.

**Cost.** If only one member can train, the run waits until another can, or until all others have left for good. `status` says so.

**Test.** `test_nobody_trains_unchecked_while_the_others_start_or_catch_up` in tests/protocol/test_seats.py, and the two trials.
