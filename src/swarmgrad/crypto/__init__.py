"""Keys, signatures, hashes and draws."""
