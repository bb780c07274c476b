# What an export of a fine-tune holds

## The problem

A LoRA run on a model from a folder exported the adapter beside the base's own weights. With peft, transformers
applied the adapter, and the loss was 4.72. Without peft it loaded the base and said nothing, and the loss was 5.56.
Looking for other ways in which an export differs from the trained model, we found three more:

- A base model that learnt conversations wrote on beyond the end of its turn, because the token that ends a turn was not among its stops.
- Loaders take the generation settings of an adapter from its base, so they ignore the stops in the export.
- An adapter cannot teach a token whose row of the frozen head was never trained.

## The layout

We compared these by reading the loaders of transformers 5.27 and peft 0.22, and built only the last.

| Layout | What goes wrong |
|---|---|
| The adapter at the top, and the base in a folder inside | The adapter must name that folder. A relative name is resolved against the working folder, and may find another model. An absolute one breaks when the export is moved |
| The adapter alone, naming no base | A volunteer has no base to load it on |
| Merged weights and the adapter, both at the top | With peft, the adapter is applied twice |
| The same, with the base's weights inside the adapter to undo the merge | The export doubles, and the adapter is no ordinary one |
| **Merged weights at the top, and the adapter in `adapter/`** | A program that passes the export to `PeftModel` gets an error until it adds `/adapter` |

The last takes no more disk than before, and its only failure is loud. An adapter is still written alone if the hub has all the rest:
the base, its tokenizer and the right stops. `--merge` asks for the whole model then too.

An adapter on a tied head or embedding changes only one of the two, so merging first gives the head its own matrix, and the configuration says so.
Each merge is compared with the adapted model on a few tokens. With random adapters, 32 of 33 tiny architectures agreed. Jamba did not, because it
reads one layer's weight directly and so skips that layer's adapter. The comparison refused it. Three more architectures take no default adapter.

The base's commit is an option of the task, and not part of the shards. So a stored run's file still gives the same shards, and a new
commit on the hub shows as a changed `revision`, which the organizer can put back.

## The end of a turn

The founder renders one short conversation, and takes the added token that follows the answer. It becomes a stop if the first hundred passages
of the data are conversations or contain it. We first meant to do this in `export`, which would have mended stored runs too. But a
volunteer's machine would then run the organizer's template unasked. Guessing the token from the data alone takes the end of a tool call for the end of a turn.

## Tokens that a frozen head cannot write

A token can only become the likeliest if its row of the head differs from all others. These are the distances to the nearest other row,
divided by the median distance of a row from the mean:

| Tokens | SmolLM2-135M | SmolLM2-135M-Instruct |
|---|---|---|
| Four ordinary ones | 0.89 to 1.07 | 0.88 to 1.08 |
| `<\|im_start\|>` and `<\|im_end\|>` | 0.030 and 0.021 | 0.17 and 0.20 |
| Eleven unused ones | 0.001 | 0.001 |

On SmolLM2-135M, 100 steps of LoRA in plain PyTorch gave `<|im_end|>` a chance of 0.09 where it was due. With `lm_head` among the targets, as `init` advises, the chance was 0.999.

`init` refuses below 0.07, which lies between the untrained and the trained markers. No other family was measured. It also refuses a token
that the model's own tokenizer lacks. Comparing the two tokenizers is not enough by itself: SmolLM2's base has both markers in its vocabulary.
