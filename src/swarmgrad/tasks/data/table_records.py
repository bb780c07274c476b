"""Reads Parquet and Arrow files, a few rows at a time."""

import io
import os
import re
import shutil
import tempfile
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path
from typing import IO, Any

import numpy as np

from swarmgrad.errors import UserError
from swarmgrad.tasks.data.labels import BESIDE_TOKENS
from swarmgrad.tasks.data.layouts import Field, choose_layout
from swarmgrad.tasks.data.messages import decoded, without_nulls
from swarmgrad.tasks.data.records import Record
from swarmgrad.tasks.extras import require

TABLE_ROWS = 256

_ARROW, _MOST_PADDING = b"ARROW1", 64
_ARROW_MESSAGE, _PARQUET = b"\xff" * 4, b"PAR1"
_JSON_TYPE = "extension<arrow.json"
_SHORT_FLOATS = {"float": np.float32, "halffloat": np.float16}
TABLE_STARTS = _ARROW, _ARROW_MESSAGE, _PARQUET

_Batch = tuple[list[str], Any]
"""The names of all of a table's columns, and some rows of those columns that are read."""


def table_records(file: IO[bytes], kind: str, path: Path, field: Field) -> Iterator[Record]:
    """The rows of a file whose `kind` is ".parquet" or ".arrow"."""
    require("pyarrow")
    from pyarrow import ArrowException

    if not file.seekable():
        with tempfile.TemporaryFile() as copy:
            shutil.copyfileobj(file, copy)
            copy.seek(0)
            yield from table_records(copy, kind, path, field)
        return
    try:
        batches = (_parquet_batches if kind == ".parquet" else _arrow_batches)(file, path, field)
        rows = (row for names, batch in batches for row in _rows_of(batch, names))
        for number, row in enumerate(rows, 1):
            yield Record(f"row {number} of {str(path)!r}", row)
    except (ArrowException, OSError) as error:
        problem = f"is not a readable {kind[1:].title()} file"
        raise UserError(f"{str(path)!r} {problem}: write or fetch it again") from error


def _parquet_batches(file: IO[bytes], path: Path, field: Field) -> Iterator[_Batch]:
    """Of joined files only the last footer is read, and its offsets point into the first file."""
    from pyarrow.parquet import ParquetFile

    table = ParquetFile(file, buffer_size=1 << 20, pre_buffer=False)
    wanted = _columns(table.schema_arrow, field, path)
    if any(_ends_parquet_footer(file, at) for at in _places_of(file, _PARQUET * 2)):
        raise _joined(path)
    for batch in table.iter_batches(TABLE_ROWS, columns=wanted):
        yield table.schema_arrow.names, batch.select(wanted)


def _arrow_batches(file: IO[bytes], path: Path, field: Field) -> Iterator[_Batch]:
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
            for at in range(table.num_record_batches):
                yield table.schema.names, table.get_batch(at).select(wanted)
            return
        wanted = _columns(stream.schema, field, path)
        yield from ((stream.schema.names, batch.select(wanted)) for batch in stream)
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


def _columns(schema: Any, field: Field, path: Path) -> list[str]:
    layout = choose_layout(schema.names, field, repr(str(path)))
    return layout.columns(schema.names, nested=bool(schema.field(layout.main).type.num_fields))


def _rows_of(batch: Any, names: list[str]) -> Iterator[dict[str, object]]:
    nested = {x.name: x.type for x in batch.schema if x.type.num_fields and _JSON_TYPE in str(x.type)}
    nested |= {x.name: x.type for x in batch.schema if "float" in str(x.type) and x.name not in BESIDE_TOKENS}
    whole = [x for x in batch.schema if str(x.type).startswith(_JSON_TYPE)]
    for row in batch.to_pylist():
        row = {name: without_nulls(row.get(name)) for name in names}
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
        return decoded(value)
    if isinstance(value, float) and str(kind) in _SHORT_FLOATS:  # Widened, 3.8 would be 3.799999952316284.
        return float(str(_SHORT_FLOATS[str(kind)](value)))
    return value
