"""Which blocks are valid, and what follows from each. Nothing here reads a clock, a disk or a gradient."""
