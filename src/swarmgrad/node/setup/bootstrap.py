"""A newcomer's first call: getting the run file, which its digest proves, from any contact."""

import asyncio
import secrets
import time
from collections.abc import Sequence
from contextlib import suppress
from typing import Any, NamedTuple

import msgspec
from msgspec.structs import replace

from swarmgrad.crypto.hashing import Blob, derive, digest
from swarmgrad.crypto.keys import Identity
from swarmgrad.errors import Invalid, UserError
from swarmgrad.node.net.addresses import split_address
from swarmgrad.node.net.backoff import SEARCHING_S
from swarmgrad.node.net.failures import Cause, LinkError
from swarmgrad.node.net.transport import Transport
from swarmgrad.node.settings import Contact, Pass
from swarmgrad.node.setup.invitations import Invite
from swarmgrad.protocol.types.blocks import Record, encode, parse
from swarmgrad.protocol.types.messages import MAX_MESSAGE_BYTES, Apply, Lack, Refusal, Want, decode_message
from swarmgrad.protocol.types.run import FORMAT, format_of, inviter_of
from swarmgrad.protocol.types.signing import Domain

MAX_RUN_BYTES = 16 << 20
PATIENCE_SECONDS = 20.0
SLOWEST_BYTES_PER_S, FLOW_SECONDS = 2048, 3.0
"""Beyond that, I wait on for a run file that comes no more slowly, and look again so often."""
INQUIRY_SECONDS = 1.0
"""Contacts that have not sent a run file by then are asked whether they are in a successor."""


class Directions(Record, frozen=True):
    """From a successor's peer, to somebody who knows an earlier run."""

    earlier: bytes
    """That run's file, if the peer has it."""
    invite: Invite


class Superseded(Exception):
    """The run's organizer has gone on to a successor, and this is its invitation without a pass."""

    def __init__(self, invite: Invite) -> None:
        self.invite = invite


def successor_id(run_id: bytes) -> bytes:
    """What to call a run's successors by. Peers that are still in that run must get no link to them."""
    return derive("successor", run_id)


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
        self.sender = b""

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

    def _ask_by_right(self, key: bytes, run_id: bytes) -> None:
        """No ledger takes these applications, and they serve only on this call's own links."""
        self._shown.add(key)
        domain, mine, (member, given, _) = Domain(run_id), self._identity, self._asker
        shown = [domain.apply(member, mine.key.hex(), None)] if member else []
        shown.append(given.application(run_id, mine) if given else domain.apply(mine, "", None))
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
            self.sender = key
            self.answer.set_result(bytes(blob.data))
        with suppress(Invalid):
            match decode_message(header):
                case Refusal(reason):
                    self.refusals[key] = reason
                case Lack() if key not in self._shown:
                    self._ask_by_right(key, self._run_id)
                case Lack() if key in self.refusals:
                    self._denied.add(key)
                    if self._denied == {each.key for each in self._contacts} and not self.answer.done():
                        self.answer.set_result(None)

    def limits(self, key: bytes) -> tuple[int, int]:
        return MAX_MESSAGE_BYTES, MAX_RUN_BYTES

    def is_member(self, key: bytes) -> bool:
        return True


class _Inquirer(_Caller):
    """Asks each contact for directions. It has its `answer` once all have given some, or failed."""

    def __init__(self, run_id: bytes, asker: Asker) -> None:
        super().__init__(successor_id(run_id), (), asker=asker)
        self._earlier, self._open = run_id, set[bytes]()
        self._dialled: dict[bytes, str] = {}
        self.directions: dict[bytes, Directions] = {}
        self.organizers: asyncio.Future[Invite] = asyncio.get_running_loop().create_future()

    def begin(self, contacts: Sequence[Contact]) -> None:
        self._open = {contact.key for contact in contacts} - self.directions.keys()
        self._dialled |= (wanted := {contact.key: contact.address for contact in contacts})
        self.transport.want(wanted)
        self._close(b"")

    def _close(self, key: bytes) -> None:
        self._open.discard(key)
        if not (self._open or self.answer.done()):
            self.answer.set_result(None)

    def dial_failed(self, key: bytes, reason: LinkError) -> None:
        self._close(key)

    def received(self, key: bytes, header: bytes, blob: Blob | None) -> None:
        with suppress(Invalid):
            if isinstance(message := decode_message(header), Refusal):
                self.refusals[key] = message.reason
        if blob:
            with suppress(Invalid, UserError):
                told = parse(msgspec.msgpack.Decoder(Directions), bytes(blob.data))
                # The sender may not know the address at which it has just been reached.
                known = ((who, self._dialled[key] if who == key else at) for who, at in told.invite.contacts)
                told = replace(told, invite=replace(told.invite, contacts=tuple(known)))
                self.directions[key] = told
                if not told.earlier and key not in self._shown:
                    self._ask_by_right(key, told.invite.run_id)
                genuine = digest(told.earlier) == self._earlier and inviter_of(told.earlier) == key
                if genuine and not self.organizers.done():
                    self.organizers.set_result(told.invite)
            self._close(key)


async def ask_for_directions(run_id: bytes, contacts: Sequence[Contact]) -> dict[bytes, Directions]:
    """By key, from those contacts that are in a successor of the run."""
    inquirer = _Inquirer(run_id, STRANGER)
    try:
        inquirer.begin(contacts)
        await asyncio.wait([inquirer.answer], timeout=PATIENCE_SECONDS / 2)
    finally:
        await inquirer.transport.close()
    return inquirer.directions


async def fetch_run(
    run_id: bytes,
    contacts: Sequence[Contact],
    asker: Asker = STRANGER,
    seconds: float = PATIENCE_SECONDS,
) -> bytes:
    """It raises `Superseded` only on the organizer's word, since another contact might invent a successor."""
    callers, inquirer = [caller := _Caller(run_id, contacts, asker=asker)], _Inquirer(run_id, asker)
    inquiry = asyncio.get_running_loop().call_later(INQUIRY_SECONDS, inquirer.begin, contacts)
    try:
        if asker.identity and asker.post:
            callers.append(_Caller(run_id, (), asker.identity, asker))
            await callers[-1].transport.listen(*split_address(asker.post))
            contacts = [contact for contact in contacts if contact.key != asker.identity.key]
            seconds += SEARCHING_S
        caller.transport.want({contact.key: contact.address for contact in contacts})
        answers = [each.answer for each in callers]
        news: list[asyncio.Future[Any]] = [*answers, inquirer.organizers]
        while seconds > 0 and not any(each.done() for each in news):
            await asyncio.wait(news, timeout=seconds, return_when=asyncio.FIRST_COMPLETED)
            seconds = max(each.flowing_until for each in callers) - time.monotonic()
        data = next(filter(None, (answer.result() for answer in answers if answer.done())), None)
        if data and (organizer := inviter_of(data)) != caller.sender:
            # The sender may have stayed behind in a run that the others have left.
            inquirer.begin([contact for contact in contacts if contact.key == organizer])
            await asyncio.wait([inquirer.answer], timeout=2 * INQUIRY_SECONDS)
    finally:
        inquiry.cancel()
        for each in *callers, inquirer:
            await each.transport.close()
    if inquirer.organizers.done():
        raise Superseded(inquirer.organizers.result())
    if data and (found := format_of(data)) < FORMAT:
        raise UserError(
            f"this run still has format {found}: join with swarmgrad {'0.2' if found == 5 else '0.1'}, "
            "or try again once its organizer has upgraded"
        )
    if data:
        return data
    if caller.outdated:
        raise UserError(str(caller.outdated[0]))
    if reason := next(iter((inquirer.refusals | caller.refusals).values()), ""):
        raise UserError(f"no contact sends the run file, and one says {reason!r}: ask the run's organizer")
    reasons = [f"{c.address!r}: {caller.failures[c.key]}" for c in contacts if c.key in caller.failures]
    raise UserError(
        f"no contact in the invitation can be reached ({'; '.join(reasons) or 'nothing answers'}): "
        "try again once one is running, or have a member renew it with `swarmgrad invite --renew`"
    )
