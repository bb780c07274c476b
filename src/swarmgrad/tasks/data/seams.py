"""The seam between a prompt and its answer.

A tokenizer may join the prompt's last characters to the answer's first. In use the prompt comes alone, so a
model that was trained on the joined token would be asked with tokens that it has never seen answered.
"""

from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray


class Tokenized(NamedTuple):
    tokens: NDArray[np.int64]
    ends: NDArray[np.int64]
    """The place in the text where each ends."""


def tokenized(tokenizer: Any, text: str) -> Tokenized:
    encoded = tokenizer(text, add_special_tokens=False, return_offsets_mapping=True)
    ends = [end for _, end in encoded.offset_mapping]
    return Tokenized(np.array(encoded.input_ids, np.int64), np.array(ends, np.int64))


def beginning_as_asked(tokenizer: Any, whole: Tokenized, prompt: str) -> Tokenized | None:
    """The same text in tokens that begin with the prompt's own, or None if the vocabulary has no such."""
    asked = tokenized(tokenizer, prompt)
    both = min(len(asked.tokens), len(whole.tokens))
    shared = int(np.argmax(np.append(asked.tokens[:both] != whole.tokens[:both], True)))
    if shared == len(asked.tokens):
        return whole
    # The vocabulary's own spellings are cut, since tokenizing the answer alone may put a blank before it.
    tail = "".join(tokenizer.convert_ids_to_tokens(asked.tokens[shared:].tolist()))
    joined, end = "", shared
    while len(joined) < len(tail) and end < len(whole.tokens):
        joined, end = joined + tokenizer.convert_ids_to_tokens(int(whole.tokens[end])), end + 1
    rest = [piece.id for piece in tokenizer.backend_tokenizer.model.tokenize(joined[len(tail) :])]
    tokens = np.array([*asked.tokens, *rest, *whole.tokens[end:]], np.int64)
    if tokenizer.decode(tokens) != tokenizer.decode(whole.tokens):
        return None
    ends = [*asked.ends, *[max(whole.ends[end - 1], len(prompt) + 1)] * len(rest), *whole.ends[end:]]
    return Tokenized(tokens, np.array(ends, np.int64))
