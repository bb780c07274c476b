"""Checks a swarm against its promises from the outside. See tests/promises/README.md."""
