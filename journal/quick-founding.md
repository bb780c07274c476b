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

## A second pass

These readings are from an AMD processor with bfloat16, at loads of 40 to 100 on 32 cores.

| Change | What it gains by itself |
|---|---|
| A build draws no random weights. It was meant not to, but transformers wraps torch's functions, and so the check for them never matched | A build of 135M takes 0.20, 0.32 and 0.47 s of processor time, against 2.67, 1.09 and 0.85 in turns. `init` makes several builds, and so does every peer and export |
| A small model's second process runs beside the founder | The founder had waited 4.1 s of 30 for it, for a Llama of 3M. Large models still take turns, since both processes would hold a batch's activations |
| A small model is timed before its forecast | No time is gained, and it costs one more build. There is one forecast, where two had differed twofold |
| Plain PyTorch is [really timed in bfloat16](bugs/worth-is-too-hopeful.md#plain-pytorch-was-never-timed-in-bfloat16) | For LoRA on 135M, the plain gradient takes 0.80 to 0.87 of the exact one's time, where it had seemed to take 1.50 to 1.72. The untimed guess is 0.75 |
| Windows of equal length get one trial fewer, and the count of idle cores takes 0.1 s in place of 0.25 | Not measured apart |

Torch's huge pages were tried again. A gradient of the Llama of 3M, whose scores fill 100 MB, fell from 351 and 367 ms to 176 and 210, and `init` saved 2 to 3 s of system time.
They stay off. Set for `init` alone, they would make its forecast too hopeful for peers. For peers, their cost in memory has not been measured.

## A Llama of 1.3B, with 100 MB of text

One `init` with `--threads 4`, at loads of 40 to 140, took 2,080 s, with 4,278 s of processor time and a peak of 28 GB. Its batches have 4,096 tokens.

| Stage | Minutes |
|---|--:|
| Imports, random weights and the data | 1 |
| Building the model and its trials, up to the first forecast | 2 |
| Four gradients | 2 |
| The held-out loss | 10 |
| Repeating a gradient, here and in the second process | 6 |
| The references and the test of accuracy | 10 |
| Timing a gradient on one thread | 3 |

The load rose during the later stages. The held-out loss and the test of accuracy use PyTorch's float32, which is several times slower on this processor than exact arithmetic.
The held-out loss took as long as about 20 gradients, where the estimate of the time left had allowed for 2. It now allows for 6.

## Left open

- The small runs have no idle readings. On the idle machine, all cases of `benchmarks/founding.py` together overran a limit of 260 s, where 170 s had been guessed. The script then printed only at its end, so nothing was kept. It now prints each case at once.
- A script's `init` imports torch three times in a row: in the founder, in the second process and in the process that runs the loop. That was 16 s of 23 for the digits example. Starting them early would import torch before the script does, which changes what a script's own settings act on.
- Python takes 1 to 2 s to shut down with torch and transformers loaded. Skipping that would also skip a task's own clean-up.
- `export` still measures the held-out loss, since that keeps a diverged model from being exported.
- `init` counts idle cores once. If the machine then fills up, its threads wait for each other: with about ten threads, 135M was only two thirds done after 7 minutes, and four threads had taken 317 s for all of it.
