# The same members never trained if a step had fewer batches than crews

**Found by** a recorded load, whose verdict `progress` failed.

**How it showed.** Twelve members formed six crews, and a step had four rounds. Four healthy members computed nothing for the last 130 to 160 steps, and earned no credit. None was benched or too slow. Any run of rounds with more members than its organizer had expected would have done the same.

**Cause.** The jobs always went to the first crews of the ring, and a small swarm's ring keeps its order for good.

**Fix.** The first crew to get a job moves on by one in each step. `test_crews_take_turns_if_a_step_has_too_few_batches_for_all` fails without that.

**Cost.** Attackers in the last crews now get jobs too, and can spoil them until they are benched. That is already so wherever every crew has a job.
