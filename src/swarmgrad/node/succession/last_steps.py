"""The earlier run's last steps, which a successor's founder serves to members who stopped a little sooner.

They are asked for like blobs. A name gives a height and a part: 0 for the block, and then its slices.
"""

import asyncio
import os
import time
from contextlib import suppress
from functools import cached_property
from pathlib import Path

from swarmgrad.crypto.hashing import Blob, derive
from swarmgrad.errors import DiskError, Invalid, UserError
from swarmgrad.node.compute.history import History
from swarmgrad.node.home import Home
from swarmgrad.node.inspect.offline import Reader
from swarmgrad.node.net import addresses
from swarmgrad.node.net.failures import LinkError
from swarmgrad.node.net.transport import Transport
from swarmgrad.node.settings import Settings
from swarmgrad.node.storage.store import Store
from swarmgrad.node.succession.swap import earlier
from swarmgrad.numeric.codec import Codec
from swarmgrad.numeric.model import Model
from swarmgrad.protocol.rules import ledger
from swarmgrad.protocol.rules.state.view import View
from swarmgrad.protocol.types.blocks import Block, decode_commit, encode, require
from swarmgrad.protocol.types.messages import MAX_MESSAGE_BYTES, Give, Lack, Want, decode_message
from swarmgrad.protocol.types.run import Run

MOST_STEPS, SMALL_BYTES = 1024, 256 << 20
"""A member downloads the model instead if it lacks more steps, or if they outweigh both it and this."""
PATIENCE_SECONDS, SLOWEST_BYTES_PER_SECOND = 20.0, 50_000
_TAG = derive("earlier step")[:20]


def _name(height: int, part: int) -> bytes:
    return _TAG + height.to_bytes(8) + part.to_bytes(4)


def holder(home: Home, run_id: bytes) -> Home | None:
    """A founder's old folder is only read. With a copy of its ledger, one key could vote from two folders."""
    folders = [earlier(home, run_id)]
    with suppress(OSError):
        old = Home(Path(os.fsdecode(home.founded_from_file.read_bytes())))
        folders += old, earlier(old, run_id)
    for folder in folders:
        with suppress(OSError, ValueError, UserError):
            if folder.run_blob().digest == run_id:
                return folder
    return None


class LastSteps:
    def __init__(self, home: Home, run: Run) -> None:
        self._home, self._run = home, run

    @cached_property
    def _store(self) -> Store | None:
        folder = holder(self._home, self._run.origin.run_id) if self._run.origin else None
        return Store(folder.path, readonly=True) if folder else None

    def serve(self, name: bytes) -> Blob | None:
        """What has been pruned or damaged, or is of an older format, is simply lacking."""
        height, part = int.from_bytes(name[20:28]), int.from_bytes(name[28:])
        with suppress(Invalid, UserError, DiskError):
            if name.startswith(_TAG) and (store := self._store) and 1 <= height <= store.height():
                if not part:
                    return next(map(Blob.of, store.records(height, 1)), None)
                work = History(store, self._run, lambda: None).block(height).work
                return store.read(work.digests[part - 1]) if work and part <= len(work.digests) else None
        return None


class _Caller:
    """Asks the contacts for one blob at a time, with the member's own key, since nobody else is served."""

    def __init__(self, home: Home, successor_id: bytes, settings: Settings, largest: int) -> None:
        identity, self._largest = home.identity(), largest
        self._left = {c.key: c.address for c in settings.contacts if c.key != identity.key}
        """Those that have not failed me."""
        self._linked: set[bytes] = set()
        self._asked: tuple[bytes, asyncio.Future[Blob | None]] | None = None
        self.transport = Transport(identity, successor_id, self)
        self.transport.want(dict(self._left))

    async def get(self, name: bytes) -> Blob:
        end = time.monotonic() + PATIENCE_SECONDS
        while self._left and time.monotonic() < end:
            if (key := next(filter(self._linked.__contains__, self._left), None)) is None:
                await asyncio.sleep(0.05)
                continue
            answer: asyncio.Future[Blob | None] = asyncio.get_running_loop().create_future()
            self._asked = key, answer
            self.transport.send(key, encode(Want(name)))
            await asyncio.wait([answer], timeout=PATIENCE_SECONDS + self._largest / SLOWEST_BYTES_PER_SECOND)
            if answer.done() and (blob := answer.result()):
                return blob
            self._left.pop(key, None)
        raise Invalid("no contact has the earlier run's last steps")

    def _answer(self, key: bytes, blob: Blob | None) -> None:
        if self._asked and self._asked[0] == key and not self._asked[1].done():
            self._asked[1].set_result(blob)

    def received(self, key: bytes, header: bytes, blob: Blob | None) -> None:
        with suppress(Invalid):
            if isinstance(message := decode_message(header), Give | Lack):
                self._answer(key, blob if isinstance(message, Give) else None)

    def link_up(self, key: bytes) -> None:
        self._linked.add(key)

    def link_down(self, key: bytes) -> None:
        self._linked.discard(key)
        self._answer(key, None)

    def dial_failed(self, key: bytes, reason: LinkError) -> None:
        self._left.pop(key, None)

    def limits(self, key: bytes) -> tuple[int, int]:
        return MAX_MESSAGE_BYTES, self._largest

    def is_member(self, key: bytes) -> bool:
        return True


def catch_up(home: Home, settings: Settings, reader: Reader, successor: Run, run_id: bytes) -> Model | None:
    """The model at the successor's start, from mine and the certified steps that I lack. Writes nothing."""
    whole = Codec(reader.run.calibration.floats, 1, reader.run.precision)
    size = whole.size("slice")

    async def fetch(view: View, model: Model) -> Model:
        # A contact may take me for a peer at work, and send me what it would send that.
        caller = _Caller(home, run_id, settings, 2 * MAX_MESSAGE_BYTES + 3 * whole.size("input") + size)
        try:
            await _replay(caller, reader, view, model, successor.start)
        finally:
            await caller.transport.close()
        return model

    with suppress(Invalid, UserError):
        view, model, _ = reader.latest()
        steps, state_bytes = successor.start - model.step, sum(array.nbytes for array in model.arrays)
        if 0 < steps <= MOST_STEPS and steps * size <= max(state_bytes, SMALL_BYTES):
            with addresses.runner(addresses.run_network(settings, successor)) as runner:
                return runner.run(fetch(view, model))
    return None


async def _replay(caller: _Caller, reader: Reader, view: View, model: Model, last: int) -> None:
    height = reader.history.height_of(model.step + 1)
    while model.step < last:
        if height < view.height:
            block = reader.history.block(height)
        else:
            block, view = ledger.accept(view, decode_commit(bytes((await caller.get(_name(height, 0))).data)))
            reader.follow(view)
        if block.work:
            slices = await _slices(caller, reader.store, block, height)
            require(reader.history.advance(model, block.work, slices) is not None, "a slice is missing")
        height += 1


async def _slices(caller: _Caller, store: Store, block: Block, height: int) -> list[Blob]:
    slices = []
    for part, digest in enumerate(block.work.digests if block.work else (), 1):
        slices.append(store.read(digest) or await caller.get(_name(height, part)))
        require(slices[-1].digest == digest, "a slice is not the one that its block names")
    return slices
