"""Continuing a run as a new one, which starts from its model, its members and its bans."""
