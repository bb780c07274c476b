"""Which gradient is meant. Whoever computes, checks, judges or verifies one starts from the same record."""

from collections import defaultdict
from collections.abc import Iterable, Iterator
from itertools import islice

from msgspec import Struct

from swarmgrad.crypto.hashing import derive
from swarmgrad.errors import Invalid
from swarmgrad.protocol.rules.parts.debts import endings
from swarmgrad.protocol.rules.state.view import View
from swarmgrad.protocol.types.blocks import DIGEST_BYTES, Signed, encode
from swarmgrad.protocol.types.run import PeerId
from swarmgrad.protocol.types.statements import Accusation, Checked, Input, read, read_as

NO_ROOT = bytes(DIGEST_BYTES)
"""Stands for an empty root in an `Input`."""


class GradientSpec(Struct, frozen=True, gc=False):
    """Everything that decides the pieces of one peer's gradient at one step."""

    peer: PeerId
    step: int
    state_hash: bytes
    """Of the parameters from before `step`."""
    effort: int
    """How many eighths of each batch it covers."""
    draw: bytes
    """The start of the beacon that drew its batches, and then their `endings`."""

    @classmethod
    def of(cls, sender: PeerId, given: Input) -> "GradientSpec":
        return cls(sender, given.step, given.state_hash, given.effort, given.draw)

    @property
    def name(self) -> bytes:
        return derive("gradient", self.peer, self.step, self.state_hash, self.effort, self.draw)

    @property
    def batches(self) -> int:
        """It is the mean of so many gradients."""
        return len(endings(self.draw))

    @property
    def eighths(self) -> int:
        return self.effort * self.batches

    @property
    def batch_seeds(self) -> list[bytes]:
        """Each draws one batch, and whatever else is random in the task."""
        seed, seeds = derive("batch", self.draw, self.peer), []
        for number in endings(self.draw):
            # A made-up number is all that names its batch, whichever trainer takes it.
            own = derive("made-up batch", number) if number[:1] > b"\0" else seed
            seeds.append(own[: len(own) - len(number)] + number)
            seed = derive("further batch", seed)
        return seeds

    @property
    def batch_seed(self) -> bytes:
        return self.batch_seeds[0]

    @property
    def rounding_key(self) -> bytes:
        """Draws the noise with which the gradient is rounded for the wire."""
        return self.batch_seed

    def statement(
        self, height: int, column: int, columns: int, digest: bytes, root: bytes = NO_ROOT, path: bytes = b""
    ) -> Input:
        """What its peer signs for the slice with this digest. `signed` reads the spec back from it."""
        gradient = self.effort, self.state_hash, self.draw, root
        return Input(height, self.step, column, columns, *gradient, path, digest)


def due(view: View, peer: PeerId, state_hash: bytes, effort: int | None = None) -> GradientSpec:
    """The gradient that a peer computes for the step being decided, by default at the ledger's effort."""
    step, draw = view.state.training.step + 1, view.dues.batch(peer).draw
    return GradientSpec(peer, step, state_hash, effort or view.effort(peer), draw)


def owed(view: View, peer: PeerId, column: int, state_hash: bytes) -> GradientSpec | None:
    """The gradient of which this step accepts a peer's slice in a column: an older one, the new, or none."""
    if debt := view.dues.debt(peer, column):
        return GradientSpec(peer, debt.step, debt.state_hash, debt.effort, debt.draw)
    if column in (batch := view.dues.batch(peer)).displaced:
        return None
    return GradientSpec(peer, view.state.training.step + 1, state_hash, view.effort(peer), batch.draw)


def signed(view: View, statement: Signed) -> GradientSpec:
    """The gradient of which a signed `Input` claims to be a slice. `view` may be of a later height."""
    return GradientSpec.of(statement.signer, read_as(statement, Input))


def vouched_for(statement: Signed) -> Iterator[tuple[GradientSpec, Input]]:
    """Each gradient whose root a statement gives: a sender's own, or all that a checker has repeated."""
    content = read(statement)
    if isinstance(content, Input):
        yield GradientSpec.of(statement.signer, content), content
    elif isinstance(content, Checked):
        for result in content.results:
            spec = GradientSpec(result.author, content.step, content.state_hash, result.effort, result.draw)
            yield spec, spec.statement(content.height, 0, 1, NO_ROOT, result.root or NO_ROOT)


def disputed(accusation: Accusation) -> tuple[GradientSpec, Input]:
    """The slice that a charge of a wrong gradient is about."""
    for found in islice(vouched_for(accusation.statement), accusation.suspect, None):
        return found
    raise Invalid("the accused statement gives no such root")


class OwedInputs:
    """The inputs that one step accepts, given the hash of the parameters that it starts from."""

    def __init__(self, view: View, state_hash: bytes) -> None:
        self._view, self._state_hash, state = view, state_hash, view.state
        self._unusual = (
            view.dues.members
            if state.training.hands or view.few_train
            else view.dues.unusual | state.training.efforts.keys()
        )
        self._heads: defaultdict[int, dict[PeerId | None, bytes | None]] = defaultdict(dict)
        """By column and member. All the usual members share one, under None."""

    def include(self, inputs: Iterable[Signed], column: int) -> bool:
        """Whether each of these is the input that its signer owes to a column at this step."""
        heads, unusual = self._heads[column], self._unusual
        for given in inputs:
            key = given.signer if given.signer in unusual else None
            if key not in heads:
                heads[key] = self._head(given.signer, column)
            if not ((head := heads[key]) and given.body.startswith(head) and _is_readable(given)):
                return False
            debt = None if key is None else self._view.dues.debt(key, column)
            if debt and read_as(given, Input).root != debt.root:
                return False
        return True

    def _head(self, peer: PeerId, column: int) -> bytes | None:
        """All of an input's encoding that comes before its root."""
        view = self._view
        spec = owed(view, peer, column, self._state_hash)
        blank = spec and spec.statement(view.opened, column, view.grid.columns, NO_ROOT)
        return (
            encode(blank)[: -sum(len(encode(field)) for field in (NO_ROOT, b"", NO_ROOT))] if blank else None
        )


def _is_readable(statement: Signed) -> bool:
    try:
        read(statement)
    except Invalid:
        return False
    return True
