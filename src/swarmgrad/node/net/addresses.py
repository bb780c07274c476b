"""Which addresses a peer will dial. Members choose their own, and must not steer others into their homes."""

import asyncio
import errno
import socket
from contextlib import suppress
from ipaddress import IPv4Address, IPv6Address, ip_address, ip_network
from typing import Any

import uvloop

from swarmgrad.errors import UserError
from swarmgrad.node.settings import Network, Settings
from swarmgrad.protocol.types.run import Run

_WIDENING: tuple[Network, ...] = ("machine", "private", "internet")
_METADATA = frozenset(map(ip_address, ("100.100.100.200", "168.63.129.16", "192.0.0.192", "fd00:ec2::254")))
"""Cloud providers' services for a machine's own secrets, apart from the link-local ones."""
_THIS_HOST, _NAT64 = ip_network("0.0.0.0/8"), ip_network("64:ff9b::/96")


def split_address(address: str) -> tuple[str, int]:
    host, _, port = address.rpartition(":")
    if not host or not port.isdecimal() or not 0 < int(port) < 1 << 16:
        raise UserError(f"{address!r} is not an address: write it as host:port")
    return host.strip("[]"), int(port)


def network_of(ip: str) -> Network | None:
    """How far an IP address is known, or None if no peer can be there."""
    address = ip_address(ip)
    if isinstance(address, IPv6Address):
        inner = IPv4Address(address.packed[-4:]) if address in _NAT64 else None
        address = address.ipv4_mapped or address.sixtofour or inner or address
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
    # Many systems resolve their own full name to loopback, which says nothing about what others get.
    return "private" if places[-1] == "machine" and "." in host and not _is_ip(host) else places[-1]


def _is_ip(host: str) -> bool:
    with suppress(ValueError):
        return bool(ip_address(host))
    return False


class GuardedLoop(uvloop.Loop):
    """An event loop that opens connections only within a run's network.

    A name is resolved once, and what is dialled is the address that was checked.
    """

    network: Network = "internet"

    async def create_connection(self, factory: Any, host: str, port: int) -> Any:  # type: ignore[override]
        failure = OSError(errno.EACCES, "the address is outside this run's network")
        for *_, target in await self.getaddrinfo(host, port, type=socket.SOCK_STREAM):
            if belongs(network_of(target[0]), self.network):
                try:
                    return await self.connect(factory, target[0], port)
                except OSError as error:
                    failure = error
        raise failure

    async def connect(self, factory: Any, ip: str, port: int) -> Any:
        return await super().create_connection(factory, ip, port)


def runner(network: Network) -> asyncio.Runner:
    def make() -> GuardedLoop:
        loop = GuardedLoop()
        loop.network = network
        return loop

    return asyncio.Runner(loop_factory=make)


def run_network(settings: Settings, run: Run) -> Network:
    return settings.network or next((locate(m.address) for m in run.founders if m.address), "internet")


def endpoints(address: str | None, listen: str | None) -> tuple[str, str]:
    """The address to announce and the one to listen on, of which the user may have given just one."""
    if not address:
        if listen and split_address(listen)[0] in ("0.0.0.0", "::"):
            raise UserError(f"nobody can dial {listen}: add --address with where others reach this machine")
        return listen or "", listen or ""
    host, port = split_address(address)
    if listen:
        split_address(listen)
        return address, listen
    if host == "localhost" or (_is_ip(host) and network_of(host) == "machine"):
        return address, address
    return address, f"[::]:{port}" if ":" in host else f"0.0.0.0:{port}"
