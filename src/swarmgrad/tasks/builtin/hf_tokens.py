"""Special tokens: the one at which a model must stop writing, and those that it cannot learn to write."""

from collections.abc import Collection, Iterable, Iterator
from itertools import islice
from typing import Any

import numpy as np
import torch
from jinja2 import TemplateError
from torch import Tensor

from swarmgrad.errors import UserError
from swarmgrad.tasks.data.corpus import TokenType
from swarmgrad.tasks.data.documents import Passage
from swarmgrad.tasks.data.labels import Labelled
from swarmgrad.tasks.data.messages import Chat

SAMPLED_PASSAGES = 100
UNTRAINED_DISTANCE = 0.07
"""A trained token lies further than this from all others, as a share of the usual spread.

The measurements are in journal/exports.md.
"""
NEEDED_ONE_IN = 100
"""A token in fewer of the data's passages is there by accident, and the model need not learn to write it."""
_ANSWER, _QUESTION = "swarmgrad answer", "swarmgrad question"


def _after_answer(tokenizer: Any, *later: dict[str, str]) -> str:
    chat = [{"role": "user", "content": "?"}, {"role": "assistant", "content": _ANSWER}, *later]
    try:
        text: str = tokenizer.apply_chat_template(chat, tokenize=False)
    except (TemplateError, TypeError, ValueError):  # It has no template, or one for other kinds of message.
        return ""
    return text.partition(_ANSWER)[2].partition(_QUESTION)[0].strip()


def end_of_turn(tokenizer: Any, stops: Collection[int], passages: Iterable[Passage]) -> int | None:
    """The added token with which the chat template ends an answer, if the data has that token.

    If one of the model's own `stops` ends every turn, a token before it only ends a part of the answer.
    """
    ending, added = _after_answer(tokenizer), tokenizer.get_added_vocab()
    if not (spelling := max(filter(ending.startswith, added), key=len, default="")):
        return None
    between = _after_answer(tokenizer, {"role": "user", "content": _QUESTION})
    own = (text for text, token in added.items() if token in stops and text in ending and text in between)
    spelling = spelling if added[spelling] in stops else min(own, key=ending.index, default=spelling)

    def has_it(content: Any) -> bool:
        if isinstance(content, Chat):
            return content.kind != "completion" or spelling in content.messages[-1]["content"]
        if isinstance(content, str):
            return spelling in content
        return added[spelling] in (content.tokens if isinstance(content, Labelled) else content)

    taught = any(has_it(passage.content) for passage in islice(passages, SAMPLED_PASSAGES))
    return int(added[spelling]) if taught else None


@torch.no_grad()
def indistinct_tokens(head: Tensor, tokens: Collection[int]) -> list[int]:
    """Those of `tokens` whose row of the head is almost another token's, or the mean of all rows.

    Pretraining leaves its unused rows like that, and so does transformers when it adds rows. No change to the
    layers below can make such a token the likeliest.
    """
    rows = head - head.mean(0)
    limit, found = UNTRAINED_DISTANCE * rows.norm(dim=1).median(), []
    for group in torch.split(torch.tensor(sorted(tokens), dtype=torch.int64), 256):
        distances = torch.cdist(rows[group], rows)
        distances[torch.arange(len(group)), group] = rows[group].norm(dim=1)
        found += group[distances.amin(1) < limit].tolist()
    return found


def refusing_tokens(
    passages: Iterable[bytes], token_type: TokenType, spellings: dict[int, str], advice: str
) -> Iterator[bytes]:
    """Pass on the encoded passages, and refuse them at the end if they often ask for one of these tokens."""
    tokens, total = np.array(list(spellings)), 0
    counts = np.zeros(len(tokens), np.int64)
    for passage in passages:
        total += 1
        counts += np.isin(tokens, np.frombuffer(passage, token_type))
        yield passage
    if counts.max() * NEEDED_ONE_IN >= max(total, 1):
        raise UserError(
            f"the data teaches the token {spellings[tokens[counts.argmax()]]!r}, which the model has never "
            f"learnt to write, and cannot learn while its output layer is frozen: {advice}"
        )
