"""Attackers that only the trials need."""

from typing import ClassVar

from swarmgrad.crypto.hashing import Blob
from swarmgrad.lab.attacks.base import Unprovable
from swarmgrad.lab.attacks.gradients import SignFlip
from swarmgrad.protocol.training.jobs import ComputeSlice


class Bystander(Unprovable):
    """Does as an honest peer does. The checker still trusts nothing that it says."""


class Giant(SignFlip):
    """Sends enormous gradients, and never signs during a notice."""

    punishable: ClassVar[bool] = False
    scale: float = 1e6


class GiantSlices(Unprovable):
    """Makes the slice of its own column as long as the packed format allows."""

    def result(self, job, result):
        is_slice = isinstance(job, ComputeSlice) and isinstance(result, Blob)
        return Blob.of((b"\xff\xff\x88\xff" * result.size)[: result.size]) if is_slice else result
