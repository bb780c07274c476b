"""Whole swarms behind the kernel's own NAT. No packet leaves the namespaces that each test makes."""

import subprocess
import sys
from contextlib import ExitStack, closing
from itertools import combinations

import pytest

from swarmgrad.lab.internet import Line, inside, internet, is_available
from swarmgrad.node.home import Home
from swarmgrad.node.inspect.offline import Reader
from swarmgrad.node.inspect.verification import verify
from swarmgrad.node.net.forwarding import USUAL_PORT, Forwarding

from .upnp_router import upnp_router

pytestmark = pytest.mark.skipif(not is_available(), reason="it needs root, iproute2 and nftables")


def start(collective, houses, *options):
    """The first house holds the organizer. `options` are for the others."""
    collective.found(f"{houses[0].address}:{USUAL_PORT}", min_peers=len(houses))
    peers = [collective.join("organizer", "--temporary", prefix=houses[0].prefix)]
    for house, invite in zip(houses[1:], collective.invite(len(houses) - 1), strict=True):
        peers.append(collective.join(house.address, invite, "--temporary", *options, prefix=house.prefix))
    return [peer.takes_part() for peer in peers]


def are_linked(one, other):
    listing = subprocess.check_output([*one.prefix, "ss", "-tnH", "state", "established"], text=True)
    return f"{other.address}:" in listing


def latest(peer):
    with closing(Reader(Home(peer.home))) as reader:
        return reader.view()


def test_peers_behind_nat_link_to_each_other_and_one_that_cannot_still_counts(collective):
    routers = ["open", "drop", "drop", "renumber", "reset", "random"]
    with internet([Line(router, delay_ms=10) for router in routers]) as houses:
        witness, *_ = peers = start(collective, houses)
        witness.until(lambda: all(are_linked(*pair) for pair in combinations(houses[1:-1], 2)))
        keys = [member.key for member in latest(witness).membership.members]
        *able, strict = (keys.index(Home(peer.home).identity().key) for peer in peers[1:])

        def settled():
            view = latest(witness)
            return view.membership.offering == set(able) and view.state.workers.credit.get(strict, 0) > earned

        earned = 0
        witness.until(settled)
        witness.advances(6)
        earned = latest(witness).state.workers.credit[strict]
        witness.until(settled)
        assert not any(are_linked(houses[-1], house) for house in houses[1:-1])
        collective.close()
    assert all(verify(Home(peer.home)).bans == [] for peer in peers)


def test_a_volunteer_that_asks_has_its_port_opened_confirmed_and_closed_again(collective):
    with internet([Line(), Line("drop")]) as houses, upnp_router(houses[1]) as router:
        organizer, volunteer = start(collective, houses)
        volunteer.leave()
        assert not router.searches

        for options in ["--open-port"], []:
            volunteer = collective.join(houses[1].address, "--temporary", *options, prefix=houses[1].prefix)
            address = f"{houses[1].address}:{USUAL_PORT}"
            volunteer.takes_part().until(
                lambda address=address: latest(organizer).membership.members[1].address == address
            )
            assert list(router.mappings) == [USUAL_PORT]
            volunteer.leave()
            assert not router.mappings
        collective.close()


EAGER = """
import sys

from swarmgrad.cli.main import main
from swarmgrad.node.net import forwarding

forwarding.LEASE_S, forwarding.RENEWAL_S = 3, 1
sys.exit(main(sys.argv[4:]))
"""


@pytest.mark.parametrize("taken", [[], [USUAL_PORT]], ids=["at its address", "at another"])
def test_a_port_comes_back_after_its_router_has_restarted(collective, taken):
    with internet([Line(), Line("drop")]) as houses:
        with upnp_router(house := houses[1]):
            organizer, volunteer = start(collective, houses)
            volunteer.leave()
            prefix = [*house.prefix, sys.executable, "-c", EAGER]
            volunteer = collective.join(house.address, "--temporary", "--open-port", prefix=prefix)

            def is_listed_at(port):
                return latest(organizer).membership.members[1].address == f"{house.address}:{port}"

            volunteer.takes_part().until(lambda: is_listed_at(USUAL_PORT))
        with upnp_router(house, taken=taken) as router:
            volunteer.until(lambda: any(map(is_listed_at, list(router.mappings))))
            for_invitations = Home(volunteer.home).settings().address
            assert [for_invitations] == [f"{house.address}:{port}" for port in router.mappings]
            volunteer.leave()
            assert not router.mappings
        collective.close()


def test_a_port_is_opened_by_a_router_that_comes_up_after_the_peer(collective):
    with internet([Line(), Line("drop")]) as houses:
        organizer, volunteer = start(collective, houses)
        volunteer.leave()
        prefix = [*(house := houses[1]).prefix, sys.executable, "-c", EAGER]
        volunteer = collective.join(house.address, "--temporary", "--open-port", prefix=prefix).takes_part()
        with upnp_router(house) as router:
            address = f"{house.address}:{USUAL_PORT}"
            volunteer.until(lambda: latest(organizer).membership.members[1].address == address)
            volunteer.leave()
            assert not router.mappings
        collective.close()


def test_a_port_that_the_router_only_claims_to_forward_is_never_announced(collective):
    with internet([Line(), Line("drop")]) as houses, upnp_router(houses[1], forwards=False):
        organizer, volunteer = start(collective, houses, "--open-port")
        volunteer.until(lambda: volunteer.events("closed"))
        volunteer.advances()
        assert latest(organizer).membership.members[1].address == ""
        collective.close()


def test_without_upnp_the_volunteer_is_told_and_takes_part_from_behind_nat(collective):
    with internet([Line(), Line("drop")]) as houses:
        _, volunteer = start(collective, houses, "--open-port")
        volunteer.advances()
        assert "no router with a public address answers to UPnP" in volunteer.output
        collective.close()


@pytest.mark.parametrize("quirk", [{"taken": [USUAL_PORT]}, {"only_permanent": True}])
def test_a_port_is_opened_despite_a_routers_quirks(quirk):
    with internet([Line("drop")]) as (house,), upnp_router(house, **quirk) as router, inside(house.machine):
        with closing(Forwarding()) as forwarding:
            assert [forwarding.address] == [f"{house.address}:{port}" for port in router.mappings]
        assert not router.mappings


@pytest.mark.parametrize(
    "quirk", [{"outside": "100.64.0.9"}, {"outside": "nonsense"}, {"taken": range(1 << 16)}]
)
def test_a_router_that_cannot_help_is_left_as_it_was(quirk):
    with ExitStack() as stack:
        (house,) = stack.enter_context(internet([Line("drop")]))
        router = stack.enter_context(upnp_router(house, **quirk))
        with inside(house.machine), closing(Forwarding()) as forwarding:
            assert forwarding.failure and not forwarding.address
            assert not router.mappings


def test_the_same_command_asks_for_the_same_port(collective):
    with internet([Line(), Line("drop")]) as houses, upnp_router(houses[1], taken=[USUAL_PORT]) as router:
        _, volunteer = start(collective, houses, "--open-port")
        (port,) = router.mappings
        volunteer.leave()
        collective.join(houses[1].address, "--temporary", "--open-port", prefix=houses[1].prefix).takes_part()
        assert list(router.mappings) == [port]
        collective.close()
