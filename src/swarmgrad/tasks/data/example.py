"""Shows the founder how the data begins, as the model will see it."""

from collections.abc import Callable, Iterable, Iterator
from itertools import groupby

import numpy as np

from swarmgrad.tasks.data.corpus import CONVERSATIONS, PADDING, TokenType
from swarmgrad.tasks.sources import Source

MOST_CHARACTERS = 400
"""A longer stretch is shown by its beginning and its end."""
MOST_STRETCHES = 8
LEAST_TOKENS = 64
"""Short documents and first lines are shown with the text that the model reads after them."""


def with_example(
    passages: Iterable[bytes], token_type: TokenType, decode: Callable[[list[int]], str], source: Source
) -> Iterator[bytes]:
    """The same encoded passages. `source` gets their start as its example, decoded from these very tokens."""
    first, wanted = list[int](), 1 if token_type == CONVERSATIONS else LEAST_TOKENS
    for passage in passages:
        if len(first) < wanted:
            first += np.frombuffer(passage, token_type).tolist()
            source.example = _lines(first.copy(), token_type, decode)
        yield passage


def _lines(tokens: list[int], token_type: TokenType, decode: Callable[[list[int]], str]) -> list[str]:
    while token_type == CONVERSATIONS and tokens[-1] == PADDING:
        tokens.pop()
    lines = []
    for is_learnt, stretch in groupby(tokens, lambda token: token >= 0):
        text = decode([max(token, ~token) for token in stretch])
        lines.append(f"  {'learnt:' if is_learnt else 'read:  '} {_visible(text)}")
    if len(lines) > MOST_STRETCHES:
        lines[MOST_STRETCHES - 2 : -2] = ["  [...]"]
    return ["The first example, as the model will see it:", *lines]


def _visible(text: str) -> str:
    """The data is others' text, so its control characters are spelt out and cannot drive a terminal."""
    if len(text) > MOST_CHARACTERS:
        text = f"{text[: MOST_CHARACTERS // 2]} [...] {text[-MOST_CHARACTERS // 2 :]}"
    return "".join(char if char.isprintable() else repr(char)[1:-1] for char in text)
