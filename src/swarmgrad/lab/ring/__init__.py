"""Peers of format 7 in the simulator, which is all that starts them so far."""
