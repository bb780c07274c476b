"""Agreement on blocks. It knows no gradient, and imports nothing from `training`."""
