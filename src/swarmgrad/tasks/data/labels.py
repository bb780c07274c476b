"""The fields beside a record's tokens that say which of them are read, and which are predicted."""

import json
import re
from collections.abc import Iterator, Mapping
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from swarmgrad.errors import UserError

UNPREDICTED = -100
LOSS_MASKS = "loss_mask", "completion_mask", "assistant_masks", "assistant_tokens_mask"
LABELS = "labels", *LOSS_MASKS
BESIDE_TOKENS = *LABELS, "attention_mask", "position_ids", "seq_lengths", "shift_labels"

Tokens = NDArray[np.integer]
PRINTED_TOKENS = re.compile(r"\s*\[\s*\d+[\s,][\d\s,.]*\]\s*")


class Labelled(NamedTuple):
    """Tokens whose record says which of them count in the loss."""

    tokens: Tokens
    predicted: NDArray[np.bool_]
    place: str
    """The field that says so and where it was read, for an error."""

    @property
    def has_prompt(self) -> bool:
        """The first token has nothing to be predicted from, so its label says nothing."""
        return not self.predicted[1:].all()


def from_cells(record: Mapping[str, object], tokens: str, place: str) -> dict[str, object]:
    """The record with its `tokens` and the lists beside them, where a table has printed those as text."""
    lists = dict(record)
    for name in tokens, *BESIDE_TOKENS:
        if not isinstance(cell := record.get(name), str):
            continue
        if not (cell := cell.strip()) or (name == "labels" and not re.search(r"\[|\d[\s,;]+-?\d", cell)):
            lists[name] = None  # It is the class of the whole record, or missing.
            continue
        # NumPy parts the items with blanks, and writes 1.0 as "1.".
        items = re.sub(r"(?<=\d)\.(?!\d)", "", cell.lower()).strip("[]").replace(",", " ").split()
        try:
            lists[name] = json.loads(f"[{','.join(items)}]")
        except (ValueError, RecursionError) as error:
            raise UserError(
                f"{name!r} in {place} is not a whole list of numbers, but {cell!r:.60}: "
                "save the data as JSON Lines or Parquet"
            ) from error
    return lists


def sequences(tokens: Tokens, record: Mapping[str, object], place: str) -> Iterator[Tokens | Labelled]:
    """Each sequence that is packed in a record, without padding or whatever follows its last label."""
    # A single number is a class of the whole record, and no label of its tokens.
    given = {name: record.get(name) for name in BESIDE_TOKENS}
    rows = {
        name: _row(value, name, len(tokens), place)
        for name, value in given.items()
        if not isinstance(value, int | float | None)
    }
    if "shift_labels" in rows and "labels" not in rows:
        raise UserError(f"'shift_labels' in {place} is not read: give the same as 'labels', unshifted")
    predicted = rows.get("labels", tokens) != UNPREDICTED
    if (rows.get("labels", tokens) != tokens)[predicted].any():
        raise UserError(
            f"'labels' in {place} differs from the tokens: give each token itself, unshifted, "
            f"or {UNPREDICTED} to leave it out of the loss"
        )
    for name in rows.keys() & LOSS_MASKS:
        predicted &= rows[name] == 1
    everywhere = np.arange(len(tokens))
    read = rows["attention_mask"] == 1 if "attention_mask" in rows else everywhere >= 0
    starts = np.union1d(np.flatnonzero(rows.get("position_ids") == 0), np.cumsum(rows.get("seq_lengths", 0)))
    labels = next(filter(rows.__contains__, LABELS), None)
    for part in np.split(everywhere, starts.astype(int)):
        part = part[read[part]]
        if len(part := part[: len(np.trim_zeros(predicted[part], "b"))]):
            yield (
                Labelled(tokens[part], predicted[part], f"{labels!r} in {place}") if labels else tokens[part]
            )


def _row(value: object, name: str, length: int, place: str) -> NDArray[np.float64]:
    if not isinstance(value, list) or not set(map(type, value)) <= {int, bool, float}:
        raise UserError(f"{name!r} in {place} is not a list of numbers: write it as one, or remove it")
    row = np.array(value)
    if (row.sum() if name == "seq_lengths" else len(row)) != length:
        raise UserError(f"{name!r} in {place} does not match its {length:,} tokens: mend it, or remove it")
    if "mask" in name and ((row != 0) & (row != 1)).any():
        raise UserError(f"{name!r} in {place} has other values than 0 and 1: mend it, or remove it")
    return row
