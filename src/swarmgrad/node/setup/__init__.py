"""Founding a run and joining one."""
