"""The models in a folder of format 4 or 5, whose packs, checkpoints and optimizer are the same as today's.

This and `successor` are the bridge to today's types. The package's other modules know nothing of those.
"""

from collections.abc import Iterator
from functools import cached_property
from pathlib import Path
from typing import cast

from msgspec import Raw, msgpack
from msgspec.structs import replace

from swarmgrad.crypto.keys import Verifier
from swarmgrad.node.compute.engine import regenerate
from swarmgrad.node.compute.history import PAGE, History
from swarmgrad.node.home import Home
from swarmgrad.node.inspect.offline import Reader
from swarmgrad.node.migration.damage import stop_at_damage
from swarmgrad.node.migration.format3.records import Commit, decode
from swarmgrad.node.migration.format4 import ledger, records
from swarmgrad.node.migration.format4.state import State
from swarmgrad.node.migration.tally import Tally
from swarmgrad.node.storage.shelf import Shelf
from swarmgrad.node.storage.store import Store
from swarmgrad.numeric.codec import Codec
from swarmgrad.numeric.model import Model
from swarmgrad.numeric.pieces import Shape
from swarmgrad.protocol.types.blocks import Block
from swarmgrad.protocol.types.run import Origin, Rules, Run
from swarmgrad.tasks.base import Task


def _commits(store: Store, start: int, page: int) -> Iterator[Commit]:
    while rows := store.records(start, page):
        yield from (decode(row, Commit) for row in rows)
        start += len(rows)


class _History(History):
    """A history reads only a block's step, hashes, radii and slices, which the old records have too."""

    def blocks(self, start: int, page: int = PAGE) -> Iterator[Block]:
        commits = _commits(self._store, start, page)
        return (cast(Block, decode(commit.block, records.Block)) for commit in commits)

    def _codec(self, floats: int, columns: int) -> Codec:
        return Codec(floats, columns, self._run.precision, cut=Shape.by_column)

    def checkpoint(self, step: int) -> Model | None:
        """In format 4 those of a large model under Muon do not add up, so replay starts before them."""
        model = super().checkpoint(step)
        block = self.publisher(step) if model and step > self._run.start else None
        return None if model and block and model.state_hash() != block.state_hash else model


def _todays_run(data: bytes) -> Run:
    """Today's run file has lost the tolerance and some other fields. Its new ones have defaults."""
    fields = decode(data, dict[str, Raw])
    kept = {
        part: {name: value for name, value in old.items() if name in kind.__struct_fields__}
        for part, kind in (("rules", Rules), ("origin", Origin))
        if part in fields and (old := decode(bytes(fields[part]), dict[str, Raw] | None))
    }
    measured = decode(bytes(fields.get("calibration", b"")), dict[str, Raw])
    plain = decode(bytes(measured.pop("suspend_gap", b"")), float) > 0
    run: Run = decode(msgpack.encode({**fields, **kept, "calibration": measured}), Run)
    return replace(run, task=replace(run.task, arithmetic="plain")) if plain else run


class Folder(Reader):
    """It changes nothing. Opening it checks every certificate."""

    def __init__(self, home: Home, shards: Path) -> None:
        blob = home.run_blob()
        self.run: Run = _todays_run(bytes(blob.data))
        self.home, self.run_id, self._shards = home, blob.digest, shards
        self.store = Store(home.path, readonly=True)
        self.damage = stop_at_damage(self.store, records.Block)
        self.history = _History(self.store, self.run, lambda: regenerate(self.task, self.run))
        self.state = self._first = ledger.genesis(decode(bytes(blob.data), records.Run), self.run_id)
        self.at_last_step, self.radii, verifier = self.state, tuple[float, ...](), Verifier()
        self.tally = Tally()
        for commit in _commits(self.store, 1, PAGE):
            efforts = self.state.efforts
            block, self.state = ledger.accept(self.state, commit, self.run_id, verifier)
            if block.work:
                self.at_last_step, self.radii = self.state, block.work.radii
                slices = [result.contributors for result in block.work.slices]
                self.tally.add(slices, efforts, (note.signer for note in block.work.audits))

    def state_after(self, step: int) -> State:
        """That of the block which committed it."""
        if step >= self.state.step:
            return self.at_last_step
        state, commits, verifier = self._first, _commits(self.store, 1, PAGE), Verifier()
        while state.step < step:
            state = ledger.accept(state, next(commits), self.run_id, verifier)[1]
        return state

    @cached_property
    def task(self) -> Task:
        """These formats had no amendments."""
        return Shelf(self._shards).load_task(self.run.task)
