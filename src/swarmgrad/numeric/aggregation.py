"""The robust rules by which a column combines its inputs, and how to add one.

Centered clipping runs on packed values, in `clipping`. Any other rule gets them as floats.
"""

import functools
from collections.abc import Callable
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from swarmgrad.errors import UserError
from swarmgrad.numeric.specs import CENTERED_CLIPPING
from swarmgrad.plugins import Plugins

Floats = NDArray[np.float32]
TRIMMED_SHARE = 0.2


@dataclass(frozen=True)
class Rule:
    """From one row of values for each input, their weights and the radius, to their robust mean."""

    combine: Callable[[Floats, Floats, float], Floats]

    def __call__(self, values: Floats, weights: Floats, radius: float) -> Floats:
        result = np.asarray(self.combine(values, weights, radius), np.float32)
        if result.shape != values.shape[1:]:
            raise UserError(f"the run's rule must return {values.shape[1]} floats, not {result.shape}")
        return result


def aggregation_rule(combine: Callable[[Floats, Floats, float], Floats]) -> Rule:
    """Mark a top-level function as a rule that a run file may name."""
    return Rule(combine)


@aggregation_rule
def mean(values: Floats, weights: Floats, radius: float) -> Floats:
    return _weighted_mean(values, weights[:, None])


@aggregation_rule
def trimmed_mean(values: Floats, weights: Floats, radius: float) -> Floats:
    """Of each value's inputs, the lowest and the highest fifth by weight do not count."""
    order = np.argsort(values, axis=0, kind="stable")
    ordered, total = weights[order], weights.sum()
    ends, cut = ordered.cumsum(axis=0), np.float32(TRIMMED_SHARE) * total
    kept = (ends.clip(cut, total - cut) - (ends - ordered).clip(cut, total - cut)).astype(np.float32)
    return _weighted_mean(np.take_along_axis(values, order, 0), kept)


def _weighted_mean(values: Floats, weights: Floats) -> Floats:
    """Row by row, since NumPy's own sums may take another order on another processor."""
    result: Floats = functools.reduce(np.add, values * weights) / functools.reduce(np.add, weights)
    return result


BUILT_IN: dict[str, Rule | None] = {CENTERED_CLIPPING: None, "trimmed-mean": trimmed_mean, "mean": mean}
RULES = Plugins("rule", f"{', '.join(BUILT_IN)} or module:function", (aggregation_rule.__name__,))


@functools.cache
def rule_named(name: str, digest: bytes) -> Rule | None:
    """None stands for centered clipping."""
    if name in BUILT_IN:
        return BUILT_IN[name]
    if not isinstance(rule := RULES.load(name, digest), Rule):
        raise UserError(f"{name} is not a rule: mark it with swarmgrad.numeric.aggregation.aggregation_rule")
    return rule


def prove_rule(name: str) -> bytes:
    """The digest of a rule's code, if it is not built in. A rule that judges could not repeat is refused."""
    if name in BUILT_IN:
        return b""
    rule, random = rule_named(name, digest := RULES.digest(name)), np.random.default_rng(0)
    for count in 1, 2, 9:
        values, weights = random.standard_normal((count, 50), np.float32), np.ones(count, np.float32)
        first, second = (
            (rule(values.copy(), weights.copy(), 5.0) for _ in range(2)) if rule else (values, values)
        )
        if not np.array_equal(first, second):
            raise UserError(f"{name} gives NaN or two results for {count} inputs: use its arguments alone")
    return digest
