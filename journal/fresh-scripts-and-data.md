# Fresh scripts and data files

A tester who had written none of the fixes tried 29 new scripts, 54 new data files and six Hugging Face models through the command line. Results were compared with plain PyTorch and `transformers`, and not with swarmgrad's own reports. The tester was a model, and read the source to choose its cases.

It found [five kinds of record](bugs/answers-passed-over.md) that trained the wrong thing, and [one kind of script](bugs/momentum-moves-idle-weights.md) that trained unlike its loop. `init` now reads or refuses those records, and refuses that script.

## Scripts

Each script that `init` accepted was trained by a single peer and exported. All but the last in the table below were loaded with `load_state_dict`, and run again in plain PyTorch. A range covers four orders of the batches. The other scripts have a fixed order.

| The script has | Held-out loss in PyTorch | Of the export |
|---|--:|--:|
| OneCycle, Nesterov, weight decay and clipping | 0.4527 | 0.4533 |
| three parameter groups with their own schedules | 0.4975 | 0.4975 |
| BatchNorm, Adam with decay, and a schedule by epoch | 0.4573 | 0.4572 |
| class weights, label smoothing and warm restarts | 0.9462 | 0.9456 |
| a frozen layer, and integer and boolean buffers | 0.6112 | 0.6110 |
| an LSTM with tied weights and its own `collate_fn` | 0.0098 | 0.0098 |
| `DataParallel`, fused Adam and `CyclicLR` | 0.5049 | 0.5048 |
| channels last, instance norm and a lazy layer | 0.5184 | 0.5177 |
| features of very different scales | 22,034 | 22,068 |
| dropout, `drop_last` and `SequentialLR` | 0.462 to 0.484 | 0.496 |
| accumulation with a short last group | 0.442 to 0.452 | 0.428 |
| embeddings and `random_split` | 0.523 to 0.557 | 0.538 |
| `WeightedRandomSampler` | 0.421 to 0.437 | 0.433 |
| `GradScaler` with clipping | 0.392 to 0.395 | 0.396 |
| **spectral norm** | 0.601 | 0.551 |
| **six heads, one for each batch** | 0.7387 | 0.5915 |
| **a rate that is cut by hand every 150 steps** | 0.326 to 0.338 | 0.293 |
| **an average that is loaded after the loop** | 0.593 | 0.450 |
| a shuffled validation loader with `drop_last` | not compared | |

The four in bold differed, although `init` said that they match. It now refuses the one with six heads. The other three have strict expected failures, and lines in [the limits](../docs/limits.md#wrong-models). The last two of them lie beyond what [the test against the loop](bugs/only-the-loop-does-it.md) can see. With spectral norm, the exported vectors gave a norm of 1.84 where the weight had 2.33, and PyTorch's gave 2.25 for 2.28. That fits [the known lag](bugs/spectral-norm-lags.md), but the cause was not isolated in that script.

`init` refused nine scripts, each for a real difference: clipping by value, BatchNorm with `momentum=None`, class weights only in the loop, a forgotten `model.train()`, a layer that thaws in the ninth epoch, a penalty that grows with the step, accumulation without dividing, a loop with one epoch fewer, and dropout that rises in the last epoch. For five of these, the message lists several possible causes and not the one.

## Each batch once

One more script has a weight for each row, which counts how often that row was trained on. With four peers and three epochs, one peer was killed in mid-run. All 403 rows counted equally, to the first decimal. With a single peer, the eight rows of one batch counted 2.92 times and the other 42 rows 3.00 times. That fits a cut to the clipping radius.

With the `hf` task, 100 conversations in batches of 8 make 13 batches, so four count twice in an epoch. The manual now says so.

## Data files

The files held OpenAI's tool calls and content parts, ShareGPT, prompts with completions, instructions, preferences, ragged and mixed records, Parquet, and CSV as spreadsheets save it. For each that `init` accepted, the first three examples were decoded from the tokens that `init` made. Six arrangements of links were refused or read once, as documented.

Some readings are doubtful, and were left as they are:

- In a TSV file without quoting, a cell that begins with a quotation mark runs on to the next such mark, and can swallow a row. A spreadsheet means exactly that.
- OpenAI's old `functions`, an answer's `refusal` and a message's `masked` are left out. `init` names each.
- JSON records in a `.txt` file are read as text if no field is a usual text, conversation or prompt. The first example shows it.

## Exports

Each export was loaded with `transformers`, and each adapter also with peft. The loss was computed from the validation file by separate code, over all 100 conversations, or 11 records for distilgpt2. The first five models are tiny and have random weights.

| Model | Base | Export | Adapter | The run's last loss |
|---|--:|--:|--:|--:|
| Qwen3 with tied weights, and LoRA on its head and embedding | 5.5596 | 0.4534 | 0.4534 | 0.4534 |
| Gemma 2 with soft caps and LoRA | 5.2472 | 3.5999 | 3.5999 | 3.6 |
| Qwen3 with experts and LoRA | 7.0400 | 1.6240 | 1.6240 | 1.624 |
| Mistral with a sliding window and frozen layers | 6.8306 | 0.3622 | | 0.3622 |
| OPT | 6.6154 | 1.0549 | | 1.055 |
| distilgpt2 with LoRA and `--merge` | 9.3475 | 5.3054 | 5.3054 | 5.305 |

`export` replaced none of these: an unrelated file, a link to one, a folder with a hidden file, another run's export, the run file and the peer's key. `join --export-every` also left an unrelated file alone.

## Upgrading and recovery

- A LoRA run of three peers was founded with 8c65cc67, and paused at step 35 of 150. Both releases exported that step with the same hash. After `migrate`, the three trained to the end, and all three folders verified. On 40 training conversations, `transformers` gave a loss of 9.4588 for the exports before and after the migration, and 9.188 for the last.
- `verify` found one flipped bit in a pack of a killed peer. After `join --repair`, that peer verified, and its export was the same file as the organizer's.
- An only voter waited for `--moved` after an old copy was restored, and in both folders after `retire`. With `--moved` once, the copy went on and verified.

## The upload that a volunteer agrees to

With six expected members, `join` said 6 MB, and each sent 5.6 to 5.9 MB. But a run file without `[expect]` plans for two members, who exchange nothing. When five came, `join` said "only small messages", and they sent 10 to 44 MB in 200 steps of 100,000 floats. For a run that plans for one crew, `join` now also names the traffic if more members come.
