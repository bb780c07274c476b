"""Local swarms, the simulator, faults and attackers."""
