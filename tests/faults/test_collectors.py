"""In a large swarm, relays add up signatures for the leader. They can cost time, but nothing else."""

from collections import Counter, defaultdict

import pytest
from msgspec.structs import replace

from swarmgrad.crypto.hashing import digest
from swarmgrad.errors import Invalid
from swarmgrad.lab.attacks.base import Unprovable, statement_in
from swarmgrad.lab.attacks.harness import parts_of
from swarmgrad.lab.promises import Checker
from swarmgrad.lab.simulator import Profile, Rules, Simulation
from swarmgrad.lab.simulator.fakes import MemoryStore
from swarmgrad.lab.simulator.simulation import ENDLESS
from swarmgrad.protocol import effects as fx
from swarmgrad.protocol.consensus import leader, pool
from swarmgrad.protocol.consensus.collector import summed_voters
from swarmgrad.protocol.net import routes
from swarmgrad.protocol.types import bitmap
from swarmgrad.protocol.types.blocks import decode_block
from swarmgrad.protocol.types.commits import Certified, Proposal, Vote
from swarmgrad.protocol.types.entries import Announcement
from swarmgrad.protocol.types.messages import Submission
from swarmgrad.protocol.types.net_messages import Batch, Routed

PEERS, GROUPS = 60, 4
HOSTILE, HONEST_RELAYS = frozenset(range(51, 60)), range(10)
"""The groups are few, so that each has as many members as among 500 peers."""


@pytest.fixture(autouse=True)
def few_groups(monkeypatch):
    monkeypatch.setattr(routes, "GROUPS", GROUPS)
    forget = routes.routes_for.cache_clear, routes._lot_of.cache_clear
    for clear in forget:
        clear()
    yield
    for clear in forget:
        clear()


def is_sum(statement):
    return isinstance(statement, Vote | Submission) and bool(statement.summed)


class Dropper(Unprovable):
    """It trains and keeps its seat, but neither votes nor passes on anything of agreement."""

    def wants(self, wants):
        return wants._replace(petitions=())

    def sends(self, send):
        statement = statement_in(send.message)
        is_own_submission = isinstance(self.own_statement(send.message), Submission) and not is_sum(statement)
        is_of_agreement = isinstance(
            statement or send.message, Vote | Submission | Proposal | Certified | Batch
        )
        return [send] if is_own_submission or not is_of_agreement else []


class Delayer(Unprovable):
    def sends(self, send):
        if not (is_sum(statement_in(send.message)) or isinstance(send.message, Certified)):
            return [send]
        self.send_later(3, send)
        return []


class Inflater(Unprovable):
    """Its sums name the whole group at once, so that they seem better than any true one."""

    def statement(self, statement):
        if not is_sum(statement):
            return statement
        group = routes.group_of(bitmap.unpack(statement.summed)[0])
        named = (voter for voter in self.ctx.view.voters if routes.group_of(voter) == group)
        return replace(statement, summed=bitmap.pack(named))


class Spoiler(Unprovable):
    """Its own signatures are false, so that an honest collector's sum would be."""

    def statement(self, statement):
        false = self.ctx.options.identity.bls_sign(b"something else")
        if isinstance(statement, Submission):
            return replace(statement, shares=tuple((message, false) for message, _ in statement.shares))
        return replace(statement, signature=false) if isinstance(statement, Vote) else statement


class Swarm(Simulation):
    def __init__(self, attack=None, relays=HONEST_RELAYS, gradient=0.3):
        profiles = [
            Profile(gradient, delay_seconds=0.03, dialable=n in relays or n in HOSTILE, punch_odds=1)
            for n in range(PEERS)
        ]
        for number in HOSTILE if attack else ():
            profiles[number].parts = parts_of(attack, 0, HOSTILE)
        super().__init__(profiles, steps=ENDLESS, rules=Rules(mesh_peers=8), floats=10_000)
        self.checker = Checker(self, HOSTILE if attack else frozenset())
        self.honest = [host for host in self.hosts if host.number not in HOSTILE]
        assert not self.stars()

    def stars(self):
        return sum(host.peer.network.router.routes.star for host in self.honest if host.peer)

    def advance(self, steps, seconds):
        goal = self.checker.view.step + steps
        assert self.run_until(lambda: all(self.step_of(h) >= goal for h in self.honest if h.peer), seconds)


def test_a_leader_behind_nat_is_sent_sums_and_hardly_any_single_vote():
    swarm, read = Swarm(), Counter()

    def count(_, effect):
        if isinstance(effect, fx.Send) and isinstance(vote := statement_in(effect.message), Vote):
            read.update(is_sum(vote) for peer in effect.to if not swarm.hosts[peer].profile.dialable)

    swarm.observers.append(count)
    swarm.advance(3, 30)
    assert read[True] > 20 * read[False]


@pytest.mark.parametrize("attack", [Dropper, Delayer, Inflater, Spoiler])
def test_steps_go_on_although_seven_in_ten_collectors_are_hostile(attack):
    swarm = Swarm(attack, relays=range(4))
    swarm.advance(4, 40)
    assert not swarm.stars() and swarm.checker.view.voters >= {host.number for host in swarm.honest}
    forgers = set().union(*(host.peer.ctx.forgers for host in swarm.honest))
    assert forgers <= HOSTILE and bool(forgers) == (attack in (Inflater, Spoiler))


def test_steps_go_on_although_the_first_relays_of_every_group_drop_everything(monkeypatch):
    monkeypatch.setattr(routes, "_ranked", lambda _, __, relays: sorted(relays, reverse=True))
    swarm = Swarm(Dropper, relays=range(4))
    swarm.advance(3, 60)
    first = swarm.hosts[0].peer.network.router.relays(20)
    assert HOSTILE.issuperset(first) and not swarm.stars()


def test_a_sum_names_only_voters_of_one_group():
    view = Swarm().checker.view
    assert summed_voters(view, bitmap.pack([1, 1 + GROUPS])) == {1, 1 + GROUPS}
    for named in [1, 2], [1, 1 + GROUPS * PEERS]:
        with pytest.raises(Invalid):
            summed_voters(view, bitmap.pack(named))


def test_made_up_signatures_cost_a_collector_few_sums():
    swarm, sums = Swarm(gradient=60), []
    swarm.wait(5)
    liar, relay = swarm.hosts[59].peer.ctx, swarm.hosts[0]
    swarm.observers.append(
        lambda host, effect: (
            isinstance(effect, fx.Send)
            and host is relay
            and is_sum(statement_in(effect.message))
            and sums.append(effect)
        )
    )
    for turn in range(20):
        messages = [digest(bytes([turn, place])) for place in range(8)]
        shares = tuple((message, liar.options.identity.bls_sign(message)) for message in messages)
        signed = liar.sign(Submission(liar.view.height, None, (), shares))
        swarm.feed(relay, fx.Received(liar.me, Routed(max(relay.links), signed), None))
    swarm.wait(1)
    assert 0 < len(sums) <= 2


def test_steps_go_on_when_a_third_of_the_honest_relays_lose_their_power():
    swarm = Swarm(Dropper)
    swarm.advance(1, 20)
    for number in 1, 2, 3:
        swarm.crash(swarm.hosts[number], power=True)
    swarm.advance(2, 100)
    assert not swarm.stars()


def test_the_star_takes_over_when_all_but_one_honest_relay_vanish():
    swarm = Swarm(Dropper, gradient=5)
    swarm.advance(1, 200)
    for number in HONEST_RELAYS[1:]:
        swarm.crash(swarm.hosts[number])
    swarm.advance(1, 600)
    assert swarm.stars()


def test_a_large_swarm_takes_its_members_announcements_in_several_small_blocks(monkeypatch):
    monkeypatch.setattr(pool, "REQUEST_COPIES", 0)
    monkeypatch.setattr(pool, "FEWEST_REQUESTS", 16)
    swarm, counts = Swarm(), set()

    def count(_, effect):
        if isinstance(effect, fx.Send) and isinstance(proposal := statement_in(effect.message), Proposal):
            counts.add(sum(isinstance(entry, Announcement) for entry in decode_block(proposal.block).entries))

    swarm.observers.append(count)
    assert swarm.run_until(lambda: len(swarm.checker.view.state.workers.ready) == PEERS, 30)
    assert 0 < max(counts) <= 16


def test_members_behind_nat_restart_join_and_leave_although_half_of_the_relays_drop_everything():
    swarm = Swarm(Dropper)
    swarm.advance(1, 20)
    restarted, wiped, leaver = swarm.hosts[20:23]
    for host in restarted, wiped:
        swarm.crash(host)
    wiped.store = MemoryStore(created=True)
    for host in restarted, wiped:
        swarm.start(host)
    swarm.checker.invited = 1
    newcomer = swarm.join(Profile(0.3, delay_seconds=0.03, dialable=False, punch_odds=1))
    swarm.feed(leaver, fx.Leave())

    def has_worked(host):
        return swarm.checker.trained.get(host.peer.ctx.me, 0) > 2

    def is_done():
        return has_worked(restarted) and has_worked(wiped) and newcomer.peer.ctx.seated and not leaver.peer

    assert swarm.run_until(is_done, 90)
    assert not swarm.stars()


def test_about_as_many_members_offer_to_train_at_once_as_a_block_can_take(monkeypatch):
    """Otherwise it is still reading them when the votes for its block arrive."""
    monkeypatch.setattr(pool, "REQUEST_COPIES", 0)
    monkeypatch.setattr(pool, "FEWEST_REQUESTS", 10)
    swarm, senders = Swarm(), defaultdict(set)

    def count(host, effect):
        if isinstance(effect, fx.Send) and isinstance(sent := statement_in(effect.message), Submission):
            is_own = any(isinstance(e, Announcement) and e.member == host.number for e in sent.entries)
            if is_own and host.number not in host.peer.ctx.view.state.workers.ready:
                senders[sent.height].add(host.number)

    swarm.observers.append(count)
    assert swarm.run_until(lambda: len(swarm.checker.view.state.workers.ready) == PEERS, 30)
    assert max(map(len, senders.values())) <= 20


def test_members_that_keep_leaving_add_few_blocks_to_the_steps_of_a_large_swarm(monkeypatch):
    """The swarm is made to count as large."""
    monkeypatch.setattr(leader, "HANDOVER_VOTERS", 4)
    swarm = Swarm(gradient=1)
    swarm.advance(2, 60)
    before = swarm.checker.view
    for turn, host in enumerate(swarm.hosts[20:30]):
        swarm.at(2 * turn, lambda host=host: swarm.feed(host, fx.Leave()))
    swarm.wait(20)
    steps, blocks = swarm.checker.view.step - before.step, swarm.checker.view.height - before.height
    assert 0 < blocks <= 2.5 * steps
