"""Rate-limited links for programs that cannot emulate their own, such as gloo.

Each peer gets a network namespace, joined by a veth pair to a bridge in one more namespace, so the
machine's own network is never touched. A token bucket at each end of the pair caps upload and download.
`delay_ms` is not applied, because many virtual machines' kernels lack netem. That only favours the
program under test. Needs root and iproute2.
"""

import ipaddress
import os
import shutil
import subprocess
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import Annotated

import msgspec

from swarmgrad.errors import UserError

INTERFACE = "uplink"
_SUBNET = ipaddress.ip_network("10.203.0.0/16")
# A home router's buffer. A short one would cost TCP throughput whenever many peers send to one.
_QUEUE_MS = 200


class Link(msgspec.Struct, frozen=True):
    number: int
    upload_mbit: Annotated[float, msgspec.Meta(gt=0)]
    download_mbit: Annotated[float, msgspec.Meta(gt=0)]


class _Scenario(msgspec.Struct):
    peer: list[Link]


def read_links(path: Path, peers: int) -> list[Link]:
    """Return the links of peers 0 to `peers` - 1 from a scenario file."""
    advice = f"make one with wide_area.py scenario home --peers {peers}"
    try:
        scenario = msgspec.toml.decode(path.read_text(encoding="utf-8-sig"), type=_Scenario)
    except (OSError, ValueError, msgspec.DecodeError) as error:
        raise UserError(f"cannot read links from {path} ({error}): {advice}") from error
    by_number = {link.number: link for link in scenario.peer}
    try:
        return [by_number[number] for number in range(peers)]
    except KeyError as missing:
        raise UserError(f"{path} has no link for peer {missing}: {advice}") from None


@contextmanager
def shaped_network(links: list[Link]) -> Iterator[list[list[str]]]:
    """Build the network and yield, for each link, the prefix that runs a command behind it."""
    if os.geteuid() != 0 or not shutil.which("tc"):
        raise UserError("shaping links needs network namespaces: install iproute2 and run as root")
    with ExitStack() as cleanup:
        hub = cleanup.enter_context(_namespace("hub"))
        _run(f"ip -n {hub} link add name switch up type bridge")
        prefixes = []
        for link in links:
            home = cleanup.enter_context(_namespace(str(link.number)))
            _plug_in(link, home, hub)
            prefixes.append(["ip", "netns", "exec", home])
        yield prefixes


@contextmanager
def _namespace(label: str) -> Iterator[str]:
    name = f"swarmgrad-{os.getpid()}-{label}"
    _run(f"ip netns add {name}")
    try:
        yield name
    finally:
        _run(f"ip netns delete {name}")


def _plug_in(link: Link, home: str, hub: str) -> None:
    port = f"port{link.number}"
    _run(f"ip -n {hub} link add name {port} type veth peer name {INTERFACE} netns {home}")
    _run(f"ip -n {hub} link set {port} master switch up")
    _run(f"ip -n {home} address add {_SUBNET[link.number + 1]}/{_SUBNET.prefixlen} dev {INTERFACE}")
    _run(f"ip -n {home} link set {INTERFACE} up")
    for namespace, device, mbit in ((home, INTERFACE, link.upload_mbit), (hub, port, link.download_mbit)):
        bucket = f"tbf rate {mbit}mbit burst 128kb latency {_QUEUE_MS}ms"
        _run(f"tc -n {namespace} qdisc add dev {device} root {bucket}")


def _run(command: str) -> None:
    done = subprocess.run(command.split(), capture_output=True, text=True)
    if done.returncode != 0:
        reason = " ".join(done.stderr.split())
        raise UserError(f"`{command}` failed ({reason}): use a kernel with veth, bridge and tbf")
