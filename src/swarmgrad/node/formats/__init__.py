"""Frozen readers of the folders that earlier releases wrote. They import nothing from the protocol."""
