"""Asking the router, over UPnP, to forward a port to this machine. Only a volunteer's own wish starts this.

The router's word is not trusted: the address is announced only once another peer has dialled it.
"""

import socket
import threading
from contextlib import suppress
from random import SystemRandom
from typing import Any

import miniupnpc

from swarmgrad.errors import UserError
from swarmgrad.node.net.addresses import network_of

USUAL_PORT, OTHER_PORTS, TRIES = 7433, range(20000, 30000), 4
DISCOVERY_MS = 1000
LEASE_S = 3600
"""The router closes the port by itself this long after a crash."""
RENEWAL_S = 60
"""A router that restarts forgets the port, and may come back with other addresses."""

_NO_ROUTER = "no router with a public address answers to UPnP"
_ONLY_PERMANENT = "OnlyPermanentLeasesSupported"


class Forwarding:
    """Keeps asking for an open port, until `close`.

    The library reports every failure as a bare `Exception`.
    """

    def __init__(self, last_port: int | None = None) -> None:
        self._lease_s, self._closed, self._lock = LEASE_S, threading.Event(), threading.Lock()
        self._router: Any = None
        self.port = self._outer_port = next(filter(_is_free, _ports(last_port or USUAL_PORT)), 0)
        """On this machine. The router's is the same, unless another machine has that."""
        if not self.port:
            raise UserError("--open-port finds no port on this machine that it may listen at")
        self.address = self.failure = ""
        """There is no address until the router has agreed. `failure` is why it did not at the start."""
        try:
            self._renew()
        except UserError as error:
            self.failure = str(error)
        threading.Thread(target=self._keep_open, daemon=True).start()

    def _request(self, outer: int, inner: int) -> bool:
        router = self._router
        try:
            return bool(
                router.addportmapping(outer, "TCP", router.lanaddr, inner, "swarmgrad", "", self._lease_s)
            )
        except Exception as error:
            if self._lease_s and _ONLY_PERMANENT in str(error):
                self._lease_s = 0
                return self._request(outer, inner)
            return False

    def _keep_open(self) -> None:
        while not self._closed.wait(RENEWAL_S):
            with self._lock, suppress(UserError):
                if not self._closed.is_set():
                    self._renew()

    def _renew(self) -> None:
        if not (self.address and (self._request(self._outer_port, self.port) or self._is_forwarded())):
            self._router = _find_router()
            _outside_of(self._router)  # A router behind NAT is left as it is.
            granted = next((port for port in _ports(self._outer_port) if self._request(port, self.port)), 0)
            if not granted:
                raise UserError("the router refuses to forward a port")
            self._outer_port = granted
        self.address = f"{_outside_of(self._router)}:{self._outer_port}"

    def _is_forwarded(self) -> bool:
        """Some routers refuse to renew a port that they still forward."""
        with suppress(Exception):
            host, port, *_ = self._router.getspecificportmapping(self._outer_port, "TCP")
            return (host, port) == (self._router.lanaddr, self.port)
        return False

    def close(self) -> None:
        self._closed.set()
        with self._lock, suppress(Exception):
            if self.address:  # Otherwise the port may be another machine's.
                self._router.deleteportmapping(self._outer_port, "TCP")


def _find_router() -> Any:
    router = miniupnpc.UPnP(discoverdelay=DISCOVERY_MS)
    try:
        router.discover()
        router.selectigd()
    except Exception:
        raise UserError(_NO_ROUTER) from None
    return router


def _outside_of(router: Any) -> str:
    try:
        outside: str = router.externalipaddress()
        public = network_of(outside) == "internet"
    except Exception:
        raise UserError(_NO_ROUTER) from None
    if not public:
        raise UserError(f"the router is itself behind NAT, at {outside}")
    return outside


def _ports(first: int) -> list[int]:
    return [first, *SystemRandom().sample(OTHER_PORTS, TRIES - 1)]


def _is_free(port: int) -> bool:
    """Or the router would expose whatever other program listens there."""
    with suppress(OSError), socket.create_server(("", port)):
        return True
    return False
