"""The wait for a slice is a share of its height. After a long height, that must not cost a peer its seat."""

from swarmgrad.protocol.jobs import ClipSlice
from swarmgrad.protocol.types.statements import Plan

from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.protocol import effects as fx
from swarmgrad.protocol.types.messages import Offer, Push
from swarmgrad.protocol.types.net_messages import Give, Want


class SlowStart:
    """All pause for 10 s once the first step is planned. Later steps take a tenth of a second."""

    def __init__(self, floats=20_000):
        self.swarm = swarm = WatchedSwarm(7, rules={"absence_blocks": 16}, options={"floats": floats})
        self.victim = swarm.hosts[swarm.checker.view.leader(0) - 1]
        self.withheld = []

    def withhold(self, unwanted, seconds=None):
        """Until it has the first step, such events come to the victim so much later, or never."""
        swarm, feed = self.swarm, self.swarm.feed

        def faulty(host, event):
            if host is not self.victim or swarm.step_of(host) > 0 or not unwanted(event):
                return feed(host, event)
            self.withheld.append(event)
            return seconds and swarm.at(seconds, lambda: feed(host, event))

        swarm.feed = swarm._wires._feed = faulty

    def lag(self):
        """The seconds from the first commit until the victim has applied it."""
        swarm, plans = self.swarm, self.swarm.sent(Plan)
        while not plans:
            swarm.wait(0.001)
        for host in swarm.hosts:
            swarm.pause(host)
        swarm.wait(10)
        for host in swarm.hosts:
            swarm.resume(host)
        swarm.advance(1)
        committed_at = swarm.now
        assert swarm.run_until(lambda: swarm.step_of(self.victim) >= 1, 30) and self.withheld
        lag = swarm.now - committed_at
        swarm.advance(20, swarm.hosts)
        assert not swarm.noted("evicted")
        return lag


def is_own_slice(event):
    return isinstance(event, fx.Done) and isinstance(event.request.job, ClipSlice)


def is_a(kind, event):
    return isinstance(event, fx.Received) and isinstance(event.message, kind)


def is_first_push(event):
    return is_a(Push, event) and event.message.height == 1


def test_a_slice_that_a_peer_computes_after_the_proposal_is_not_fetched():
    start = SlowStart()
    start.withhold(is_own_slice, 10.04)
    wants = start.swarm.sent(Want)
    assert start.lag() < 0.1
    first = start.swarm.checker.blocks[0].work.digests
    assert not any(host is start.victim and want.digest in first for host, _, want in wants)


def test_a_commit_ends_the_wait_for_a_slice_that_a_peer_has_not_computed():
    start = SlowStart()
    start.withhold(is_own_slice)
    assert start.lag() < 0.1


def test_a_commit_ends_the_wait_for_a_slice_that_nobody_has_offered():
    start = SlowStart()
    start.withhold(is_first_push)
    assert start.lag() < 0.1


def test_the_next_step_ends_the_wait_for_a_slice_that_was_offered_in_vain():
    start = SlowStart(floats=400_000)
    start.withhold(lambda event: is_own_slice(event) or is_a(Offer, event), 10)
    start.withhold(is_first_push)
    assert start.lag() < 1


def test_later_steps_shorten_the_wait_for_a_source_that_is_silent():
    """Its only timed blob has taken 2 s, as on a busy machine."""
    start = SlowStart()
    start.victim.peer.ctx.pace.record("fetch", 2 / 300_000)

    def lost():
        return any(is_a(Give, event) for event in start.withheld)

    start.withhold(
        lambda event: is_own_slice(event) or (is_a(Give, event) and start.swarm.step and not lost())
    )
    assert start.lag() < 1.5 and lost()
