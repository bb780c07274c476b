"""The rules of the swarm. Nothing here does I/O or reads a clock."""
