"""Lays a run file's `[optimizer]` over a task's own settings, so that each key takes effect or is refused."""

from collections.abc import Iterable, Iterator, Mapping
from typing import Any

from msgspec.structs import replace

from swarmgrad.errors import UserError
from swarmgrad.numeric.specs import Group, OptimizerSpec, Points

PLAIN_MOMENTS = {"momentum": OptimizerSpec().momentum, "beta2": OptimizerSpec().beta2}
"""Only Muon's rounds have other defaults, and earlier releases gave them these too."""
_FALL = "decay_steps", "final_rate_share", "cooldown_steps"
_SHAPE = "warmup_steps", *_FALL


def overridden(
    usual: OptimizerSpec, own: OptimizerSpec, keys: Iterable[str], place: str = "optimizer"
) -> OptimizerSpec:
    """`usual`, with the values that `own` has for `keys`. An error calls their table `place`."""
    given = {key: getattr(own, key) for key in keys}
    if usual.name == "muon" and given.get("name", "muon") != "muon":
        usual = replace(usual, **PLAIN_MOMENTS)
    spec = replace(usual, **given)
    if "momentum" in given and "momentum_schedule" not in given:
        spec = replace(spec, momentum_schedule=())
    level = all(map(_is_level, [usual.schedule, *(group.schedule for group in usual.groups)]))
    reshaped = level and "schedule" not in given and not given.keys().isdisjoint(_SHAPE)
    if reshaped:  # A script without a scheduler, which stays level unless the file says more.
        falls = not given.keys().isdisjoint(_FALL)
        spec = replace(spec, schedule="linear", decay_steps=spec.decay_steps * falls)
    if "groups" not in given:
        spec = _for_all_groups(spec, usual, given, one_schedule=reshaped or "schedule" in given)
    for idle, reason in _idle(spec):
        if key := next((key for key in idle if key in given), None):
            raise UserError(f"{place}.{key} would have no effect {reason}")
    if given.get("decay_vectors") is False and "groups" not in given and any(map(_decays, spec.groups)):
        raise UserError(
            f"{place}.decay_vectors would miss the script's groups: set their decay in the script"
        )
    return spec


def without_foreign_decay(
    usual: OptimizerSpec, name: object, earlier: OptimizerSpec | None, *, script: bool, place: str
) -> OptimizerSpec:
    """For a file that names no weight decay. Adam and SGD would add AdamW's to the gradient, and drown that.

    A run that has had such a decay from its start keeps it.
    """
    is_foreign = name in ("adam", "sgd") and usual.name in ("adamw", "muon") and _all_decays(usual)
    if not is_foreign or (earlier and _all_decays(earlier) >= _all_decays(usual)):
        return usual
    if script:
        raise UserError(
            f"{place}: {name} would read the script's weight decay otherwise: give `weight_decay`"
        )
    return replace(usual, weight_decay=0.0)


def _all_decays(spec: OptimizerSpec) -> set[float]:
    return {spec.weight_decay, *(group.weight_decay or 0.0 for group in spec.groups)} - {0.0}


def _for_all_groups(
    spec: OptimizerSpec, usual: OptimizerSpec, given: Mapping[str, Any], *, one_schedule: bool
) -> OptimizerSpec:
    """A script's groups keep their shares of the highest rate and of the highest decay."""
    most = max([usual.weight_decay, *(group.weight_decay or 0 for group in usual.groups)])

    def decay(own: float) -> float:
        return own if "weight_decay" not in given else spec.weight_decay * (own / most if most else 1)

    def follow(group: Group) -> Group:
        rate, own = group.learning_rate, None if group.weight_decay is None else decay(group.weight_decay)
        return replace(
            group,
            learning_rate=rate and rate * (spec.learning_rate / usual.learning_rate),
            weight_decay=None if own and own == decay(usual.weight_decay) else own,
            schedule=() if one_schedule else group.schedule,
        )

    return replace(spec, weight_decay=decay(usual.weight_decay), groups=tuple(map(follow, usual.groups)))


def _decays(group: Group) -> bool:
    return bool(group.weight_decay)


def _is_level(schedule: str | Points) -> bool:
    return not isinstance(schedule, str) and all(share == 1 for _, share in schedule)


def _idle(spec: OptimizerSpec) -> Iterator[tuple[tuple[str, ...], str]]:
    """The keys that these settings never read, with the reason."""
    other = f"with {spec.name}: remove it, or give another `name`"
    yield ("beta2", "epsilon") if spec.name == "sgd" else ("nesterov", "short_momentum"), other
    if spec.name != "muon":
        yield ("muon_gain",), other
    if not isinstance(spec.schedule, str):
        yield _SHAPE, 'on a schedule of points, as a script\'s is: remove it, or give schedule = "cosine"'
    if spec.schedule != "wsd":
        yield ("cooldown_steps",), 'without schedule = "wsd": remove it, or give that'
    if not spec.decay_steps:
        yield ("final_rate_share", "cooldown_steps"), "on a rate that never falls: give `decay_steps`"
    if spec.momentum_schedule:
        yield ("momentum",), "beside `momentum_schedule`: remove one of them"
