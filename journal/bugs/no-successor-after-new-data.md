# After new data, a model with a buffer made from its data could have no successor

**Found by** an independent test of successors.

**How it showed.** A script kept its data's mean in a buffer. Once the data had been amended, `init --from` refused the run's own settings as another model.

**Cause.** An amendment keeps the fixed tensors that the run ships. A successor made them anew, from the new data.

**Fix.** A successor with the same code, options and data takes them over. With any other they are still made anew and compared, since an edited constant must not be overwritten in silence.

**Cost.** Such a run's successors cannot change the task's code or options, unless the code then builds the same buffer.

**Test.** `test_it_keeps_a_buffer_that_was_made_from_data_which_an_amendment_has_replaced` in tests/cli/test_successor_beginnings.py.
