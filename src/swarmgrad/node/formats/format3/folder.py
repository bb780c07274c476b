"""The ledger and the latest model in a folder of format 3."""

from collections.abc import Callable, Iterator
from math import ceil, inf
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np

from swarmgrad.crypto.hashing import digest
from swarmgrad.node.formats.damage import stop_at_damage
from swarmgrad.node.formats.folder import OldFolder
from swarmgrad.node.formats.format3 import arithmetic, records
from swarmgrad.node.formats.format3.arithmetic import Floats
from swarmgrad.node.formats.format3.ledger import Ledger
from swarmgrad.node.formats.hand_on import HandOn, Roll, latest_first
from swarmgrad.node.formats.records import Manifest, decode, require
from swarmgrad.node.storage.store import DATABASE, Store

STRIPE_FLOATS = 1 << 20


class State(NamedTuple):
    step: int
    parameters: Floats
    moments: Floats

    @property
    def state_hash(self) -> bytes:
        return digest(self.parameters.view(np.uint8).data)


class Folder(OldFolder):
    format = records.FORMAT

    def __init__(self, path: Path) -> None:
        data = (path / "run.bin").read_bytes()
        self.run: records.Run = decode(data, records.Run)
        self.path, self.run_id, self.fields = path, digest(data), decode(data, dict[str, Any])
        self.ledger = Ledger(self.run, self.run_id)
        self._store = Store(path, readonly=True) if (path / DATABASE).exists() else None
        self.damage = stop_at_damage(self._store, records.Block) if self._store else None
        if self._store:
            self.ledger.read(self._store.records)
        self.steps, self.blocks = len(self.ledger.steps), self.ledger.height

    def close(self) -> None:
        if self._store:
            self._store.close()

    def roll(self) -> Roll:
        """Format 3 did not count the invited."""
        ledger = self.ledger
        absent = set(range(len(ledger.members))) - ledger.last_voters - ledger.banned
        untried = absent.intersection(ledger.probation)
        return Roll(
            members=ledger.members,
            banned=sorted(ledger.banned),
            absent=latest_first(absent - untried, ledger.last_seated, ()),
            former=sorted(untried),
        )

    def hand_on(self, step: int) -> HandOn:
        ledger = self.ledger
        trained, checked = ledger.tally.credit(len(ledger.members), self.run.task.get("local_steps", 1))
        return HandOn(run_id=self.run_id, step=step, roll=self.roll(), credit=trained, checked=checked)

    def latest(self, initial: Callable[[], Floats], up_to: float = inf) -> State | None:
        """The last state that the stored steps reach. `initial` computes what a folder need not store."""
        for step in sorted((step for step in self.ledger.manifests if step <= up_to), reverse=True):
            if state := self._checkpoint(step) or (None if step else self._first(initial())):
                while True:
                    right = self.ledger.hashes.get(state.step, state.state_hash) == state.state_hash
                    require(right, f"step {state.step} does not have its published state hash")
                    if state.step == up_to or not (after := self._advance(state)):
                        return state
                    state = after
        return None

    def checkpoint_steps(self) -> list[int]:
        return sorted({0, *(step for step, _ in (self._store.packs("checkpoint") if self._store else ()))})

    def last_checkpoint(self) -> int:
        return next(filter(self._checkpoint, sorted(self.ledger.manifests, reverse=True)), 0)

    def states_from(self, initial: Callable[[], Floats], step: int) -> Iterator[State]:
        state = self.latest(initial, step)
        while state and state.step >= step:
            yield state
            state = self._advance(state)

    def _read(self, name: bytes) -> bytes | None:
        blob = self._store.read(name) if self._store else None
        return bytes(blob.data) if blob else None

    def _first(self, parameters: Floats) -> State | None:
        state = State(0, np.array(parameters, np.float32), np.zeros(self.run.calibration.trainable, "f"))
        return state if state.state_hash == self.ledger.hashes[0] else None

    def _advance(self, state: State) -> State | None:
        if state.step == len(self.ledger.steps):
            return None
        step = self.ledger.steps[state.step]
        slices = [data for name in step.slices if (data := self._read(name))]
        if len(slices) < len(step.slices):
            return None
        bits, number = self.run.precision["slice_bits"], state.step + 1
        arithmetic.apply(self.run.optimizer, bits, number, step.radius, slices, *state[1:])
        return state._replace(step=number)

    def _checkpoint(self, step: int) -> State | None:
        """A large checkpoint was taken in stripes, over the steps that led up to it."""
        if not (manifest := self._read(self.ledger.manifests[step])):
            return None
        sizes, pieces = self.run.calibration, iter(decode(manifest, Manifest).pieces)
        starts = range(0, sizes.floats, STRIPE_FLOATS)
        per_step = ceil(len(starts) / ceil(self.run.rules["checkpoint_steps"] / 4)) if step else len(starts)
        first = step + 1 - ceil(len(starts) / per_step)
        state: State | None = State(first, np.zeros(sizes.floats, "f"), np.zeros(sizes.trainable, "f"))
        for number, start in enumerate(starts):
            if state and number and number % per_step == 0:
                state = self._advance(state)
            if state is None:
                return None
            for array in state[1:] if step and start < sizes.trainable else [state.parameters]:
                if (piece := self._read(next(pieces))) is None:
                    return None
                array[start : start + STRIPE_FLOATS] = np.frombuffer(piece, np.float32)
        return state
