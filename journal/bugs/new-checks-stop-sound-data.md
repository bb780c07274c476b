# The readers' new checks stopped sound data and a plain amendment

An independent test of the readers found these before any release had them.

- Once the hub had a newer commit of a LoRA run's base, an amendment of the rate alone said that the model's files were new, and needed each volunteer's word.
- A record with `num_constraints` or `train_id`, or an answer with an `id`, was refused if that was 0 or 1.
- A `content` column that began with a text such as `[1, 2]` was read as tokens.
- A prompt that ends in a blank was refused before a completion that begins with one, if the tokenizer has added tokens for runs of blanks.

**Cause.** The manifest depended on the hub's present state. The names of switches were matched too widely, and so were lists of tokens. The rest of an added token was looked up in the vocabulary's own spelling, which it does not use.

**Fix.** A run that is continued keeps what its manifest says about the newest commit. Numberings are no switches, `content` is text as `text` is, and such a rest is tokenized as text.

**Test.** `test_a_run_keeps_its_shards_when_a_newer_base_is_published` in tests/tasks/test_hf_exports.py, two kinds of record in tests/tasks/test_formats.py, and the tests of an answer's number and of added blanks in tests/tasks/test_chat_properties.py.
