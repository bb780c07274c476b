"""The earlier run's last steps, which a successor's founder serves to members who stopped a little sooner.

They are asked for like blobs. A name gives a height and a part: 0 for the block, and then its slices.
"""

import os
import time
from collections.abc import AsyncIterator
from contextlib import closing, suppress
from functools import cached_property, partial
from pathlib import Path

from swarmgrad.crypto.hashing import Blob, derive
from swarmgrad.errors import DiskError, Invalid, UserError
from swarmgrad.node.compute.history import History
from swarmgrad.node.home import Home
from swarmgrad.node.inspect.offline import Reader
from swarmgrad.node.net import addresses
from swarmgrad.node.settings import Settings
from swarmgrad.node.storage.packs import Packs
from swarmgrad.node.storage.records import Records
from swarmgrad.node.storage.store import DATABASE, Store
from swarmgrad.node.succession.caller import Caller
from swarmgrad.node.succession.swap import earlier
from swarmgrad.numeric.codec import Codec
from swarmgrad.numeric.model import Model
from swarmgrad.protocol.rules import ledger
from swarmgrad.protocol.rules.state.view import View
from swarmgrad.protocol.types.blocks import Block, decode_commit, require
from swarmgrad.protocol.types.messages import MAX_MESSAGE_BYTES, MAX_PIECE_BYTES
from swarmgrad.protocol.types.run import Run
from swarmgrad.terminal import say

MOST_STEPS, SMALL_BYTES = 1024, 256 << 20
"""A member downloads the model instead if it lacks more steps, or if they outweigh both it and this."""
RETRY_SECONDS = 65
"""A member limits what one peer may fetch in a minute, so its refusal is not final before then."""
_TAG, _SLICE_TAG = derive("earlier step")[:20], derive("earlier slice")[:12]


def block_name(height: int, part: int = 0) -> bytes:
    return _TAG + height.to_bytes(8) + part.to_bytes(4)


def slice_name(step: int, digest: bytes) -> bytes:
    """For a run of an earlier format, whose blocks a running peer does not read."""
    return _SLICE_TAG + step.to_bytes(8) + digest[:12]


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
        """Of the run that took the last step. Successors that took none may have come between."""
        lineage = self._run.origin.lineage if self._run.origin else {}
        level = [run_id for run_id, step in lineage.items() if step == self._run.start]
        folder = next(filter(None, (holder(self._home, run_id) for run_id in reversed(level))), None)
        return Store(folder.path, readonly=True) if folder else None

    def serve(self, name: bytes) -> Blob | None:
        """What has been pruned or damaged is simply lacking."""
        height, part = int.from_bytes(name[20:28]), int.from_bytes(name[28:])
        with suppress(Invalid, UserError, DiskError):
            if name.startswith(_SLICE_TAG) and (store := self._store):
                held = store.pack_digests("aggregate", step := int.from_bytes(name[12:20]))
                return next((store.read(each) for each in held if slice_name(step, each) == name), None)
            if name.startswith(_TAG) and (store := self._store) and 1 <= height <= store.height():
                if not part:
                    return next(map(Blob.of, store.records(height, 1)), None)
                work = History(store, self._run, lambda: None).block(height).work
                return store.read(work.digests[part - 1]) if work and part <= len(work.digests) else None
        return None


def largest_blob(run: Run) -> int:
    """A contact may take a caller for a peer at work, and send it what it would send that."""
    whole = Codec(run.calibration.floats, 1, run.precision)
    return 2 * MAX_MESSAGE_BYTES + MAX_PIECE_BYTES + 3 * whole.size("input") + whole.size("slice")


def catch_up(home: Home, settings: Settings, reader: Reader, successor: Run, run_id: bytes) -> Model | None:
    """The model at the successor's start, from mine and the certified steps that I lack. Writes nothing."""
    size = Codec(reader.run.calibration.floats, 1, reader.run.precision).size("slice")

    async def fetch(view: View, model: Model) -> Model:
        caller = Caller(home.identity(), run_id, settings.contacts, largest_blob(reader.run))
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


async def _replay(caller: Caller, reader: Reader, view: View, model: Model, last: int) -> None:
    async for block, slices, _ in _missed(caller, reader, view, model.step, last):
        if block.work:
            require(reader.history.advance(model, block.work, slices) is not None, "a slice is missing")


def complete_archive(home: Home, old: Home, settings: Settings, successor: Run, run_id: bytes) -> None:
    """Store the steps that `old` has missed, since no peer fetches an earlier run's. Hold the locks."""
    attempt, before = partial(_store_missed, home, old, settings, successor, run_id), None
    while lacking := attempt():
        steps = f"steps {lacking[0]:,} to {lacking[-1]:,}"
        if before and len(lacking) >= len(before):
            say(f"This archive will lack {steps}, since no member in reach sends them.")
            return
        say(f"No member has sent {steps}. Asking again in a minute.")
        time.sleep(RETRY_SECONDS)
        before = lacking


def _store_missed(home: Home, old: Home, settings: Settings, successor: Run, run_id: bytes) -> range:
    """Returns the steps that have not come."""
    records: list[bytes] = []
    step = last = 0

    async def fetch(reader: Reader) -> None:
        nonlocal step
        caller = Caller(home.identity(), run_id, settings.contacts, largest_blob(reader.run))
        packs = Packs(old.packs, readonly=False)
        try:
            async for block, slices, record in _missed(caller, reader, view, step, last):
                if not all(packs.has(blob.digest) for blob in slices):
                    packs.write("aggregate", block.step, slices)
                records.extend([record] if record else ())
                step += bool(block.work)
        finally:
            await caller.transport.close()

    with suppress(Invalid, UserError), closing(Reader(old, home.shards)) as reader:
        view, model, _ = reader.latest()
        step, last = model.step, successor.origin.lineage[reader.run_id] if successor.origin else 0
        if step < last:
            say(f"Fetching steps {step + 1:,} to {last:,} for this archive.")
            with addresses.runner(addresses.run_network(settings, successor)) as runner:
                runner.run(fetch(reader))
    # An open reader would make SQLite's log read-only for this whole process.
    if records:
        with closing(Records(old.path / DATABASE, readonly=False)) as stored:
            stored.append_many(view.height, records)
    return range(step + 1, last + 1)


async def _missed(
    caller: Caller, reader: Reader, view: View, step: int, last: int
) -> AsyncIterator[tuple[Block, list[Blob], bytes | None]]:
    """The blocks after `step` up to `last`, with their slices, and their records if they lie past `view`."""
    height = reader.history.height_of(step + 1)
    while step < last:
        if height < view.height:
            block, record = reader.history.block(height), None
        else:
            record, block, view = await caller.from_any(partial(_block, caller, view, height))
            reader.follow(view)
        fetch = partial(_slices, caller, reader.store, block, height)
        yield block, await caller.from_any(fetch) if block.work else [], record
        height, step = height + 1, step + bool(block.work)


async def _block(caller: Caller, view: View, height: int) -> tuple[bytes, Block, View]:
    record = bytes((await caller.get(block_name(height))).data)
    return record, *ledger.accept(view, decode_commit(record))


async def _slices(caller: Caller, store: Store, block: Block, height: int) -> list[Blob]:
    slices = []
    for part, digest in enumerate(block.work.digests if block.work else (), 1):
        slices.append(store.read(digest) or await caller.get(block_name(height, part)))
        require(slices[-1].digest == digest, "a slice is not the one that its block names")
    return slices
