"""Finds a loop that changes a gradient or a part's mode only in some steps, which a short test may not reach.

Sound loops do both in every step, or switch modes only while they evaluate.
"""

import ast
from collections.abc import Iterator, Sequence
from typing import NamedTuple

from torch import nn

from swarmgrad.tasks.founding.loop_conditions import Assignments

GRADIENT = "do that in `loss` with a hook or detach(), and count steps there in a float32 buffer of the model"
MODE = "call train() again before the next batch, or set the mode in `loss` by a float32 buffer of the model"

Branch = tuple[ast.expr, bool]
"""A test, and its outcome."""


class Deed(NamedTuple):
    """A line of the script."""

    words: str
    branches: tuple[Branch, ...]
    loops: tuple[ast.stmt, ...]
    """Those that it is in, the outermost first."""


class _Switch(NamedTuple):
    deed: Deed
    receivers: Sequence[nn.Module]
    trains: bool


class LateDeeds:
    """It is told of the script's deeds in the order in which they run."""

    def __init__(self, model: nn.Module, assignments: Assignments) -> None:
        self._model, self._assignments = model, assignments
        self._gradient_changes: list[Deed] = []
        self._switches: list[_Switch] = []
        self._step: Deed | None = None
        self._switches_before_step = 0

    def step(self, deed: Deed) -> None:
        if self._step is None:
            self._step, self._switches_before_step = deed, len(self._switches)

    def change_gradient(self, deed: Deed) -> None:
        self._gradient_changes.append(deed)

    def switch(self, deed: Deed, receivers: Sequence[nn.Module], *, trains: bool) -> None:
        self._switches.append(_Switch(deed, receivers, trains))

    def objections(self) -> Iterator[str]:
        for deed in self._gradient_changes:
            if late := self._late(deed):
                yield f"{deed.words}, depending on `{min(late)[0]}`: {GRADIENT}"
        for switch in self._switches:
            if (late := self._late(switch.deed)) and self._outlasts_evaluation(switch, late):
                yield f"{switch.deed.words}, depending on `{min(late)[0]}`, and trains on so: {MODE}"

    def _late(self, deed: Deed) -> set[tuple[str, bool]]:
        """Its conditions that a count or a result decides, and without which the optimizer steps too."""
        if not (self._step and deed.loops and deed.loops[:1] == self._step.loops[:1]):
            return set()
        own = (branch for branch in deed.branches if branch not in self._step.branches)
        return {(ast.unparse(test), taken) for test, taken in own if self._assignments.may_turn(test)}

    def _outlasts_evaluation(self, switch: _Switch, late: set[tuple[str, bool]]) -> bool:
        """Follows the modes from one step to the next, with and without the lines under these conditions."""
        assert self._step
        loop = [x for x in switch.deed.loops if x in self._step.loops][-1]
        before, after = (
            self._switches[: self._switches_before_step],
            self._switches[self._switches_before_step :],
        )
        around = [each for each in (*after, *before) if loop in each.deed.loops]
        first = [each for each in before if not self._late(each.deed)]
        usual, switched = (
            self._modes([*first, *(each for each in around if self._late(each.deed) <= taken)])
            for taken in (set(), late)
        )
        # The model's own `train`, or the loss, may put a part back to rest.
        if switch.trains and any(receiver is self._model for receiver in switch.receivers):
            return False
        parts = (part for receiver in switch.receivers for part in receiver.modules())
        return any(usual.get(x) != switched.get(x) == switch.trains and _has_modes(x) for x in parts)

    def _modes(self, switches: Sequence[_Switch]) -> dict[nn.Module, bool]:
        modes = {part: part.training for part in self._model.modules()}
        for switch in switches:
            parts = (part for receiver in switch.receivers for part in receiver.modules() if part in modes)
            modes |= dict.fromkeys(parts, switch.trains)
        return modes


def _has_modes(part: nn.Module) -> bool:
    never_drops = 0 in (x for x in map(vars(part).get, ("p", "dropout")) if isinstance(x, int | float))
    return _reads_mode(type(part)) and not (never_drops and type(part).__module__.startswith("torch."))


def _reads_mode(kind: type) -> bool:
    members = (x for base in kind.__mro__ if base is not nn.Module for x in vars(base).values())
    return any("training" in getattr(getattr(x, "__code__", None), "co_names", ()) for x in members)
