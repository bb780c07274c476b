"""The safety rules, as pure functions: which blocks are valid, and what follows from them."""
