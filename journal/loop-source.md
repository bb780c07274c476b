# Making the test of a script fail closed

## The problem

[The test against the loop](loop-test.md) accepted whatever its 60 steps had not refuted, and it refuted only differences above 1%. Independent tests found a dozen scripts that it founded and that trained another model. Each earlier patch had covered one form.

## What we chose

There are three checks, each for a kind of difference.

| Kind | Check | What lost, and why |
|---|---|---|
| It is there in the tested steps, but slight | Each tensor may be off by 0.01% of its own length, and by four times the effect of changing every weight by a millionth | A tighter fixed share would refuse a bias before a norm, whose gradient is nothing but rounding, and any step in which a ReLU tips. A share of the whole gradient is what hid a small head |
| It comes later, or after the loop | The source after the `yield` is read, with the script's live objects. A write to anything that the task reads or exports is refused. So are a stop that depends on results, a second stage, and a loss or a scheduler that depends on a count of steps | Snapshots during the test see only the writes that it reaches. Searching the text for `load_state_dict` or `param_groups` would refuse a copy of the model, a reloaded checkpoint and a logged rate |
| The run's own arithmetic causes it | [Real updates go through the real packing and optimizer](bugs/packing-changes-the-model.md) | Comparing everything through the packing would have needed loose limits again, since it has 8 bits |

Moves are now compared at the loop's own rate, if that is within the 0.1% to which the run records it. The last epoch runs to its end if it has up to 100 steps, so that its short last group is compared too. In a longer epoch that group is under 1% of the steps.

`init` has no option to accept early stopping or a loaded checkpoint, since deleting the line says the same. It has two for what it cannot test: `without_loop` and `batch_is_divided`.

## Twenty scripts that it was not tuned on

[tutorial_scripts.py](tutorial_scripts.py) has twenty sound scripts in the usual styles of tutorials. The model that wrote the checks wrote them afterwards, so they are new to the checks but not independent. They include trainer classes, a reloaded checkpoint, a `--resume` switch, an average kept by hand, a stop after a number of steps, and freezing after the training.

**In the first run, 19 were founded and one was wrongly refused.** That one saves `scheduler.state_dict()` in each epoch. The test had put its counter of calls on the scheduler, which then could not be pickled. So 0.5.0 had ended its test of every such script after one epoch, with only a remark. The counter is now on the class, and all 20 are founded, which is no longer an untuned result. The reading of the source refused none.

Two of the 19 are plain: one with an LSTM, and one with a noise schedule outside its model.

Of [the earlier twenty](sound_scripts.py), 18 are still founded. One stops early and loads its best weights, and one has spectral norm. Both were then meant to be refused, and [spectral norm no longer is](bugs/spectral-norm-lags.md). The four that cannot be exact are all plain now.

An `init` of these small scripts took 19 to 32 s on a shared machine. We did not time the new checks by themselves.

## Wrong guesses

- We bound each name of a tuple to all that the tuple might hold. A moving average over `zip(copy.parameters(), model.parameters())` then seemed to write to the model. Places in a tuple are now kept apart.
- We held a script without a loop against the packing too. Its made-up loop races through the schedule, and some diverged in it, so that applies only to a script's own loop.

## What it cannot see

- A write that a library makes for the loop, unless the call is a known one such as `load_state_dict`, and an object that comes back from a library's call.
- A late change of a gradient or a mode whose count has another name where it is tested, as in a helper's own argument. [Others are found](bugs/loop-reading-misses-late-terms.md).
- A stop at a number of steps that comes before the end of the task's `epochs`, and after the tested steps.
- A term of the loss that begins at a late place within an epoch, or that only rare rows have.
- A script that saves another model than the one that it trains, such as a separate average without `average_decay`.
- The steps after an error in the loop, if the test had cut an evaluation short to save time. The error may be the test's own, so `init` says that its time was up.
