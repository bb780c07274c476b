# Hidden state

**Changed in part.** The watch on files by inotify and the page cache [is gone](computing-once.md#the-watchers), since one wrong result is no longer a ban.

An auditor repeats a gradient in another process, with another past. Whatever a task remembers or draws on
outside the vector therefore gives a wrong model or an honest ban. Users' ordinary scripts showed six ways:

| Task | What happened | Cause | Now |
|---|---|---|---|
| Mixup in one batch of ten, by `random.random()` | up to three of four honest peers banned | only torch was seeded, and calibration repeated one batch | 400 steps, no ban |
| `initial()` returns an array that the task keeps | a restart banned two or three of seven | the engine trained in that array | no ban |
| One BatchNorm for each source of data | loss 30, where PyTorch has 0.0024 | one probe batch decided which buffers count | trained |
| A frozen moving average of the weights | `join` showed 0.27, and the export was at chance | writes to frozen parameters went unseen | 0.273 and 0.263 |
| Frozen weights from a file that was later replaced | the export had 3.0 for 0.023 | no hash covered them | 0.02 |
| A stock ResNet | `init` crashed | its buffers are views | founded |

## The table of tensors

Each tensor is trained, averaged, fixed or scratch. The hard part is to tell the last three apart.

- **Average every saved float buffer.** This needs no trial. But constants such as a normalization's mean would
  join the vector with no optimizer in between, where hostile peers may move them by a share of the radius at each
  step. Position tables would be sent at every step too. Not built.
- **Watch torch's version counters.** They miss `ema.data.lerp_(...)`, the usual way to write a moving average. So
  the trial compares checksums of the values, at nudged weights, since an average of weights that equal it stands still.
  The counters remain for trained parameters, where they show a clamp that has yet to bite.
- **Try 65 batches, and take every norm layer's statistics regardless.** Chosen. A write that is rarer still changes a
  checksum when it comes, and the peer stops before it signs.

We first meant to have three roles. Rotary caches and `weight_norm` write to tensors that no later batch reads, and
BatchNorm counts its batches without reading the count. Refusing those would refuse most models, so a
written tensor is *scratch* if a second equal batch leaves it as it is and no loss depends on what it held.

Fixed tensors are shipped as well as hashed. A seeded `nn.Embedding` has other bytes on portable kernels than on AVX2,
so a hash alone would turn away honest volunteers. For the same reason `bit_reproducible` no longer
says that the initial weights need not be stored.

## State in Python

Seeding `random` has a trap: the peer's event loop drew its jitter from the same generator, on another thread, and
would have disturbed a gradient now and then. A test now keeps that generator out of the source.

For everything else the peer takes a snapshot of what the task can reach, before and after each call.

- **List at founding what may change, and stop at anything else.** A cache that fills when a rare shard is first
  read would stop an honest run for good. Not built.
- **Repeat a call that changes something new.** Chosen. A cache stays as it is and gives the same gradient, and is
  not asked about again. A counter or a generator moves on, and is named.
- **Allow counters that do not change the gradient.** An annealing schedule looks like that until step 1,000. To be safe
  each call would have to be made twice and be followed by a reference batch. We refuse them, except in migrated runs,
  whose code cannot be edited.

A snapshot cannot see a clock, a file or the system's entropy, nor a value that every batch overwrites and a few read. So founding also runs 48 small batches
forwards and backwards, which misses a habit of one batch in ten less than once in a hundred times.

## Damaged files

A script's files were hashed when Python's audit hook saw them opened. C's `fopen` and memory maps raise no such event. On four real peers,
one whose files were spoilt under such a reader was banned at step 12. The hook also hashed a large file whole at each opening.

| Check around each call | Processor time, with 100,000 files | Fault |
|---|---|---|
| hash everything | 2.4 to 3.9 s | a pass over the corpus |
| compare every file's inode, size and times | 0.93 s | still grows with the corpus, and misses what the disk spoils. Kept for systems without inotify |
| read-only files | none | not tried: `np.memmap` opens for writing by default, and deleting is still allowed |
| **inotify**, then hash the opened files of up to 32 MB, and 4 MB of the rest in turn | 0.015 s | |

A file is no longer mended in place, since the task may have mapped or cached it. The peer builds the task anew from checked shards. It hashes
everything when it builds the task, and before it accuses or convicts.

### Rot in large and open files

That left a disk that silently returns other bytes from a larger file, or from one that the task keeps open. We had thought that only a file system of our own could see each read.
But every read and map goes through the kernel's cache, and `mincore` says which pages are in it. So each check also hashes the pieces with a page that has come in since the last one.
Shards that a custom task maps get the same.

| Check, with a mapped file of 1 GB in the cache | Processor time | Finds rot before the result is used |
|---|---|---|
| one piece in turn | 1 ms | by luck |
| hash all that is open | 220 to 330 ms | yes |
| **hash what has entered the cache** | 4 ms | yes |

A corpus that does not fit in memory costs a piece of 4 MB for each place that a batch reads from the disk. We did not time that. Loading each batch from a second copy would
take half as much disk again, and suspending instead of banning would give every liar in a script's run three tries. Neither was built.

A page that leaves the cache and returns between two looks [is found too](bugs/rot-reaches-a-gradient.md). What remains: one that enters and leaves within one call, and a reader or file system that bypasses the cache. Nor does anything notice a native reader that opens a file outside the run.
