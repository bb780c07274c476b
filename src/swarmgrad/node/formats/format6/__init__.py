"""Format 6, at revisions 1 and 2, as commits 00a47b9d and 8c65cc67 wrote it."""
