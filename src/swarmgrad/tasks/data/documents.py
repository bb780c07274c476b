"""Reads the founder's text, records and tokens as a stream, so that they may be larger than memory."""

import io
import re
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import IO, NamedTuple

import numpy as np

from swarmgrad.errors import UserError
from swarmgrad.tasks.data.csv_records import csv_records
from swarmgrad.tasks.data.json_records import json_records
from swarmgrad.tasks.data.labels import Tokens
from swarmgrad.tasks.data.layouts import CONVERSATIONS, PROMPTS, Field
from swarmgrad.tasks.data.messages import Chat
from swarmgrad.tasks.data.records import Content, Record, read_records
from swarmgrad.tasks.data.table_records import TABLE_STARTS, table_records
from swarmgrad.tasks.sources import Note, Source, head_of, refuse_secrets
from swarmgrad.tasks.unpacking import DAMAGE, UNPACKERS

PASSAGE_CHARACTERS = 1 << 16

_JSON, _TABLES = (".jsonl", ".ndjson", ".json"), (".parquet", ".arrow")
_SEPARATORS = {".csv": ",", ".tsv": "\t"}
_RENAME = "let the name of a file of JSON records end in .jsonl"
_WORD_START = re.compile(r"(?<=\S)\s")


class Passage(NamedTuple):
    """A document, or part of a long one."""

    content: Content
    """Text, tokens that are made already, or a conversation."""
    ends_document: bool


def read_passages(source: Source, field: Field) -> Iterator[Passage]:
    """A file of text or of tokens is one document. In other formats, each record is one."""
    for path in source.files:
        passage = None
        for passage in _read_file(path, field, source):
            source.documents += passage.ends_document
            text = repr(passage.content) if isinstance(passage.content, Chat) else passage.content
            if isinstance(text, str) and "swarmgrad" in text:
                refuse_secrets(text.encode(), repr(str(path)))
            yield passage
        if passage is None and path in source.named:
            raise UserError(f"{str(path)!r} has no text in it: leave it out, or check the path")
        if passage is None:
            source.remarks["Left out as empty"].append(str(path))


def check_tokens(tokens: Tokens, vocabulary: int) -> None:
    if len(tokens) and not 0 <= tokens.min() <= tokens.max() < vocabulary:
        raise UserError(
            f"the data has tokens from {tokens.min()} to {tokens.max()}, and the model knows 0 to "
            f"{vocabulary - 1}: use the model's own tokenizer"
        )


def check_field(source: Source, field: object) -> None:
    """Refuse a `field` that the founder gave, if the files would be read whole in spite of it."""
    kinds = {_kind(path) for part in (source, source.validation) if part for path in part.files}
    if field != "text" and kinds and kinds.isdisjoint([*_JSON, *_TABLES, *_SEPARATORS, ".npy"]):
        raise UserError(f"no data file is read by `field`: leave that out, or {_RENAME}")


def _kind(path: Path) -> str:
    return Path(path.stem if path.suffix.lower() in UNPACKERS else path.name).suffix.lower()


def _read_file(path: Path, field: Field, source: Source) -> Iterator[Passage]:
    kind, name, done = _kind(path), repr(str(path)), 0
    # A table that is compressed inside often has the method at the end of its name, as in .parquet.gz.
    is_bare_table = kind in _TABLES and head_of(path).startswith(TABLE_STARTS)
    packed = path.suffix.lower() in UNPACKERS and not is_bare_table
    with path.open("rb") as raw, _reading(path):
        file = UNPACKERS[path.suffix.lower()](raw) if packed else raw
        text = io.TextIOWrapper(file, encoding="utf-8-sig")
        match kind:
            case _ if kind in _JSON:
                passages = _documents(map(Record._make, json_records(text, name)), field, source)
            case _ if kind in _TABLES:
                passages = _documents(table_records(file, kind, path, field), field, source)
            case _ if kind in _SEPARATORS:
                source.note(Note("Read ", "CSV file", " by the columns in the first row", is_new=True))
                passages = _documents(csv_records(text, name, _SEPARATORS[kind], field), field, source)
            case ".npy" if packed:
                raise UserError(f"{str(path)!r} is compressed, and tokens are read in place: unpack it")
            case ".npy":
                passages = _token_file(path)
            case ".bin":
                raise UserError(f"{str(path)!r} does not say what type its tokens have: save them as .npy")
            case ".tar" | ".tgz" | ".zip":
                raise UserError(f"{str(path)!r} is an archive: unpack it into a folder")
            case _:
                passages = _plain_text(text, path, field)
        for passage in passages:
            yield passage
            if (position := raw.tell()) > done:
                source.advance(position - done)
                done = position
    source.advance(path.stat().st_size - done)


@contextmanager
def _reading(path: Path) -> Iterator[None]:
    try:
        yield
    except UnicodeDecodeError as error:
        raise _not_text(path) from error
    except DAMAGE as error:
        raise UserError(
            f"{str(path)!r} is damaged or cut short ({error}): write or fetch it again"
        ) from error


def _plain_text(file: IO[str], path: Path, field: Field) -> Iterator[Passage]:
    """Blanks are dropped before the first line and at the end. The rest, such as indentation, is learnt."""
    held, blanks = "", list[str]()
    while not held and (line := file.readline(PASSAGE_CHARACTERS)):
        held = "" if line.isspace() else line
    if "\0" in held:  # UTF-16 and many binary formats happen to be valid UTF-8.
        raise _not_text(path)
    names = [field] if isinstance(field, str) else field or ["text", *CONVERSATIONS, *PROMPTS]
    if found := re.match(rf'[\s\[]*\{{(?=\s*").*"({"|".join(map(re.escape, names))})"\s*:', held):
        raise UserError(f"{str(path)!r} has records with {found[1]!r}, but would be read whole: {_RENAME}")
    # Reading on to the line's end keeps words whole for a tokenizer.
    while more := file.read(PASSAGE_CHARACTERS) + file.readline(PASSAGE_CHARACTERS):
        if more.isspace():
            blanks.append(more)
        else:
            yield from (Passage(piece, ends_document=False) for piece in (held, *blanks))
            held, blanks = more, []
    if held:
        yield Passage(held.rstrip(), ends_document=True)


def _not_text(path: Path) -> UserError:
    return UserError(f"{str(path)!r} is not UTF-8 text: save it as UTF-8, or move it out of the data")


def _token_file(path: Path) -> Iterator[Passage]:
    try:
        array = np.load(path, mmap_mode="r")
    except (ValueError, EOFError) as error:
        raise UserError(f"{str(path)!r} is not an array that NumPy maps: save it with numpy.save") from error
    if not isinstance(array, np.ndarray) or array.dtype.kind not in "iu":
        raise UserError(f"{str(path)!r} does not hold whole numbers: save tokens in it")
    for at in range(0, array.size, PASSAGE_CHARACTERS):
        yield Passage(array.flat[at : at + PASSAGE_CHARACTERS], at + PASSAGE_CHARACTERS >= array.size)


def _documents(records: Iterable[Record], field: Field, source: Source) -> Iterator[Passage]:
    for content in read_records(records, field, source):
        yield from _split(content) if isinstance(content, str) else [Passage(content, ends_document=True)]


def _split(text: str) -> Iterator[Passage]:
    """A tokenizer takes a hundred times a text's size in memory, so a long one is cut between words."""
    start = 0
    while len(text) - start > 2 * PASSAGE_CHARACTERS:
        gap = _WORD_START.search(text, start + PASSAGE_CHARACTERS, start + 2 * PASSAGE_CHARACTERS)
        end = gap.start() if gap else start + PASSAGE_CHARACTERS
        yield Passage(text[start:end], ends_document=False)
        start = end
    yield Passage(text[start:], ends_document=True)
