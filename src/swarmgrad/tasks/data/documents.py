"""Reads the founder's text, records and tokens as a stream, so that they may be larger than memory."""

import io
import json
import os
import re
import shutil
import tempfile
from collections.abc import Iterable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import IO, Any, NamedTuple

import msgspec
import numpy as np

from swarmgrad.errors import UserError
from swarmgrad.tasks.data.json_records import json_records
from swarmgrad.tasks.data.labels import BESIDE_TOKENS, LABELS, Labelled, Tokens, sequences
from swarmgrad.tasks.extras import require
from swarmgrad.tasks.sources import Source, refuse_secrets
from swarmgrad.tasks.unpacking import DAMAGE, UNPACKERS

PASSAGE_CHARACTERS = 1 << 16
TABLE_ROWS = 256
TOOLS = "tools"
"""The field beside a conversation that lists the functions that its assistant may call."""
TOKENS = "input_ids"

_JSON, _TABLES, _SEPARATED = (".jsonl", ".ndjson", ".json"), (".parquet", ".arrow"), (".csv", ".tsv")
_RENAME = "let the name of a file of JSON records end in .jsonl"
_ARROW, _MOST_PADDING = b"ARROW1", 64
_ARROW_MESSAGE, _PARQUET = b"\xff" * 4, b"PAR1"
_JSON_TYPE = "extension<arrow.json"
_WORD_START = re.compile(r"(?<=\S)\s")
_BLANK_LINES = re.compile(r"\A\s*[\r\n]")
_NO_MESSAGES = re.compile(r"\s*(\[\s*\]|null)")
_MESSAGES = re.compile(r"""(?=\s*\[\s*\{\s*['"]).*?['"](role|from)['"]\s*:""", re.DOTALL)


class Chat(NamedTuple):
    """A conversation, as chat templates take it."""

    messages: list[dict[str, Any]]
    place: str
    """Where it was read, for an error."""
    tools: object = None
    """As the record has them. They need be a list only for a template that reads them."""


class _Record(NamedTuple):
    place: str
    fields: dict[str, Any]


class Passage(NamedTuple):
    """A document, or part of a long one."""

    content: str | Tokens | Labelled | Chat
    """Text, tokens that are made already, or a conversation."""
    ends_document: bool


def read_passages(source: Source, field: str) -> Iterator[Passage]:
    """A file of text or of tokens is one document. In other formats, the `field` of each record is one."""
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
    kinds = {_kind(path): path for part in (source, source.validation) if part for path in part.files}
    for kind in _SEPARATED:
        if kind in kinds:
            raise _read_whole(kinds[kind])
    if field != "text" and kinds and kinds.keys().isdisjoint([*_JSON, *_TABLES, ".npy"]):
        raise UserError(f"no data file is read by `field`: leave that out, or {_RENAME}")


def _read_whole(path: Path) -> UserError:
    return UserError(f"{str(path)!r} would be read whole, and not by `field`: save it as JSON Lines")


def _kind(path: Path) -> str:
    return Path(path.stem if path.suffix.lower() in UNPACKERS else path.name).suffix.lower()


def _read_file(path: Path, field: str, source: Source) -> Iterator[Passage]:
    packed = path.suffix.lower() in UNPACKERS
    kind, done = _kind(path), 0
    with path.open("rb") as raw, _reading(path):
        file = UNPACKERS[path.suffix.lower()](raw) if packed else raw
        text = io.TextIOWrapper(file, encoding="utf-8-sig")
        match kind:
            case _ if kind in _JSON:
                passages = _records(_json_values(text, path, field), field, source)
            case _ if kind in _TABLES:
                passages = _records(_table_values(file, kind, path, field), field, source)
            case ".npy" if packed:
                raise UserError(f"{str(path)!r} is compressed, and tokens are read in place: unpack it")
            case ".npy":
                passages = _token_file(path)
            case ".bin":
                raise UserError(f"{str(path)!r} does not say what type its tokens have: save them as .npy")
            case _ if kind in _SEPARATED and field != "text":
                raise _read_whole(path)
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


def _plain_text(file: IO[str], path: Path, field: str) -> Iterator[Passage]:
    """Blanks are dropped before the first line and at the end. The rest, such as indentation, is learnt."""
    held, blanks = "", list[str]()
    while not held and (line := file.readline(PASSAGE_CHARACTERS)):
        held = "" if line.isspace() else line
    if "\0" in held:  # UTF-16 and many binary formats happen to be valid UTF-8.
        raise _not_text(path)
    if re.match(rf'[\s\[]*\{{(?=\s*").*"{re.escape(field)}"\s*:', held):
        raise UserError(f"{str(path)!r} has records with {field!r}, but would be read whole: {_RENAME}")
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


def _records(records: Iterable[_Record], field: str, source: Source) -> Iterator[Passage]:
    """Strings hold conversations if the first with content does. A later one may just happen to be JSON."""
    quoted = False if field == "text" else None
    for place, record in records:
        value = record[field]
        if isinstance(value, str) and (value := _BLANK_LINES.sub("", value.rstrip())):
            if quoted is None and not _NO_MESSAGES.fullmatch(value):
                quoted = bool(_MESSAGES.match(value))
            value = value if quoted is False else listed(value.strip(), field, place)
        if value in (None, [], ""):
            source.empty_records += 1
        elif isinstance(value, str):
            _refuse_unread_labels(record, field, place)
            yield from _split(value)
        elif _is_tokens(value):
            found = list(sequences(np.array(value), record, place))
            source.empty_records += not found
            yield from (Passage(content, ends_document=True) for content in found)
        elif isinstance(value, list) and all(map(_is_message, value)):
            yield Passage(Chat(value, place, record.get(TOOLS)), ends_document=True)
        else:
            raise UserError(
                f"{field!r} in {place} is not text or tokens, nor messages with a `role` and a `content`: "
                "set the task's `field`"
            )


def _is_tokens(value: object) -> bool:
    return isinstance(value, list) and all(type(token) is int and 0 <= token < 1 << 32 for token in value)


def _refuse_unread_labels(record: dict[str, Any], field: str, place: str) -> None:
    """A data set that was tokenized often keeps its text, in which nothing marks the prompt."""
    if record.keys().isdisjoint(LABELS) or not _is_tokens(record.get(TOKENS)):
        return
    for found in sequences(np.array(record[TOKENS]), record, place):
        if isinstance(found, Labelled) and found.has_prompt:
            raise UserError(
                f"{found.place} leaves tokens out of the loss, but all of {field!r} would count: "
                f"set the task's `field` to {TOKENS!r}, or remove the labels"
            )


def listed(value: object, field: str, place: str) -> list[Any]:
    """Tables often keep a list of unlike things as a string of JSON."""
    try:
        given = msgspec.json.decode(value) if isinstance(value, str) else value
        return msgspec.convert(given or [], list)
    except (msgspec.DecodeError, RecursionError) as error:
        raise UserError(f"{field!r} in {place} is not a list in JSON ({error}): write it as one") from error


def _is_message(value: object) -> bool:
    return isinstance(value, dict) and "role" in value and ("content" in value or "tool_calls" in value)


def _split(text: str) -> Iterator[Passage]:
    """A tokenizer takes a hundred times a text's size in memory, so a long one is cut between words."""
    start = 0
    while len(text) - start > 2 * PASSAGE_CHARACTERS:
        gap = _WORD_START.search(text, start + PASSAGE_CHARACTERS, start + 2 * PASSAGE_CHARACTERS)
        end = gap.start() if gap else start + PASSAGE_CHARACTERS
        yield Passage(text[start:end], ends_document=False)
        start = end
    yield Passage(text[start:], ends_document=True)


def _json_values(file: IO[str], path: Path, field: str) -> Iterator[_Record]:
    for place, record in json_records(file, repr(str(path))):
        if field not in record:
            raise _no_field(field, list(record), place)
        try:
            json.dumps([record[field], record.get(TOOLS)], allow_nan=False, ensure_ascii=False).encode()
        except (ValueError, RecursionError) as error:
            raise UserError(
                f"{place} has NaN, infinity or half a surrogate pair in {field!r} "
                f"or {TOOLS!r} ({error}): write text there, or leave the line out"
            ) from error
        yield _Record(place, record)


def _table_values(file: IO[bytes], kind: str, path: Path, field: str) -> Iterator[_Record]:
    require("pyarrow")
    from pyarrow import ArrowException

    if not file.seekable():
        with tempfile.TemporaryFile() as copy:
            shutil.copyfileobj(file, copy)
            copy.seek(0)
            yield from _table_values(copy, kind, path, field)
        return
    try:
        batches = (_parquet_batches if kind == ".parquet" else _arrow_batches)(file, path, field)
        rows = (row for batch in batches for row in _rows_of(batch))
        for number, row in enumerate(rows, 1):
            yield _Record(f"row {number} of {str(path)!r}", row)
    except (ArrowException, OSError) as error:
        problem = f"is not a readable {kind[1:].title()} file"
        raise UserError(f"{str(path)!r} {problem}: write or fetch it again") from error


def _parquet_batches(file: IO[bytes], path: Path, field: str) -> Iterator[Any]:
    """Of joined files only the last footer is read, and its offsets point into the first file."""
    from pyarrow.parquet import ParquetFile

    table = ParquetFile(file, buffer_size=1 << 20, pre_buffer=False)
    wanted = _columns(table.schema_arrow, field, path)
    if any(_ends_parquet_footer(file, at) for at in _places_of(file, _PARQUET * 2)):
        raise _joined(path)
    for batch in table.iter_batches(TABLE_ROWS, columns=wanted):
        yield batch.select(wanted)


def _arrow_batches(file: IO[bytes], path: Path, field: str) -> Iterator[Any]:
    """Of every stream in the file. Arrow's file format is a stream between a mark and a footer."""
    from pyarrow import ArrowException, ipc

    size, start = file.seek(0, os.SEEK_END), file.seek(0)
    while True:
        has_footer = file.read(len(_ARROW)) == _ARROW
        file.seek(start + 8 * has_footer)
        try:
            stream = ipc.open_stream(file)
        except (ArrowException, OSError):
            if start or not has_footer:
                raise
            # What Polars writes can be read only from its footer.
            if _places_of(file, _ARROW * 2, _ARROW + _ARROW_MESSAGE):
                raise _joined(path) from None
            table = ipc.open_file(file)
            wanted = _columns(table.schema, field, path)
            yield from (table.get_batch(at).select(wanted) for at in range(table.num_record_batches))
            return
        wanted = _columns(stream.schema, field, path)
        yield from (batch.select(wanted) for batch in stream)
        if (start := file.tell()) == size:
            return
        if has_footer:
            end = file.seek(size - len(_ARROW) - 4)
            footer = int.from_bytes(file.read(4), "little")
            if file.read() != _ARROW or end - footer - start >= _MOST_PADDING:
                raise _joined(path)
            return


def _places_of(file: IO[bytes], *seams: bytes) -> set[int]:
    """It reads only forwards, since a compressed file would start again for each step back."""
    places, seen, end = set[int](), b"", file.seek(0)
    while more := file.read(1 << 20):
        seen, end = seen[-max(map(len, seams)) :] + more, end + len(more)
        for seam in seams:
            places.update(end - len(seen) + found.start() for found in re.finditer(seam, seen))
    return places


def _ends_parquet_footer(file: IO[bytes], at: int) -> bool:
    """Whether the mark at this place follows a footer and its length, rather than being part of a text."""
    from pyarrow import ArrowException
    from pyarrow.parquet import read_metadata

    file.seek(max(0, at - 4))
    if (start := at - 4 - int.from_bytes(file.read(4), "little")) < 0:
        return False
    file.seek(start)
    footer = file.read(at - start)
    with suppress(ArrowException, OSError):
        read_metadata(io.BytesIO(_PARQUET + footer + _PARQUET))
        return True
    return False


def _joined(path: Path) -> UserError:
    return UserError(f"{str(path)!r} is several files in one, or is cut short: give each as a whole file")


def _columns(schema: Any, field: str, path: Path) -> list[str]:
    if field not in schema.names:
        raise _no_field(field, schema.names, repr(str(path)))
    wanted = {field, TOOLS}
    if schema.field(field).type.num_fields or set(LABELS) & set(schema.names):
        wanted |= {TOKENS, *BESIDE_TOKENS}
    return [name for name in schema.names if name in wanted]


def _rows_of(batch: Any) -> Iterator[dict[str, object]]:
    nested = {x.name: x.type for x in batch.schema if x.type.num_fields and _JSON_TYPE in str(x.type)}
    whole = [x for x in batch.schema if str(x.type).startswith(_JSON_TYPE)]
    for row in batch.to_pylist():
        row = {name: _without_nulls(value) for name, value in row.items()}
        row |= {x.name: text for x in whole if isinstance(text := _decoded(row[x.name], x.type), str)}
        yield row | {name: _decoded(row[name], kind) for name, kind in nested.items()}


def _decoded(value: object, kind: Any) -> object:
    """Arrow gives the parts whose type is JSON as strings, which a chat template would encode again."""
    if isinstance(value, dict) and kind.num_fields:
        return {key: _decoded(item, kind.field(key).type) for key, item in value.items()}
    if isinstance(value, list) and kind.num_fields:
        return [_decoded(item, kind.field(0).type) for item in value]
    if isinstance(value, tuple) and kind.num_fields == 2:  # An entry of a map.
        return value[0], _decoded(value[1], kind.field(1).type)
    if isinstance(value, str) and _JSON_TYPE in str(kind):
        with suppress(msgspec.DecodeError, RecursionError):  # Arrow does not check it.
            return msgspec.json.decode(value)
    return value


def _without_nulls(value: object) -> object:
    """A table gives every object every key that any in its column has."""
    if isinstance(value, dict):
        kept = {"content"} if "role" in value else set()
        return {key: _without_nulls(item) for key, item in value.items() if item is not None or key in kept}
    if isinstance(value, list) and value and isinstance(value[0], dict):
        return list(map(_without_nulls, value))
    return value


def _no_field(field: str, present: list[str], place: str) -> UserError:
    return UserError(f"{place} has no field {field!r}: set the task's `field` to one of {present[:12]}")
