"""A stranger gets the run file, which the run's id names, and nothing else."""

from swarmgrad.crypto.hashing import derive
from swarmgrad.lab.simulator import Profile
from swarmgrad.lab.simulator.fakes import FakeIdentity
from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.protocol import effects as fx
from swarmgrad.protocol.types.net_messages import Apply, CallBack, Give, Lack, Refusal, Want
from swarmgrad.protocol.types.sync_messages import Commits, Status

GUEST = -1000


def running():
    swarm = WatchedSwarm(3)
    swarm.advance(3)
    return swarm


def application(swarm, guest, number):
    """With the invitation that the simulator gives to that host."""
    domain, ticket = swarm.checker.view.domain, FakeIdentity(derive("simulated invitation", number))
    issued = number + 1 - len(swarm.run.founders)
    grant = swarm.hosts[0].identity.sign(domain.grant(ticket.key, issued))
    return domain.apply(guest, "", (ticket, grant), issued)


def answers(swarm, key, shown):
    """The kinds of message and effect that a guest draws by asking for everything."""
    host, found = swarm.hosts[0], set()
    state = host.peer.ctx.view.state

    def observe(who, effect):
        if who is host and isinstance(effect, fx.Send) and GUEST in effect.to:
            found.add(type(effect.message))
        elif isinstance(effect, fx.Probe) and effect.peer == GUEST:
            found.add(fx.Probe)

    swarm.observers.append(observe)
    if GUEST not in host.peer.ctx.links:
        swarm.feed(host, fx.LinkUp(GUEST, key, incoming=True))
    requests = [Status(mode, height) for mode in ("ask", "follow") for height in (1, state.height + 1)]
    work = next(block.work for block in reversed(swarm.checker.blocks) if block.work)
    requests += [Want(digest) for digest in work.digests]
    for message in *map(Apply, shown), *requests, CallBack("somewhere:1"):
        swarm.feed(host, fx.Received(GUEST, message))
    swarm.advance(2)
    swarm.observers.remove(observe)
    return found - {Status, Lack, Apply}


def test_a_guest_is_served_until_somebody_else_uses_its_invitation():
    swarm, guest = running(), FakeIdentity(b"guest")
    shown = application(swarm, guest, 3)
    assert answers(swarm, guest.key, [shown]) >= {Commits, Give, fx.Probe}
    swarm.join(Profile())
    assert swarm.run_until(lambda: swarm.noted("joined", swarm.hosts[0]), 10)
    assert answers(swarm, guest.key, [shown]) == {Refusal}


def test_a_guest_is_served_until_its_invitation_is_withdrawn():
    swarm, guest = running(), FakeIdentity(b"guest")
    shown = application(swarm, guest, 3)
    assert Give in answers(swarm, guest.key, [shown])
    swarm.feed(swarm.hosts[0], fx.Issued(1, frozenset({shown.invitation.key})))
    swarm.advance(3)
    assert answers(swarm, guest.key, [shown]) == {Refusal}


def test_a_stranger_gets_nothing_with_no_application_or_with_anothers():
    swarm = running()
    assert not answers(swarm, b"stranger", [])
    assert not answers(swarm, b"stranger", [application(swarm, FakeIdentity(b"guest"), 3)])


def test_an_uninvited_peer_is_told_why_and_learns_no_block():
    swarm = running()
    host = swarm.join(Profile(), invited=False)
    peer = host.peer
    swarm.wait(3)
    assert "invitation" in host.stop.reason and peer.ctx.view.state.height == 0


def test_an_open_run_serves_those_that_wait_for_the_next_days_sign_ups():
    swarm = WatchedSwarm(3, rules={"admission": "open", "sign_ups_per_day": 2})
    hosts = [swarm.join(Profile(), invited=False) for _ in range(3)]
    refusals = swarm.sent(Refusal)
    swarm.advance(5)
    hosts.append(swarm.join(Profile(), invited=False))
    swarm.advance(5, hosts)
    assert not refusals and sum(host.peer.ctx.me < 0 for host in hosts) == 2


def test_a_guest_is_served_until_its_invitation_expires():
    swarm, guest = WatchedSwarm(3, gradient=2, rules={"expiry_days": 0.001}), FakeIdentity(b"guest")
    swarm.feed(swarm.hosts[0], fx.Issued(1))
    swarm.advance(3)
    domain, ticket = swarm.checker.view.domain, FakeIdentity(b"ticket")
    shown = domain.apply(guest, "", (ticket, swarm.hosts[0].identity.sign(domain.grant(ticket.key, 1))), 1)
    assert Give in answers(swarm, guest.key, [shown])
    swarm.wait(150)
    assert answers(swarm, guest.key, [shown]) == {Refusal}
