# Quick founding

`init` of a small Llama took over a minute. A sampler of the main thread's stack showed where the time went. All times are
single readings on 32 shared cores, at loads from 9 to 37, so they show the causes and are no benchmark.

## A Llama of 2.5M parameters, with 49,152 tokens and 10 MB of text

| Stage | Before, s | After, s | Change |
|---|---|---|---|
| Importing libraries | 9.0 | 7.7 | None. Nearly all of it is torch and transformers |
| The tokenizer and the data | 3.8 | 3.8 | None |
| Finding which tensors change | 15.8 | under 0.5 | A few small batches and one held-out window, for 66 batches and the whole held-out part |
| The held-out loss | 13.8 | 1.3 | It is measured once and not twice, in pieces that fit the cache, on several threads |
| The second process | 11.7 | 2.3 | With `twin.start_early`, it imports its libraries while the data is read |
| Gradients, the test of accuracy and timing | 12.4 | 3.9 | Several threads |
| All | 67 | 21 | |

The aim of 10 s is missed, and imports and the data alone exceed it.

A language model's writes to its own tensors depend on the length of its input, as with a rotary table that grows. So the
shortest and the longest of the usual trial batches stand for them all. A custom task still gets every one.

## Wrong guess: more threads

A rule that multiplied the weights by a batch's tokens gave LoRA on a 135M model every idle core. Its batches have about
240 tokens, so the threads mostly waited, and `init` took 189 s as the machine grew busy. With four threads it took 94 s.
The rule now gives a thread to each 256 tokens of a batch, or to each 16 shards of weights.

## A Llama of 135M, with 100 MB of text

Its batches have 4,096 tokens. An earlier reading was 393 s on a full machine. This profile is of one `init` with `--threads 3`,
at loads of 35 to 47, and took 313 s.

| Stage | Seconds |
|---|--:|
| Imports, the tokenizer and the data | 21 |
| Building the model, with its trials, three times | 7 |
| Finding which tensors change | 9 |
| Six gradients and the smallest batch | 97 |
| The held-out loss | 37 |
| The second process | 15 |
| The test of accuracy | 19 |
| Timing a gradient for the forecast | 106 |

The last stage was the largest, and more cores cannot shorten it. It runs on one thread, as a volunteer would, and computes a whole
batch three times: exactly, in float32 and in bfloat16. Now it takes a part of the batch, of at least 1,024 tokens, and scales the time up.

| Timed | Processor time, s | A gradient is said to take, s | Plain PyTorch's multiple of that |
|---|---|---|---|
| The whole batch | 92.9, 92.3, 92.7 | 22.2, 20.9, 20.3 | 1.58, 1.65, 1.76 |
| A quarter | 25.0, 23.3, 23.1 | 23.0, 21.3, 20.0 | 1.61, 1.68, 1.80 |

The whole `init` then took 224 s with three threads, at loads of 67 to 104, and 554 s of processor time.

Small models are still timed whole, since a gradient's fixed costs would be scaled up too. So are conversations, whose lengths differ.
In a run of rounds the optimizer's step is counted once.

## Tried without enough gain

These are single readings of processor time in the main process, for the Llama of 2.5M on one thread. It took 18.2 s without a change.

| Idea | Result |
|---|---|
| Building the model fewer times | A wrong guess. A further build of 135M takes 1.2 to 2 s, and each is a check that peers or loaders get the founder's model |
| Collecting garbage less often | It saves 0.6 s, nearly all during imports. That is too little for a setting of the whole process |
| `gc.freeze` at exit | nanobind then prints warnings of leaks |
| Keeping freed memory, as peers do | No gain, since the large tensors are mapped anyway |
| Never mapping memory | 14.9 s against 17.5, but the peak rises from 1.56 to 1.92 GB |
| Torch's huge pages | 18.7 s against 17.5 |

## Left open

- The aim of 3 minutes for 135M on 32 idle cores is still not shown, since no idle machine was free. Nobody has timed 1.3B.
- A small `init` misses its 10 s. It took 18 s on a busy machine. Importing torch and transformers alone takes 4.8 s of processor time, and the
  tokenizer and the data take 2 to 4.5 s.
- `export` of a 2 MB adapter takes 11 s on a busy machine. About 4.5 s are imports, 2 s the model and 4 s the held-out loss. That loss
  keeps a diverged model from being exported, so it stays. An existing folder is refused in 0.5 to 1 s.
- The second process could compute while the founder does, which would save up to its 15 s. Both would then hold a batch's activations at once. That was not tried.
