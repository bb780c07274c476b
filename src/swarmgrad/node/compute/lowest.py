"""The lowest held-out loss that a peer has measured. Pruning spares that step, in case the run diverges."""

from contextlib import suppress
from math import inf
from operator import itemgetter
from pathlib import Path
from typing import NamedTuple

import msgspec

from swarmgrad.errors import Invalid
from swarmgrad.node.events import lasting_events
from swarmgrad.node.storage.records import LOWEST_LOSS
from swarmgrad.node.storage.store import Store
from swarmgrad.protocol.sync import stripes
from swarmgrad.protocol.types.blocks import parse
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


def read_lowest(store: Store) -> Lowest:
    with suppress(Invalid):
        if data := store.get(LOWEST_LOSS):
            return parse(msgspec.msgpack.Decoder(Lowest), data)
    return Lowest()


def save_lowest(store: Store, lowest: Lowest) -> None:
    store.put(LOWEST_LOSS, msgspec.msgpack.encode(lowest))


def recover_lowest(store: Store, log: Path, since: int) -> None:
    """If damage has taken the record, the log tells which of the steps held is best, from `since` on."""
    if read_lowest(store) != Lowest():
        return
    held, losses = {step for step, _ in store.packs("aggregate") if step >= since}, dict[int, float]()
    for event in lasting_events(log):
        match event:
            case {"event": "continued"}:
                losses.clear()
            case {"step": int(step), "loss": float(loss)} if step in held:
                losses[step] = loss
    if losses:
        save_lowest(store, Lowest(*min(losses.items(), key=itemgetter(1))))
