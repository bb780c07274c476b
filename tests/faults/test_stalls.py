"""Comings and goings hold up neither the run nor its newcomers."""

import pytest

from swarmgrad.lab.simulator import Profile
from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.protocol import effects as fx
from swarmgrad.protocol.types.messages import Commits, Status


def known(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


def need(condition, what):
    """A failed set-up must not pass for the expected failure."""
    if not condition:
        pytest.fail(what)


def training(peers, **options):
    swarm = WatchedSwarm(peers, **options)
    swarm.advance(2, swarm.hosts)
    return swarm


def goes_on(swarm, seconds):
    goal = swarm.step + 3
    return swarm.run_until(lambda: swarm.step >= goal, seconds)


@known("blocks come only over direct links, and only once saved")
def test_a_peer_catches_up_behind_a_lone_relay_whose_disk_is_full():
    swarm = WatchedSwarm(1)
    for _ in range(6):
        swarm.join(Profile(dialable=False, punch_odds=1))
    swarm.advance(30, swarm.hosts)
    swarm.hosts[0].store.full = True
    swarm.crash(late := swarm.hosts[6])
    swarm.advance(10)
    goal = swarm.step
    swarm.start(late)
    swarm.advance(30)
    assert swarm.run_until(lambda: swarm.step_of(late) >= goal, 10)


@known("the cause is not known")
def test_peers_that_cannot_punch_train_on_behind_a_lone_relay_whose_disk_is_full():
    swarm = training(4, hidden=range(1, 4))
    swarm.hosts[0].store.full = True
    assert goes_on(swarm, 120)


def test_a_page_that_was_never_sent_can_be_asked_for_again():
    swarm = training(2)
    swarm.advance(10)
    server, asker = swarm.hosts
    pages = swarm.sent(Commits)

    def ask(height):
        swarm.feed(server, fx.Received(asker.peer.ctx.me, Status("ask", height)))

    def was_sent(height):
        return any(host is server and page.start == height for host, _, page in pages)

    # The later requests all come while the first page is being read.
    for height in 1, 5, 5, 5:
        ask(height)
    swarm.wait(2)
    need(was_sent(1), "the first page was not sent")
    ask(5)
    swarm.wait(2)
    assert was_sent(5)
