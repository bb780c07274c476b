"""Every way to give one field of a record an odd value, worked out from the record's type."""

from contextlib import suppress
from copy import copy
from functools import cache

from msgspec import Struct, inspect, msgpack, structs

from swarmgrad.errors import Invalid
from swarmgrad.protocol.types.amendments import Change
from swarmgrad.protocol.types.blocks import decode_block
from swarmgrad.protocol.types.net_messages import read_letter
from swarmgrad.protocol.types.records import Signed, encode, parse
from swarmgrad.protocol.wire import decode_message, read_sent

LONGEST = 1 << 17
"""For a field whose type sets no lower limit."""


@cache
def fields(kind):
    return {field.name: field.type for field in inspect.type_info(kind).fields}


def _inner(record, name):
    """What a field of bytes encodes, if anything."""
    readers = {
        "body": [read_sent, read_letter],
        "block": [lambda _: decode_block(record.block)],
        "message": [lambda _: decode_message(record.message)],
        "change": [lambda _: parse(msgpack.Decoder(Change), record.change)],
    }
    for reader in readers.get(name, ()):
        with suppress(Invalid):
            return reader(record)
    return None


def places(value, kind=None, path=()):
    """Each field's path, value and type, also inside encodings. A list's first item stands for all."""
    yield path, value, kind
    if isinstance(value, Struct):
        for name, field in fields(type(value)).items():
            inner = _inner(value, name)
            yield from places(getattr(value, name) if inner is None else inner, field, (*path, name))
    elif isinstance(value, tuple) and value:
        kind = next(k for k in getattr(kind, "types", [kind]) if not isinstance(k, inspect.NoneType))
        named = [field.type for field in getattr(kind, "fields", ())]
        for at, item in enumerate(named or getattr(kind, "item_types", None) or [kind.item_type]):
            yield from places(value[at], item, (*path, at))


def odd_values(value, kind, digests):
    match kind:
        case inspect.UnionType():
            return [odd for member in kind.types for odd in odd_values(value, member, digests)]
        case inspect.NoneType():
            return [None]
        case inspect.IntType():
            return [-1, 0, (value or 0) + 1, 1000, kind.le or (1 << 64) - 1]
        case inspect.FloatType():
            return [0.0, 5e-324, kind.le, float("nan")]
        case inspect.BytesType() if not isinstance(value, Struct):
            padded = (value or b"").ljust(min(kind.max_length or LONGEST, LONGEST), b"\0")
            return [b"", padded, b"\xff" * len(padded), *(digests if kind.min_length == 32 else ())]
        case inspect.StrType():
            return ["", "\0:1", "\x1b[2J", "\U0010ffff" * (kind.max_length or 500)]
        case inspect.BoolType():
            return [not value]
        case inspect.EnumType() | inspect.LiteralType():
            return list(getattr(kind, "cls", None) or kind.values)
        case inspect.VarTupleType():
            value = (1,) * (kind.min_length or 1) if value is None else value
            return [(), value * 2, value[:1] * min(kind.max_length or 500, 500)]
    return []


def plain(kind, height):
    """A value of a type, for the messages that a calm swarm does not send."""
    match kind:
        case inspect.StructType():
            given = {f.name: height if f.name == "height" else plain(f.type, height) for f in kind.fields}
            return kind.cls(**given)
        case inspect.NamedTupleType():
            return kind.cls(*(plain(field.type, height) for field in kind.fields))
        case inspect.UnionType():
            return plain(kind.types[0], height)
        case inspect.VarTupleType():
            return (plain(kind.item_type, height),)
        case inspect.TupleType():
            return tuple(plain(item, height) for item in kind.item_types)
        case inspect.BytesType():
            return b"\1" * (kind.min_length or 1)
        case inspect.IntType():
            return 1
    return odd_values(None, kind, ())[0]


def _put(value, chosen, new, sign, path=()):
    if chosen(path, value):
        return new
    if isinstance(value, tuple):
        return tuple(_put(item, chosen, new, sign, (*path, at)) for at, item in enumerate(value))
    if not isinstance(value, Struct):
        return value
    changes = {}
    for name in value.__struct_fields__:
        old = getattr(value, name) if (inner := _inner(value, name)) is None else inner
        if (changed := _put(old, chosen, new, sign, (*path, name))) != old:
            changes[name] = changed if inner is None else encode(changed)
    changed = copy(value)
    for name, field in changes.items():
        structs.force_setattr(changed, name, field)
    return sign(changed) if isinstance(value, Signed) and "body" in changes else changed


def variants(record, sign, digests=()):
    """With one field changed, and with all fields of its name changed alike. `sign` mends a `Signed`.

    A digest is also replaced by each of `digests`, and by the record's others.
    """
    found = list(places(record))[1:]
    own = [value for _, value, _ in found if isinstance(value, bytes) and len(value) == 32]
    seen, digests = {encode(record)}, [*digests, *list(dict.fromkeys(own))[:6]]
    for path, value, kind in found:
        for new in odd_values(value, kind, digests):

            def alone(at, _, path=path):
                return at == path

            def alike(at, other, path=path, value=value):
                return at[-1:] == path[-1:] and other == value

            for chosen in alone, alike:
                changed = _put(record, chosen, new, sign)
                if (data := encode(changed)) not in seen:
                    seen.add(data)
                    yield path, changed
