"""Gives the arithmetic of a step the threads and the device that a volunteer offers."""

from functools import cache
from importlib.util import find_spec

from swarmgrad.node.settings import Settings
from swarmgrad.numeric import muon
from swarmgrad.numeric.threads import use_threads
from swarmgrad.protocol.types.run import Run


def use_hardware(run: Run, settings: Settings) -> None:
    """For the whole process."""
    use_threads(settings.threads)
    if settings.device != "cpu" and run.optimizer.name == "muon" and find_spec("torch"):
        muon.mover = lambda move, out: _mover_on(settings.device)(move, out)


@cache
def _mover_on(device: str) -> muon.Mover:
    """PyTorch is imported no sooner than the task does it, since that may first set its variables."""
    from swarmgrad.tasks.pytorch.device_muon import DeviceMover

    return DeviceMover(device)
