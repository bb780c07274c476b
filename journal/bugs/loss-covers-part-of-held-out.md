# The held-out loss covered less than `init` reported

**Found by** a trial as a new user.

**How it showed.** `init` held out 100 conversations. The loss measured 16 of them, and showed 3.194 where all gave 2.977.

**Cause.** The size of the held-out part and the size of a measurement were set apart from each other.

**Fix.** `init` [holds out only what is measured](../reading-data.md#the-held-out-loss), and the loss covers all of it. Stored runs keep their measurement, so that their curves stay comparable.

**Test.** `test_the_loss_covers_every_conversation_that_init_holds_out` in `tests/tasks/test_shapes.py`.
