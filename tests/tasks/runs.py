from msgspec.structs import replace

from swarmgrad.lab.simulator.machine import run_of
from swarmgrad.protocol.types.run import Member


def founded(charter):
    """The run of this charter, without the tests and measurements of a founding."""
    founder = Member(bytes(32), bytes(96), bytes(48), "")
    run = run_of(1, charter.seed, charter.steps, charter.precision, charter.rules, [founder])
    return replace(run, task=charter.task, optimizer=charter.optimizer)
