"""How the run file of today's format records what a run of an earlier format has handed on."""

from itertools import zip_longest

import numpy as np
from msgspec.structs import astuple

from swarmgrad.node.formats import dealing
from swarmgrad.node.formats.hand_on import HandOn, Roll
from swarmgrad.protocol.rules import order
from swarmgrad.protocol.types import bitmap
from swarmgrad.protocol.types.run import Dataset, Member, Origin, PeerId, Place, Remainder, TaskSpec


def members_of(roll: Roll) -> tuple[Member, ...]:
    return tuple(Member(*astuple(member)) for member in roll.members)


def origin_from(given: HandOn, task: TaskSpec, seed: int, step_batches: int) -> Origin:
    """Today all signers of a job get credit for it, so the old checks count like training."""
    roll = given.roll
    earned = (sum(both) / task.local_steps for both in zip_longest(given.credit, given.checked, fillvalue=0))
    labels = {
        PeerId(peer): (given.names.get(peer, ""), given.teams.get(peer, ""))
        for peer in sorted({*given.names, *given.teams})
    }
    return Origin(
        run_id=given.run_id,
        step=given.step,
        ancestors=tuple(given.ancestors),
        banned=tuple(map(PeerId, roll.banned)),
        former=tuple(PeerId(peer) for peer in roll.former if peer not in roll.waiting),
        newcomers=tuple(map(PeerId, roll.waiting)),
        absent=tuple(map(PeerId, roll.absent)),
        counted=roll.counted,
        invited=max(0, roll.invited),
        admitted=roll.admitted,
        names={peer: both for peer, both in labels.items() if any(both)},
        credit={PeerId(peer): count for peer, count in enumerate(map(round, earned)) if count},
        convictions=dict.fromkeys(map(PeerId, given.marked), 1),
        batches=given.step * step_batches,
        data_since=given.data_since,
        place=_place(given, task.dataset, seed) if task.dataset else Place(),
    )


def _place(given: HandOn, dataset: Dataset, seed: int) -> Place:
    """The old formats had another order, so the batches that their epoch had left are listed."""
    epochs, is_midway = -(-given.dealt // dataset.shards), given.dealt % dataset.shards > 0
    shards = bitmap.pack(dealing.rest_of_epoch(seed, dataset.shards, given.dealt) if is_midway else ())
    rest = Remainder(epochs * dataset.batches, shards, np.array(given.unused, dealing.NUMBER).tobytes())
    used = rest.end - order.size_of(rest, dataset)
    return Place(next=used, remainder=rest if used < rest.end else None) if used > 0 else Place()
