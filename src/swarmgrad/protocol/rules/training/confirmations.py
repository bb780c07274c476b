"""Ledger rules by which a step of a run of rounds holds only inputs that their checkers have confirmed."""

from collections.abc import Iterable, Mapping, Sequence

from swarmgrad.crypto.hashing import digest
from swarmgrad.errors import Invalid
from swarmgrad.protocol.rules.parts.debts import RESEND_STEPS
from swarmgrad.protocol.rules.state.state import State, TrueRound
from swarmgrad.protocol.rules.state.view import View
from swarmgrad.protocol.rules.training import gradients
from swarmgrad.protocol.rules.training.gradients import GradientSpec
from swarmgrad.protocol.types import bitmap
from swarmgrad.protocol.types.blocks import DIGEST_BYTES, Confirmed, Entry, Signed, SliceResult, Work, require
from swarmgrad.protocol.types.run import PeerId
from swarmgrad.protocol.types.statements import Input, read_as

Known = Mapping[bytes, TrueRound]
"""Confirmed rounds by name."""


def check(view: View, entry: Confirmed) -> Known:
    """The one round that an entry proves, if it is a round of the step being decided."""
    lineup, signers = view.lineup, set(bitmap.unpack(entry.certificate.signers))
    if lineup is None or entry.trainer not in lineup.trainers:
        raise Invalid("a round of a peer that does not train")
    require(len(entry.root) in (0, DIGEST_BYTES), "a malformed root")
    name = gradients.due(view, entry.trainer, entry.state_hash).name
    if entry not in view.certificates.proven_rounds:
        require(signers <= lineup.checkers, "a round confirmed by a peer that may not")
        require(lineup.confirms(entry.trainer, signers), "a round that too few have confirmed")
        view.certificates.check_bls(signers, view.domain.round(name, entry.root), entry.certificate.signature)
        view.certificates.proven_rounds.add(entry)
    return {name: TrueRound(entry.trainer, view.state.training.step + 1, entry.root)}


def enter(view: View, state: State, entry: Confirmed) -> None:
    proven = check(view, entry)
    require(state.training.rounds.keys().isdisjoint(proven), "a round that is confirmed already")
    state.training.rounds.update(proven)


def contradicts(known: Known, spec: GradientSpec, given: Input) -> bool:
    """Whether a root differs from what the checkers of its round have got."""
    return (true := known.get(spec.name)) is not None and (true.root or gradients.NO_ROOT) != given.root


def lacking(view: View, known: Known, state_hash: bytes) -> set[PeerId]:
    """The step's trainers whose rounds are not confirmed."""
    specs = (gradients.due(view, peer, state_hash) for peer in (view.lineup.trainers if view.lineup else ()))
    return {spec.peer for spec in specs if spec.name not in known}


def summary(view: View, inputs: Iterable[Signed]) -> bytes:
    """A `SliceResult.inputs`. Only a run of rounds needs one."""
    if not view.run.task.has_rounds:
        return b""
    ordered = sorted(inputs, key=lambda signed: signed.signer)
    return digest(b"".join(read_as(signed, Input).root for signed in ordered))


def cover(view: View, known: Known, slices: Sequence[SliceResult], state_hash: bytes) -> bool | None:
    """Whether all inputs are the confirmed ones. None while some of their rounds are unconfirmed."""
    matching = True
    for column, result in enumerate(slices):
        roots = []
        for peer in bitmap.unpack(result.contributors):
            spec = gradients.owed(view, peer, column, state_hash) if peer in view.grid.place else None
            if spec is None or (true := known.get(spec.name)) is None:
                return None
            roots.append(true.root)
        matching &= all(roots) and digest(b"".join(roots)) == result.inputs
    return matching


def allow_step(
    view: View, entries: Iterable[Entry], slices: Sequence[SliceResult], state_hash: bytes
) -> bool | None:
    """`cover` for a block with these entries, which are valid. Always true in a run without rounds."""
    known = dict(view.state.training.rounds)
    for entry in entries:
        known.update(check(view, entry) if isinstance(entry, Confirmed) else {})
    return not view.run.task.has_rounds or cover(view, known, slices, state_hash)


def prune(state: State, work: Work) -> None:
    """Keep the rounds of which a slice may yet be sent, or an input be accused."""
    spent = (found for found in state.training.rounds.values() if found.step == state.training.step)
    whole = {found for found in spent if work.share_of(found.trainer) == 1}
    state.training.rounds = {
        name: found
        for name, found in state.training.rounds.items()
        if state.training.step - found.step < RESEND_STEPS and found not in whole
    }
