# A peer's processor time in format 7, from 10M floats to 1.3B

[Processor time](processor-time.md) has the same story for earlier formats.

## The problem

128 calm peers with 10M floats made 20 to 25 batches a second on 32 cores under format 6, and the aim was 70. Format 7 had never been profiled.
At 1.3B floats the host needed 10 to 12 s for a step besides the gradient, on one thread, and about 900 s more for Muon in single steps. The aim was 2.5 s on eight cores.

## 128 peers on 32 cores

**The aim is missed.** `benchmarks/processor.py --peers 128 --floats 10000000 --steps 8` ran on an idle EPYC of 32 cores. In each pair the two commits took turns.

| Pair | Batches a second | A peer's step, processor ms |
|---|---|---|
| b2faf387, the first of format 7 | 22.6, 24.5, 24.5 | 1,103, 1,064, 1,069 |
| With the new kernels and no reading back, at 8 bits | 26.0, 26.5, 25.3 | 1,031, 1,016, 1,031 |
| | | |
| 8c65cc67, the release of format 6 | 22.0, 23.2, 27.0 | 1,167, 1,202, 1,037 |
| f189fda2, at 6 bits, and with quicker blocks and a new exchange | **26.9, 30.1, 30.5** | 1,043, 951, 941 |

In the last row a step has 128 batches and takes 4.2 to 4.8 s, and the cores are about 88% busy. A member computes 8 or 9 of those batches.
The roofline below is our estimate. It takes 24 ms for one synthetic gradient, which is what format 6 measured in the same runs. That pass moves 120 MB, so a core gets 5 GB/s of memory while all are busy.

| Work | Measured, ms | Roofline | What sets the roofline |
|---|---|---|---|
| The synthetic gradients | 498, 465, 452 with the next row | 205 | memory |
| Adding them to the mean | | 205 | another 120 MB for each |
| Packing, and the checks around it | 46, 41, 43 | 25 | three reads of a vector |
| Opening inputs, and the slice | 23, 20, 21 | 10 | the kernels |
| Applying the step | 79, 78, 76 | 40 | 160 MB, and the hash |
| Links | 171, 140, 151 | 20 | the cipher, a hash and copies of 15 MB each way |
| The protocol, for 445 events | 190, 172, 169 | 45 | its pairings |
| Disk | 29, 30, 23 | 5 | about eight syncs |
| All | 1,043, 951, 941 | 555 | |

**What stands in the way** is the task. Its gradients and their mean take half of the time, near their roofline, and alone would allow only 64 to 71 batches a second. The whole roofline allows 58, and the gradients without a mean about 155.
The largest gap that is left is the interpreter's time for small messages. A sampler among 128 peers with short vectors found no function over 3% in it, apart from signatures and the system's calls. Over half of the events were offers and their answers.

### What each change gained by itself

The times are processor ms at 10M floats and 8 bits, on one core of a busy Xeon. Old and new code took turns three times, and each figure is the median of seven calls.

| Change | Measured by | Before | After |
|---|---|---|---|
| A kernel measures the pieces in place, where Python had copied each one out | the lengths of all pieces | 11.3, 13.4, 12.1 | 3.9, 4.0, 4.0 |
| The slices' lengths follow from the pieces' | the projection | 3.7, 3.9, 3.9 | none |
| Both | applying a step | 41, 42, 40 | 30, 30, 30 |
| So does the length for `clip_norm`, unless the vector has buffers | what that adds to a step | 6.1, 7.2, 6.6 | 0.4, 0.3, 0.9 |
| The checksum multiplies 32 bits and not 64, and asks for memory early | one checksum | 5.0, 6.5, 4.9 | 2.9, 3.6, 2.9 |
| A kernel tests for finite values | one test | 3.6, 4.8, 3.6 | 2.7, 3.5, 2.8 |
| The mean of a job keeps its buffer, and divides in its last pass | what the mean adds to ten batches | 61, 82, 102 | 59, 75, 46 |
| A committed aggregate is not read back from the disk before it is applied | 128 real peers, for a peer and step | 20, 15, 14 | under 1 |
| [Six bits](six-bits.md) | MB that each of 30 peers sends in a step | 17 | 13 |

The first two rows change the last bits of the radii and of a projection's factor, which only format 7 may do. With the old order of sums put back, the new kernels passed the old self-test. Stored steps of formats 4 to 6 still measure each slice as a whole.

### What we built and did not keep

**The synthetic task adding up its own batches.** It can add each chunk to the mean while that is in the cache. Every batch still takes its whole pass over the parameters, but the mean then moves no memory of its own.
On one core ten batches took 169 and 173 ms in place of about 235, which is what they take without any mean. That would halve the largest row above, and we estimate a quarter more batches a second.
But no real task would gain, since a real gradient takes hundreds of times as long as adding it, and tests that replace the task's `gradient` would no longer be heard. It would improve only the benchmark, so it is not in the product. Commit 2559373b has it.

### What we looked at and left

| Idea | What we measured |
|---|---|
| Applying a step in one pass, in place | 24 ms against 30. But a member that computes during the votes needs the next parameters while the model stands still |
| Larger records on the links | Under load nearly all records of a blob already have the largest size, 256 kB, and a socket was full once in a step |
| Fewer readings of the thread's clock | A sampler gave them 32% of a peer among 1,800. One takes 0.4 microseconds. The kernel preempts a thread there, so those samples were waits for a core |
| A larger share of the processor for each neighbour | Among 260 peers no honest link was held back in four steps |
| Hashing an input only under its root, and not also as a blob | About 5 ms a step, which is 0.5% |
| Rarer keepalives | Among 260 peers they are half of all reads and writes, and we estimate a tenth of the event loop's time. Any gain would come out of the slack before a link counts as dead |
| One Miller loop over many pairs | Pairings are 30 to 40% of the event loop among 128 to 260 peers with short vectors. A loop takes 0.5 ms, and the final step 0.6. `pyblst` has no joint loop, which might save a third of a batch, and a binding of our own was too much for that |
| A quicker start | Importing a peer takes 0.5 s and 67 MB, spread over 800 modules. `local` imports once and forks |

## 1.3B floats

Every pass over the vector is now cut into stretches of about a million floats, which threads take in any order. A stretch never depends on the number of threads, and sums across stretches are added in their order, so the bytes are the same.
The threads last for one call. We did not use OpenMP, since its pool does not survive a fork and would be loaded before PyTorch's own.

`benchmarks/native_kernels.py --floats 1.317e9 --threads 8 --steps 3` ran three times at full size, on eight cores of the idle EPYC, with four crews. It leaves out the links, the disk and the copies to and from a GPU.

| Seconds | Rounds: 2 bits, SGD | Single steps: 8 bits, AdamW with `clip_norm` |
|---|---|---|
| The test for finite values, and the checksum | 0.11 to 0.15 | 0.11 to 0.15 |
| Packing, with its hashes | 0.41 to 0.44 | 0.49 to 0.52 |
| Opening three inputs | 0.04 | 0.16 to 0.17 |
| The slice | 0.16 | 0.22 to 0.24 |
| The radii, the optimizer and the state hash | 0.57 to 0.67 | 0.93 to 1.12 |
| All | **1.43, 1.44, 1.29** | **2.04, 2.19, 1.92** |

On a Xeon with more work than cores, the same took 1.7 and 4.3 s. The threads' own gain was measured there at 200M floats: 1.61 s on one thread and 0.29 on eight in rounds, and 1.43 and 0.31 in single steps.

Three passes still take one thread: the length for `clip_norm` in a model with buffers, the moving average of the weights, and the subtraction that ends a round.

### Muon on the device

The swarm's Muon rounds its operands to whole numbers whose dot products fit float32 exactly. So a device can give the same bytes as NumPy, and `tasks/pytorch/device_muon.py` does that with PyTorch's plain operators.
The rival was the int8 product of local rounds. That is quicker on a GPU, but every member without one would need PyTorch to apply a step, and stored runs would change.

- A task may allow TF32, which cuts the operands. Each product is checked by its rows' sums, and is repeated in float64 if they differ.
- The device first repeats two small matrices. If its bits differ, or if it fails on a matrix, the host does the work and warns.
- The matrices now go one after another. Before, the whole gradient and all new weights were held, which took 8 bytes a float.

**No GPU has run this.** With PyTorch on a processor, it gave NumPy's bytes on both shapes of the 1.3B example and on the tests' hard cases. NumPy took 2.1 and 5.2 s for those shapes, or 580 s for the model.
The products are 64 trillion operations, which would take 3 s on a GPU that does 20 trillion a second in float32. The copies would add about 2 s. So Muon in single steps would still miss 2.5 s, and `init` goes on foretelling the processor's time.

### Memory, and a newcomer

`benchmarks/peer_memory.py` ran 5 or 6 real peers with 30M to 50M floats, with the model mapped from files. The figures are for memory that no file backs. **They were scaled, since no swarm of format 7 has run at full size.**

| | Bytes a float: usual, most | At 1.3B |
|---|---|---|
| Rounds at 2 bits | 8.1, 8.6 | 10.7 to 11.3 GB |
| Single steps at 6 bits, with several batches in a job | 12.9, 14.4 | **17 to 19 GB** |

Rounds fit 16 GB, and single steps do not. Their mean takes 4 bytes a float, and the blobs of two tries 4.7.
In rounds the peak is the test of the machine at its start, which holds a copy of the parameters beside a gradient. The steps themselves took 5.3. The forecast had left that copy out, and now counts it.

With 40M floats on loopback, a newcomer had the model 7.5 s after its start: 1.5 s to test itself, 3.8 to fetch a checkpoint, and 2.2 to load it. That is one run, with one thread on a busy machine.
At 1.3B it would be four minutes. A line of 100 Mbit/s needs another 11 for the checkpoint's 7.9 GB, and 30 s for each step since.

## Wrong guesses

- That the kernels were most of a step. Applying one became a quarter quicker, and the swarm 6%.
- That the mean's cost was its fresh buffer. Keeping the buffer gained on one core, and nothing that we could see among 128 peers, where the memory bus sets the pace.
- That links were slow because their records shrink under load. They do not.
