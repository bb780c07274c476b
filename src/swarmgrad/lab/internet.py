"""Houses behind real kernel NAT, with shaped lines, delay and loss, in network namespaces that reach nothing.

Each house is a router and one machine. The routers' outer ends are TUN devices, and processes carry
their packets, since many virtual machines' kernels lack netem. It needs Linux, root, iproute2 and nftables.
"""

import ctypes
import fcntl
import heapq
import itertools
import os
import random
import secrets
import select
import shutil
import socket
import struct
import subprocess
import sys
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import dataclass
from typing import Literal

import msgspec

from swarmgrad.errors import UserError

Router = Literal["open", "drop", "reset", "renumber", "random"]
"""`open` forwards every port to its machine. The others drop or `reset` what nobody asked for, and keep an
outgoing port's number, `renumber` it, or draw a `random` one for each connection."""

INTERFACE, MACHINE = "uplink", "192.168.1.2"
HOUSES_PER_CARRIER = 6
"""A packet's whole way into its receiver is its carrier's work. One that falls behind adds delay."""
BUFFER_MS = 200
"""A home router's queue, which has no active management."""

_RULES = """table ip house {
    chain input { type filter hook input priority 0; iifname wan %s; }
    chain inward { type nat hook prerouting priority -100; %s }
    chain outward { type nat hook postrouting priority 100; oifname wan meta l4proto tcp masquerade %s; }
}"""
_ROUTERS: dict[Router, tuple[str, str, str]] = {
    "open": ("drop", f"iifname wan dnat to {MACHINE};", ""),
    "drop": ("drop", "", ""),
    "reset": ("accept", "", ""),
    "renumber": ("drop", "", "to :10000-16000"),
    "random": ("drop", "", "fully-random"),
}
_CLONE_NEWNET, _TUNSETIFF, _TUN_WITHOUT_HEADER = 0x40000000, 0x400454CA, 0x1001


@dataclass(frozen=True)
class Line:
    """A house's connection. Delay and loss apply to what it sends."""

    router: Router = "open"
    upload_mbit: float | None = None
    download_mbit: float | None = None
    delay_ms: float = 0.0
    loss: float = 0.0
    bbr: bool = True
    """Whether programs may choose BBR. The default is CUBIC, as on most machines."""


@dataclass(frozen=True)
class House:
    address: str
    """The router's. It counts as public, and no packet leaves these namespaces."""
    machine: str
    router: str
    """The names of the two namespaces."""

    @property
    def prefix(self) -> list[str]:
        """Runs a command on the machine."""
        return ["ip", "netns", "exec", self.machine]


def is_available() -> bool:
    return (
        os.geteuid() == 0 and all(map(shutil.which, ("ip", "tc", "nft"))) and os.path.exists("/dev/net/tun")
    )


@contextmanager
def inside(namespace: str) -> Iterator[None]:
    """This thread's new sockets belong to the namespace, and stay there."""
    libc = ctypes.CDLL(None, use_errno=True)
    with open("/proc/thread-self/ns/net") as before, open(f"/run/netns/{namespace}") as target:
        if libc.setns(target.fileno(), _CLONE_NEWNET):
            raise OSError(ctypes.get_errno(), f"cannot enter the namespace {namespace}")
        try:
            yield
        finally:
            libc.setns(before.fileno(), _CLONE_NEWNET)


@contextmanager
def internet(lines: list[Line]) -> Iterator[list[House]]:
    if not is_available():
        raise UserError("this needs network namespaces: install iproute2 and nftables, and run as root")
    with ExitStack() as built:
        name, houses, wires = f"swarmgrad-{secrets.token_hex(4)}", [], {}
        for number, line in enumerate(lines):
            address = f"11.0.{number // 250}.{number % 250 + 1}"
            houses.append(house := House(address, f"{name}-{number}", f"{name}-{number}-router"))
            wires[_build(house, line, built)] = address, line
        pipe = subprocess.PIPE
        for first in range(0, len(wires), HOUSES_PER_CARRIER):
            work = wires, list(wires)[first : first + HOUSES_PER_CARRIER]
            command = [sys.executable, "-m", __name__, msgspec.json.encode(work).decode()]
            carrier = built.enter_context(
                subprocess.Popen(command, stdin=pipe, stdout=pipe, pass_fds=[*wires])
            )
            if carrier.stdout:
                carrier.stdout.readline()
        yield houses


def _build(house: House, line: Line, built: ExitStack) -> int:
    """Returns the far end of the router's line."""
    for namespace in house.machine, house.router:
        _run(f"ip netns add {namespace}")
        built.callback(_run, f"ip netns delete {namespace}")
    with inside(house.router):
        wire = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
        built.callback(os.close, wire)
        fcntl.ioctl(wire, _TUNSETIFF, struct.pack("16sH22x", b"wan", _TUN_WITHOUT_HEADER))
        rates = {"wan": line.upload_mbit, "lan": line.download_mbit}
        _run(
            "echo 1 > /proc/sys/net/ipv4/ip_forward",
            f"ip link add name lan up type veth peer name {INTERFACE} netns {house.machine}",
            "ip address add 192.168.1.1/24 dev lan",
            f"ip address add {house.address} dev wan",
            "ip link set wan up txqueuelen 10000",
            "ip route add default dev wan",
            f"nft '{_RULES % _ROUTERS[line.router]}'",
            *(
                f"tc qdisc add dev {device} root tbf rate {mbit}mbit burst 16kb latency {BUFFER_MS}ms"
                for device, mbit in rates.items()
                if mbit
            ),
        )
    with inside(house.machine):
        _run(
            "ip link set lo up",
            f"ip address add {MACHINE}/24 dev {INTERFACE}",
            f"ip link set {INTERFACE} up",
            f"ip route add default via 192.168.1.1 congctl {'' if line.bbr else 'lock'} cubic",
        )
    return wire


def _carry(wires: dict[int, tuple[str, Line]], own: list[int]) -> None:
    """Until standard input closes. It goes ahead of the peers, or their work would show as jitter."""
    with suppress(PermissionError):
        os.nice(-10)
    by_address = {socket.inet_aton(address): wire for wire, (address, _) in wires.items()}
    chance = random.Random(own[0]).random
    flying: list[tuple[float, int, list[bytes]]] = []
    order = itertools.count()
    with select.epoll() as poller:
        for wire in 0, *own:
            poller.register(wire, select.EPOLLIN)
        print(flush=True)
        while True:
            for wire, _ in poller.poll(max(0, flying[0][0] - time.monotonic()) if flying else -1):
                if wire == 0:
                    return
                line, packets = wires[wire][1], list[bytes]()
                with suppress(BlockingIOError):
                    while len(packets) < 64:
                        packets.append(os.read(wire, 2048))
                kept = [packet for packet in packets if chance() >= line.loss]
                heapq.heappush(flying, (time.monotonic() + line.delay_ms / 1000, next(order), kept))
            now = time.monotonic()
            while flying and flying[0][0] <= now:
                for packet in heapq.heappop(flying)[2]:
                    if target := by_address.get(packet[16:20]):
                        os.write(target, packet)


def _run(*commands: str) -> None:
    done = subprocess.run(["sh", "-ec", "\n".join(commands)], capture_output=True, text=True)
    if done.returncode:
        reason = " ".join(done.stderr.split())
        raise UserError(f"cannot build a house ({reason}): use a kernel with veth, tun, tbf and nftables")


if __name__ == "__main__":
    _carry(*msgspec.json.decode(sys.argv[1], type=tuple[dict[int, tuple[str, Line]], list[int]]))
