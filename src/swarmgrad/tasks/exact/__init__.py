"""Arithmetic whose results have the same bits on every CPU and GPU. docs/exact.md describes it."""

from swarmgrad.tasks.exact.mode import ExactMode, is_exact

__all__ = ["ExactMode", "is_exact"]
