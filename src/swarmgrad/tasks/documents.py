"""Reads the founder's text, JSON Lines and Parquet files as a stream, so they may be larger than memory."""

from collections.abc import Iterable, Iterator, Sequence
from pathlib import Path
from typing import NamedTuple

import msgspec

from swarmgrad.errors import UserError
from swarmgrad.tasks.extras import require

PASSAGE_CHARACTERS = 1 << 16
PARQUET_ROWS = 256


class Passage(NamedTuple):
    """A document, or part of a long one."""

    text: str
    ends_document: bool


def read_passages(files: Sequence[Path], field: str) -> Iterator[Passage]:
    """A text file is one document. In the other formats, the `field` of each record is one."""
    for path in files:
        passage = None
        try:
            for passage in _read_file(path, field):
                yield passage
        except UnicodeDecodeError as error:
            raise _not_text(path) from error
        if passage is None:
            raise UserError(f"{str(path)!r} has no text in it: leave it out, or check the path")


def _read_file(path: Path, field: str) -> Iterator[Passage]:
    match path.suffix.lower():
        case ".jsonl" | ".ndjson" | ".json":
            return _records(_json_values(path, field), path, field)
        case ".parquet":
            return _records(_parquet_values(path, field), path, field)
        case _:
            return _plain_text(path)


def _plain_text(path: Path) -> Iterator[Passage]:
    """Blank space around the text is dropped. Inside it, it is part of what the model learns."""
    with path.open(encoding="utf-8-sig") as file:
        held = ""
        while not held and (line := file.readline(PASSAGE_CHARACTERS)):
            held = line.lstrip()
        if "\0" in held:  # UTF-16 and many binary formats happen to be valid UTF-8.
            raise _not_text(path)
        # Reading on to the line's end keeps words whole for a tokenizer.
        while more := file.read(PASSAGE_CHARACTERS) + file.readline(PASSAGE_CHARACTERS):
            if more.isspace():
                held += more
            else:
                yield Passage(held, ends_document=False)
                held = more
        if held:
            yield Passage(held.rstrip(), ends_document=True)


def _not_text(path: Path) -> UserError:
    return UserError(f"{str(path)!r} is not UTF-8 text: unpack it, or save it as UTF-8")


def _records(values: Iterable[tuple[str, object]], path: Path, field: str) -> Iterator[Passage]:
    for place, value in values:
        if not isinstance(value, str | None):
            raise UserError(f"{field!r} in {place} of {str(path)!r} is not text: set the task's `field`")
        if value and not value.isspace():
            yield Passage(value.strip(), ends_document=True)


def _json_values(path: Path, field: str) -> Iterator[tuple[str, object]]:
    with path.open(encoding="utf-8-sig") as file:
        for number, line in enumerate(file, 1):
            if line.isspace():
                continue
            try:
                record = msgspec.json.decode(line, type=dict)
            except msgspec.DecodeError as error:
                raise UserError(
                    f"line {number} of {str(path)!r} is not a JSON object ({error}): write one on each line"
                ) from error
            _check_field(field, list(record), f"line {number} of {str(path)!r}")
            yield f"line {number}", record[field]


def _parquet_values(path: Path, field: str) -> Iterator[tuple[str, object]]:
    require("pyarrow")
    from pyarrow import ArrowException
    from pyarrow.parquet import ParquetFile

    try:
        with ParquetFile(path, buffer_size=1 << 20, pre_buffer=False) as file:
            _check_field(field, file.schema_arrow.names, repr(str(path)))
            batches = file.iter_batches(PARQUET_ROWS, columns=[field])
            values = (value for batch in batches for value in batch.column(0).to_pylist())
            for number, value in enumerate(values, 1):
                yield f"row {number}", value
    except (ArrowException, OSError) as error:
        raise UserError(f"{str(path)!r} is not a readable Parquet file: write or fetch it again") from error


def _check_field(field: str, present: list[str], place: str) -> None:
    if field not in present:
        raise UserError(f"{place} has no field {field!r}: set the task's `field` to one of {present[:12]}")
