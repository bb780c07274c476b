"""Which gradient is meant. Whoever computes, audits, judges or verifies one starts from the same record."""

from dataclasses import dataclass

from swarmgrad.protocol.rules.view import View
from swarmgrad.protocol.types.blocks import Signed
from swarmgrad.protocol.types.run import PeerId
from swarmgrad.protocol.types.statements import Input, read_as


@dataclass(frozen=True)
class GradientSpec:
    """Everything that decides the bytes of one peer's inputs at one step, besides the number of columns."""

    peer: PeerId
    step: int
    state_hash: bytes
    """Of the parameters from before `step`."""
    effort: int
    """How many eighths of the batch it covers."""
    batch_seed: bytes
    """Draws the batch, and whatever else is random in the task."""
    rounding_key: bytes
    """Draws the noise with which the gradient is rounded for the wire."""

    def statement(self, height: int, column: int, columns: int, digest: bytes) -> Input:
        """What its peer signs for the slice with this digest. `signed` reads the spec back from it."""
        return Input(height, self.step, column, columns, self.effort, self.state_hash, digest)


def due(view: View, peer: PeerId, state_hash: bytes, effort: int | None = None) -> GradientSpec:
    """The gradient that a peer owes to the step being decided, by default at the ledger's effort."""
    return _spec(view, peer, view.state.step + 1, state_hash, effort or view.effort(peer))


def signed(view: View, statement: Signed) -> GradientSpec:
    """The gradient of which a signed `Input` claims to be a slice. `view` may be of a later height."""
    given = read_as(statement, Input)
    return _spec(view, statement.signer, given.step, given.state_hash, given.effort)


def _spec(view: View, peer: PeerId, step: int, state_hash: bytes, effort: int) -> GradientSpec:
    seed = view.run.batch_seed(step, peer)
    return GradientSpec(peer, step, state_hash, effort, batch_seed=seed, rounding_key=seed)
