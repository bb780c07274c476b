"""Reads JSON Lines, or one JSON array, a record at a time.

Both go through `json`, since Python and pandas write NaN, which stricter parsers refuse.
"""

import json
import re
from collections.abc import Iterator
from itertools import count
from typing import IO, Any

from swarmgrad.errors import UserError

PIECE_CHARACTERS = 1 << 16
MAX_RECORD_CHARACTERS = 1 << 27
_NOT_BLANK = re.compile(r"\S")


def json_records(file: IO[str], name: str) -> Iterator[tuple[str, dict[str, Any]]]:
    """Each comes after its place in the file, which has that `name`."""
    number = 1
    while (first := file.read(1)).isspace():
        number += first == "\n"
    for place, record in _Array(file, name) if first == "[" else _lines(file, name, first, number):
        if not isinstance(record, dict):
            raise UserError(f"{place} is not a JSON object: give each record its fields by name")
        yield place, record


def _lines(file: IO[str], name: str, start: str, first_number: int) -> Iterator[tuple[str, object]]:
    for number in count(first_number):
        line, start, place = start + file.readline(MAX_RECORD_CHARACTERS), "", f"line {number} of {name}"
        if not line:
            return
        if len(line) >= MAX_RECORD_CHARACTERS:
            raise UserError(f"{place} has over {MAX_RECORD_CHARACTERS:,} characters: split it")
        if line.strip() == "{":
            raise UserError(
                f"{place} opens an object that goes on over several lines: write one on each line, "
                "or all in one array with nothing around it"
            )
        try:
            if not line.isspace():
                yield place, json.loads(line)
        except (ValueError, RecursionError) as error:
            raise UserError(
                f"{place} is not a JSON object ({error}): write one on each line, or all in one array"
            ) from error


class _Array:
    """The items that follow an opening bracket."""

    def __init__(self, file: IO[str], name: str) -> None:
        self._file, self._name, self._text, self._at = file, name, "", 0

    def __iter__(self) -> Iterator[tuple[str, object]]:
        number = 0
        while (mark := self._next_mark()) != "]":
            if number and mark != ",":
                raise UserError(f"{self._name} has no comma or `]` after record {number}: write it again")
            self._at += bool(number)
            place = f"record {(number := number + 1)} of {self._name}"
            yield place, self._item(place)
        self._at += 1
        if self._next_mark():
            raise UserError(
                f"{self._name} goes on after its array: write one array, or an object on each line"
            )

    def _next_mark(self) -> str:
        """Passes over blanks. It is empty at the file's end."""
        while not (found := _NOT_BLANK.search(self._text, self._at)):
            self._at = len(self._text)
            if not self._read_on():
                return ""
        self._at = found.start()
        return found[0]

    def _item(self, place: str) -> object:
        self._next_mark()
        while True:
            try:
                item, self._at = json.JSONDecoder().raw_decode(self._text, self._at)
                return item
            except (ValueError, RecursionError) as error:
                if len(self._text) - self._at >= MAX_RECORD_CHARACTERS or not self._read_on():
                    reason = getattr(error, "msg", error)  # Its line would count from the piece's start.
                    raise UserError(f"{place} is not a JSON object ({reason}): mend it") from error

    def _read_on(self) -> bool:
        rest = self._text[self._at :]
        self._text, self._at = rest + self._file.read(max(PIECE_CHARACTERS, len(rest))), 0
        return len(self._text) > len(rest)
