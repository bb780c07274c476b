"""The one check of signed work, which checkers, judges and `swarmgrad verify` all call."""

from collections.abc import Sequence
from dataclasses import dataclass
from typing import NamedTuple

from swarmgrad.crypto.hashing import Blob
from swarmgrad.protocol.rules.state.view import View
from swarmgrad.protocol.rules.training import gradients
from swarmgrad.protocol.rules.training.roots import Answer
from swarmgrad.protocol.rules.trials import evidence
from swarmgrad.protocol.types.blocks import Finding, Signed
from swarmgrad.protocol.types.statements import Accusation, Charge, Checked, Input, read


@dataclass(frozen=True)
class Failure:
    """Why a batch has no gradient on this machine."""

    reason: str
    by_machine: bool = False
    """Its memory or device failed. That says nothing about the batch, so no finding may rest on it."""
    refused: bool = False
    """Plain PyTorch would have trained on it, but others could not have repeated that."""


class Held(NamedTuple):
    """An author's word, and its input to a column, which need not be the word's own."""

    word: Signed
    blob: Blob
    column: int
    path: bytes = b""


class Shown(NamedTuple):
    """An author's word, and what an accuser says is a labelled input under it."""

    given: Input
    blob: Blob


Expected = Answer | Failure
"""A checker's own result for a gradient."""


@dataclass(frozen=True)
class Claim:
    """A signed input, tile or slice, with all that it takes to check it."""

    view: View
    accusation: Accusation
    """The accusation that it would deserve if it were wrong."""
    exhibits: Sequence[Blob] = ()
    expected: Expected | None = None
    """For an input."""

    @property
    def shown(self) -> Shown | None:
        given = evidence.shown_input(self.view, self.accusation) if self.exhibits else None
        return Shown(given, self.exhibits[0]) if given else None


def check(claim: Claim) -> Finding:
    accusation, expected = claim.accusation, claim.expected
    if accusation.charge is not Charge.GRADIENT:
        right = evidence.is_right(claim.view, accusation, claim.exhibits)
    elif expected is None:
        raise ValueError("a gradient can only be checked against a recomputation")
    elif isinstance(expected, Failure):
        return Finding.UNCOMPUTABLE
    else:
        echo = is_echo(accusation.statement, accusation.suspect, expected)
        excused = expected.unsure_root and expected.gap <= 1
        true = excused or expected.root == gradients.disputed(accusation)[1].root
        right = true and (expected.unsure_secret or not echo)
    return Finding.INNOCENT if right else Finding.GUILTY


def is_echo(report: Signed, place: int, true: Answer) -> bool:
    """Whether a checker has signed a result without its own tag."""
    told = read(report)
    result = told.results[place] if isinstance(told, Checked) else None
    return result is not None and result.author != report.signer and result.tag != true.tag(report.signer)
