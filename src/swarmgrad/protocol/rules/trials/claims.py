"""The one check of signed work, which checkers, judges and `swarmgrad verify` all call."""

from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np

from swarmgrad.crypto.hashing import Blob
from swarmgrad.numeric.codec import Floats
from swarmgrad.protocol.rules.state.view import View
from swarmgrad.protocol.rules.training import gradients
from swarmgrad.protocol.rules.training.roots import Answer
from swarmgrad.protocol.rules.trials import evidence
from swarmgrad.protocol.types.blocks import Finding, Signed
from swarmgrad.protocol.types.statements import Accusation, Charge, Checked, read

ACCUSER_MARGIN = 2
"""Where machines round differently, an honest peer accuses only on this many times the gap that convicts."""
WOBBLE_MARGIN, ACCUSER_WOBBLE_MARGIN = 1.2, 1.4
"""Wider ones would let a backdoor in."""
NOISE_SHARE = 1e-3
"""Terms can cancel, so a value that is not 0 counts as at least this share of its slice's typical one."""
NEIGHBOURS = 64


@dataclass(frozen=True)
class Failure:
    """Why a batch has no gradient on this machine."""

    reason: str
    by_machine: bool = False
    """Its memory or device failed. That says nothing about the batch, so no finding may rest on it."""
    refused: bool = False
    """Plain PyTorch would have trained on it, but others could not have repeated that."""


Expected = Answer | Floats | Failure
"""A checker's own result for one input: an `Answer` if the task is exact, and otherwise its values."""


@dataclass(frozen=True)
class Claim:
    """A signed input, tile or slice, with all that it takes to check it."""

    view: View
    accusation: Accusation
    """The accusation that it would deserve if it were wrong."""
    exhibits: Sequence[Blob] = ()
    expected: Expected | None = None
    """For an input."""
    accusing: bool = False
    """Allow more than a juror would."""
    wobble: Floats | None = None
    """How far each expected value moves when the parameters are nudged, if that has been measured."""
    grain: Floats | None = None
    """What each value is allowed besides, for last digits that no nudge tips."""


def check(claim: Claim) -> Finding:
    accusation, expected = claim.accusation, claim.expected
    if accusation.charge is not Charge.GRADIENT:
        right = evidence.is_right(claim.view, accusation, claim.exhibits)
    elif expected is None:
        raise ValueError("a gradient can only be checked against a recomputation")
    elif isinstance(expected, Failure):
        return Finding.UNCOMPUTABLE
    elif isinstance(expected, Answer):
        echo = is_echo(accusation.statement, accusation.suspect, expected)
        right = expected.root == gradients.disputed(accusation)[1].root and not echo
    else:
        right = _is_close(claim, expected)
    return Finding.INNOCENT if right else Finding.GUILTY


def is_echo(report: Signed, place: int, true: Answer) -> bool:
    """Whether a checker has signed a result without its own tag."""
    told = read(report)
    result = told.results[place] if isinstance(told, Checked) else None
    return result is not None and result.author != report.signer and result.tag != true.tag(report.signer)


def _is_close(claim: Claim, values: Floats) -> bool:
    view, (spec, given) = claim.view, gradients.disputed(claim.accusation)
    key = spec.rounding_key
    allowed = slack(values, view.run.calibration.suspend_gap, claim.wobble, accusing=claim.accusing)
    if claim.grain is not None:
        allowed += claim.grain * np.float32(ACCUSER_MARGIN if claim.accusing else 1)
    return view.codec(given.columns).fits(given.column, values, allowed, claim.exhibits[0].data, key)


def slack(
    values: Floats, tolerance: float, wobble: Floats | None = None, *, accusing: bool = False
) -> Floats:
    """How far another machine's values may be from these.

    Each is held to its own size, and a zero to zero: AdamW makes a full step of any bias in a small one.
    """
    sizes = np.abs(values)
    np.maximum(sizes, np.float32(NOISE_SHARE) * sizes.mean(), out=sizes, where=sizes > 0)
    allowed: Floats = np.float32(tolerance * ACCUSER_MARGIN if accusing else tolerance) * sizes
    if wobble is not None:
        # Two kinks can cancel in one value, but not in all of its neighbours.
        sums = np.add.reduceat(wobble, np.arange(0, len(wobble), NEIGHBOURS))
        around = np.repeat(sums / NEIGHBOURS, NEIGHBOURS)[: len(wobble)]
        margin = ACCUSER_WOBBLE_MARGIN if accusing else WOBBLE_MARGIN
        allowed += np.float32(margin) * np.where(wobble > 0, np.maximum(wobble, around), 0)
    return allowed
