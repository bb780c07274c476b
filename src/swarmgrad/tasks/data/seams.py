"""The seam between a prompt and its answer.

A tokenizer may join the prompt's last characters to the answer's first. In use the prompt comes alone, so a
model that was trained on the joined token would be asked with tokens that it has never seen answered.
"""

from collections.abc import Mapping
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


def dividers_of(tokenizer: Any) -> dict[int, str]:
    """The tokens at which a text is cut before all else, so that nothing after one changes those before."""
    added = tokenizer.added_tokens_decoder
    return {token: str(each) for token, each in added.items() if not (each.normalized or each.single_word)}


def _alone(tokenizer: Any, dividers: Mapping[int, str], whole: Tokenized, prompt: str) -> Tokenized:
    """The prompt's own tokens. Up to its last divider they are those of the `whole` text."""
    for at in range(np.count_nonzero(whole.ends <= len(prompt)) - 1, 0, -1):
        if (divider := dividers.get(whole.tokens[at])) and prompt.startswith(divider, whole.ends[at - 1]):
            tokens, ends = tokenized(tokenizer, prompt[(start := whole.ends[at - 1]) :])
            return Tokenized(np.append(whole.tokens[:at], tokens), np.append(whole.ends[:at], start + ends))
    return tokenized(tokenizer, prompt)


def beginning_as_asked(
    tokenizer: Any, dividers: Mapping[int, str], whole: Tokenized, prompt: str
) -> Tokenized | None:
    """The same text in tokens that begin with the prompt's own, or None if the vocabulary has no such."""
    asked = _alone(tokenizer, dividers, whole, prompt)
    both = min(len(asked.tokens), len(whole.tokens))
    shared = int(np.argmax(np.append(asked.tokens[:both] != whole.tokens[:both], True)))
    if shared == len(asked.tokens):
        return whole
    # The vocabulary's own spellings are cut, since tokenizing the answer alone may put a blank before it.
    tail = "".join(tokenizer.convert_ids_to_tokens(asked.tokens[shared:].tolist()))
    joined, end = "", shared
    while len(joined) < len(tail) and end < len(whole.tokens):
        joined, end = joined + tokenizer.convert_ids_to_tokens(int(whole.tokens[end])), end + 1
    pieces = tokenizer.backend_tokenizer.model.tokenize(remainder := joined[len(tail) :])
    # An added token, such as a run of blanks, is spelt as plain text.
    rest = [piece.id for piece in pieces] or tokenized(tokenizer, remainder).tokens.tolist()
    tokens = np.array([*asked.tokens, *rest, *whole.tokens[end:]], np.int64)
    if tokenizer.decode(tokens) != tokenizer.decode(whole.tokens):
        return None
    ends = [*asked.ends, *[max(whole.ends[end - 1], len(prompt) + 1)] * len(rest), *whole.ends[end:]]
    return Tokenized(tokens, np.array(ends, np.int64))
