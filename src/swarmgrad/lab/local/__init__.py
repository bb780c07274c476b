"""A swarm of real processes, as `swarmgrad local` runs it."""
