"""Well-signed nonsense, to find a message that crashes an honest peer."""

from collections.abc import Iterable
from contextlib import suppress
from dataclasses import replace
from enum import IntEnum
from typing import Annotated, Any

from msgspec import Meta, Struct, structs

from swarmgrad.errors import Invalid
from swarmgrad.lab.attacks.base import Unprovable
from swarmgrad.protocol import wire
from swarmgrad.protocol.effects import Send
from swarmgrad.protocol.types.blocks import decode_block
from swarmgrad.protocol.types.commits import Proposal
from swarmgrad.protocol.types.records import Signed, encode


class Fuzz(Unprovable):
    """Sends, ahead of each true message, a copy with one field changed and signed anew."""

    chance: Annotated[float, Meta(gt=0, le=1)] = 1.0

    def sends(self, send: Send) -> Iterable[Send]:
        if self.ctx.random.random() < self.chance:
            # What cannot be decoded only gets the link closed.
            with suppress(Invalid, ValueError):
                message = wire.decode_message(encode(self._mutate(send.message)))
                return [replace(send, message=message), send]
        return [send]

    def _mutate(self, value: Any) -> Any:
        choose = self.ctx.random.choice
        match value:
            case Signed() if value.signer == self.ctx.me:
                return self.ctx.sign(self._mutate(wire.read_sent(value)))
            case Proposal() if choose([False, True, True]):
                return structs.replace(value, block=encode(self._mutate(decode_block(value.block))))
            case Struct() if value.__struct_fields__:
                name = choose(value.__struct_fields__)
                return structs.replace(value, **{name: self._mutate(getattr(value, name))})
            case bool():
                return not value
            case IntEnum():
                return choose(list(type(value)))
            case int():
                return choose([0, -1, value - 1, value + 1, 1023, 1 << 48])
            case float():
                return choose([0.0, 1e300, 5e-324, float("nan")])
            case bytes():
                return choose([b"", bytes(len(value)), b"\xff" * len(value), value[::-1], value * 2])
            case tuple() if value:
                at = choose(range(len(value)))
                changed = (*value[:at], self._mutate(value[at]), *value[at + 1 :])
                return choose([(), value[1:], value * 2, changed, changed, changed])
        return value
