# Reading data as people have it

## The problem

A trial as a new user, and imitations of other projects' bug reports, found five ordinary files that trained the wrong thing without a word: prompts were dropped, content parts were learnt as Python's
repr, tool calls became empty answers, stale shards were read, and rendered chats got two start tokens. Most other common shapes were refused with advice that could not help.

They had two causes. The reader took one field and ignored the rest, and it trusted the chat template to show whatever it was given.

## Which fields to read

| Option | Outcome |
|---|---|
| Use `datasets` and TRL | Not built. We would still need our own account of what is left out, which is the fault to be fixed, and they would have to reproduce the shards of stored runs. We follow their names and conventions, and keep `csv`, `glob`, pyarrow and transformers for the work itself |
| Guess for each record | Not built. One record without `text` would be read by some other field in silence |
| Decide from a file's first record, refuse what is ambiguous, and name every field that is not read | Chosen |

`text` wins over all other fields, because run files that rely on that default must keep their meaning.

Variants of four small files (182 in all) found two silent misreads in the first version. A CSV with a blank after each comma kept the blanks. A first record that lacked `instruction` made the whole file read as
`input` and `output`. Both are fixed. Title rows above a CSV's header, and comments in JSON, are refused with their line.

## What a template drops

| Option | Outcome |
|---|---|
| Look for each message's text in the rendering | Not built. A short text such as "a" is found anywhere, and a template may rightly escape or trim a long one |
| Read the template's source for names such as `tool_calls` | Kept only for minor keys. A template can name a key and still drop it, as those do that show only the last answer's reasoning |
| Render once more with a numbered mark in each piece | Chosen. It needs no knowledge of the template |

The same check chooses the form of a message: strings or parts, and arguments as objects or as JSON. A wrong guess was that the first form's failure is the one to report. SmolLM2's template fails on a tool call
without `content` before it can drop the call, so the error blamed the missing content. Now an empty content is tried too.
Another was that we must rename `reasoning` and `thinking` for the template. The test for that also passed on the old code, because transformers does it, so ours was deleted.

The check costs one more rendering. These are the CPU seconds for 2,000 conversations of five messages, on one core of a busy machine, in three alternating runs. The tokens were the same.

| Template | Before | After |
|---|---|---|
| SmolLM2 | 3.6, 3.3, 3.8 | 5.3, 2.9, 5.2 |
| SmolLM3 | 5.9, 5.9, 5.9 | 6.9, 6.1, 7.9 |

## Two checks on every conversation

Release 0.5.0 found the answers in a rendered conversation and trusted the result. Now two things hold, or the conversation is refused.

1. The marked conversation is laid out like the real one. Exactly the marks of the answers that count must be learnt.
2. The tokens before the last answer are those of the template's prompt for it.

The second could have been a plain refusal. It was tried on the 118 published templates that TRL ships, with 12 conversations each, and SmolLM2's tokenizer with each template's special tokens added. Several whole families fail it on a single question and answer, so the text is instead built from the prompt and the rendered answer.

| What the prompt has that the finished conversation lacks | Seen in | What is done |
|---|---|---|
| `<think>` | DeepSeek R1, GLM 4.7, OLMo 3 Think | The thought is closed, unless the answer closes it |
| A line break | Nemotron 3 | It is kept |
| An empty thought | Gemma 4, Qwen 3.5 without thinking | It is kept, or refused if the answer has reasoning |
| The reasoning of earlier calls, or the system prompt | gpt-oss, Mistral | Earlier answers are found in the prompt, and not in the finished text |
| Another last token, as `\n` for `\n\n` | Qwen 3.5, any prompt that ends in a blank | The joined token is cut in the vocabulary's own spelling |
| Anything else | Two answers in a row | It is refused |

Of the 1,416 pairs, 914 give the same text and loss as before and 226 others, 226 stay refused, and 5 are newly accepted. Of 45 that are newly refused, 23 have two answers in a row, 14 have reasoning after a prompt that switches it off, and 8 have text beside a call that Gemma 4 moves out of the model's turn.

The first attempt only inserted the prompt's end into the finished text. It refused gpt-oss, whose prompt differs further back. It also took the `<` of `<think>` and `</think>` for shared text, and wrote `/think>`.

Only the last answer can have its own prompt, because an earlier one is also part of the later prompts. One window for each answer would mend that, at a cost that grows with the square of the turns.

At first the checks made encoding 2.5 to 3 times as slow, since they tokenized a conversation three times and repeated renderings. Now the marks are compared with the stop tokens' spellings, the prompt is tokenized only from its last special token on, and no part is rendered twice. On 5,428 combinations of a published template, a conversation and a kind of tokenizer, that changed no token and no refusal.

These are CPU milliseconds with SmolLM2's tokenizer, under its own template and under Qwen 3's. The machine was busy, and each was measured once or twice.

| Conversation | Release 0.5.0 | The first checks | Now |
|---|---|---|---|
| One exchange of 40 words | 0.5, 0.7 | 0.9, 1.8 | 0.7, 0.9 |
| One of 800 words | 2.8, 2.6 | 7.3, 7.3 | 2.8, 3.1 |
| Ten of 400 words | 13, 24 | 38, 71 | 19, 48 |

What remains is that each answer is also found in the marked conversation, which takes two renderings.

## The held-out loss

`init` held out up to 524,288 tokens, and the loss measured eight batches of them. In one trial those were 16 of 100 conversations, and gave 3.194 where all gave 2.977.

| Option | Outcome |
|---|---|
| Measure all 524,288 tokens | Not built. At the `hf` task's defaults that is 1,016 batches in place of 8, during which the peer computes no gradient |
| Report the smaller number | Not built. Up to a tenth of the data would still be neither trained on nor measured |
| Hold out only what is measured, and count tokens without padding | Chosen |

The size is eight batches' worth of tokens, as before, and 8,192 tokens where that takes at most 64 batches. So a measurement costs about the same as before at the `text` task's defaults, and twice as much at the `hf` task's.
Padded conversations take more passes, each of which is cut to its longest row. Sections shrank from eight windows to about 256 tokens, since a small part made of four long sections would be a poor sample.
That makes more hashes: preparing 47 MB for the `text` task took 2.5, 1.9 and 2.3 CPU seconds, against 2.1, 1.7 and 1.5 before.

## Stored runs

`amend` reads the files again, so a better reader would propose new data that nobody asked for. Keeping the old reader would keep its bugs. Instead, the corpus's index says which split it has. A run with the old one is
split as before, and each thing that the reader now does otherwise leaves a note. If there is such a note and the data differs, the command stops until the organizer sets `read_anew`.

The mark is in the index, and not among the task's options, because a peer of 0.4.0 refuses an option that it does not know.
