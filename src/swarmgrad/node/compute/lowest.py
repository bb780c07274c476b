"""The lowest held-out loss that a peer has measured. Pruning spares that step, in case the run diverges."""

from contextlib import suppress
from math import inf, isfinite
from pathlib import Path
from typing import NamedTuple

import msgspec

from swarmgrad.errors import Invalid
from swarmgrad.node.events import lasting_events
from swarmgrad.node.storage.records import LOWEST_LOSS
from swarmgrad.node.storage.store import Store
from swarmgrad.protocol.sync import stripes
from swarmgrad.protocol.types.amendments import Amended, decode_change
from swarmgrad.protocol.types.records import parse
from swarmgrad.protocol.types.run import Run


class Lowest(NamedTuple):
    step: int = -1
    loss: float = inf

    def packs(self, run: Run) -> dict[str, range]:
        """By kind, the numbers of those from which its step is replayed."""
        if self.step < run.start:
            return {"checkpoint": range(0), "aggregate": range(0)}
        # Not the step's own checkpoint, which a crash can still keep off the disk.
        behind = max(run.start, stripes.next_checkpoint(run, self.step) - run.rules.checkpoint_steps)
        return {
            "checkpoint": range(behind, behind + 1),
            "aggregate": range(stripes.first_step(run, behind) + 1, self.step + 1),
        }


class Contest:
    """Follows a peer's losses, of which those on different data cannot be compared."""

    def __init__(self, lowest: Lowest) -> None:
        self.lowest, self._last = lowest, Lowest()

    def enter(self, run: Run, step: int, loss: float) -> None:
        """`run` has the data on which the loss was measured."""
        if not isfinite(loss):
            return
        bar = self.lowest.loss
        if run.start <= self.lowest.step < run.data_since:
            # New data may ruin the model, so it must first be seen to lower the loss.
            follows = run.data_since <= self._last.step < step
            bar = min(_first_loss(run), self._last.loss) if follows else -inf
        self._last = Lowest(step, loss)
        if loss <= bar:
            self.lowest = self._last


def _first_loss(run: Run) -> float:
    """That of a good model from before the last change of data, on the new data."""
    changes = (decode_change(each.edition.change) for each in run.versions if isinstance(each, Amended))
    return next((change.data.first_loss for change in changes if change.data), inf)


def read_lowest(store: Store) -> Lowest:
    with suppress(Invalid):
        if data := store.get(LOWEST_LOSS):
            return parse(msgspec.msgpack.Decoder(Lowest), data)
    return Lowest()


def save_lowest(store: Store, lowest: Lowest) -> None:
    store.put(LOWEST_LOSS, msgspec.msgpack.encode(lowest))


def recover_lowest(store: Store, log: Path, run: Run) -> None:
    """If damage has taken the record, the log tells which of the steps held is best."""
    if read_lowest(store) != Lowest():
        return
    held, contest = {step for step, _ in store.packs("aggregate")}, Contest(Lowest())
    for event in lasting_events(log):
        match event:
            case {"event": "continued"}:
                contest = Contest(Lowest())
            case {"step": int(step), "loss": float(loss)} if step in held:
                contest.enter(run.at(step + 1), step, loss)
    if contest.lowest != Lowest():
        save_lowest(store, contest.lowest)
