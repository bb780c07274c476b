"""Reads folders of run format 4."""
