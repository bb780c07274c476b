# Exact local steps

**How near can an exact local step come to the best plain PyTorch, without changing a byte?** The Llama of 4M lost about a quarter of its time, and
on two processors without quick bfloat16 it now beats a plain step. The default `text` model and LoRA do not. **No processor with quick bfloat16 was
at hand, and that is where exact steps had 0.5 to 0.66 of the plain speed.** [Results](../docs/results.md#exact-gradients) has the current figures.

## The problem and the roofline

This is a local step of that Llama (width 256, four layers, 1,024 tokens, Muon) on one core of a busy Xeon with VNNI. It took 305 to 355 ms.

| Part | Before, ms | After, ms | Limit, ms |
|---|---|---|---|
| Multiplying: 11.5 billion int8 products for the gradient, and 10.5 billion for Muon | 78 | 70 | 63, at the 350 billion a second of a bare loop |
| Peaks, rotation and rounding of 112 million values | 65 | 50 | about 25, by counting instructions |
| Elementwise operators, sums and the loss | 120 | 60 | about 25, at the 10 GB/s that one core reads |
| Attention | 21 | 22 | 8 for its multiplying |
| Python, dispatch and malloc | 50 | 45 | 0 |

The parts are `perf`'s shares of 340 and 250 ms. Muon was 30% of the step, which I had not expected.

## What each change gains

Each of the first three was switched off alone, in seven alternating rounds in one process that took 248 ms a step with all of them.

| Change | The step without it, as a multiple (median, range) |
|---|---|
| A Llama's layer as a few steps of autograd | 1.17 (1.10 to 1.20) |
| The local optimizer's lines as formulas | 1.03 (0.99 to 1.13) |
| The product's kernel: rotation begun in registers, Muon's blends in its last stage, and half of each symmetric product | 1.04 (1.00 to 1.11) |
| Attention centres its keys in the kernel | not timed alone. About 4 ms of operators went, and the kernel grew by 1 or 2 |

Timed by itself, the kernel's first two changes gave products 1.03 to 1.17 and Muon 1.02 to 1.12. The symmetry brought Muon to 1.13 to 1.24.
A product over 8 columns, as LoRA has, became 1.9 to 3.5 times as quick: rotating 8 values among 56 zeros only repeats them, so one copy is multiplied.

With all changes, a LoRA step of SmolLM2-135M went from 3.87, 3.92 and 4.66 s to 3.37, 3.59 and 4.35 s. One layer of width 2,048 went from 9.3 to 6.7 s in a single run.
Rounds of `text`, of Llamas of width 128, 256, 1,024 and 2,048, and of LoRA gave the same hashes before and after.

`benchmarks/local_step.py` ran on a separate EPYC, whose times equal those of the AVX2 build and moved by up to 60% between runs. These are the plain step's time over
the exact one's, in three alternating runs. The change in `text` and at width 128 is within that noise.

| Model | Before | After |
|---|---|---|
| `text` | 0.74, 0.80, 0.75 | 0.84, 0.66, 0.75 |
| Llama, width 128 | 0.87, 0.82, 0.65 | 0.97, 0.67, 0.89 |
| Llama, width 256 | 1.14, 0.94, 1.05 | 1.21, 1.35, 1.28 |
| Llama, width 1,024, one layer | 1.37, 1.25, 1.06 | 1.76, 1.65, 1.33 |

Both sides take a step of Muon for each batch here. A tuned machine takes one for several batches: on the Xeon that cost it 314 ms a batch in one run, against about 500.

## Formulas, and not a kernel for each layer

One small interpreter in C runs a chain of elementwise operations on one row at a time. Its program is recorded from a Python function, and that same function
is the specification when it is called on tensors, as it is on a GPU, or on NumPy's arrays. So the optimizer, the norm, the gate and the rotary turn are each written once.
Its profile shows it waiting for memory, so kernels written by hand would gain little.

Recording a whole pass and replaying it would remove Python for every model. I did not build it, since a model may branch on its data.

Keeping the bytes means adding gradients in autograd's order. A norm's input gets `(residual + a) + b`, so the fused norm also hands on its input, and receives the residual's gradient.
A product over more than 8,192 columns adds its start after the first stretch, so there the residual is added apart. Attention takes its inputs as value, key and query,
since a task may give one tensor three times.

## What failed

- I took the product's tile for the bottleneck, since large products ran at 140 billion a second. Eight variants of unrolling, prefetching, tile shape and loop order
  were within 7% of each other on full-sized products. The busy machine was the cause: in a quiet moment the old code reached 255.
- Huge pages gave 5 to 7%, and avoiding page faults would save up to 4% of the time. Both would help a plain loop as much, and neither was built.
- Checksums of the weights take about 2%. They guard against a model that writes to its weights, so they stay.

## The host's reads

Each product looked at its operands' first values on the host, to see whether they are whole numbers: 507 waits for a GPU in one pass of the 1.3B model. Now a second
kernel follows each product. It stops at the first fraction, and otherwise writes the true product over the rounded one. A pass of the Llama makes a handful of reads now, and three for each
tensor follow or precede the whole batch. The kernel gives the CPU's bytes in Triton's interpreter and compiles for GeForce cards. **No GPU has run it:** three more requests for one were refused.
The price is one more launch for each product, and attention on a GPU now centres its keys again in the backward pass.

## What stands in the way

- **Without VNNI,** multiplying takes two instructions for 16 products, so float32 is nearly as quick. The kernel reaches 54 to 59 billion a second, of about 65.
  `vpmaddubsw` would saturate, and the ways around that take as many instructions.
- **LoRA** spends 40% of its step multiplying and 19% packing, since fine products cost three int8 products forward and two backward. It has 0.78 of the speed of a plain step with AdamW.
  `products = "quick"` needs one each, but how a fine-tune learns with it is not measured.
- **`text`** spends half its step outside the kernels. Its layers are not fused, nor are those of a user's own model.
- **Muon** is a quarter of the step at width 256 and about 60% at 1,024, with 1,024 tokens. Only larger batches or fewer iterations would change that.
