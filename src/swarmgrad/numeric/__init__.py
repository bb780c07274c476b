"""Arithmetic that gives the same bytes on every machine."""
