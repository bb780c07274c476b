"""Why a link closed, or never came up."""

import os
import socket
from enum import Enum

from swarmgrad.errors import Invalid


class Cause(Enum):
    """Code goes by the member, and people read its value."""

    MALFORMED_ADDRESS = "the address is not of the form host:port"
    UNKNOWN_NAME = "the host name is unknown"
    OUTSIDE_NETWORK = "the address is outside this run's network"
    OWN_ROUTER = "the address is this machine's own router"
    NO_ANSWER = "nothing answers: the machine may be off or behind a firewall"
    SOCKET = "the connection failed"
    NO_GREETING = "the peer hung up without a greeting: it may belong to another run"
    WRONG_VERSION = "wrong version"
    BROKEN_RULE = "the peer broke a rule"
    SILENT = "the peer does not answer"
    LOST = "the connection was lost"
    LOCAL = "this end closed the link"
    CLOSED = "the peer closed the link"
    LEAVING = "the peer is shutting down"
    DUPLICATE = "the peer is already linked to us"
    REFUSED = "the peer refuses us for now"
    CROWDED = "the peer has no room for us now"
    UNWANTED = "neither side needs the link"
    REPLACED = "another process with the same key has taken the link"


class LinkError(Invalid):
    def __init__(self, cause: Cause, detail: str = "") -> None:
        super().__init__(f"{cause.value}: {detail}" if detail else cause.value)
        self.cause = cause


def from_socket(error: OSError | UnicodeError) -> LinkError:
    if isinstance(error, socket.gaierror | UnicodeError):
        return LinkError(Cause.UNKNOWN_NAME)
    if isinstance(error, TimeoutError):
        return LinkError(Cause.NO_ANSWER)
    return LinkError(Cause.SOCKET, os.strerror(error.errno).lower() if error.errno else "")
