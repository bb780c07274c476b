"""Being dialable gives no power: every attacker takes calls, and hardly any honest peer does."""

import random
from functools import cache

import pytest

from swarmgrad.lab.attacks import BUILT_IN
from swarmgrad.lab.attacks.accusers import Purge
from swarmgrad.lab.attacks.skirmish import Skirmish
from swarmgrad.lab.simulator import Profile
from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.protocol.disputes.court import Court
from swarmgrad.protocol.net.serving import Server
from swarmgrad.protocol.rules.state.view import View
from swarmgrad.protocol.rules.trials import cases, evidence, juries
from swarmgrad.protocol.step.planner import Planner
from swarmgrad.protocol.types.blocks import Lapse
from swarmgrad.protocol.types.statements import Complaint

PEERS, HOSTILE = 20, (17, 18, 19)


def swarm(attack, honest_dialable, peers=PEERS, hostile=HOSTILE, **options):
    hidden = range(honest_dialable, hostile[0])
    return WatchedSwarm(peers, hostile=hostile if attack else (), attack=attack, hidden=hidden, **options)


def goodput(running, steps):
    seconds = running.advance(steps)
    works = [block.work for block in running.checker.blocks if block.work]
    return sum(work.share_of(peer) for work in works for peer in range(HOSTILE[0])) / seconds


@cache
def calm_goodput(honest_dialable):
    return goodput(swarm("", honest_dialable), 15)


class Lying(Purge):
    def gradient(self, honest, scene):
        return -honest if scene.step > 12 else honest


@pytest.fixture
def lying(monkeypatch):
    monkeypatch.setitem(BUILT_IN, "lying", Lying)
    return "lying"


def test_a_purge_unseats_nobody_and_leads_no_more_than_its_share():
    running = swarm("purge", 1, rules={"absence_blocks": 16})
    leaders = []
    for _ in range(60):
        leaders.append(running.checker.view.leader(0))
        running.advance(1)
        assert len(running.checker.view.grid.voters) == PEERS
    assert sum(leader in HOSTILE for leader in leaders) < len(leaders) / 3


@pytest.mark.parametrize("mesh_peers", [100, 8])
def test_liars_are_banned_although_they_relay_nothing(lying, mesh_peers):
    running = swarm(lying, 1, rules={"mesh_peers": mesh_peers})
    assert running.run_until(lambda: running.checker.view.state.membership.banned == set(HOSTILE), 30)


def test_a_jury_behind_nat_gets_the_exhibits_of_an_accuser_behind_nat(monkeypatch):
    draw, accusations = juries._draw, Court.accusations

    def behind_nat(state, case, voters, *rest):
        return draw(
            state, case, [peer for peer in voters if not state.membership.members[peer].address], *rest
        )

    monkeypatch.setattr(juries, "_draw", behind_nat)
    monkeypatch.setattr(juries, "JURY_VOTES", 7)
    monkeypatch.setattr(Court, "accusations", lambda court: accusations(court) if court._ctx.me else [])
    # Only the accuser may hold the input: owners and attesters would hand it out as well.
    monkeypatch.setattr(Server, "want", serving_evidence_only(Server.want))
    running = swarm("sign-flip", 1)
    assert running.run_until(lambda: running.checker.view.state.membership.banned, 30)
    assert not running.checker.view.state.suspended("accuser")


def serving_evidence_only(want):
    def choosy(server, sender, digest):
        ctx = server._ctx
        view = ctx.view
        shown = (
            evidence.exhibits(view, cases.accusation_of(case)) for case in view.state.trials.cases.values()
        )
        if ctx.me == 0 and any(digest == name for exhibits in shown for name, _ in exhibits):
            ctx.blobs.release([digest])
        want(server, sender, digest)

    return choosy


@pytest.mark.parametrize("honest_dialable", [1, 3])
@pytest.mark.parametrize("attack", ["lurk", "drop-inputs", "last-moment", "purge"])
def test_attackers_that_own_most_tiles_leave_a_third_of_the_goodput(attack, honest_dialable):
    running = swarm(attack, honest_dialable)
    assert goodput(running, 60) > calm_goodput(honest_dialable) / 3


def test_owners_that_deliver_nothing_rest_without_a_step():
    running = swarm("drop-inputs", 1)
    running.advance(1)
    first = running.checker.blocks[0]
    assert first.work is None
    assert {entry.owner for entry in first.entries if isinstance(entry, Lapse)} == set(HOSTILE)


def test_hostile_leaders_cannot_rest_the_honest_owners():
    running = swarm("censor", 3)
    for _ in range(40):
        running.advance(1)
        state = running.checker.view.state
        assert not {0, 1, 2} & (state.training.resting.keys() | state.lapsed())


def test_hostile_leaders_in_a_row_cannot_make_the_honest_owners_look_slow(monkeypatch):
    monkeypatch.setattr(View, "leader", lambda view, round: HOSTILE[(view.height + round) % len(HOSTILE)])
    monkeypatch.setattr(Planner, "slow_columns", b"\xff")
    running = swarm("", 3)
    assert running.checker.view.owners_are_scarce
    complaints = running.sent(Complaint)
    running.advance(12)
    assert not [complaint for _, _, complaint in complaints if complaint.owners]


def test_a_resting_owner_serves_on_if_all_others_are_behind_nat():
    view = WatchedSwarm(5, hidden=[0, 1, 3, 4]).checker.view
    view.state.training.resting[2] = 16
    grid = view.grid_for(view.state.membership.layout)
    assert {grid.owner(row, 0) for row in range(grid.rows)} == {2}


@pytest.mark.parametrize("seed", range(7, 12))
def test_uneven_machines_lose_one_of_four_dialable_peers_without_redrawing_for_long(seed):
    chance = random.Random(seed)
    machines = [
        Profile(
            gradient_seconds=chance.choice([0.6, 2, 2, 4, 16]),
            delay_seconds=chance.choice([0.0005, 0.02, 0.15]),
            upload_bytes_per_second=chance.uniform(20, 100) * 1e6 / 8,
            dialable=number < 4,
        )
        for number in range(24)
    ]
    skirmish = Skirmish(None, 24, 1000, seed, machines=machines, task_options={"floats": 2000}, scale=300)
    simulation, checker = skirmish.simulation, skirmish.checker
    assert simulation.run_until(lambda: checker.view.state.training.step >= 8, 1000)
    simulation.crash(simulation.hosts[1], power=True)
    blocks = len(checker.blocks)
    assert simulation.run_until(lambda: checker.view.state.training.step >= 16, 1000)
    assert sum(block.redraw for block in checker.blocks[blocks:]) <= 2
