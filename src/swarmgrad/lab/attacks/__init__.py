"""Hostile peers for the simulator and for `swarmgrad local`. See docs/attacks.md."""

import importlib
from collections.abc import Sequence
from typing import Any

import msgspec

from swarmgrad.errors import UserError
from swarmgrad.lab.attacks.base import Attack, Scene, statement_in
from swarmgrad.lab.attacks.catalogue import BUILT_IN, HEIRS
from swarmgrad.lab.attacks.gradients import drift_direction
from swarmgrad.lab.attacks.harness import parts_of
from swarmgrad.node.shell import Parts
from swarmgrad.protocol.types.run import PeerId

__all__ = [
    "BUILT_IN",
    "HEIRS",
    "Attack",
    "Scene",
    "check_attack",
    "drift_direction",
    "parts_for",
    "statement_in",
]


def _find(name: str) -> type[Attack]:
    if built_in := BUILT_IN.get(HEIRS.get(name, name)):
        return built_in
    module, _, attribute = name.partition(":")
    if not all(part.isidentifier() for part in (*module.split("."), attribute)):
        raise UserError(f"there is no attack {name!r}: use module:Class or one of {', '.join(BUILT_IN)}")
    try:
        found = getattr(importlib.import_module(module), attribute, None)
    except ModuleNotFoundError as error:
        raise UserError(f"cannot import {name} ({error}): install it, or add it to PYTHONPATH") from error
    if not (isinstance(found, type) and issubclass(found, Attack)):
        raise UserError(f"{name} is not an attack: make it a subclass of swarmgrad.lab.attacks.Attack")
    return found


def _make(name: str, settings: dict[str, Any]) -> Attack:
    kind = _find(name)
    try:
        return msgspec.convert(settings, kind)
    except msgspec.ValidationError as error:
        known = ", ".join(kind.__struct_fields__) or "none"
        raise UserError(f"fix the settings of the attack {name}: {error} (its settings: {known})") from error


def check_attack(name: str, settings: dict[str, Any]) -> None:
    """Raise UserError unless `name` is an attack that takes these settings."""
    _make(name, settings)


def parts_for(name: str, *, first_step: int, settings: dict[str, Any], allies: Sequence[int]) -> Parts:
    """The parts of a peer that is honest before `first_step`. `allies` are all the hostile peers."""
    check_attack(name, settings)
    return parts_of(lambda: _make(name, settings), first_step, frozenset(map(PeerId, allies)))
