"""Where a lab run's peers live: which are on this machine, and their keys and addresses."""

import random
import secrets
import socket
from collections.abc import Sequence
from contextlib import ExitStack, suppress
from typing import Protocol

from swarmgrad.crypto.hashing import derive
from swarmgrad.errors import UserError
from swarmgrad.lab.internet import House

LOOPBACK_PORTS = range(16384, 32768)
"""Below the ports that most systems give to outgoing connections."""
SPREAD_PORTS = range(10000, 16384)


class Site(Protocol):
    listen_host: str
    holds_all: bool
    linger_seconds: float
    """How long finished peers stay, for the sake of peers that this launcher cannot see."""

    def holds(self, number: int) -> bool: ...

    def key_seed(self, seed: int, number: int) -> bytes: ...

    def address(self, number: int, before: str = "") -> str: ...

    def namespace(self, number: int) -> str:
        """The network namespace in which a peer has a real line, or none if its line is to be emulated."""
        return ""

    def close(self) -> None:
        return


class Loopback(Site):
    """Every peer on this machine."""

    listen_host = "127.0.0.1"
    holds_all = True
    linger_seconds = 0.0

    def __init__(self) -> None:
        self._ports: dict[int, int] = {}
        self._claims = ExitStack()
        self._candidates = iter(random.SystemRandom().sample(LOOPBACK_PORTS, len(LOOPBACK_PORTS)))

    def holds(self, number: int) -> bool:
        return True

    def key_seed(self, seed: int, number: int) -> bytes:
        return secrets.token_bytes(32)

    def address(self, number: int, before: str = "") -> str:
        """The address from `before` if its port is free."""
        if number not in self._ports and not (before and self._claim(number, int(before.split(":")[-1]))):
            while not self._claim(number, port := next(self._candidates, 0)):
                if not port:
                    raise UserError("this machine has too few free ports: use fewer peers")
        return f"{self.listen_host}:{self._ports[number]}"

    def _claim(self, number: int, port: int) -> bool:
        """The UDP port keeps other launchers off the TCP port, even while its peer is down.

        The TCP port stays bound too: its peer can still take it, and an outgoing link cannot.
        """
        if not port:
            return False
        with ExitStack() as held, suppress(OSError):
            held.enter_context(socket.socket(type=socket.SOCK_DGRAM)).bind((self.listen_host, port))
            reserved = held.enter_context(socket.socket())
            reserved.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            reserved.bind((self.listen_host, port))
            self._claims.push(held.pop_all())
            self._ports[number] = port
        return number in self._ports

    def close(self) -> None:
        self._claims.close()


class Houses(Site):
    """Every peer on this machine, each in a house of `lab.internet`."""

    listen_host = "0.0.0.0"
    holds_all = True
    linger_seconds = 0.0

    def __init__(self, houses: Sequence[House]) -> None:
        self._houses = houses

    def holds(self, number: int) -> bool:
        return True

    def key_seed(self, seed: int, number: int) -> bytes:
        return derive("lab key", seed, number)

    def address(self, number: int, before: str = "") -> str:
        return f"{self._houses[number].address}:{SPREAD_PORTS[0]}"

    def namespace(self, number: int) -> str:
        return self._houses[number].machine


class Spread(Site):
    """One of several machines that derive the same run. Anyone can compute its keys: for labs only."""

    listen_host = "0.0.0.0"
    holds_all = False

    def __init__(self, hosts: Sequence[str], index: int, first_port: int, linger_seconds: float) -> None:
        self._hosts, self._index, self._first_port = hosts, index, first_port
        self.linger_seconds = linger_seconds

    def holds(self, number: int) -> bool:
        return number % len(self._hosts) == self._index

    def key_seed(self, seed: int, number: int) -> bytes:
        return derive("lab key", seed, number)

    def address(self, number: int, before: str = "") -> str:
        if (port := self._first_port + number) not in SPREAD_PORTS:
            raise UserError(f"peer {number} would need port {port}: keep to 10000 to 16383")
        return f"{self._hosts[number % len(self._hosts)]}:{port}"
