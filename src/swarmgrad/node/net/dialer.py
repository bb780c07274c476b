"""Dials each missing peer until it is linked or no longer wanted."""

import asyncio
import secrets
from collections.abc import Callable, Mapping
from dataclasses import dataclass, replace
from pathlib import Path

from swarmgrad.crypto.keys import Identity
from swarmgrad.node.net.answered import Answered
from swarmgrad.node.net.backoff import SEARCHING_S, STEADY_S, Backoff, jitter, short_wait_s
from swarmgrad.node.net.failures import Cause, LinkError, from_socket
from swarmgrad.node.net.frames import Farewell
from swarmgrad.node.net.greeting import Credentials
from swarmgrad.node.net.link import Hub, Link

_CONNECT_TIMEOUT_S = 6.0


@dataclass(slots=True)
class _Dial:
    address: str
    task: asyncio.Task[None]
    link: Link | None = None
    ended: asyncio.Future[LinkError] | None = None


class Dialer:
    def __init__(
        self,
        hub: Hub,
        wrap: Callable[[Link], asyncio.BaseProtocol],
        failed: Callable[[bytes, LinkError], None],
        answered: Answered,
        failures_file: Path | None = None,
    ) -> None:
        self._hub = hub
        self._wrap = wrap
        self._failed = failed
        self._dials: dict[bytes, _Dial] = {}
        self._call_backs: dict[bytes, asyncio.Task[None]] = {}
        self._backoff, self._answered = Backoff(), answered
        for key, address in answered.latest.items():
            self._backoff.answered(key, address)
        if failures_file:
            self._backoff.keep_in(failures_file)
        self._spare: Mapping[bytes, str] = {}

    def search(self, searching: bool, spare: Mapping[bytes, str]) -> None:
        self._spare = spare
        self._backoff.search(searching)

    def hasten(self, key: bytes) -> None:
        """Cut short a long wait for a member that says that it is back."""
        dial = self._dials.get(key)
        if dial and not dial.link and self._backoff.wait_s(key, dial.address) > STEADY_S:
            self._backoff.hasten(key)
            self.start(key, dial.address, 0)

    def start(self, key: bytes, address: str, delay_s: float) -> None:
        self.stop(key)
        task = asyncio.get_running_loop().create_task(self._persist(key, address, delay_s))
        self._dials[key] = _Dial(address, task)

    def stop(self, key: bytes) -> None:
        """Give up on `key`. A link that is already up is left alone."""
        if dial := self._dials.pop(key, None):
            dial.task.cancel()
            if dial.link and dial.link.up:
                self._backoff.answered(key, dial.address)
                self._answered.note(key, dial.address)
            elif dial.link:
                # Or a member could have any number of dials, by changing its address before each has failed.
                self._backoff.failed(key, dial.address)
                dial.link.close(Cause.LOCAL)

    def stop_all(self) -> None:
        for key in list(self._dials):
            self.stop(key)
        for task in self._call_backs.values():
            task.cancel()
        self._backoff.save()

    def attempt(self, key: bytes) -> Link | None:
        """The link on which `key` is being greeted."""
        dial = self._dials.get(key)
        return dial.link if dial else None

    def attempts(self) -> list[Link]:
        return [dial.link for dial in self._dials.values() if dial.link]

    def closed(self, link: Link, reason: LinkError) -> None:
        dial = self._dials.get(link.key)
        if dial and dial.link is link and dial.ended:
            dial.link = None
            dial.ended.set_result(reason)

    def call_back(self, key: bytes, address: str, account: bytes) -> None:
        """Greet a peer once and hang up."""
        if key not in self._call_backs and self._backoff.wait_s(account, address) <= 0:
            self._backoff.failed(account, address)
            task = asyncio.get_running_loop().create_task(self._greet(key, address, account))
            task.add_done_callback(lambda _: self._call_backs.pop(key))
            self._call_backs[key] = task

    async def _greet(self, key: bytes, address: str, account: bytes) -> None:
        ended = asyncio.Event()
        hub = replace(
            anonymous(self._hub),
            greeted=lambda link: link.dismiss(Farewell.UNWANTED),
            closed=lambda *_: ended.set(),
        )
        link = Link(hub, key)
        timer = asyncio.get_running_loop().call_later(2 * _CONNECT_TIMEOUT_S, link.close, Cause.SILENT)
        try:
            await self._connect(link, address)
            await ended.wait()
        finally:
            timer.cancel()
            link.close(Cause.LOCAL)
        if not link.greeting.needs:
            self._backoff.answered(account, address)

    async def _persist(self, key: bytes, address: str, delay_s: float) -> None:
        """Success cancels the task."""
        dial, refusals, usual = self._dials[key], 0, address
        await asyncio.sleep(delay_s)
        if self._backoff.wait_s(key, address) > STEADY_S:
            self._report(key, LinkError(Cause.NO_ANSWER))
        while True:
            while (wait_s := self._backoff.wait_s(key, address)) > 0:
                await asyncio.sleep(min(wait_s + 0.001, SEARCHING_S))
            dial.link = link = Link(self._hub, key)
            dial.ended = ended = asyncio.get_running_loop().create_future()
            await self._connect(link, address)
            reason = await asyncio.shield(ended)
            (self._backoff.failed if link.greeting.needs else self._backoff.answered)(key, address)
            if reason.cause is not Cause.DUPLICATE:
                self._report(key, reason)
            if not link.greeting.needs:
                # The peer is there, and has turned us away.
                refusals += 1
                await asyncio.sleep(short_wait_s(refusals) * jitter(0.5, 1))
            else:
                dial.address = address = usual if address != usual else self._spare.get(key) or usual

    def _report(self, key: bytes, reason: LinkError) -> None:
        try:
            self._failed(key, reason)
        except Exception as error:
            context = {"message": "dial_failed raised", "exception": error}
            asyncio.get_running_loop().call_exception_handler(context)

    async def _connect(self, link: Link, address: str) -> None:
        """A failure closes the link."""
        try:
            async with asyncio.timeout(_CONNECT_TIMEOUT_S):
                await asyncio.get_running_loop().create_connection(lambda: self._wrap(link), *_split(address))
        except LinkError as error:
            link.close(error)
        except (OSError, UnicodeError) as error:
            link.close(from_socket(error))


def anonymous(hub: Hub) -> Hub:
    """For a call that carries no messages. Its new key keeps it from displacing our link to that peer."""
    credentials = Credentials(Identity(secrets.token_bytes(32)), hub.credentials.run_id)
    return replace(hub, credentials=credentials, received=lambda *_: None)


def _split(address: str) -> tuple[str, int]:
    host, _, port = address.rpartition(":")
    host = host.strip("[]")
    if not host or not host.isprintable() or not port.isdecimal() or not 0 < int(port) < 65536:
        raise LinkError(Cause.MALFORMED_ADDRESS)
    return host, int(port)
