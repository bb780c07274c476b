"""A real link between two transports of this process, on loopback."""

import asyncio
import secrets

import uvloop

from swarmgrad.crypto.hashing import Blob
from swarmgrad.crypto.keys import Identity
from swarmgrad.errors import UserError, describe
from swarmgrad.node.net.failures import LinkError
from swarmgrad.node.net.transport import Transport

SECONDS = 20
BLOB_BYTES = 1 << 20


class _End:
    """It sends one blob, and waits for the other end's."""

    def __init__(self, run_id: bytes) -> None:
        identity = Identity(secrets.token_bytes(32))
        self.key, self.transport = identity.key, Transport(identity, run_id, self)
        self.fault: asyncio.Future[str | None] = asyncio.get_running_loop().create_future()

    def end(self, fault: str | None) -> None:
        if not self.fault.done():
            self.fault.set_result(fault)

    def link_up(self, key: bytes) -> None:
        self.transport.send(key, b"test", Blob.of(bytes(BLOB_BYTES)))

    def link_down(self, key: bytes) -> None:
        self.end("the link broke")

    def dial_failed(self, key: bytes, reason: LinkError) -> None:
        self.end(str(reason))

    def received(self, key: bytes, header: bytes, blob: Blob | None) -> None:
        self.end(None)

    def limits(self, key: bytes) -> tuple[int, int]:
        return BLOB_BYTES, BLOB_BYTES

    def is_member(self, key: bytes) -> bool:
        return True


async def _fault() -> str | None:
    run_id = secrets.token_bytes(32)
    caller, listener = _End(run_id), _End(run_id)
    asyncio.get_running_loop().set_exception_handler(
        lambda _, context: caller.end(describe(context.get("exception") or OSError(context["message"])))
    )
    try:
        port = await listener.transport.listen("127.0.0.1", 0)
        caller.transport.want({listener.key: f"127.0.0.1:{port}"})
        return await asyncio.wait_for(caller.fault, SECONDS)
    except TimeoutError:
        return f"no answer came in {SECONDS} s"
    finally:
        await asyncio.gather(caller.transport.close(), listener.transport.close())


def check_link() -> None:
    if fault := uvloop.run(_fault()):
        raise UserError(f"two peers on this machine cannot link, so it can join no run: {fault}")
