"""A newcomer's first call: getting the run file, which its digest proves, from any contact."""

import asyncio
import secrets
from collections.abc import Sequence

from swarmgrad.crypto.hashing import Blob
from swarmgrad.crypto.keys import Identity
from swarmgrad.errors import UserError
from swarmgrad.node.net.addresses import split_address
from swarmgrad.node.net.backoff import SEARCHING_S
from swarmgrad.node.net.failures import Cause, LinkError
from swarmgrad.node.net.transport import Transport
from swarmgrad.node.settings import Contact
from swarmgrad.protocol.types.blocks import encode
from swarmgrad.protocol.types.messages import MAX_MESSAGE_BYTES, Want

MAX_RUN_BYTES = 16 << 20
PATIENCE_SECONDS = 20.0


class _Caller:
    def __init__(self, run_id: bytes, contacts: Sequence[Contact], identity: Identity | None = None) -> None:
        self._run_id, self._contacts = run_id, contacts
        # A key of its own keeps this call from displacing the link of a peer that is running.
        self.transport = Transport(identity or Identity(secrets.token_bytes(32)), run_id, self)
        self.answer: asyncio.Future[bytes | None] = asyncio.get_running_loop().create_future()
        self.failures: dict[bytes, LinkError] = {}

    def link_up(self, key: bytes) -> None:
        self.failures[key] = LinkError(Cause.BROKEN_RULE, "it does not send the run file")
        self.transport.send(key, encode(Want(self._run_id)))

    def link_down(self, key: bytes) -> None:
        pass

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

    def limits(self, key: bytes) -> tuple[int, int]:
        return MAX_MESSAGE_BYTES, MAX_RUN_BYTES

    def is_member(self, key: bytes) -> bool:
        return True


async def fetch_run(
    run_id: bytes,
    contacts: Sequence[Contact],
    post: tuple[Identity, str] | None = None,
    seconds: float = PATIENCE_SECONDS,
) -> bytes:
    """A member that has lost all but its key waits at its `post` too, since it may be the only contact."""
    callers = [caller := _Caller(run_id, contacts)]
    try:
        if post:
            callers.append(_Caller(run_id, (), post[0]))
            await callers[-1].transport.listen(*split_address(post[1]))
            contacts = [contact for contact in contacts if contact.key != post[0].key]
            seconds += SEARCHING_S
        caller.transport.want({contact.key: contact.address for contact in contacts})
        answers = [each.answer for each in callers]
        done, _ = await asyncio.wait(answers, timeout=seconds, return_when=asyncio.FIRST_COMPLETED)
    finally:
        for each in callers:
            await each.transport.close()
    if data := next(filter(None, (answer.result() for answer in done)), None):
        return data
    if caller.outdated:
        raise UserError(str(caller.outdated[0]))
    reasons = [f"{c.address!r}: {caller.failures[c.key]}" for c in contacts if c.key in caller.failures]
    raise UserError(
        f"no contact in the invitation can be reached ({'; '.join(reasons) or 'nothing answers'}): "
        "try again once one is running, or have a member renew it with `swarmgrad invite --renew`"
    )
