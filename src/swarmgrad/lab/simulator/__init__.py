"""A whole swarm in one process, on a seeded clock, network and disk."""

from swarmgrad.lab.simulator.hosts import Host, Profile
from swarmgrad.lab.simulator.simulation import Simulation
from swarmgrad.protocol.types.run import Rules

__all__ = ["Host", "Profile", "Rules", "Simulation"]
