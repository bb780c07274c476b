# A comparison in float32 spoiled small caches, and got an honest peer convicted

**Found by** an independent test of the fixes. It came with [the comparison](float64-loses-masks.md), and was never released.

**How it showed.** A data set kept four chunks in an `lru_cache`, and gave zeros for a record that raised. One of four real peers was suspended just after the first comparison. Two more cases showed in one process: a cached Python number kept float32's rounding, and in a mean of batches the one after a NaN failed on every new build.

**Cause.** The comparison refills such a cache. The error that has the task built anew was raised within the script, which caught it. Only tensors were tracked.

**Fix.** That error is raised once the script has returned. After a comparison its batches are computed once more in float64, which fills the cache again. A mean ends at a batch that is NaN.

**Cost.** One more gradient after every 64 batches. A peer whose small cache holds tensors may still build its task anew after each comparison.

**Test.** `test_a_script_that_catches_every_error_cannot_hide_a_spoiled_cache`, and the two after it.
