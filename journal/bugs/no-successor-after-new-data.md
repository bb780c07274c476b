# After new data, a model with a buffer made from its data could have no successor

**Found by** an independent test of successors.

**How it showed.** A script kept its data's mean in a buffer. Once the data had been amended, `init --from` refused the run's own settings as another model.

**Cause.** An amendment keeps the fixed tensors that the run ships. A successor made them anew, from the new data.

**Fix.** A successor with the same code and options takes them over, as an amendment does. At first it needed the same data too, so a successor that brought the new data itself was still refused. `init` now says that they keep their values. With other code they are still made anew and compared, since an edited constant must not be overwritten in silence.

**Cost.** Such a run's successors cannot change the task's code or options, unless the code then builds the same buffer.

**Test.** `test_it_keeps_a_buffer_that_was_made_from_data_which_has_been_replaced` in tests/cli/test_successor_beginnings.py.
