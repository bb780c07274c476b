# A newcomer's hour

Can somebody get from their own data to a model that loads, with the README, [Organizing](../docs/organizing.md) and the pages
that it links? The tester was a model. It wrote every run file from those pages and opened no source to get past a problem. The test was not
blind, though, since the tester had just profiled `init` and `export`.

Each run had two real peers with one thread each, on one machine. The second came by an invitation and had no address.
**The machine was busy,** at loads of 20 to 72 on 32 cores, and each time is a single reading in seconds.

| Run | Steps | `init` | `join`, to the end | `export` | Held-out loss |
|---|--:|--:|--:|--:|---|
| A Llama of 3.3M from a folder of 79 text files | 30 | 18 | 40 | 9 | 10.72 to 6.72 |
| LoRA on all linear layers of SmolLM2-135M-Instruct, from `messages` with content parts | 12 | 56 | 83 | 14, or 20 merged | 6.60 to 0.008 |
| LoRA on its `q_proj` and `v_proj`, from a ShareGPT array | 12 | 54 | 62 | 11, or 14 merged | 5.76 to 0.27 |
| A script in the usual MNIST style, with BatchNorm, dropout, Adam with decay and `StepLR` | 90 | 27 | 22 | 5 | 2.30 to 1.24 |

No file needed converting, and no run file needed `field`. Both peers of each run ended with the same loss. No command gave a
traceback or lost anything.

## The exports

- The pretrained Llama loads with transformers' `pipeline`, and writes text.
- Both adapters load with `AutoPeftModelForCausalLM` and `AutoModelForCausalLM`, and both merged models with the latter and `pipeline`.
  All four ways give the same answer and stop at the end of the turn. The first model answers in its data's form. The second, with a
  fifth as many trained weights, still writes `=7` for `-7`.
- The script's own `load_state_dict` takes its export with every key matched, and its own code then measures the loss that the
  peers reported. Plain PyTorch ended between 1.06 and 1.55 with six seeds, so the swarm's 1.24 is an ordinary result.

The port took two imports, the decorator, `setup.folder` in two paths and the `yield`. `init` then refused it twice, and each
message named the cure. It named Adam and a rate in place of Adadelta after 4 s, and asked for `schedule_by_epoch=True` after 19 s.

## Faults

| Fault | State |
|---|---|
| The forecast [overstated the worth](bugs/worth-is-too-hopeful.md) of the small Llama by half | fixed |
| Without `PYTHONPATH`, `init` tells the organizer to get the script from the run's organizer. The manual showed that variable only for `local` | Fixed: the organizer is told to set `PYTHONPATH` |
| The two forecasts of one `init` can lie far apart. The small Llama was worth 0.28 in the first and 0.87 in the second, which the fix above should lower to about 0.55 | Fixed: a small model is timed before its only forecast. Plain PyTorch was also [timed in the wrong type](bugs/worth-is-too-hopeful.md#plain-pytorch-was-never-timed-in-bfloat16) |
| A script that forgets `setup.folder` is founded. `init` only says that volunteers need the data's files beside the code, although the run carries them | Fixed: `init` refuses it, and names `setup.folder`. It cannot see a file that native code opens |
| The forecast's advice for the script was a model or batch that takes four times as long. It did not mention [sharing a step among crews](../docs/scripts.md#sharing-a-step-among-crews) | Fixed: it names `step_batches` and the smaller batch |
| All three language runs showed the loss of step 0 until they ended, since peers measure it only in spare time. The example file does not mention `validation_steps` | Fixed: the second loss comes four times as soon, and the examples set `validation_steps` |
| With one crew, a step has "about 0 MB of upload", which reads like a mistake | Fixed: it says "hardly any upload" |
| In the model card, members without a name have an empty cell, and each of the two is credited with all 60 batches, without a word on crews | Fixed |

The tester's own call of `snapshot_download` met [the time-out that overflows](bugs/hub-time-out-overflows.md). No command of
swarmgrad did. Uploading to the hub, a GPU and peers on several machines were not tried.

## A second newcomer

The second tester was a model that had not seen the source. It had read the specification, the README and [Organizing](../docs/organizing.md), and tried commit 1ad9c7b5.
It had to follow three links: to Tasks for LoRA and pretraining, to Scripts for the port, and to Verifying in search of a loader.
**The machine was busy,** at loads of 35 to 155 on 32 cores, and each time is a single reading in seconds. Packages came from a nearby cache.

| From a fresh clone | Seconds | Outcome |
|---|--:|---|
| `scripts/demo`, with its own installation | 193 | It trained and printed a sample. Its held-out loss fell from 5.62 to 1.30 at step 298, and rose to 1.37 by step 500 |
| `scripts/test --quick`, held to four shared cores by `taskset` | 1,919 | 4,713 passed and 28 failed as expected. No page said how to limit the workers |
| The README's 20 peers with three liars, and `verify` | 64 and 3 | All three were banned by step 3, and `verify` recomputed the evidence |
| Building a wheel, and installing it with `[hf]` beside PyTorch | 32 and 38 | It founded all the runs below |
| `pip install git+file://...` beside PyTorch | 48 | It was the first run's volunteer, and also trained with `local` |

| Run | Peers | Steps | `init` | `join` | `export` | Held-out loss |
|---|--:|--:|--:|--:|--:|---|
| `text`, on a folder of 41 files | 2 | 150 | 6 | 39 | 3 | 5.66 to 2.13 |
| A Llama of 6.5M, on the same folder | 1 | 200 | 24 | 218 | 12 | 10.82 to 5.72 |
| LoRA on SmolLM2-135M-Instruct, from `messages` | 1 | 40 | 81 | 269 | 37, merged | 3.77 to 0.0009 |
| The same, from a ShareGPT array | 1 | 40 | 63 | 191 | 26 | 5.03 to 0.0008 |
| PyTorch's MNIST example, written from memory, on scikit-learn's digits | 2 | 96 | 65 | 92 | 6 | 2.31 to 0.34 |

Each second peer came by an invitation, over loopback. The chats were made from templates, which explains their low loss.

- The Llama and the merged model load with `AutoModelForCausalLM`, and the adapter with `PeftModel`. Both fine-tunes answered four of four test prompts in their data's form, three of them with unseen words. The base model answered none so.
- `AutoPeftModelForCausalLM` could not be checked, because it met [the time-out that overflows](bugs/hub-time-out-overflows.md) while it fetched the base.
- The ported script's own code loads its export, and gets 267 of 297 test digits right. Its plain loop also got 267. `init` first refused Adadelta and then a missing `schedule_by_epoch=True`, and each message named the cure.
- The available torchvision did not fit the installed PyTorch, so the script used a small `Dataset` of its own.
- The manual's code that samples a `text` export took 5 s with one thread. With PyTorch's default threads on the overloaded machine, it was stopped after ten minutes.

Besides the late loss and some of the forecast's sentences, the tester met two new faults, and both are fixed:

- A peer that took over ten seconds to load its model said that it had left, and then that it was back.
- The example run file trains the `text` task, and nothing said how to load its export. The manual now has the code, and a test runs it.

## Files as people save them

Three run files and seven data files were saved again in 393 ways, with other encodings, line ends, separators, titles and spellings. None was misread.
Text with unusual blanks or punctuation is learnt as it stands, which is right for a language model. These refusals were mended:

| File | Before | Now |
|---|---|---|
| A CSV file of one column, saved where the separator is a semicolon | refused, since its commas have no quotes | read |
| A CSV file with comments above its header | told to set `field` | told to delete those lines |
| JSON that wraps its array, or has a bare list of messages on each line | told to set `field`, which cannot help | told the true cause |

Skipping a title was rejected, since a title cannot be told from the name of a column. Trying each chat format also showed that [Gemini's system instruction was left out](bugs/gemini-system-instruction.md).
