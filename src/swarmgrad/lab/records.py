"""What went into each committed step, read from a swarm whose peers kept archives. See docs/records.md."""

from collections import defaultdict
from collections.abc import Iterator, Sequence
from contextlib import ExitStack, closing, contextmanager
from dataclasses import dataclass
from functools import cached_property
from itertools import product
from pathlib import Path
from typing import TYPE_CHECKING

import msgspec

from swarmgrad.crypto.hashing import Buffer
from swarmgrad.errors import UserError
from swarmgrad.lab.simulator.fakes import FakeVerifier
from swarmgrad.node.compute import bases
from swarmgrad.node.compute.history import commits
from swarmgrad.node.home import Home
from swarmgrad.node.inspect.offline import Reader
from swarmgrad.node.storage.store import Store
from swarmgrad.numeric.braking import widening
from swarmgrad.numeric.codec import Clipped, Codec
from swarmgrad.protocol.rules import ledger
from swarmgrad.protocol.rules.state.view import View
from swarmgrad.protocol.rules.training import confirmations
from swarmgrad.protocol.rules.trials import evidence
from swarmgrad.protocol.types import bitmap
from swarmgrad.protocol.types.blocks import Block, SliceResult, Work
from swarmgrad.protocol.types.records import Signed, parse
from swarmgrad.protocol.types.run import PeerId
from swarmgrad.protocol.types.statements import Input, Tile, read, read_as
from swarmgrad.tasks.base import Vector

if TYPE_CHECKING:
    from swarmgrad.lab.simulator import Simulation

_SIGNED = msgspec.msgpack.Decoder(Signed)


@dataclass(frozen=True)
class InputRecord:
    """One peer's share of one slice."""

    codec: Codec
    signed: Signed
    packed: Buffer

    @property
    def peer(self) -> PeerId:
        return self.signed.signer

    @property
    def statement(self) -> Input:
        return read_as(self.signed, Input)

    @property
    def values(self) -> Vector:
        return self.codec.decode("input", self.statement.column, self.packed)


@dataclass(frozen=True)
class TileRecord:
    codec: Codec
    signed: Signed
    statement: Tile
    inputs: list[InputRecord]
    carry: Buffer | None
    """The residue of its owner's last tile."""

    @property
    def owner(self) -> PeerId:
        return self.signed.signer

    def clip(self, inputs: Sequence[InputRecord]) -> Clipped:
        """The tile that these inputs would have made."""
        tile = self.statement
        place, parts = (tile.height, tile.row, tile.column), [given.packed for given in inputs]
        return evidence.clip(self.codec, place, parts, tile.radius, self.carry)

    @property
    def values(self) -> Vector:
        """Recomputed from the inputs, so it is what the owner sent only if the tile is `sound`."""
        return self.codec.decode("tile", self.statement.column, self.clip(self.inputs).data)

    @property
    def sound(self) -> bool:
        return evidence.outcome_of(self.clip(self.inputs)) == self.statement.outcome


_Tiles = defaultdict[tuple[int, int], list[TileRecord]]
"""By row and column."""


@dataclass(frozen=True)
class SliceRecord:
    column: int
    result: SliceResult
    tiles: list[TileRecord]
    """None where few train."""
    packed: Buffer
    carry: Buffer | None
    """The residue of the column's last slice."""
    inputs: list[InputRecord]


@dataclass(frozen=True)
class StepRecord:
    view: View
    """The swarm as it stood while the step was made."""
    radii: tuple[float, ...]
    """The published radius of each slice."""
    slices: list[SliceRecord]

    @property
    def step(self) -> int:
        return self.view.state.training.step + 1

    @property
    def codec(self) -> Codec:
        return self.view.codec()

    @cached_property
    def aggregate(self) -> Vector:
        """The whole vector that the optimizer received."""
        return self.codec.aggregate([part.packed for part in self.slices], self.radii)

    @cached_property
    def unbraked(self) -> Vector:
        """What SGD with plain momentum took of that in any case. It takes more only to brake."""
        slices, wider = [part.packed for part in self.slices], widening(self.view.run.optimizer)
        return self.codec.aggregate(slices, [radius / wider for radius in self.radii])


class Records:
    def __init__(self, genesis: View, stores: Sequence[Store]) -> None:
        self.run, self._genesis, self._stores = genesis.run, genesis, stores

    def steps(self, first: int = 1) -> Iterator[StepRecord]:
        """Each committed step from `first` on. The ledger's certificates are checked on the way."""
        return (
            self._step(view, work) for view, work in self.works() if view.state.training.step + 1 >= first
        )

    def works(self) -> Iterator[tuple[View, Work]]:
        """Each step as the ledger has it, after the view in which it was made. This needs no archive."""
        return ((view, block.work) for view, block in self.blocks() if block.work)

    def blocks(self) -> Iterator[tuple[View, Block]]:
        """From the first, or from the oldest stored state if every peer has pruned."""
        view, stores = self._genesis, sorted(self._stores, key=lambda store: (store.first(), -store.height()))
        if stores[0].first() > 1 and (state := bases.oldest(stores[0])):
            view = View(view.run, view.domain, view.verifier, state)
        for store in stores:
            for commit in commits(store, view.height):
                block, after = ledger.accept(view, commit)
                yield view, block
                view.children.clear()  # Or the first view would keep every later one in memory.
                view = after

    def _step(self, view: View, work: Work) -> StepRecord:
        step, (tiles, inputs) = view.state.training.step + 1, self._parts(view)
        slices = []
        for column, result in enumerate(work.slices):
            used = None if view.few_train else _tiles_in(view, tiles, column, result)
            held = [given for tile in used or () for given in tile.inputs]
            if view.few_train:
                roots = confirmations.of_step(view, work)
                found = [inputs.get((roots[peer], column)) for peer in bitmap.unpack(result.contributors)]
                held = [given for given in found if given and all(found)]
            blob = self._read(result.outcome.digest)
            carry = self._read(view.state.training.carries.slices[column]) if result.carried else None
            if not held or blob is None or (result.carried and carry is None):
                raise UserError(
                    f"the archives lack part of step {step}: run with --archive and lose no disk, "
                    "or begin at a later step"
                )
            slices.append(SliceRecord(column, result, list(used or ()), blob, carry, held))
        return StepRecord(view, work.radii, slices)

    def _read(self, digest: bytes) -> Buffer | None:
        return next((blob.data for store in self._stores if (blob := store.read(digest))), None)

    def _parts(self, view: View) -> tuple[_Tiles, dict[tuple[bytes, int], InputRecord]]:
        """All that were made at this height: the tiles, and by root and column the inputs of few trainers."""
        codec, tiles, inputs = view.codec(), _Tiles(list), {}
        for store in self._stores:
            for signed, made, name in _headers(store, view.state.training.step + 1):
                if made.height != view.opened or not (blob := store.read(name)):
                    continue
                if isinstance(made, Input):
                    inputs[made.root, made.column] = InputRecord(codec, signed, blob.data)
                else:
                    parts, carry = evidence.split(codec, blob.data, len(made.inputs))
                    held = [InputRecord(codec, *pair) for pair in zip(made.inputs, parts, strict=True)]
                    tiles[made.row, made.column].append(TileRecord(codec, signed, made, held, carry))
        return tiles, inputs


def _headers(store: Store, step: int) -> Iterator[tuple[Signed, Tile | Input, bytes]]:
    """An archive writes each signed tile or input and then its bytes, unless it holds those already."""
    blobs = set()
    for name in store.pack_digests("tile", step):
        if name not in blobs and (blob := store.read(name)):
            signed = parse(_SIGNED, bytes(blob.data))
            if isinstance(made := read(signed), Tile | Input):
                blobs.add(named := made.bundle if isinstance(made, Tile) else made.digest)
                yield signed, made, named


def _tiles_in(view: View, tiles: _Tiles, column: int, result: SliceResult) -> Sequence[TileRecord] | None:
    """An owner that restarts may make a tile twice. The recipe's digest says which one counted."""
    versions = [tiles[row, column] for row in bitmap.unpack(result.rows)]
    return next((made for made in product(*versions) if _is_recipe(view, made, result)), None)


def _is_recipe(view: View, made: Sequence[TileRecord], result: SliceResult) -> bool:
    tiles = [tile.statement for tile in made]
    return evidence.recipe_for(view, tiles, afresh=not result.carried).digest == result.recipe


@contextmanager
def open_records(directory: str | Path) -> Iterator[Records]:
    """The records of `swarmgrad local --archive --dir DIRECTORY`."""
    homes = [Home(file.parent) for file in sorted(Path(directory).glob("peers/*/ledger.sqlite"))]
    if not homes:
        raise UserError(f"{directory} holds no swarm: give the --dir of `swarmgrad local --archive`")
    with ExitStack() as opened:
        readers = [opened.enter_context(closing(Reader(home))) for home in homes]
        yield Records(readers[0].genesis(), [reader.store for reader in readers])


def simulated_records(simulation: "Simulation") -> Records:
    """The records of a `Simulation(archive=True)`."""
    genesis = ledger.genesis(simulation.run, simulation.run_id, FakeVerifier())
    return Records(genesis, [host.store for host in simulation.hosts])
