"""Checks a swarm against its promises from the outside. See docs/promises.md."""
