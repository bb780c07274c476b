# Fitting 1.3B parameters on a gaming PC

**Changed in part.** The disk now comes to 53 GB, partly because peers [keep their best step](divergence.md#the-best-step). [Wider carries](bugs/steering-by-choice.md) and [being the only relay](bugs/lone-relay-outgrows-the-forecast.md) take more memory than is given here.

The aim was 12 GB of GPU, 16 GB of RAM and 40 GB of disk. For the example's 1.317B floats that is 9.1, 12.1 and 30.4 bytes each, and
the libraries take about 1.1 of the RAM. **Nothing here has run on a GPU.**

## The budget

In bytes for each float. "Before" is counted from the code, except for the blobs.

| What | Before | Now |
|---|---|---|
| A round's weights | device 4 | device 4 |
| Activations and the optimizer's passing arrays | device, all layers' at once | device 2.3 set aside, 1.6 used |
| The gradient | host 4 | device 2.7, host 1.3 |
| The round's moments | host 4.3 | host 2.5 |
| The distance, which comes after those two are freed | host 4.3 | host 4.3 |
| Parameters and outer momentum | host 8 | file 6 |
| The previewed step | host 4 | none |
| A trial's parameters | host 4, and 8 during the replay | file 4, and host 2 during the replay |
| Blobs, for the busiest of 16 or 40 members | host 9.7 or 12.2 | about 4 or 7, of which 3 are in files |
| Checkpoints | disk 24 | disk 12 |
| Aggregates | disk up to 27 | disk 2.5 |
| The first weights | disk 4 | disk 2 |

The first plan left out the blobs, which turned out to be the largest item. Most were tiles' residues, of up to 8 bits, which every attester kept for five heights. They now
stay while the ledger names them (9d4b0ed): 4.1 bytes became 1.6 with 16 members, and 6.2 became 2.8 with 40. With 100 members all blobs take 6.5.

## The host, measured

`benchmarks/peer_memory.py` runs real peers on the least disk, with a stand-in for the GPU. Except at full size, one lies and is banned, one restarts and one
downloads a checkpoint. Memory is what no file backs, less the bare process. The disk excludes the first weights. One run each, before the cuts in the next section:

| Peers and floats | Memory, median and most | Disk, most |
|---|---|---|
| 16 x 10M, bundles in memory, a checkpoint every 6 steps | 12.6, 13.3 | 24.9 |
| 16 x 10M | 9.5, 10.7 | 27.3 |
| 16 x 40M | 8.8, 9.7 | 27.0 |
| 40 x 4M, where the ledger and the interpreter's growth count for much | 10.7, 14.8 | 32.8 |
| 40 x 20M | 9.8, 11.7 | 27.3 |
| 2 x 1.317B, 4 steps, each process limited to 14 GB | 8.1, 8.3 | 17.0, with one checkpoint |

At full size both peers repeated each other's rounds, and one restarted from its checkpoint in 40 s. The run was stopped during its second checkpoint, for lack of disk.
The limit was `RLIMIT_DATA`, so the mapped files stayed in the page cache. How much a machine that must page them loses is unmeasured.

So the busiest of 16 needed 13 to 14 GB, and the busiest of 40 needed 15.4 GB before libraries, which did not fit.

## The busiest peer

We listed each peer's blobs at its peak, by the line that held them. The busiest of 40 had 3.2 bytes a float in bundles that it had attested, 2.9 in residues and 2.2 in its own tiles' bundles.
These runs have 40 x 20M floats and 16 steps, on four busy cores. Each row adds to the one above, and is one run.

| Change | Median | Most |
|---|---|---|
| None | 9.2 | 13.3 |
| A committee's tiles start their lines at different places of one ring, only the first two of a line keep the bundle, and residues go to files. Not measured apart | 8.3 | 11.2 |
| One attester keeps it, and none where the line is certain, since nobody audits there | 8.3 | 10.4 |
| An owner lets go of its carry and inputs when the height ends | 8.3 | 8.9 |

The last was no part of the plan. The files' 3 bytes were full although the held blobs took 2.2 of them: the rest waited for the garbage collector.
The peak is now the machine's test at the start, which holds a copy of the parameters beside a round, and that does not depend on the swarm.

| Peers and floats | Median | Most | For 1.317B, without libraries | Disk, most |
|---|---|---|---|---|
| 16 x 20M | 8.2 | 8.3 | 10.9 GB | 26.9 |
| 40 x 20M | 8.3 | 8.9 | 11.7 GB | 27.3 |
| 80 x 10M, where the interpreter's growth counts twice as much | 8.5 | 9.4 | 12.4 GB | 27.3 |
| 40 x 20M, `--behind-nat 29`, with 70% of punches working | 8.3 | 8.8 | 11.6 GB | 27.3 |
| The same with `--punch-odds 0`, 12 steps | 8.3 | 11.8 | **15.5 GB** | 27.2 |

The last does not fit 16 GB with libraries. The few dialable peers own all tiles, and an owner keeps each bundle for five heights in case of a challenge, which is 1.3 bytes a float for each tile.
We left these on paper:

| Option | Why not |
|---|---|
| Drop the oldest bundles when memory is short | Hostile challengers could then have the only honest owners suspended |
| Keep one carry, and recompute the later ones when challenged | It halves the bundles, but the protocol would have to serve blobs that it does not hold |
| Lend blobs the file of a trial's parameters | Every peer is a juror, so the peak would only move to the trial |

## The device, on a CPU

`benchmarks/round_memory.py --device cpu --batch 2` took two real local steps of the example's model, laid out as for 12 GB. The process grew by at most 10.96 GB beside the
arrays that were meant for the host, which took 4.9 GB. That leaves out CUDA's context and its allocator's gaps, and Triton's kernels have other scratch arrays.

A formula for the activations would have to know each architecture, so a round tries one pass and reads the allocator's peak. It tries the frugal way first, since
Windows lets a GPU spill into RAM instead of failing. Recomputing activations gives the same bytes on all 36 tested architectures. The micro-batch is
part of the result, so it stays in the run file. The gradient has the first claim on the device because each of 16 passes adds to it, and a step touches the moments once.

## Three changes of result

On paper the arrays came to about 70 GB against 68 in all, so moving them was not enough. Muon's local momentum and the outer momentum now have 16 bits on every peer. The outer one
saves most, as it is also in both checkpoints. And a configuration's random weights are rounded to bfloat16, which halves their shards.

| `text` at width 64, 8 peers, 10 rounds of 20 | Seed 0 | Seed 1 |
|---|---|---|
| Both momenta in 32 bits | 2.039 | 2.028 |
| In 16 | 2.036 | 2.032 |

No larger model was tried. A round of 4 steps at 10M floats took 2.1 to 3.1 CPU-s either way, in alternating runs on a busy machine.

## History

Work can be accused for 32 blocks, and so many aggregates take 12 GB. With three checkpoints and the mapped files that cannot fit.

| Option | Verdict |
|---|---|
| One old checkpoint, rolled forward in place | On paper: newcomers would download twice as much, by another protocol |
| A shorter limitation | On paper: a debt may be 16 steps old, and must stay accusable |
| Replaying a trial's step in the live parameters | On paper: saves 4 bytes, but one damaged file would then cost the peer its model |
| In a run of rounds, let the disk limit prune down to two checkpoints | Chosen |

With a checkpoint every 4 steps such a peer can judge the last 4 to 8. A lie is normally tried within 2, and a wrong round never counts, tried or not. But if most jurors have the least
disk, a lie about an old debt only benches its liar until the case expires, and the accuser is then suspended from accusing. The default limit keeps the whole time, in 118 GB,
if that is under half of the free disk. A peer that has slept for longer than its neighbours keep waits two steps before it turns to a checkpoint.

## A successor

Machines were tested on a run's first state, so a successor kept that for good, which made 47 GB. The old run's history also lay outside the limit, until its volunteer deleted it.
If every machine can compute the task's own first weights, the references are now taken there. The first state is then a checkpoint like any other, and a latecomer need not download it.
Other tasks still keep it.

When room is short, the old run is pruned to the checkpoint behind the successor's start, so that `init --undo` works. The rest goes once the successor has taken a step.
Two peers with 20M floats and a limit of 27.6 took at most 22.8 bytes a float in the first run, 14.0 during `init --from` and 23.1 in the successor. No trial took its 4.

## Rounded first weights

A Llama of width 64 and two layers took 600 steps of AdamW in plain PyTorch on Python source. Each pair has the same weights before rounding, and the same batches.

| Held-out loss | Seed 0 | Seed 1 | Seed 2 |
|---|---|---|---|
| Unrounded | 3.8526 | 3.8677 | 3.8820 |
| Rounded to bfloat16 | 3.8498 | 3.8681 | 3.8824 |

The first losses differ by at most 0.00001. The last differ by a tenth of what the seed changes, or less.

## Founding

`init` computed on one thread, which by a count of operations is over a day for the 1.3B example. It now takes a thread for each 16 MB of an `hf` model's weights, as far as processors are idle.
On an idle machine a 37M Llama was founded in 51 to 57 s on four threads, and on one it had not ended after 120 s, in three runs each. Threads that ignored the load did harm:
on a machine with six times more work than cores, four took 94 s to reach the first gradient, and one took 16.

## What a volunteer is told

`join` once showed only the memory of the exchange, "beside libraries, frozen weights and activations", and left the pretrained model out of its totals.
For an adapter on SmolLM2-135M it promised 155 MB of memory and 63 MB of download, and took 1.8 GB and over 273 MB.

The founder could measure a peer's memory, but the run file has no place for that. So it is estimated from the table of tensors:
the libraries, the frozen weights, and for each token the values that enter and leave each matrix, with two more copies of the scores.
We fitted that to the first five runs below, and tried it on the last two. It gave 1.1 and 1.7 GB for those, so one was a sixth too low, and we added a fifth to all.
Each row is the volunteer of one real run of two peers, on a processor, in exact arithmetic and single steps. Sizes are in MB.

| Run | Memory shown before | Shown now | Peak | First download shown | Shards fetched |
|---|---|---|---|---|---|
| `synthetic` | 39 | 155 | 89 | 1 | 0 |
| `text`, by default | 53 | 454 | 350 | 5 | 1 |
| `text`, 6.4M parameters | 353 | 1,100 | 849 | 57 | 5 |
| Llama, 7.3M, context 512 | 398 | 1,800 | 1,329 | 78 | 19 |
| LoRA on SmolLM2-135M | 155 | 2,300 | 1,783 | 293 | 273 |
| LoRA on distilgpt2 | | 1,400 | 1,317 | 338 | 332 |
| Llama, context 1,024 | | 2,000 | 1,300 | 72 | 18 |

The first download also counts a checkpoint, which these volunteers did not need because they were there from the start. A GPU, float64, plain arithmetic and
local rounds were not measured. A peer is turned away only for what it is sure to need, which now includes the frozen weights but not the estimated activations.

## Not done

Founding still takes at least 20 bytes a float and uses no GPU, and the 1.3B example has never been founded. A run of single steps keeps its whole gradient and activations on the device.
