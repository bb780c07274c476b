"""Which addresses a peer will dial. Members choose their own, and must not steer others into their homes."""

import asyncio
import socket
import time
from contextlib import suppress
from functools import partial
from ipaddress import IPv4Address, IPv6Address, ip_address, ip_interface, ip_network
from typing import Any

import psutil
import uvloop

from swarmgrad.errors import UserError
from swarmgrad.node.net.connecting import Resolver, answers_at_first_hop, first_of, open_socket
from swarmgrad.node.net.failures import Cause, LinkError
from swarmgrad.node.settings import Network, Settings
from swarmgrad.protocol.types.run import Run

_WIDENING: tuple[Network, ...] = ("machine", "private", "internet")
_METADATA = frozenset(map(ip_address, ("100.100.100.200", "168.63.129.16", "192.0.0.192", "fd00:ec2::254")))
"""Cloud providers' services for a machine's own secrets, apart from the link-local ones."""
_THIS_HOST, _NAT64 = ip_network("0.0.0.0/8"), ip_network("64:ff9b::/96")
_LOCAL_DOMAINS = ".local", ".localdomain", ".localhost", ".lan", ".home", ".home.arpa", ".internal", ".corp"
"""The internet has no names there."""
EVERY_INTERFACE = "*"
"""As a host to listen on: both IPv4 and IPv6."""
MAX_IPS_OF_A_NAME = 16
REPORTS_DUE_S = 2.0
"""By then a peer's first links have told it its public address."""


def split_address(address: str) -> tuple[str, int]:
    host, _, port = address.rpartition(":")
    if not host or not port.isdecimal() or not 0 < int(port) < 1 << 16:
        raise UserError(f"{address!r} is not an address: write it as host:port")
    return host.strip("[]"), int(port)


def _unwrapped(ip: str) -> IPv4Address | IPv6Address:
    address = ip_address(ip)
    if isinstance(address, IPv6Address):
        inner = IPv4Address(address.packed[-4:]) if address in _NAT64 else None
        address = address.ipv4_mapped or address.sixtofour or inner or address
    return address


def network_of(ip: str) -> Network | None:
    """How far an IP address is known, or None if no peer can be there."""
    address = _unwrapped(ip)
    if address.is_loopback:
        return "machine"
    if address.is_link_local or address.is_multicast or address.is_reserved or address.is_unspecified:
        return None
    if address in _METADATA or address in _THIS_HOST:
        return None
    return "internet" if address.is_global else "private"


def belongs(place: Network | None, run: Network) -> bool:
    """A run on the internet has no members in private networks, and a private run has none on loopback."""
    return place is not None and _WIDENING.index(place) >= _WIDENING.index(run)


def locate(address: str) -> Network:
    """The network of an address that the user has typed."""
    host, port = split_address(address)
    try:
        found = {network_of(str(info[4][0])) for info in socket.getaddrinfo(host, port)}
    except (OSError, UnicodeError):
        raise UserError(f"the host name {host!r} is unknown: check it, or give an IP address") from None
    places = [place for place in _WIDENING if place in found]
    if not places or len(address) > 255:
        raise UserError(f"nobody can dial {address}: give the address at which others reach this machine")
    if places[-1] == "machine" and "." in host and not _is_ip(host):
        # Many systems resolve their own full name to loopback, which says nothing about what others get.
        return "private" if host.lower().rstrip(".").endswith(_LOCAL_DOMAINS) else "internet"
    return places[-1]


def _is_ip(host: str) -> bool:
    with suppress(ValueError):
        return bool(ip_address(host))
    return False


def _is_on_link(address: IPv4Address) -> bool:
    own = (a for found in psutil.net_if_addrs().values() for a in found if a.family == socket.AF_INET)
    return any(address in ip_interface(f"{a.address}/{a.netmask or 32}").network for a in own)


class GuardedLoop(uvloop.Loop):
    """An event loop that opens connections only within a run's network, and never to its own router.

    A name is resolved once, and what is dialled is the address that was checked.
    """

    def __init__(self, network: Network, *, confined: bool = False) -> None:
        """If `confined`, it calls nobody beyond that network, and no name server sees how its calls fare."""
        super().__init__()
        self._confined, self._resolved = confined, dict[str, list[str]]()
        self._network, self._resolver, self._started = network, Resolver(), time.monotonic()
        self.seen_as: dict[bytes, IPv4Address] = {}
        """This machine's address, according to each peer that it has dialled."""

    async def create_connection(  # type: ignore[override]
        self, factory: Any, host: str = "", port: int = 0, *, sock: socket.socket | None = None
    ) -> Any:
        """Whoever connects a `sock` of its own must `vet` the address first."""
        if sock is None:
            found = [host] if _is_ip(host) else self._resolved.get(host) or await self._resolver.resolve(host)
            if self._confined:
                self._resolved[host] = found
            if not (ips := list(filter(self._admits, found))):
                raise LinkError(Cause.OUTSIDE_NETWORK)
            sock = await first_of(partial(self._connect, port=port), ips[:MAX_IPS_OF_A_NAME])
        return await super().create_connection(factory, sock=sock)

    def _admits(self, ip: str) -> bool:
        return network_of(ip) == self._network if self._confined else belongs(network_of(ip), self._network)

    async def _connect(self, ip: str, port: int) -> socket.socket:
        await self.vet(ip, port)
        return await open_socket(ip, port)

    async def vet(self, ip: str, port: int) -> None:
        """Raises `LinkError` if this must not be dialled."""
        if not self._admits(ip):
            raise LinkError(Cause.OUTSIDE_NETWORK)
        address = _unwrapped(ip)
        # Neither sign would do alone: a peer can lie, and some networks pass any packet in one hop.
        suspect = address in self.seen_as.values() or time.monotonic() < self._started + REPORTS_DUE_S
        routed = (
            suspect and isinstance(address, IPv4Address) and address.is_global and not _is_on_link(address)
        )
        if routed and await answers_at_first_hop(str(address), port):
            raise LinkError(Cause.OWN_ROUTER)


def runner(network: Network, *, confined: bool = False) -> asyncio.Runner:
    return asyncio.Runner(loop_factory=partial(GuardedLoop, network, confined=confined))


def run_network(settings: Settings, run: Run) -> Network:
    return settings.network or next((locate(m.address) for m in run.founders if m.address), "internet")


def endpoints(address: str | None, listen: str | None) -> tuple[str, str]:
    """The address to announce and the one to listen on, of which the user may have given just one."""
    if not address:
        if listen and split_address(listen)[0] in ("0.0.0.0", "::", EVERY_INTERFACE):
            raise UserError(f"nobody can dial {listen}: add --address with where others reach this machine")
        return listen or "", listen or ""
    host, port = split_address(address)
    if listen:
        split_address(listen)
        return address, listen
    if host == "localhost" or (_is_ip(host) and network_of(host) == "machine"):
        return address, address
    if not _is_ip(host):
        return address, f"{EVERY_INTERFACE}:{port}"
    return address, f"[::]:{port}" if ":" in host else f"0.0.0.0:{port}"
