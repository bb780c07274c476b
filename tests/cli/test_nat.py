"""Half the peers sit behind masquerading routers. Every interface lives in a namespace made here."""

import os
import re
import secrets
import shutil
import subprocess
from contextlib import closing

import pytest

from swarmgrad.node.home import Home
from swarmgrad.node.inspect.offline import Reader
from swarmgrad.node.inspect.verification import verify
from swarmgrad.protocol.types import bitmap
from swarmgrad.protocol.types.entries import Tally

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="network namespaces need root")

ROUTER = """
table ip home {
    chain out { type nat hook postrouting priority srcnat; oifname "wan" masquerade random; }
    chain through { type filter hook forward priority filter; iifname "wan" ct state new drop; }
}
"""


class Internet:
    def __init__(self):
        self._prefix, self._made = f"sg{secrets.token_hex(3)}-", []

    def inside(self, name):
        return ["ip", "netns", "exec", self._prefix + name]

    def ip(self, name, *commands):
        subprocess.run(
            ["ip", "-n", self._prefix + name, "-b", "-"], input="\n".join(commands), text=True, check=True
        )

    def add(self, name):
        subprocess.run(["ip", "netns", "add", self._prefix + name], check=True)
        self._made.append(self._prefix + name)
        self.ip(name, "link set lo up")

    def host(self, name, number):
        self.add(name)
        pair = f"link add name to-{name} type veth peer name wan netns {self._prefix}{name}"
        self.ip("core", pair, f"link set dev to-{name} master switch up")
        self.ip(name, f"addr add 198.51.100.{number}/24 dev wan", "link set wan up")

    def household(self, name, number):
        """All households use the same private addresses, as real ones do."""
        router = f"{name}-router"
        self.host(router, number)
        self.add(name)
        pair = f"link add lan type veth peer name eth netns {self._prefix}{name}"
        self.ip(router, pair, "addr add 192.168.1.1/24 dev lan", "link set lan up")
        self.ip(
            name, "addr add 192.168.1.2/24 dev eth", "link set eth up", "route add default via 192.168.1.1"
        )
        subprocess.run(
            [*self.inside(router), "sh", "-c", "echo 1 > /proc/sys/net/ipv4/ip_forward"], check=True
        )
        subprocess.run([*self.inside(router), "nft", "-f", "-"], input=ROUTER, text=True, check=True)

    def renumber(self, name, number):
        self.ip(name, "addr flush dev wan", f"addr add 198.51.100.{number}/24 dev wan")

    def close(self):
        for namespace in self._made:
            subprocess.run(["ip", "netns", "delete", namespace], check=True)


@pytest.fixture
def internet():
    assert shutil.which("ip") and shutil.which("nft"), "install iproute2 and nftables"
    with closing(Internet()) as made:
        made.add("core")
        made.ip("core", "link add switch type bridge", "link set switch up")
        yield made


def takes_full_part(witness, count, since):
    """Whether `count` peers have each both contributed and voted after step `since`."""
    with closing(Reader(Home(witness.home))) as reader:
        blocks = list(reader.history.blocks(reader.history.height_of(since + 1)))
    tallies = (entry for block in blocks for entry in block.entries if isinstance(entry, Tally))
    contributors = {peer for tally in tallies for peer in tally.signed.signers}
    voters = {
        peer for b in blocks if b.parent_certificate for peer in bitmap.unpack(b.parent_certificate.signers)
    }
    return len(contributors & voters) >= count


def test_peers_behind_nat_take_full_part_while_addresses_change(internet, collective):
    public, hidden = ["organizer", "a", "b"], ["x", "y", "z"]
    for number, name in enumerate(public + hidden, 1):
        (internet.host if name in public else internet.household)(name, number)
    collective.found("198.51.100.1:7433", min_peers=6)
    peers = {"organizer": collective.join("organizer", "--temporary", prefix=internet.inside("organizer"))}
    for number, (name, invite) in enumerate(zip(public[1:] + hidden, collective.invite(5), strict=True), 2):
        address = ["--address", f"198.51.100.{number}:7433"] if name in public else ["--private-network"]
        peers[name] = collective.join(name, invite, "--temporary", *address, prefix=internet.inside(name))
    witness = peers["a"].takes_part()
    witness.until(lambda: takes_full_part(witness, 6, 0))
    seen = subprocess.run([*internet.inside("a"), "ss", "-tnH"], capture_output=True, text=True).stdout
    assert all(f"198.51.100.{number}:" in seen for number in (4, 5, 6)) and "192.168" not in seen

    # A router gets a new address, which cuts its peer's links without a word to either end.
    internet.renumber("x-router", 44)
    since = witness.step + 3
    witness.until(lambda: takes_full_part(witness, 6, since))

    peers["b"].process.kill()
    peers["b"].wait()
    internet.renumber("b", 33)
    peers["b"] = collective.join(
        "b", "--temporary", "--address", "198.51.100.33:7433", prefix=internet.inside("b")
    )
    peers["b"].takes_part()
    peers["organizer"].leave()
    since = witness.step + 3
    witness.until(lambda: takes_full_part(witness, 5, since))
    links = [*internet.inside("b"), "ss", "-tnH", "state", "established"]
    witness.until(lambda: "198.51.100.44:" in subprocess.run(links, capture_output=True, text=True).stdout)

    collective.close()
    for peer in peers.values():
        assert verify(Home(peer.home)).bans == []


def test_a_lost_folder_comes_back_with_a_line_that_answers_its_code(internet, collective):
    def join(name, *words):
        return collective.join(name, *words, "--temporary", "--private-network", prefix=internet.inside(name))

    for number, name in enumerate(["organizer", "a", "b", "c"], 1):
        internet.host(name, number)
    collective.found("198.51.100.1:7433", min_peers=4)
    join("organizer")
    lines = collective.invite(3)
    peers = [join(name, line) for name, line in zip("abc", lines, strict=True)]
    friend, _, lost = (peer.takes_part() for peer in peers)
    lost.advances()
    lost.process.kill()
    lost.wait()
    key = (lost.home / "key").rename(collective.folder / "key")
    shutil.rmtree(lost.home)
    lost.home.mkdir()
    key.rename(lost.home / "key")

    refused = join("c", lines[2])
    assert refused.wait() == 2
    words = re.search("`swarmgrad (invite .*?)`", refused.output)[1].split()
    join("c", collective.succeed(*words, "--home", friend.home)).takes_part().advances()
