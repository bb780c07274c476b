"""The credit of the members of a run of format 6, and its place in the data."""

from collections import Counter
from collections.abc import Iterable, Iterator, Mapping

import numpy as np
from msgspec import Raw, Struct

from swarmgrad.node.formats.dealing import NUMBER
from swarmgrad.node.formats.format6.records import Block, Effort, Refuted, Run, Verdict, Work, statements
from swarmgrad.node.formats.records import Record, marked

EIGHTHS = 8
DRAW_BYTES, BATCH_NUMBER_BYTES = 16, 6
CREDIT = np.dtype("<f8")


class Batch(Record, frozen=True):
    step: int
    draw: bytes
    """The start of a beacon, and then the numbers of the batches that it has drawn."""


class Lane(Struct, frozen=True):
    """The batches that were drawn and not used, and that a later step was to take."""

    kept: dict[int, Batch]
    left: tuple[tuple[bytes, Raw], ...]


class Cast(Struct, frozen=True):
    efforts: dict[int, int]


class Training(Struct, kw_only=True):
    """The part of the ledger's state that is about the steps. Only the credit follows later blocks."""

    step: int
    efforts: dict[int, tuple[int, int]] = {}
    """The eighths of a batch that each member has announced, and the block in which it did."""
    cast: Cast | None = None
    """The efforts that hold for the step under way, unless the last block has begun that step."""
    credit: bytes
    checked: bytes
    dealt: int
    returned: bytes
    hands: dict[int, bytes] = {}
    postponed: dict[int, bytes] = {}
    lanes: tuple[Lane, ...] = ()

    def unused(self) -> Iterator[bytes]:
        """The numbers of the batches that were dealt and not used."""
        yield from (self.returned, *self.hands.values(), *self.postponed.values())
        for lane in self.lanes:
            yield from (number[-NUMBER.itemsize :] for number, _ in lane.left)
            for batch in lane.kept.values():
                ends = range(DRAW_BYTES + BATCH_NUMBER_BYTES, len(batch.draw) + 1, BATCH_NUMBER_BYTES)
                yield from (batch.draw[end - NUMBER.itemsize : end] for end in ends)

    def follow(self, run: Run, block: Block, members: int, newly_banned: Iterable[int]) -> None:
        in_force = self.cast.efforts if self.cast else {peer: each[0] for peer, each in self.efforts.items()}
        for signer, statement in statements(block):
            if isinstance(statement, Effort):
                self.efforts[signer] = statement.effort, block.height
        credit, checked = (
            np.frombuffer(earned.ljust(members * CREDIT.itemsize, b"\0"), CREDIT, members).copy()
            for earned in (self.credit, self.checked)
        )
        length = run.task.local_steps
        for entry in block.entries:
            if isinstance(entry, Verdict):
                checked[marked(entry.credited)] += length
        checked[list(newly_banned)] = 0
        if work := block.work:
            checks = Counter[int]()
            for each in work.checks:
                checks.update(dict(zip(marked(each.checkers), each.eighths, strict=True)))
            parts = Counter(peer for each in work.slices for peer in marked(each.contributors))
            batches = _batches_of_a_trainer(run, work, checks)
            for peer, count in parts.items():
                eighths = count * batches * in_force.get(peer, EIGHTHS)
                credit[peer] += eighths * length / (EIGHTHS * len(work.slices))
            for peer, eighths in checks.items():
                checked[peer] += eighths * length / EIGHTHS
        self.credit, self.checked = credit.tobytes(), checked.tobytes()
        vetoed = any(isinstance(entry, Refuted) for entry in block.entries)
        goes_on = not (block.work or block.redraw) and (block.interlude or not block.state_hash or vetoed)
        self.cast = Cast(in_force) if goes_on else None


def _batches_of_a_trainer(run: Run, work: Work, checks: Mapping[int, int]) -> int:
    """Where few train, a block does not say how many batches each took. Each checker repeated one trainer."""
    trainers = marked(work.slices[0].contributors)
    repeated = [eighths for peer, eighths in checks.items() if peer not in trainers]
    few_train = run.rules.few_train and run.task.local_steps == 1 and len(repeated) >= len(trainers)
    return max(1, min(repeated) // EIGHTHS) if few_train else 1
