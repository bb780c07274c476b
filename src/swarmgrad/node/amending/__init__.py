"""Changing a run that is going on: drafting an amendment, and what a peer's owner says to one."""
