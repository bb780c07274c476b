# Where few train, attackers can choose among rounding errors

**Found by** [crews_steering.py](../crews_steering.py).

**Open.** A gradient that is left out passes its batches to other trainers, who round them afresh. So a hostile trainer or leader can leave out each one whose rounding error leans the wrong way.
At 20 peers that shifted each of 1,600 steps by 0.018 ± 0.003 deviations of one batch. All tactics together give 0.004 where everybody trains, and 0.03 [once raised a trigger](../steering.md#what-did-not-work).
The triggers' benchmark does not run in this way of training yet. By our sum the shift falls with the root of a trainer's batches.

To let those lead last whose steps lack many gradients (17268629) gave 0.016 ± 0.003, and was removed. Probably their allies' withholding raised everybody's allowance.
A cure would keep the gradient itself due: the next line would compute it at the old parameters, with the old key. Its members would need those parameters.

**Test.** `test_a_gradient_that_is_left_out_comes_back_with_its_rounding_error` in `tests/faults/test_few_train.py` is expected to fail.
