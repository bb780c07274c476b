"""Reads a CSV or TSV file whose first row names its columns, a row at a time."""

import csv
from collections.abc import Iterable, Iterator
from itertools import chain
from typing import IO

from swarmgrad.errors import UserError
from swarmgrad.tasks.data.json_records import MAX_RECORD_CHARACTERS
from swarmgrad.tasks.data.layouts import CONVERSATIONS, SYSTEMS, TOKENS, Field
from swarmgrad.tasks.data.records import Record
from swarmgrad.tasks.sources import count

_SEPARATORS = ",;\t|"
"""Spreadsheets write the others in many countries."""
_NO_SEPARATOR = "\x1f"
"""For a file of one column. A spreadsheet that would write semicolons puts no quotes around its commas."""


def csv_records(file: IO[str], name: str, separator: str, field: Field) -> Iterator[Record]:
    """The file has that `name`. The usual `separator` for it gives way to one that its first row has."""
    csv.field_size_limit(MAX_RECORD_CHARACTERS)
    skipped, first = 0, file.readline()
    while first and (not first.strip(f'{_SEPARATORS}" \n') or first.lower().startswith("sep=")):
        skipped, first = skipped + 1, file.readline()
    if "\0" in first:
        raise UnicodeDecodeError("utf-8", b"", 0, 0, "it has null bytes")
    is_tsv, separator = separator == "\t", max(separator + _SEPARATORS, key=first.count)
    if separator not in first:
        _check_only_column(first.strip('" \n'), name, field)
        separator = _NO_SEPARATOR
    spaced = f"{separator} " in first
    has_tabs, lines = separator == "\t" or (is_tsv and separator == _NO_SEPARATOR), list[str]()
    rows = csv.reader(
        _noting(chain([first], file), lines), delimiter=separator, skipinitialspace=spaced, strict=True
    )
    start = skipped + 1
    try:
        columns = _columns(header := next(rows, []), name, field)
        start = skipped + rows.line_num + 1
        lines.clear()
        for row in rows:
            place, start = f"line {start} of {name}", skipped + rows.line_num + 1
            if has_tabs and len(lines) > 1:
                _refuse_joined_rows(lines, len(columns), first.count("\t"), place)
            lines.clear()
            if not "".join(row).strip():
                continue
            if len(columns) > 1 and row[1:] == header[1:] and header[0] in row[0]:  # It may have a BOM.
                raise UserError(f"{place} names the columns again, as where files were joined: delete it")
            if len(row) < len(columns) or "".join(row[len(columns) :]).strip():
                raise UserError(
                    f"{place} has {count(len(row), 'cell')}, and the first row has {len(columns)}: "
                    f"begin with a row that names every column, and quote any cell that holds {separator!r}"
                )
            yield Record(place, dict(zip(columns, row, strict=False)))
    except csv.Error as error:
        raise UserError(
            f"line {start} of {name} is not CSV ({error}): "
            "put quotes around a cell that holds any, and double those inside it"
        ) from error


def _noting(lines: Iterable[str], noted: list[str]) -> Iterator[str]:
    for line in lines:
        noted.append(line)
        yield line


def _refuse_joined_rows(lines: list[str], columns: int, tabs: int, place: str) -> None:
    """Many TSV files quote nothing, so a quotation mark that begins a cell may be part of its text."""
    if all(columns - 1 <= line.count("\t") <= tabs for line in lines if line.strip()):
        raise UserError(
            f"a quotation mark in {place} joins {len(lines):,} lines that each look like a row: if they are "
            "rows, put quotes around each cell that holds any, and double those inside it. "
            "If they are one, save the data as CSV or JSON Lines"
        )


def _check_only_column(header: str, name: str, field: Field) -> None:
    """A title above a table must not pass for the name of its only column."""
    known = [field] if isinstance(field, str) else field or ("text", "content", TOKENS, *CONVERSATIONS)
    if header and header.lower() not in map(str.lower, known):
        raise UserError(
            f"{name} begins with {header!r:.60}: delete any lines above the row that names the columns. "
            "If that is the name of its only column, set the task's `field` to it"
        )


def _columns(header: list[str], name: str, field: Field) -> list[str]:
    """People type these by hand, so blanks around a name and capital letters make no difference."""
    asked = {each.lower(): each for each in ([field] if isinstance(field, str) else field or ())}
    asked = {each.lower(): each for each in SYSTEMS} | asked
    names = [cell.strip().lower() for cell in header]
    while names and not names[-1]:
        names.pop()
    if twice := [each for each in names if each and names.count(each) > 1]:
        raise UserError(f"{name} has two columns named {twice[0]!r:.60}: rename one in its first row")
    return [asked.get(each, each) or f"column {number}" for number, each in enumerate(names, 1)]
