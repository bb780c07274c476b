# A widened gradient depended on the version of Python

**Found by** a review, and shown by an independent test of the fixes. It came with [the fix of a batch's own float64](single-times-lose-their-digits.md), and was never released.

**How it showed.** With `c` false, `y.to(torch.float64 if c else y.dtype)` meant float64 in Python 3.11, and float32 in 3.12 and 3.13. A cast within a comprehension differed too. Honest peers would have got other masks, and failed each other's checks. The rule was run on a stand-in for tensors, and no swarm of mixed versions was.

**Cause.** `casts.py` read its caller's bytecode, and kept a note for each code object.

**Fix.** Only a call's name and arguments decide.

**Cost.** A script whose comparisons need a `dtype` of float64 becomes plain, if founding's batches show that. If only rare or late ones do, they are compared in the wrong type.

**Test.** `test_the_same_calls_give_the_same_bytes_however_python_compiles_them`, and `test_a_script_that_float64_would_change_is_plain` for the cost.
