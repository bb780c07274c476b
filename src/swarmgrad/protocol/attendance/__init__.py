"""When a peer stops: after leaving, or at the end of the run."""
