"""Restarts at the block that hands the swarm to other voters."""

import pytest
from swarmgrad.protocol.disputes.mempool import Mempool
from swarmgrad.protocol.grid_routes import routes_of
from swarmgrad.protocol.leader import Leader
from swarmgrad.protocol.rules.membership import membership

from swarmgrad.lab.simulator import Host, Profile
from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.protocol import effects as fx
from swarmgrad.protocol.consensus.agreement import Agreement
from swarmgrad.protocol.core_jobs import SaveCommits
from swarmgrad.protocol.rules import ledger
from swarmgrad.protocol.types.commits import Certificate, Certified, Phase
from swarmgrad.protocol.types.joining import Application, Presence
from swarmgrad.protocol.types.sync_messages import Status


def arrive(swarm: WatchedSwarm, count: int, *, dialable: bool = True) -> list[Application]:
    """Newcomers catch up, and hold their applications back."""
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(Mempool, "knock", lambda *_, **__: None)
        hosts = [swarm.join(Profile(dialable=dialable)) for _ in range(count)]
        swarm.advance(2, hosts)
    return [h.peer.ctx.membership.application(h.address, h.peer.ctx.view.height) for h in hosts]


def admit(swarm: WatchedSwarm, count: int, *, dialable: bool = True) -> None:
    """All in one block, which is the last when this returns."""
    applications, select = arrive(swarm, count, dialable=dialable), ledger.select_entries
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(ledger, "select_entries", lambda view, *_: select(view, applications))
        assert swarm.run_until(
            lambda: len(swarm.checker.view.state.membership.members) == len(swarm.hosts), 10
        )


def force_redraws(patch: pytest.MonkeyPatch, heights: range) -> None:
    """The leaders of these heights find nothing to plan. They look for long enough that entries come."""
    plan = Leader._plan

    def fail(self):
        stage, round = self._stage, self._stage.round
        if stage.height not in heights:
            return plan(self)
        return stage.scope.after(0.03, lambda: stage.round == round and self._abandon())

    patch.setattr(Leader, "_plan", fail)


def lose_handover(
    swarm: WatchedSwarm, patch: pytest.MonkeyPatch, losers: list[Host], *, redraw: bool
) -> None:
    """Their disks fill up just as they would save the block that changes the voters."""
    view = swarm.checker.view
    force_redraws(patch, range(view.height, view.height + redraw))

    def fill_disk(host, effect):
        job = getattr(effect, "job", None)
        if host in losers and isinstance(job, SaveCommits) and job.view.grid.voters != view.grid.voters:
            host.store.full = host.life == 1

    swarm.observers.append(fill_disk)
    assert swarm.run_until(lambda: any(host.store.full for host in losers), 60)
    assert swarm.checker.blocks[-1].redraw == redraw
    swarm.wait(0.05)


def restart_with_room(swarm: WatchedSwarm, hosts: list[Host]) -> None:
    swarm.restart(hosts)
    for host in hosts:
        host.store.full = False


def resumptions(swarm: WatchedSwarm, hosts: list[Host]) -> set[int]:
    return {len(swarm.noted("resumed", host)) for host in hosts}


@pytest.mark.parametrize("redraw", [False, True])
@pytest.mark.parametrize(("founders", "newcomers"), [(4, 7), (7, 11)])
def test_old_voters_that_lost_the_handover_do_not_resume_behind_the_new(
    monkeypatch, founders, newcomers, redraw
):
    swarm = WatchedSwarm(founders)
    swarm.advance(2)
    losers = swarm.hosts[: swarm.checker.view.quorum]
    admit(swarm, newcomers)
    lose_handover(swarm, monkeypatch, losers, redraw=redraw)
    swarm.advance(3, swarm.hosts[len(losers) :])
    swarm.partition(range(len(losers)), range(len(losers), len(swarm.hosts)))
    restart_with_room(swarm, losers)
    swarm.wait(5)
    assert resumptions(swarm, losers) == {1}
    assert "have not yet told me" in swarm.noted("paused", losers[0])[-1]["reason"]
    swarm.heal()
    swarm.advance(5, swarm.hosts)
    assert resumptions(swarm, losers) == {2}


@pytest.mark.parametrize(
    ("founders", "mesh_peers", "redraw"),
    [(4, 100, False), (4, 100, True), (12, 4, False), (12, 4, True), (40, 4, False)],
)
def test_newcomers_behind_nat_are_heard_when_all_lose_the_handover_with_their_power(
    monkeypatch, founders, mesh_peers, redraw
):
    swarm = WatchedSwarm(founders, hidden=range(founders // 2, founders), rules={"mesh_peers": mesh_peers})
    swarm.advance(2)
    admit(swarm, founders + 3, dialable=False)
    lose_handover(swarm, monkeypatch, swarm.hosts, redraw=redraw)
    for host in swarm.hosts:
        swarm.crash(host, power=True)
    height = swarm.checker.view.state.height - 1
    assert max(host.store.height() for host in swarm.hosts) == height
    restart_with_room(swarm, swarm.hosts)
    assert swarm.run_until(lambda: resumptions(swarm, swarm.hosts[:founders]) == {2}, 10)
    assert {swarm.noted("resumed", host)[-1]["height"] for host in swarm.hosts[:founders]} <= {
        height,
        height + 1,
    }
    swarm.advance(3, swarm.hosts)


def test_a_member_without_a_seat_links_to_the_relays_through_which_voters_poll_it(monkeypatch):
    monkeypatch.setattr(membership, "CONTRIBUTORS_PER_SEAT", 0)
    swarm = WatchedSwarm(40, rules={"mesh_peers": 4})
    swarm.advance(1)
    admit(swarm, 1, dialable=False)
    ctx = swarm.hosts[-1].peer.ctx
    assert swarm.run_until(lambda: ctx.me >= 0, 1)
    swarm.wait(0.05)
    grid = ctx.view.grid
    assert not ctx.seated
    routes = routes_of(ctx.view)
    assert all(ctx.links.issuperset(routes.relays(voter, ctx.me, lambda _: True)) for voter in grid.voters)


@pytest.mark.parametrize("redraw", [False, True])
def test_newcomers_that_vanish_stop_no_restart_while_the_new_voters_have_a_quorum(monkeypatch, redraw):
    swarm = WatchedSwarm(4)
    swarm.advance(2)
    admit(swarm, 6)
    lose_handover(swarm, monkeypatch, swarm.hosts, redraw=redraw)
    for host in swarm.hosts[7:]:
        swarm.crash(host)
    restart_with_room(swarm, swarm.hosts[:7])
    swarm.advance(3, swarm.hosts[:7])


def test_a_forged_lock_makes_nobody_wait_for_newcomers():
    swarm = WatchedSwarm(4)
    swarm.advance(2)
    admit(swarm, 7)
    founders, view = swarm.hosts[:4], swarm.checker.view
    assert swarm.run_until(lambda: all(host.store.height() == view.state.height for host in founders), 1)
    for host in swarm.hosts[4:]:
        swarm.crash(host)
    swarm.restart(founders)
    lock = Certified(view.height, Phase.EMPTY, bytes(32), Certificate(2, b"\x0f", bytes(96)), None, 1)
    swarm.feed(founders[0], fx.Received(1, Status("tell", view.height, proofs=(lock,))))
    assert swarm.run_until(lambda: resumptions(swarm, founders) == {2}, 1)
    assert swarm.noted("resumed", founders[0])[-1]["height"] == view.state.height


def test_a_redraw_seats_no_unforeseen_voters(monkeypatch):
    """Those that lost it could not know whom to ask."""
    swarm = WatchedSwarm(4)
    swarm.advance(2)
    applications = tuple(arrive(swarm, 7))
    height, give_up = swarm.checker.view.height + 1, Leader.give_up
    monkeypatch.setattr(Mempool, "knock", lambda *_, **__: None)
    force_redraws(monkeypatch, range(height, height + 1))

    def smuggle(self):
        stage = self._stage
        if stage.leader == stage.ctx.me and self._proposed < stage.round == ledger.REDRAW_ROUND:
            self._propose(None, applications, redraw=True)
        give_up(self)

    monkeypatch.setattr(Leader, "give_up", smuggle)
    assert swarm.run_until(lambda: len(swarm.checker.blocks) == height, 120)
    assert swarm.checker.blocks[-1].redraw and swarm.checker.blocks[-1].entries == applications
    assert swarm.checker.view.grid.voters == {0, 1, 2, 3}
    swarm.advance(3)


def test_a_swarm_that_can_only_redraw_still_seats_newcomers_and_frees_leavers(monkeypatch):
    swarm = WatchedSwarm(4)
    swarm.advance(2)
    height = swarm.checker.view.height + 1
    force_redraws(monkeypatch, range(height, height + 100))
    assert swarm.run_until(lambda: swarm.checker.view.state.membership.redraws > 0, 10)
    step, newcomer = swarm.step, swarm.join(Profile())
    swarm.feed(swarm.hosts[3], fx.Leave())
    assert swarm.run_until(lambda: newcomer.peer.ctx.seated and bool(swarm.noted("departed")), 30)
    assert swarm.step == step


def test_newcomers_that_outnumber_the_voters_take_up_their_pace():
    swarm = WatchedSwarm(4)
    normal = swarm.advance(4) / 4
    admit(swarm, 7)
    newcomers = swarm.hosts[4:]
    assert swarm.run_until(lambda: resumptions(swarm, newcomers) == {1}, 10)
    assert all(host.peer.ctx.step_seconds < 2 * normal for host in newcomers)


def come_and_go(patch: pytest.MonkeyPatch, peer: int) -> None:
    """At every height it asks to leave, or to return."""
    own = Mempool._own

    def toggle(self):
        ctx = self._ctx
        presence = Presence(ctx.view.height, ctx.options.address, peer not in ctx.view.state.membership.away)
        return [ctx.sign(presence)] if ctx.me == peer else own(self)

    patch.setattr(Mempool, "_own", toggle)


def test_a_member_that_comes_and_goes_does_not_hold_up_a_run_of_redraws():
    def seconds(*, toggling: bool) -> float:
        swarm, plan = WatchedSwarm(8), Leader._plan
        swarm.advance(6)
        step = swarm.step + 1

        def plan_after_four_redraws(self):
            state = self._stage.view.state
            if state.training.step != step or state.membership.redraws >= 4:
                plan(self)

        with pytest.MonkeyPatch.context() as patch:
            patch.setattr(Leader, "_plan", plan_after_four_redraws)
            if toggling:
                come_and_go(patch, 7)
            taken = swarm.advance(2)
        assert all(block.work or block.redraw for block in swarm.checker.blocks)
        assert any(block.redraw and block.entries for block in swarm.checker.blocks) or not toggling
        return taken

    assert seconds(toggling=True) < 1.2 * seconds(toggling=False)


@pytest.mark.parametrize("founders", [2, 3])
def test_a_newcomer_that_leaves_at_once_stays_for_the_seat_that_it_has_been_dealt(founders):
    swarm = WatchedSwarm(founders)
    for host in swarm.hosts:
        host.profile.gradient_seconds = 1
    swarm.advance(2)
    admit(swarm, founders - 1)
    leavers = swarm.hosts[founders:]
    assert swarm.run_until(lambda: all(host.peer.ctx.me >= 0 for host in leavers), 1)
    for host in leavers:
        swarm.feed(host, fx.Leave())
    for host in leavers:
        assert swarm.run_until(lambda host=host: bool(swarm.noted("departed", host)), 60)
        swarm.crash(host)
    swarm.advance(4)


def test_a_voter_that_lost_its_disk_is_no_witness_until_it_shows_the_lock_on_a_redraw(monkeypatch):
    """Others take a witness without that lock as a sign that no redraw has seated new voters."""
    swarm = WatchedSwarm(4)
    swarm.advance(2)
    admit(swarm, 7)
    height, wiped = swarm.checker.view.height, swarm.hosts[0]
    lose_handover(swarm, monkeypatch, swarm.hosts, redraw=True)
    swarm.restart(swarm.hosts[1:])
    statuses = swarm.sent(Status)
    with monkeypatch.context() as unvoted:
        unvoted.setattr(Agreement, "vote", lambda _: None)
        swarm.restart([wiped], wipe=True)
        swarm.wait(5)
        assert resumptions(swarm, [wiped]) == {1}
        swarm.restart([wiped], moved=True)
        assert swarm.run_until(lambda: resumptions(swarm, [wiped]) == {2}, 10)
    told = [said for host, _, said in statuses if host is wiped and not said.blank]
    assert told and {said.height for said in told} == {height}
    assert all(any(proof.phase is Phase.EMPTY for proof in said.proofs) for said in told)
