"""Saving blocks and aggregates, catching up, and recovering after a restart."""
