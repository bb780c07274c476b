# A bad batch kept its epoch from ending

**Found by** independent tests of training (T3) and of streamed data (the damaged shard of Y2), on real peers.

**How it showed.** A lone peer with one failing batch of 48 never got past step 47. Swarms where few train, runs in rounds, and four peers with one unreadable shard also stood at an epoch's end.

**Cause.** Only a step took batches out of the hands. A redraw left the drawn ones there and put the unused ones back, so in time only those that fail were left. The next epoch waited for them. They could also fill a shuffle buffer in mid-epoch.

**Fix.** From revision 2, a redraw postpones the batches that it takes back, and the drawn ones too if it renews the draw. They are dealt again after 1, 4, 16 and more steps, by how many steps have failed with them since their last use. Neither a hand nor the epoch waits for them.

To waive a batch after so many redraws was weighed and dropped: the ledger cannot tell its fault from an outage or a liar. A whole outage now counts once, and only steps end a wait. From its fourth postponement a batch waits just once, however many epochs deal it, so the state does not grow with the run's age.

**Cost.** After a redraw, the next epoch can begin before a few sound batches have been used. They come later, unless [the run ends first](outage-costs-the-last-batches.md). Among seven peers with a tenth of the batches bad, one sound batch of 45 waited for three epochs, and had caught up after six. A test that wanted each one used twice by then was wrong, and now counts those that wait.
The state has an entry for each batch that fails alone. Runs at revision 1 still stop, and one that has stopped needs a successor.

**A second cause.** A rerun of the unreadable shard still stopped four real peers, twice in two tries. A member starts its timeouts once it has sent its gradient or has failed, and one that waited for its batch did neither.
With three of four waiting, no redraw came. Now a member that has asked everybody four times in vain starts them too, and still sends its gradient if the batch comes.
A plain timer also cured it, but could redraw while a large batch comes over a slow line. The cost is a timer in each step of a run with a dataset, and redraws while all holders are away, as in any outage.

**Tests.** `tests/faults/test_failing_batches.py`, and `test_steps_go_on_although_nobody_has_some_batches` in `tests/protocol/test_streaming.py`.
