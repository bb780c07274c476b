"""One encoding for equal values, whatever order their sets and dictionaries were filled in.

It is plain MessagePack, which the type's usual decoder reads.
"""

from collections.abc import Callable
from functools import cache, partial
from typing import Any

from msgspec import NODEFAULT, UNSET, Meta, Struct, inspect, msgpack
from msgspec.structs import replace

ORDERED = Meta(extra={"ordered": True})
"""Marks a dictionary whose order is part of its value."""

_Tidy = Callable[[Any], Any]


def canonical(value: Struct) -> bytes:
    return msgpack.encode(_tidy_for_class(value.__class__)(value))


@cache
def _tidy_for_class(kind: type) -> _Tidy:
    return _tidy_for(inspect.type_info(kind))


def _same(value: Any) -> Any:
    return value


def _tidy_fields(fields: dict[str, _Tidy], old: Struct) -> Struct:
    return replace(old, **{name: tidy(getattr(old, name)) for name, tidy in fields.items()})


def _set_fields(fields: dict[str, _Tidy], old: Struct) -> dict[str, Any]:
    """msgspec sizes a map's header for all fields, so a later release's unset one could change the bytes."""
    values = ((name, getattr(old, name)) for name in old.__struct_fields__)
    return {name: fields.get(name, _same)(value) for name, value in values if value is not UNSET}


def _tidy_for(kind: inspect.Type, order: _Tidy = sorted) -> _Tidy:
    """`_same` for a type with only one form, so that long lists of such are never walked."""
    match kind:
        case inspect.Metadata():
            return _tidy_for(kind.type, list if kind.extra == ORDERED.extra else sorted)
        case inspect.FloatType():
            return lambda number: number + 0.0  # 0, 0.0 and -0.0 are equal.
        case inspect.SetType() | inspect.FrozenSetType():
            item = _tidy_for(kind.item_type)
            return sorted if item is _same else lambda items: sorted(map(item, items))
        case inspect.DictType():
            item = _tidy_for(kind.value_type)
            return lambda items: {key: item(items[key]) for key in order(items)}
        case inspect.ListType() | inspect.VarTupleType():
            item = _tidy_for(kind.item_type)
            return _same if item is _same else lambda items: list(map(item, items))
        case inspect.NamedTupleType() | inspect.TupleType():
            kinds = kind.item_types if isinstance(kind, inspect.TupleType) else [f.type for f in kind.fields]
            parts = list(map(_tidy_for, kinds))
            return lambda items: [tidy(item) for tidy, item in zip(parts, items, strict=True)]
        case inspect.StructType():
            fields = {f.name: tidy for f in kind.fields if (tidy := _tidy_for(f.type)) is not _same}
            if any(not f.required and f.default is f.default_factory is NODEFAULT for f in kind.fields):
                return partial(_set_fields, fields)
            if fields:
                return partial(_tidy_fields, fields)
        case inspect.UnionType():
            (item,) = (_tidy_for(each) for each in kind.types if not isinstance(each, inspect.NoneType))
            return _same if item is _same else lambda value: None if value is None else item(value)
    return _same
