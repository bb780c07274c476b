# Fitting 1.3B parameters on a gaming PC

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
| Blobs, for the busiest of 16 or 40 members | host 9.7 or 12.2 | 6.7 or 9.0, of which 3 are in files |
| Checkpoints | disk 24 | disk 12 |
| Aggregates | disk up to 27 | disk 2.5 |
| The first weights | disk 4 | disk 2 |

The first plan left out the blobs, which turned out to be the largest item. Most were tiles' residues, of up to 8 bits, which every attester kept for five heights. They now
stay while the ledger names them (9d4b0ed): 4.1 bytes became 1.6 with 16 members, and 6.2 became 2.8 with 40. With 100 members all blobs take 6.5.

## The host, measured

`benchmarks/peer_memory.py` runs real peers on the least disk, with a stand-in for the GPU. Except at full size, one lies and is banned, one restarts and one
downloads a checkpoint. Memory is what no file backs, less the bare process. The disk excludes the first weights. One run each:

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

So the busiest of 16 needs 13 to 14 GB and fits. The busiest of 40 needs 15.4 GB before libraries, and **does not fit 16 GB without swap**. It attests a dozen
tiles, and holds each bundle until the step commits in case an auditor asks. That is the next thing to cut.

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

## Not done

A successor also stores its first state, 7.9 GB, so it needs 47 GB. Founding still takes 20 bytes a float. A run of single steps keeps its whole gradient and activations on the device.
