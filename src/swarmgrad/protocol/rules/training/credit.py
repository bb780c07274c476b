"""What each member has contributed over the whole run. It is in the state, since old blocks are pruned."""

from collections import Counter
from collections.abc import Mapping

import numpy as np
from numpy.typing import NDArray

from swarmgrad.protocol.rules.state.state import State
from swarmgrad.protocol.rules.state.view import View
from swarmgrad.protocol.rules.training import gradients
from swarmgrad.protocol.types import bitmap
from swarmgrad.protocol.types.blocks import Checks, Work, require
from swarmgrad.protocol.types.run import FULL_EFFORT, PeerId

_STORED = np.dtype("<f8")


def batches(credit: bytes, members: int) -> NDArray[np.float64]:
    """By member, the whole batches that it has trained on, or checked, for committed steps."""
    return np.frombuffer(credit.ljust(members * _STORED.itemsize, b"\0"), _STORED)


def inherited(credit: bytes, members: int) -> bytes:
    """Whoever founds a successor may have written anything."""
    given = batches(credit[: members * _STORED.itemsize], members)
    return np.where((given >= 0) & (given < 2.0**53), given, 0).astype(_STORED).tobytes() if credit else b""


def scaled(credit: bytes, factor: float) -> bytes:
    return _stored(np.frombuffer(credit, _STORED) * factor)


def _stored(values: NDArray[np.float64]) -> bytes:
    return np.asarray(values, _STORED).tobytes()


def pack_checks(eighths: Mapping[PeerId, int]) -> Checks:
    return Checks(bitmap.pack(eighths), tuple(eighths[checker] for checker in sorted(eighths)))


def unpack_checks(checks: Checks) -> dict[PeerId, int]:
    checkers = bitmap.unpack(checks.checkers)
    require(len(checkers) == len(checks.eighths) and checks.checkers[-1:] != b"\0", "malformed checks")
    return dict(zip(checkers, checks.eighths, strict=True))


def _trained(view: View, work: Work, members: int) -> NDArray[np.int64]:
    """In eighths of a batch, summed over the slices. A debt has the size that it had when it was computed."""
    training, dues = view.state.training, view.dues
    parts = np.zeros(members, np.int64)
    for names, count in Counter(result.contributors for result in work.slices).items():
        used = np.unpackbits(np.frombuffer(names + b"\0", np.uint8), count=members, bitorder="little")
        parts += used.astype(np.int64) * count
    earned = parts * FULL_EFFORT
    for peer in dues.unusual.union(training.efforts, view.authors if view.few_train else ()):
        if parts[peer]:
            columns = training.lanes[0].debts.get(peer) and range(len(work.slices))
            debts = [
                spec.eighths
                for column in columns or ()
                if dues.debt(peer, column)
                and bitmap.contains(work.slices[column].contributors, peer)
                and (spec := gradients.owed(view, peer, column, b""))
            ]
            earned[peer] = sum(debts) + (parts[peer] - len(debts)) * gradients.due(view, peer, b"").eighths
    return earned


def earn(view: View, state: State, work: Work) -> None:
    """The step's certificate proves its checks, since each committee has read its own (`step/proofs`)."""
    require(len(work.checks) <= len(view.grid.committees), "checks that no committee has read")
    training, members = state.training, len(state.membership.members)
    checked = Counter[PeerId]()
    for eighths in map(unpack_checks, work.checks):
        require(eighths.keys() <= view.grid.voters, "a check by a member without a vote")
        checked.update(eighths)
    # Sums of whole numbers, and single operations on floats, give the same bits on every machine.
    length, trained = view.run.task.local_steps, _trained(view, work, members)
    training.credit = _stored(
        batches(training.credit, members) + trained * length / (FULL_EFFORT * len(work.slices))
    )
    add_checks(view, state, checked)


def add_checks(view: View, state: State, eighths: Mapping[PeerId, int]) -> None:
    checked = batches(state.training.checked, len(state.membership.members)).copy()
    earned = np.fromiter(eighths.values(), np.int64) * view.run.task.local_steps
    checked[list(eighths)] += earned / FULL_EFFORT
    state.training.checked = _stored(checked)


def forfeit_checks(state: State, peer: PeerId) -> None:
    """A copied result is found out only after the step that counted it, and may not be the first."""
    checked = batches(state.training.checked, len(state.membership.members)).copy()
    checked[peer] = 0
    state.training.checked = _stored(checked)
