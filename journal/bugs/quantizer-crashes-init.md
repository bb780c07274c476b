# Quantization-aware training crashed `init`, and a fused quantizer can still stop a run

**Found by** an independent test of scripts. With PyTorch's default settings for it, `init` died of SIGSEGV. Release 0.1.0 does too.

**Cause.** The first batch resizes a quantizer's range and scale together. Founding puts such tensors back one by one, to see whether each is a mere cache, and PyTorch's kernel does not check their sizes.

**Fix.** Founding refuses such a quantizer by name before that trial.

**Failed attempt.** Putting all resized tensors back together ended the crash. But the scales then passed for caches, and the refusal came only by luck and with a false reason: the range of another quantizer starts at infinity.

Refusing every quantizer that writes to a tensor turned away one with a single scale, which 0.1.0 trains. An independent test of the fix found that.

**Cost.** None.

**A zero point that moves later.** A quantizer that had seen a batch resizes nothing, and was accepted if no trial batch moved its integer zero point. The run then stopped at step 127 of 240, and `export` failed. Founding now goes by the kind of quantizer, and not by the trial: one that observes must have a single symmetric scale and a finite range. The message advises `disable_observer`, after which it trains. Resetting the zero point before each call, as for a cache, would train too, but the export would hold a zero point that does not fit its scale.

**The fused kernel** moves even that zero point once all observed values have one sign, and the peers then stopped. But it works the zero point out anew in each call, so we were wrong to fear for the export: a test shows that it never reads the stored one. That tensor is now reset before each call, also in stored runs.

**Tests.** Those with `quantiz` in their names, in `tests/tasks/test_script_surroundings.py`.
