"""False claims about where a peer stands."""

import pytest

from swarmgrad.lab.attacks import parts_for, statement_in
from swarmgrad.lab.attacks.base import Unprovable
from swarmgrad.lab.simulator import Profile
from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.protocol.effects import Connect, Received
from swarmgrad.protocol.net.routes import routes_of
from swarmgrad.protocol.net.routing import RELAY_QUOTA
from swarmgrad.protocol.types.commits import Phase, Vote
from swarmgrad.protocol.types.net_messages import Routed
from swarmgrad.protocol.types.sync_messages import Poll, Status, StatusReply

FOR_EVER = 1 << 40


class Caller(Unprovable):
    """Dials every member, and not only its neighbours, and acts on a timer."""

    period = 0.5

    def start(self):
        self.ctx.forever.after(0, self._repeat)

    def _repeat(self):
        ctx, members = self.ctx, self.ctx.view.membership.members
        ctx.forever.after(self.period, self._repeat)
        peers = [peer for peer, member in enumerate(members) if member.address and peer != ctx.me]
        if not ctx.links.issuperset(peers):
            ctx.effects.append(Connect(frozenset(peers), [members[peer] for peer in peers], searching=False))
        self.on_height()


class Truant(Caller):
    """Says that it sits out every round, as after a lost disk, so that the others give each one up."""

    def on_height(self):
        self.send(self.victims, Status("tell", self.ctx.view.height, muted_through=FOR_EVER))

    def sends(self, send):
        vote = statement_in(send.message)
        return [] if isinstance(vote, Vote) and vote.phase is not Phase.TIMEOUT else [send]


class Mirage(Caller):
    """Tells everybody that it is far ahead, and hands out nothing. It needs no seat."""

    def on_height(self):
        self.send(self.victims, Status("tell", FOR_EVER))

    def sends(self, send):
        return [send] if isinstance(send.message, Status) and send.message.mode == "ask" else []


class Canvass(Caller):
    """Polls voters through their relays to the leader, until answers leave no room there for votes."""

    period = 0.05

    def on_height(self):
        ctx, view, turn = self.ctx, self.ctx.view, sorted(self.allies).index(self.ctx.me)
        poll, routes = ctx.sign(Poll(view.height)), routes_of(view)
        for victim in sorted(view.voters - self.allies)[turn :: len(self.allies)]:
            for relay in routes.relays(victim, view.leader(0), lambda _: True):
                self.send([relay] * RELAY_QUOTA, Routed(victim, poll))

    def sends(self, send):
        return [] if isinstance(statement_in(send.message), Vote) else [send]


def test_answers_to_polls_leave_a_relay_room_for_votes():
    swarm = WatchedSwarm(40, hostile=range(6), attack=f"{__name__}:Canvass", rules={"mesh_peers": 4})
    answers = swarm.sent(StatusReply)
    swarm.advance(10, seconds=10)
    assert len(answers) > 10 * RELAY_QUOTA


def test_a_flood_of_polls_through_a_relay_does_not_cost_another_poller_its_answer():
    swarm = WatchedSwarm(8)
    swarm.advance(2, swarm.hosts)
    for host in swarm.hosts[2:]:
        swarm.pause(host)
    swarm.wait(0.1)
    relay, answers = swarm.hosts[0], swarm.sent(StatusReply)
    for poller, count in (5, RELAY_QUOTA), (6, RELAY_QUOTA), (7, 1):
        poll = Routed(1, swarm.hosts[poller].peer.ctx.sign(Poll(1)))
        for _ in range(count):
            swarm.feed(relay, Received(poller, poll))
    swarm.wait(0.02)
    assert [7] in [send.to for host, send, _ in answers if host is relay]


def add_mirages(swarm, count):
    for _ in range(count):
        parts = parts_for(f"{__name__}:Mirage", first_step=1, settings={}, allies=[])
        swarm.join(Profile(parts=parts), invited=False)


def test_strangers_that_claim_to_be_far_ahead_do_not_keep_a_peer_from_its_seat():
    swarm = WatchedSwarm(5)
    swarm.crash(absent := swarm.hosts[4])
    swarm.advance(22)
    add_mirages(swarm, 16)
    swarm.partition([4], range(4))
    swarm.start(absent)
    swarm.wait(3)
    swarm.heal()
    assert swarm.run_until(lambda: swarm.contributed(absent) and absent.peer.ctx.view.height > 30, 20)


@pytest.mark.parametrize("seed", range(3))
def test_strangers_do_not_hold_up_the_download_of_a_checkpoint(seed):
    swarm = WatchedSwarm(5, seed=seed, rules={"checkpoint_steps": 8})
    add_mirages(swarm, 40)
    swarm.crash(absent := swarm.hosts[4])
    swarm.advance(45)
    swarm.partition([4], range(4))
    swarm.start(absent)
    swarm.wait(3)
    swarm.heal()
    assert swarm.advance(1, [absent]) < 2
    assert swarm.noted("downloading", absent)


def test_strangers_do_not_keep_peers_from_fetching_a_commit_that_its_leader_withheld():
    seconds = []
    for strangers in 0, 60:
        swarm = WatchedSwarm(7, hostile=[6], attack="stall")
        swarm.advance(3)
        add_mirages(swarm, strangers)
        seconds.append(swarm.advance(60))
    assert seconds[1] < 1.5 * seconds[0]


@pytest.mark.parametrize(("peers", "hidden"), [(20, range(6, 20)), (140, ())], ids=["nat", "relays"])
def test_truants_that_are_many_of_everybodys_links_end_no_round(peers, hidden):
    swarm = WatchedSwarm(peers, hostile=range(peers * 15 // 100), attack=f"{__name__}:Truant", hidden=hidden)
    swarm.advance(3, seconds=4)
    assert max(block.round for block in swarm.checker.blocks) < 3
