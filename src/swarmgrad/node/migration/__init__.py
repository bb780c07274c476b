"""Bringing the folders of earlier releases forward. The running protocol knows nothing of their formats."""
