"""The work of one training step: gradients, tiles, slices and checks."""
