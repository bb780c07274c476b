"""The one check of signed work, which auditors, judges and `swarmgrad verify` all call."""

from collections.abc import Sequence
from dataclasses import dataclass
from math import sqrt

import numpy as np

from swarmgrad.crypto.hashing import Blob
from swarmgrad.numeric.codec import Floats
from swarmgrad.protocol.rules import evidence, gradients
from swarmgrad.protocol.rules.view import View
from swarmgrad.protocol.types.blocks import Finding
from swarmgrad.protocol.types.statements import Accusation, Charge, Input, read_as

ACCUSER_MARGIN = 3
"""Where machines round differently, an honest peer accuses only on this many times the gap that convicts."""
WOBBLE_MARGIN = 1.5
GAP_FLOOR = 0.003
"""A gradient shorter than this share of the first radius is judged as if it were that long."""


@dataclass(frozen=True)
class Failure:
    """Why a batch has no gradient on this machine."""

    reason: str
    for_memory: bool = False
    """That says nothing about the batch, so no finding may rest on it."""


Expected = bytes | Floats | Failure
"""A checker's own result for one input: its digest if the task is exact, and otherwise its values."""


@dataclass(frozen=True)
class Claim:
    """A signed input, tile or slice, with all that it takes to check it."""

    view: View
    accusation: Accusation
    """The accusation that it would deserve if it were wrong."""
    exhibits: Sequence[Blob] = ()
    expected: Expected | None = None
    """For an input."""
    margin: float = 1
    """Multiplies every tolerance."""
    wobble: Floats | None = None
    """How far each expected value moves when the parameters are nudged, if that has been measured."""


def check(claim: Claim) -> Finding:
    accusation, expected = claim.accusation, claim.expected
    if accusation.charge is not Charge.GRADIENT:
        right = evidence.is_right(claim.view, accusation, claim.exhibits)
    elif expected is None:
        raise ValueError("a gradient can only be checked against a recomputation")
    elif isinstance(expected, Failure):
        return Finding.UNCOMPUTABLE
    elif isinstance(expected, bytes):
        right = expected == read_as(accusation.statement, Input).digest
    else:
        right = _is_close(claim, expected)
    return Finding.INNOCENT if right else Finding.GUILTY


def slice_gap(claim: Claim, values: Floats) -> float:
    """How far an inexact input is from `values`, relative to their whole length."""
    view, signed = claim.view, claim.accusation.statement
    given, key = read_as(signed, Input), gradients.signed(view, signed).rounding_key
    floor = GAP_FLOOR * view.run.calibration.radius / sqrt(given.columns)
    return view.codec(given.columns).gap(given.column, values, claim.exhibits[0].data, key, floor)


def _is_close(claim: Claim, values: Floats) -> bool:
    allowed = claim.view.run.calibration.suspend_gap
    if claim.wobble is not None:
        allowed += WOBBLE_MARGIN * float(np.linalg.norm(claim.wobble) / (np.linalg.norm(values) or 1))
    return slice_gap(claim, values) <= claim.margin * allowed
