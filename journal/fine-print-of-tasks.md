# The fine print of tasks, scripts and data

The manual's four pages on tasks, scripts, data and exact gradients had 8,000 words, and newcomers found them cryptic. Over half of that
described cases that few people meet, and that `init` explains when it meets them. The pages now give the usual case first and leave those
cases out. This file keeps the rules and limits that were cut and still hold.

## The `hf` task

- A `tokenizer` must number its tokens as the pretrained model's own does. `init` refuses a tokenizer or an adapter that transformers would load differently from the export.
- An export keeps the tokenizer, the chat templates and the generation settings. After training on conversations, it also stops at the token that ends a turn.
- `[task.lora]` also takes the short names `rank`, `alpha`, `dropout` and `targets`. It accepts `task_type`, `bias`, `use_rslora` and `use_dora` only at their usual values.
- `weight_scale` is the size of the pretrained weights, as a multiple of the usual size. `init` measures it, and it is the default `muon_gain`.
- A model card counts work up to the ledger's latest step. So two exports of one step have the same weights, but their cards may differ.
- The `synthetic` task has the options `floats` (100,000) and `noise` (1).

## Custom tasks

- To find a dependence on the date, `init` may build the task again with its clocks set back. It never sets a clock forward, since files would then look old. A schedule that counts from the first gradient is therefore found only once it acts.
- Every command runs with `PYTHONHASHSEED=0`, or with the number in `SWARMGRAD_HASH_SEED`. The functions of `os` list folders by name.
- Each file and module that the task loads during `init` must be the same on every peer. Libraries, system files, hidden files and files that a build writes are exempt. A peer refuses a batch that imports a module which `init` never saw.
- A file that `loss` or `metrics` rewrites is exempt from then on. It may get an empty `.swarmgrad-output` file beside it, which must be copied along.
- If an evaluation leaves something changed, the peer builds the task again to see whether gradients are affected. It holds both builds meanwhile.
- A view of a weight follows training, and so does the NumPy array that the weight was made from. That costs up to two more copies of the weight. A trained weight may not lie in a shared or read-only mapping of a file.
- An averaged buffer is rounded, and changes its sign a step or two late, so code should compare it with a threshold. The exception is a buffer of zeros and ones that one of the 65 trial batches changes.
- A quantizer that still observes is refused, unless it has one symmetric scale and has seen a batch.
- Whatever `train()` freezes stays frozen for the whole run. A LoRA layer of one's own needs `merge_weights=False`.
- `batch_loss` may yield its loss in parts, and may read or change `.grad` after each part.

## Scripts

| The loop test compares | Limit |
|---|---|
| Each tensor's clipped gradient, in PyTorch's arithmetic | 1% |
| The same in the run's arithmetic | 50% if exact, and 15% in float64 |
| How far the optimizer and the schedule move each weight | 5% |
| The change in buffers | 1% |
| The epochs, the calls of schedulers, optimizers and clipping, the frozen tensors and the sampler's rows | none |

- A slow model gets fewer steps in that test, so that it ends within about four minutes. If the loop stops or fails after its first step, `init` accepts what it has compared and says so. A moving average that the loop keeps is not compared.
- The loop runs in a temporary folder. Outside that folder, the usual calls that write, move or remove files do nothing. Any other change to a file ends the test, and so does starting a program. With Landlock, the kernel also stops native libraries from writing.
- A script without a loop is tested for eight steps against the usual loop. A schedule that seems to end within two thirds of the run is then refused, unless `schedule_by_epoch` is given.
- A loader may have PyTorch's sequential, random, subset, weighted or distributed sampler, or a fixed list of rows or batches. Any other sampler is refused, as are a data set with `set_epoch` and a loader with its own `__iter__`. Workers are not used. With a `DistributedSampler`, a batch is the mean over all ranks.
- A list of batches is used whole, and each batch counts equally in the held-out loss. Training always takes whole batches, and only tests take parts. If a script fails on a part, or `[task]` has `whole_batches = true`, tests take whole ones too.
- The optimizer must have no state and no step hooks. Its rates and momentum are recorded to within 0.1%.
- A parameter that gets no gradient from 32 trial batches does not decay. If only some batches reach a parameter, `init` refuses the script when decay would cost that parameter over 2% more than in PyTorch. With `Adam` it refuses any such parameter that decays.
- Behind frozen layers, `checkpoint` needs `use_reentrant=False`.
- Under `[optimizer]`, `learning_rate` and `weight_decay` set the highest group's value, and the other groups keep their shares of it. `warmup_steps` and the like need `schedule` too, if the script has a scheduler.
- A whole model in evaluation mode is taken for freshly loaded, and trains in training mode. So does such a part with trainable matrices. Calling its `eval()` in `loss` prevents that.
- A SQLite file in WAL mode is written even by a reader, so it must be opened with `?immutable=1`.
- Torch has one thread until the script hands over its task. A buffer that was made from the data keeps its first values when an amendment brings new data.
- safetensors cannot hold sparse tensors or the values of `get_extra_state`, so such a model loads with `strict=False`.
- A run of an earlier release draws its rows as it began, and is not tested against its loop, for as long as it keeps its code.

## Data

- A TSV file follows the rules of CSV for quotes.
- In a folder, `init` also skips peers' folders, run files, stale shards of `save_to_disk`, and a file that it has read under another name. It refuses placeholders such as Git LFS pointers, DVC stubs and unfinished downloads.
- A link in a Hugging Face cache or a git-annex repository is followed, and so is a link that `data` names. A link to a hidden file within the data's folders is read under the link's name.
- A script gets its files unchanged, and finds the matches of `pets/**/*.jpg` under `pets`.
- `tasks/data/layouts.py`, `messages.py` and `labels.py` list every name of a field, a role and a mask. A record with `text` is read by that field, whatever else it has. An answer whose `label` marks it as bad is refused.
- Without a chat template, a blank line separates an instruction from its answer. A prompt that begins with a special token gets no template. A template that writes the date gets 1 January 2026.
- `init` counts what templates leave out by design, such as the reasoning of earlier answers. It stops if the default `context` would lose most of the answers.
- `labels` must be unshifted. `position_ids` or `seq_lengths` divide a packed record into its documents.
- Where batches are small, the held-out part may grow to 8,192 tokens or 64 batches. It has at most 524,288 tokens, so larger `validation` files are sampled.
- A peer with a full disk deletes a shard only if the peer from which it came is still there. It deletes more only if its owner lowers `--disk-gb`, or for a file that the task needs.
- The organizer or an archive that is asked to stop stays until the others have copied its shards. If the organizer has gone, a keeper does so for up to a minute.

## Arithmetic

- 36 Hugging Face architectures were tested in exact arithmetic. Second derivatives of attention and cross-entropy are not covered, nor is a GPU's own random generator.
- The held-out loss uses PyTorch's own arithmetic for whatever depends on a trained weight.
- The limits on accuracy are wider where PyTorch's own gradient moves when each weight changes by 2^-12 of itself. Peers repeat the comparison every 64 batches. They allow 20% for an error that batches share and 50% for any, and stop after three failures in a row.
- In float64, four gradients may be 1% off together, and each of up to 128 more may be 15% off. Each value is rounded to a grain of about 2e-10. Data is rounded to float32 before it is compared, except in runs of revision 1.
- A task whose own code names `torch.float64` gets plain arithmetic, unless the run file asks for float64.
- Distances that tie can make a run plain. So can a norm layer whose input has a feature that is large, or the same in all rows.
- `pytest tests/tasks/exact`, `benchmarks/exact.py speed` and the scenario `examples/mixed-devices.toml` test a GPU further than `doctor` does.
