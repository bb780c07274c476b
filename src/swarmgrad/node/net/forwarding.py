"""Asking the router, over UPnP, to forward a port to this machine. Only a volunteer's own wish starts this.

The router's word is not trusted: the address is announced only once another peer has dialled it.
"""

import socket
import threading
from contextlib import suppress
from random import SystemRandom

import miniupnpc

from swarmgrad.errors import UserError
from swarmgrad.node.net.addresses import network_of

USUAL_PORT, OTHER_PORTS, TRIES = 7433, range(20000, 30000), 4
DISCOVERY_MS = 1000
LEASE_S = 3600
"""The router closes the port by itself this long after a crash. It is renewed three times as often."""

_ONLY_PERMANENT = "OnlyPermanentLeasesSupported"


class Forwarding:
    """An open port, until `close`. Raises `UserError` with the reason if there can be none.

    The library reports every failure as a bare `Exception`.
    """

    def __init__(self, last_port: int | None = None) -> None:
        self._router = router = miniupnpc.UPnP(discoverdelay=DISCOVERY_MS)
        self._lease_s, self._closed, self._lock = LEASE_S, threading.Event(), threading.Lock()
        try:
            router.discover()
            router.selectigd()
            outside = router.externalipaddress()
            public = network_of(outside) == "internet"
        except Exception:
            raise UserError("no router with a public address answers to UPnP") from None
        if not public:
            raise UserError(f"the router is itself behind NAT, at {outside}")
        ports = [last_port or USUAL_PORT, *SystemRandom().sample(OTHER_PORTS, TRIES - 1)]
        self.port = next((port for port in ports if _is_free(port) and self._request(port)), 0)
        if not self.port:
            raise UserError("the router refuses to forward a port")
        self.address = f"{outside}:{self.port}"
        threading.Thread(target=self._renew, daemon=True).start()

    def _request(self, port: int) -> bool:
        router = self._router
        try:
            return bool(
                router.addportmapping(port, "TCP", router.lanaddr, port, "swarmgrad", "", self._lease_s)
            )
        except Exception as error:
            if self._lease_s and _ONLY_PERMANENT in str(error):
                self._lease_s = 0
                return self._request(port)
            return False

    def _renew(self) -> None:
        """This also brings the port back after the router has restarted."""
        while not self._closed.wait(LEASE_S / 3):
            with self._lock:
                if not self._closed.is_set():
                    self._request(self.port)

    def close(self) -> None:
        self._closed.set()
        with self._lock, suppress(Exception):
            self._router.deleteportmapping(self.port, "TCP")


def _is_free(port: int) -> bool:
    """Or the router would expose whatever other program listens there."""
    with suppress(OSError), socket.create_server(("", port)):
        return True
    return False
