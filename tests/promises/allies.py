"""Attackers that only the trials need."""

from typing import ClassVar

from swarmgrad.lab.attacks.base import Unprovable
from swarmgrad.lab.attacks.gradients import SignFlip


class Bystander(Unprovable):
    """Does as an honest peer does. The checker still trusts nothing that it says."""


class Giant(SignFlip):
    """Sends enormous gradients, and never signs during a notice."""

    punishable: ClassVar[bool] = False
    scale: float = 1e6
