"""Reading a peer's folder without running the peer."""
