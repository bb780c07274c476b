"""The two kinds of failure that the rest of the package tells apart."""


class UserError(Exception):
    """Something that the person running swarmgrad can fix. The message is one line and says how."""


class Invalid(Exception):
    """Bytes from another peer, or from a damaged ledger, break a rule of the protocol."""
