"""Abuse of the links: saying too little, too late or too much."""

from collections.abc import Iterable
from typing import ClassVar

from swarmgrad.lab.attacks.base import Attack
from swarmgrad.protocol.effects import Send


class Silent(Attack):
    """Keeps its links open and sends nothing."""

    punishable: ClassVar[bool] = False

    def sends(self, send: Send) -> Iterable[Send]:
        return []
