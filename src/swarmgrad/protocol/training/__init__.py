"""One peer's part in the tries at a step. It knows no round, and imports nothing from `consensus`."""
