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

## Left open

- A 135M Llama with 100 MB of text and batches of 4,096 tokens took 241 s before these changes, while the machine filled
  up. Building it and finding its roles fell from 76 s to 16 s. The later run had few idle cores, took 20 s for a gradient
  where the first took 7, and took 393 s in all. The aim of 3 minutes on 32 idle cores is not shown.
- `init` still builds the model up to five times. Only the first build draws random weights.
- The forecast times a gradient by the processor's clock, which also counts threads that spin. It gave 42 s for that LoRA
  gradient with many threads, and 8 s with four.
- `export` of that adapter spends 6 s on imports, 4 s on the model and, on one thread, 9 s on the held-out loss. It now
  takes as many threads as founding, but on a busy machine that left it at 21 s. It refuses an existing folder in 2 s.
