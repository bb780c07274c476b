"""Asking a successor's peers for proof of it, before this member has followed it."""

import asyncio
import time
from collections.abc import Awaitable, Callable, Iterable
from contextlib import suppress
from contextvars import ContextVar
from math import inf
from types import UnionType
from typing import TypeVar

from swarmgrad.crypto.hashing import Blob
from swarmgrad.crypto.keys import Identity
from swarmgrad.errors import Invalid
from swarmgrad.node.net.failures import LinkError
from swarmgrad.node.net.transport import Transport
from swarmgrad.node.settings import Contact
from swarmgrad.protocol.types.blocks import encode
from swarmgrad.protocol.types.messages import MAX_MESSAGE_BYTES, Give, Lack, Message, Want, decode_message

PATIENCE_SECONDS, SLOWEST_BYTES_PER_SECOND = 20.0, 50_000
LOOK_SECONDS = 0.05
Answer = tuple[Message | None, Blob | None]
T = TypeVar("T")
_WHOM = ContextVar("whom", default=b"")
"""The contact of the present attempt."""


class Caller:
    """Asks each contact one thing at a time, with the member's own key, since nobody else is served."""

    def __init__(self, identity: Identity, run_id: bytes, contacts: Iterable[Contact], largest: int) -> None:
        self._largest = largest
        self._left = {c.key: c.address for c in contacts if c.key != identity.key}
        """Those that have not failed me."""
        self._linked: set[bytes] = set()
        self._asked: dict[bytes, tuple[type | UnionType, asyncio.Future[Answer]]] = {}
        self._took: dict[bytes, float] = {}
        """The seconds of each contact's last attempt. It is infinite while one is under way."""
        self.transport = Transport(identity, run_id, self)
        self.transport.want(dict(self._left))

    async def from_any(self, attempt: Callable[[], Awaitable[T]]) -> T:
        """All questions of one attempt go to one contact, so a lie costs only the liar its turn.

        The quickest contact goes first. While an attempt drags on, others begin beside it.
        """
        running: set[asyncio.Task[list[T]]] = set()
        due, end = 0.0, time.monotonic() + PATIENCE_SECONDS
        while running or (self._left and time.monotonic() < end):
            if inf in self._took.values():  # That contact is worth waiting for, if it was overtaken.
                end = time.monotonic() + PATIENCE_SECONDS
            free = [key for key in self._left if key in self._linked and self._took.get(key) != inf]
            if free and time.monotonic() >= due:
                self._took[key := min(free, key=lambda key: self._took.get(key, 0))] = inf
                running.add(asyncio.create_task(self._try(key, attempt)))
                due = time.monotonic() + PATIENCE_SECONDS * len(running)
            if not running:
                await asyncio.sleep(LOOK_SECONDS)
                continue
            over, running = await asyncio.wait(running, timeout=LOOK_SECONDS, return_when="FIRST_COMPLETED")
            for task in over:
                if results := task.result():
                    return results[0]
                due, end = 0.0, time.monotonic() + PATIENCE_SECONDS
        raise Invalid("no contact has answered")

    async def _try(self, key: bytes, attempt: Callable[[], Awaitable[T]]) -> list[T]:
        """One that is overtaken runs to its end, or its last answer could be taken for another's."""
        _WHOM.set(key)
        began = time.monotonic()
        try:
            return [await attempt()]
        except Invalid:
            self._left.pop(key, None)
            return []
        finally:
            self._took[key] = time.monotonic() - began

    async def ask(self, question: Message, kinds: type | UnionType, seconds: float) -> Answer:
        """The first message of those kinds from one contact, if that comes in time."""
        end = time.monotonic() + PATIENCE_SECONDS
        whom = [_WHOM.get()] if _WHOM.get() else self._asked or self._left
        while (key := next(filter(self._linked.__contains__, whom), None)) is None:
            if not self._left or time.monotonic() > end:
                raise Invalid("no contact has answered")
            await asyncio.sleep(LOOK_SECONDS)
        answer: asyncio.Future[Answer] = asyncio.get_running_loop().create_future()
        self._asked[key] = kinds, answer
        self.transport.send(key, encode(question))
        await asyncio.wait([answer], timeout=seconds)
        return answer.result() if answer.done() else (None, None)

    async def get(self, name: bytes, size: int | None = None) -> Blob:
        seconds = PATIENCE_SECONDS + (size or self._largest) / SLOWEST_BYTES_PER_SECOND
        if (blob := (await self.ask(Want(name), Give | Lack, seconds))[1]) is None:
            raise Invalid("that contact has not given it")
        return blob

    def _answer(self, key: bytes, message: Message | None, blob: Blob | None) -> None:
        if key in self._asked:
            kinds, answer = self._asked[key]
            if not answer.done() and (message is None or isinstance(message, kinds)):
                answer.set_result((message, blob))

    def received(self, key: bytes, header: bytes, blob: Blob | None) -> None:
        with suppress(Invalid):
            self._answer(key, decode_message(header), blob)

    def link_up(self, key: bytes) -> None:
        self._linked.add(key)

    def link_down(self, key: bytes) -> None:
        self._linked.discard(key)
        self._answer(key, None, None)

    def dial_failed(self, key: bytes, reason: LinkError) -> None:
        self._left.pop(key, None)

    def limits(self, key: bytes) -> tuple[int, int]:
        return MAX_MESSAGE_BYTES, self._largest

    def is_member(self, key: bytes) -> bool:
        return True
