# A view of a weight kept its first values

**Found by** an independent test of scripts. A script took `model[0].weight.t()` once, to tie its output to its embedding, and its loss used that view. `init` accepted it. The export's loss was 8.1, against 0.0013 in PyTorch. A `state_dict()` that the loss read went stale too.

**Cause.** PyTorch's optimizers write in place, so a view follows them. A peer points each weight at its own vector instead, and earlier views keep the old memory. Founding looked only at views that are attributes of a module.

**Fix.** If anything still holds a weight's old memory, founding fills that with NaN, repeats its rehearsal batches and an evaluation, and restores it. If a result changes, it refuses the task and finds the weight by bisection. A clone, or a view that nothing reads, passes.

**Failed attempts.** The first fix used NaN too. An independent test of it found that this crashed on weights that are mapped from a file, or wrote to the file. Its extra batches, in plain arithmetic, also filled [caches](cache-from-held-out-loss.md). Now only private, writable memory is filled, and the batches have all run before in the run's arithmetic. Looking only for NaN in the loss would miss an `argmax`, so any change counts.

The second (44d9136) watched the tensors that went into PyTorch's functions during four batches. It needed a list of the functions that read only a shape, missed `max(dim)` at first, and could never see NumPy or TorchScript.

**A regression,** found by [an independent test](../review-of-data-fixes.md). A script kept a `state_dict()` and saved it in each evaluation, so the spoiled evaluation wrote NaN to its checkpoint. That stayed until the next evaluation, which a refused or interrupted `init` never reaches. The search now always ends with a sound evaluation.

**A kept dictionary that is saved** under a new name each time got one file of NaN. Worse, each of its checkpoints in the run would have held the first weights. During the search `torch.save` now raises on the old memory, so nothing is written and the script is refused. Other ways to save, such as safetensors, are not watched.

**Cost.** Founding a script takes up to 96 more small batches, three evaluations and a copy of the weights. A factory that keeps no view takes none.

**A view that founding never reads (Z12)** stayed stale, as a review of the known bugs noted. We had been wrong about the second copy: memory that a view holds is there anyway. In a run founded at revision 2, each call now writes the weights into such memory, and puts the first values back afterwards. That costs three copies of each held tensor in a call, and nothing for others. The refusal stays, since a view of a buffer, or one on another device, would still lag.

**Limits of the fix.** In float64, a batch that takes a gradient through such a view stops its peer, which says so.

**A file's shared or read-only mapping** is never written, so a view of a weight in one was neither refused nor updated. Founding now refuses any such memory that is still held, even if nothing reads it. safetensors, `from_pretrained` and `torch.load(mmap=True)` map privately, and a script may keep what they gave it.

**A NumPy array that a weight was made from** kept the first values, since torch had let go of that memory and could not tell who else held it. A new run now keeps any memory that torch has only borrowed, and writes the weights there in each call. A batch also writes its buffers in their first memory. Every view then follows, so the search with NaN and its refusal are deleted. Only a weight in a shared or read-only mapping is still refused. A model that is mapped from a checkpoint pays with up to two more copies of its trained weights.

**Tests.** `test_the_array_that_a_weight_was_made_from_follows_training` and `test_a_view_that_only_a_rare_batch_reads_follows_training` in `tests/tasks/test_script_over_time.py`, and `test_a_kept_view_gives_what_a_fresh_one_would` in `tests/tasks/test_script_surroundings.py`.
