"""A swarm that is too large for a mesh loses its power all at once. All times are simulated."""

import pytest

from swarmgrad.lab.attacks.base import signed_in, statement_in
from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.protocol.effects import Send
from swarmgrad.protocol.sync.recovery import WORD_SECONDS
from swarmgrad.protocol.sync.status_poll import LONGEST_WAIT_SECONDS, POLLS_UNDER_WAY, StatusPoll
from swarmgrad.protocol.types.commits import Phase, Vote
from swarmgrad.protocol.types.sync_messages import Poll, Status


def idle_swarm(peers, seconds=6, **options):
    """It stands between two blocks."""
    hidden = [number for number in range(peers) if number % 3]
    swarm = WatchedSwarm(
        peers, hidden=hidden, rules={"mesh_peers": 4}, gradient=60, delay=0.05, floats=1000, **options
    )
    swarm.wait(seconds)
    return swarm


def statements(swarm, kind):
    """A growing list of the senders and their own statements, whether or not those go through relays."""
    found = []

    def observe(host, effect):
        signed = signed_in(effect.message) if isinstance(effect, Send) else None
        if signed and signed.signer == host.number and isinstance(said := statement_in(signed), kind):
            found.append((host, said))

    swarm.observers.append(observe)
    return found


def test_one_poll_and_three_idle_rounds_bring_a_swarm_back():
    swarm = idle_swarm(36)
    height, polls = swarm.view.height, statements(swarm, Poll)
    swarm.restart(swarm.hosts, unproven=True)
    swarm.expect(lambda: swarm.view.height > height + 1, 30)
    rounds = {note["height"]: note["round"] for note in swarm.noted("committed")}
    assert (rounds[height], rounds[height + 1]) == (2, 1)
    assert not any(poll.muted_through >= 0 for _, poll in polls)


def test_a_closed_round_stays_closed_after_the_owners_word_and_a_plain_restart():
    swarm = idle_swarm(12, seconds=2)
    host, height, votes = swarm.hosts[0], swarm.view.height, statements(swarm, Vote)
    swarm.partition([0], range(1, 12))
    swarm.restart([host], unproven=True, moved=True)
    assert host.peer.follower.status().closed_through == 0
    swarm.wait(WORD_SECONDS)
    swarm.heal()
    recovery = host.peer.follower.recovery
    swarm.expect(lambda: recovery.done)
    swarm.restart([host], unproven=recovery.unproven_through >= height)
    assert swarm.view.height == height
    swarm.expect(lambda: swarm.view.height > height + 4)
    cast = {(vote.height, vote.round) for by, vote in votes if by is host and vote.phase is not Phase.TIMEOUT}
    assert cast and not cast & {(height, 0), (height + 1, 0)}


@pytest.mark.parametrize(("revision", "is_readable"), [(1, True), (2, False)])
def test_no_round_is_closed_while_an_older_release_may_listen(revision, is_readable):
    swarm = idle_swarm(12, revision=revision)
    statuses = swarm.sent(Status)
    swarm.restart(swarm.hosts[:1], unproven=True)
    swarm.wait(1)
    assert ({type(status) for _, _, status in statuses} == {Status}) == is_readable


def test_polls_of_the_dead_do_not_hold_up_those_of_the_living():
    swarm = idle_swarm(2 * POLLS_UNDER_WAY + 10, seconds=0.5)
    peer = swarm.hosts[1].peer
    poll, ctx = StatusPoll(peer.ctx, peer.network.router, peer.follower.status), peer.ctx
    assert poll.poll(ctx.view.voters - {ctx.me}, detour=False, paced=True) == POLLS_UNDER_WAY
    ctx.now += 0.3
    poll.hear(poll._last_polls[0][0], Status("tell", ctx.view.height))
    ctx.now += LONGEST_WAIT_SECONDS / 4
    assert poll.room == POLLS_UNDER_WAY
