"""A newcomer's first call: getting the run file, which its digest proves, from any contact."""

import asyncio
import secrets
import time
from collections.abc import Sequence
from contextlib import suppress
from typing import NamedTuple

from swarmgrad.crypto.hashing import Blob
from swarmgrad.crypto.keys import Identity
from swarmgrad.errors import Invalid, UserError
from swarmgrad.node.net.addresses import split_address
from swarmgrad.node.net.backoff import SEARCHING_S
from swarmgrad.node.net.failures import Cause, LinkError
from swarmgrad.node.net.transport import Transport
from swarmgrad.node.settings import Contact, Pass
from swarmgrad.protocol import wire
from swarmgrad.protocol.types.net_messages import MAX_MESSAGE_BYTES, Apply, Lack, Refusal, Want
from swarmgrad.protocol.types.records import encode
from swarmgrad.protocol.types.run import FORMAT, format_of
from swarmgrad.protocol.types.signing import Domain

MAX_RUN_BYTES = 16 << 20
PATIENCE_SECONDS = 20.0
SLOWEST_BYTES_PER_S, FLOW_SECONDS = 2048, 3.0
"""Beyond that, I wait on for a run file that comes no more slowly, and look again so often."""


class Asker(NamedTuple):
    """A successor's run file lists addresses, and so goes only to a member or to the holder of a pass."""

    identity: Identity | None = None
    entry_pass: Pass | None = None
    post: str = ""
    """A member that has lost all but its key listens there too, since it may be the only contact."""


STRANGER = Asker()


class _Caller:
    def __init__(
        self,
        run_id: bytes,
        contacts: Sequence[Contact],
        identity: Identity | None = None,
        asker: Asker = STRANGER,
    ) -> None:
        self._run_id, self._contacts, self._asker = run_id, contacts, asker
        # A key of its own keeps this call from displacing the link of a peer that is running.
        self._identity = identity or Identity(secrets.token_bytes(32))
        self.transport = Transport(self._identity, run_id, self, on_flow=self._on_flow)
        self._began, self.flowing_until = time.monotonic(), 0.0
        self._shown: set[bytes] = set()
        self.refusals: dict[bytes, str] = {}
        self._denied: set[bytes] = set()
        self.answer: asyncio.Future[bytes | None] = asyncio.get_running_loop().create_future()
        self.failures: dict[bytes, LinkError] = {}

    def _on_flow(self, key: bytes | None, seconds_per_byte: float) -> None:
        """A contact that sends junk without end gets only the time of the largest run file."""
        if key and seconds_per_byte * SLOWEST_BYTES_PER_S <= 1:
            latest = self._began + PATIENCE_SECONDS + MAX_RUN_BYTES * seconds_per_byte
            self.flowing_until = max(self.flowing_until, min(time.monotonic() + FLOW_SECONDS, latest))

    def link_up(self, key: bytes) -> None:
        self.failures[key] = LinkError(Cause.BROKEN_RULE, "it does not send the run file")
        self.transport.send(key, encode(Want(self._run_id)))

    def link_down(self, key: bytes) -> None:
        self._shown.discard(key)

    def _ask_by_right(self, key: bytes) -> None:
        """No ledger takes these applications, and they serve only on this call's own links."""
        self._shown.add(key)
        domain, mine, (member, given, _) = Domain(self._run_id), self._identity, self._asker
        shown = [domain.apply(member, mine.key.hex(), None)] if member else []
        shown.append(given.application(self._run_id, mine) if given else domain.apply(mine, "", None))
        for application in shown:
            self.transport.send(key, encode(Apply(application)))
        self.transport.send(key, encode(Want(self._run_id)))

    def dial_failed(self, key: bytes, reason: LinkError) -> None:
        self.failures[key] = reason
        if len(self.outdated) == len({contact.key for contact in self._contacts}) and not self.answer.done():
            self.answer.set_result(None)

    @property
    def outdated(self) -> list[LinkError]:
        return [failure for failure in self.failures.values() if failure.cause is Cause.WRONG_VERSION]

    def received(self, key: bytes, header: bytes, blob: Blob | None) -> None:
        if blob and blob.digest == self._run_id and not self.answer.done():
            self.answer.set_result(bytes(blob.data))
        with suppress(Invalid):
            match wire.decode_message(header):
                case Refusal(reason):
                    self.refusals[key] = reason
                case Lack() if key not in self._shown:
                    self._ask_by_right(key)
                case Lack() if key in self.refusals:
                    self._denied.add(key)
                    if self._denied == {each.key for each in self._contacts} and not self.answer.done():
                        self.answer.set_result(None)

    def limits(self, key: bytes) -> tuple[int, int]:
        return MAX_MESSAGE_BYTES, MAX_RUN_BYTES

    def is_member(self, key: bytes) -> bool:
        return True


async def fetch_run(
    run_id: bytes,
    contacts: Sequence[Contact],
    asker: Asker = STRANGER,
    seconds: float = PATIENCE_SECONDS,
) -> bytes:
    callers = [caller := _Caller(run_id, contacts, asker=asker)]
    try:
        if asker.identity and asker.post:
            callers.append(_Caller(run_id, (), asker.identity, asker))
            await callers[-1].transport.listen(*split_address(asker.post))
            contacts = [contact for contact in contacts if contact.key != asker.identity.key]
            seconds += SEARCHING_S
        caller.transport.want({contact.key: contact.address for contact in contacts})
        answers = [each.answer for each in callers]
        while seconds > 0 and not any(each.done() for each in answers):
            await asyncio.wait(answers, timeout=seconds, return_when=asyncio.FIRST_COMPLETED)
            seconds = max(each.flowing_until for each in callers) - time.monotonic()
        data = next(filter(None, (answer.result() for answer in answers if answer.done())), None)
    finally:
        for each in callers:
            await each.transport.close()
    if data and (found := format_of(data)) < FORMAT:
        raise UserError(
            f"this run still has format {found}: join with swarmgrad {'0.2' if found == 5 else '0.1'}, "
            "or try again once its organizer has upgraded"
        )
    if data:
        return data
    if caller.outdated:
        raise UserError(str(caller.outdated[0]))
    if reason := next(iter(caller.refusals.values()), ""):
        raise UserError(f"no contact sends the run file, and one says {reason!r}: ask the run's organizer")
    reasons = [f"{c.address!r}: {caller.failures[c.key]}" for c in contacts if c.key in caller.failures]
    raise UserError(
        f"no contact in the invitation can be reached ({'; '.join(reasons) or 'nothing answers'}): "
        "try again once one is running, or have a member renew it with `swarmgrad invite --renew`. "
        "If the run has a successor, ask its organizer for a new one"
    )
