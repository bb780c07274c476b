# Where few train, an epoch left out a seventh of the data

**Found by** an independent test of training against plain PyTorch (T6).

**How it showed.** With seven peers and `epochs = 1`, a run trained on 600 of 700 batches.

**Cause.** `init` counted a batch for each member, and only later chose to let three train on two each.

**Fix.** The run file gives a length and a schedule for both ways, and founding takes those of the way that it chooses. For an amendment, the file of a run founded at revision 1 keeps its former length. Counting for few trainers in all runs would have overshot by a sixth where all train.

**Test.** `test_an_epoch_has_a_place_for_every_batch_whoever_trains`.
