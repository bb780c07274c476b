"""A slice stays due until a step has used it, whoever kept it out."""

from collections import defaultdict

import pytest
from msgspec.structs import replace

from swarmgrad.lab.attacks import Attack, statement_in
from swarmgrad.lab.schedules import Schedule
from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.protocol.jobs import Contribution
from swarmgrad.protocol.leader import Leader
from swarmgrad.protocol.rules.parts import debts
from swarmgrad.protocol.rules.training import gradients
from swarmgrad.protocol.step.tiles import TileOwner
from swarmgrad.protocol.types import bitmap
from swarmgrad.protocol.types.messages import Abstain
from swarmgrad.protocol.types.statements import Input

MEMBER = 3


def used_inputs(swarm):
    """For each member and column, the steps that used it and the statements that it had signed for them."""
    signed = {}
    for host, _, given in swarm.inputs:
        signed[host.number, given.column, given.height] = given
    used = defaultdict(list)
    for block in swarm.checker.blocks:
        for column, result in enumerate(block.work.slices if block.work else ()):
            for peer in bitmap.unpack(result.contributors):
                if given := signed.get((peer, column, block.height)):
                    used[peer, column].append((block.step, given))
    return used


def watched(*arguments, **options):
    swarm = WatchedSwarm(*arguments, **options)
    swarm.inputs = swarm.sent(Input)
    return swarm


def indebted(swarm, lane=0):
    """Cut a member off from one owner until it owes a slice. Returns that column and the debt."""
    swarm.advance(2)
    row, own = swarm.checker.view.grid.place[MEMBER]
    column = (own + 1) % swarm.checker.view.grid.columns
    swarm.partition([MEMBER], [swarm.checker.view.grid.owner(row, column)], one_way=True)

    def owed():
        return swarm.checker.view.state.training.lanes[lane].debts.get(MEMBER, {})

    assert swarm.run_until(lambda: column in owed(), 30)
    return column, owed()[column]


class Shuns(Attack):
    """As owner, never takes the input of one honest member of its row. Its tiles come on time."""

    def hears(self, received):
        grid = self.ctx.view.grid
        victim = min(set(grid.row_members[grid.place[self.ctx.me][0]]) - self.allies, default=None)
        return received.sender != victim or not isinstance(statement_in(received.message), Input)


@pytest.mark.parametrize("mesh_peers", [100, 4], ids=["mesh", "grid"])
def test_an_owner_that_refuses_a_slice_only_delays_it(mesh_peers):
    hostile = [18, 19, 20]
    swarm = watched(21, hostile=hostile, attack=f"{__name__}:Shuns", rules={"mesh_peers": mesh_peers})
    swarm.advance(40)
    used, first = used_inputs(swarm), {}
    for host, _, given in swarm.inputs:
        first.setdefault((host.number, given.column, given.step), given)
    delays = []
    for (peer, column), uses in used.items():
        assert len({given.draw for _, given in uses}) == len(uses)
        for step, given in uses:
            assert replace(first[peer, column, given.step], height=given.height) == given
            delays.append(step - given.step)
    assert max(delays) >= 2 * debts.LANES
    for (peer, column, step), given in first.items():
        if step <= 40 - debts.RESEND_STEPS and peer not in hostile:
            assert given.draw in {given.draw for _, given in used[peer, column]}


def test_a_column_takes_a_debt_and_no_new_slice_in_its_place():
    swarm = WatchedSwarm(12)
    column, debt = indebted(swarm)
    ctx = swarm.hosts[MEMBER].peer.ctx
    assert swarm.run_until(
        lambda: ctx.view.height == swarm.hosts[MEMBER].peer._begun == swarm.checker.view.height, 1
    )
    stage = swarm.hosts[MEMBER].peer._height.stage
    owed = gradients.owed(stage.view, MEMBER, column, stage.model.state_hash)
    assert owed.step == debt.step == stage.step - debts.LANES
    for spec, admitted in (owed, True), (gradients.due(stage.view, MEMBER, stage.model.state_hash), False):
        statement = spec.statement(stage.height, column, stage.grid.columns, bytes(32), debt.root)
        given = ctx.view.domain.sign(ctx.options.identity, MEMBER, ctx.nonce, statement)
        assert stage.owed.include([given], column) == admitted


def test_an_unused_batch_is_kept_and_each_waiver_doubles_the_wait():
    swarm = WatchedSwarm(12)
    swarm.advance(2)
    swarm.hosts[MEMBER].profile.gradient_seconds = 1e6
    drawn = set()
    swarm.observers.append(lambda *_: drawn.add(swarm.checker.view.dues.batch(MEMBER).step))
    swarm.advance(4 * debts.KEEP_STEPS)
    first = min(step for step in drawn if step + 1 in drawn and step + debts.LANES not in drawn)
    # The lanes' first batches are waived in turn, each after twice the wait of the one before.
    waits = [step - first for step in sorted(drawn) if step >= first + debts.LANES]
    assert waits == [debts.KEEP_STEPS, 2 * debts.KEEP_STEPS + 1]
    assert swarm.checker.view.state.training.waivers == {MEMBER: 2}


@pytest.mark.parametrize("wipe", [False, True])
def test_a_member_that_lost_a_slice_is_not_blamed_and_computes_it_again(wipe):
    swarm = watched(12)
    column, debt = indebted(swarm, lane=-1)
    swarm.restart([swarm.hosts[MEMBER]], wipe=wipe)
    swarm.heal()
    swarm.advance(50)
    state, used = swarm.checker.view.state, used_inputs(swarm)
    assert not (
        state.membership.banned
        or state.trials.suspensions
        or state.training.waivers
        or swarm.noted("accused")
    )
    lane = [
        use for use in used[MEMBER, column] if use[0] > debt.step and (use[0] - debt.step) % debts.LANES == 0
    ]
    (_, given), *later = lane
    assert given.step == debt.step + debts.RESEND_STEPS + debts.LANES and given.draw == debt.draw
    assert len(later) >= 5
    other = (column + 1) % swarm.checker.view.grid.columns
    assert len([step for step, _ in used[MEMBER, other] if step > debt.step]) > 25
    assert [given.draw for _, given in used[MEMBER, other]].count(debt.draw) == 1


def test_few_members_compute_old_batches_in_one_step():
    swarm = WatchedSwarm(12)
    view, old = swarm.checker.view, debts.Source(1, bytes(32), 8, bytes(16), 1, bytes(32))
    lane = debts.Lane(view.grid.columns, {}, {peer: {0: old} for peer in view.grid.place})
    assert not debts.Dues(lane, 1 + debts.RESEND_STEPS, b"", view.grid).repeats
    assert len(debts.Dues(lane, 5 + debts.RESEND_STEPS, b"", view.grid).repeats) == 3


def zeros(attack, spec, column):
    """A signed input of a gradient of zeros, and its bytes."""
    codec = attack.ctx.view.codec()
    lie = Contribution.of(codec, spec, [bytes(codec.size("input"))] * codec.columns)
    return attack.sign_as_twin(lie.statement(attack.ctx.view.height, column)), lie.inputs[column]


class LiesLate(Attack):
    """Holds back one column's true slice, and sends a false one when that is due again."""

    def sends(self, send):
        given, view = statement_in(send.message), self.ctx.view
        if (
            not isinstance(given, Input)
            or given.column != (view.grid.place[self.ctx.me][1] + 1) % given.columns
        ):
            return [send]
        if given.step <= view.state.training.step:
            self.send(send.to, *zeros(self, gradients.GradientSpec.of(self.ctx.me, given), given.column))
        return []


def test_a_lie_in_a_slice_that_is_sent_again_is_banned():
    swarm = WatchedSwarm(12, hostile=[11], attack=f"{__name__}:LiesLate")
    cases = {}
    swarm.observers.append(lambda *_: cases.update(swarm.checker.view.state.trials.cases))
    assert swarm.run_until(lambda: 11 in swarm.checker.view.state.membership.banned, 120)
    assert all(case.step < case.opened - 1 for case in cases.values())


class PaysUnconfirmed(Attack):
    """Holds back a slice until its batch is repeated, and sends one if nobody has confirmed the repeat."""

    pays = True

    def start(self):
        self.column = (self.ctx.view.grid.place[self.ctx.me][1] + 1) % self.ctx.view.grid.columns
        self.chances = set()

    def sends(self, send):
        given = statement_in(send.message)
        if isinstance(send.message, Abstain) and self.ctx.view.height in self.chances:
            return [send] if send.message.tile else []
        return [] if isinstance(given, Input) and given.column == self.column else [send]

    def on_height(self):
        view, me, column = self.ctx.view, self.ctx.me, self.column
        spec = view.dues.debt(me, column) and gradients.owed(view, me, column, self.state_hash)
        if spec:
            self.chances.add(view.height)
            signed, lie = zeros(self, spec, column)
            if self.pays:
                self.send([view.grid.owner(view.dues.row(me, column), column)], signed, lie)


@pytest.mark.parametrize("pays", [False, True])
def test_a_debt_that_is_withheld_or_paid_with_a_lie_forces_no_redraw(monkeypatch, pays):
    monkeypatch.setattr(PaysUnconfirmed, "pays", pays)
    attack, rounds = f"{__name__}:PaysUnconfirmed", {"floats": 64, "local_steps": 2}
    for seed in range(12 if pays else 1):
        swarm = WatchedSwarm(8, hostile=[7], attack=attack, options=rounds, seed=seed)
        swarm.advance(2 * debts.RESEND_STEPS)
        assert not any(block.redraw for block in swarm.checker.blocks)


def deep_in_debt(monkeypatch, peers):
    """A swarm of one column, whose peer 1 owes a slice to every step and so computes nothing new."""
    swarm, on_input = WatchedSwarm(peers, hidden=range(1, peers)), TileOwner.on_input
    swarm.advance(4)
    with monkeypatch.context() as patch:
        patch.setattr(TileOwner, "on_input", lambda tile, *got: got[0].signer == 1 or on_input(tile, *got))
        assert swarm.run_until(
            lambda: all(1 in lane.debts for lane in swarm.checker.view.state.training.lanes), 60
        )
    return swarm


def test_a_single_redraw_forgives_no_debt(monkeypatch):
    swarm = deep_in_debt(monkeypatch, 8)
    monkeypatch.setattr(TileOwner, "on_input", lambda *_: None)
    if not swarm.run_until(lambda: swarm.checker.view.state.membership.redraws == 1, 60):
        pytest.fail("no redraw came")
    assert debts.unpaid(swarm.checker.view.state.training.lanes, 1)


def force_redraws(monkeypatch, swarm, count):
    with monkeypatch.context() as patch:
        patch.setattr(Leader, "_lead_step", Leader._abandon)
        assert swarm.run_until(lambda: swarm.checker.view.state.membership.redraws == count, 60)


def test_the_debts_from_before_a_redraw_count_after_it(monkeypatch):
    swarm = deep_in_debt(monkeypatch, 8)
    swarm.inputs, owed = swarm.sent(Input), debts.unpaid(swarm.checker.view.state.training.lanes, 1)
    force_redraws(monkeypatch, swarm, 1)
    swarm.advance(2 * debts.LANES)
    used = used_inputs(swarm)
    assert all(step in {given.step for _, given in used[1, column]} for step, column in owed)


def test_an_unused_batch_stays_due_until_a_redraw_renews_the_draw(monkeypatch):
    swarm = WatchedSwarm(12)
    swarm.advance(2)
    swarm.crash(swarm.hosts[MEMBER])
    swarm.advance(debts.LANES + 1)
    for redraws, kept in (2, True), (3, False):
        force_redraws(monkeypatch, swarm, redraws)
        assert {MEMBER in lane.kept for lane in swarm.checker.view.state.training.lanes} == {kept}


def test_a_swarm_goes_on_although_most_of_it_has_lost_what_it_owes(monkeypatch):
    swarm, on_input = WatchedSwarm(8), TileOwner.on_input
    swarm.advance(4)

    def picky(tile, signed, *rest):
        if tile._column or signed.signer > 4:
            on_input(tile, signed, *rest)
        else:
            tile.excuse(signed.signer)

    with monkeypatch.context() as patch:
        patch.setattr(TileOwner, "on_input", picky)
        assert swarm.run_until(lambda: len(swarm.checker.view.state.training.lanes[1].debts) == 5, 60)
    swarm.restart(swarm.hosts)
    swarm.crash(swarm.hosts[7])
    swarm.advance(2 * debts.LANES)
    assert 0 < sum(block.redraw for block in swarm.checker.blocks) <= 3


@pytest.mark.parametrize("peers", [2, 3])
def test_a_member_with_nothing_but_debts_pays_them_and_never_abstains(monkeypatch, peers):
    """An abstention would close the tile before the debt is in it."""
    swarm = deep_in_debt(monkeypatch, peers)
    swarm.hosts[1].profile.gradient_seconds /= 2  # Nobody waits for its first new input.
    abstentions = swarm.sent(Abstain)
    swarm.advance(2 * debts.LANES)
    assert not [host for host, *_ in abstentions if host.number == 1]
    assert not debts.unpaid(swarm.checker.view.state.training.lanes, 1)


@pytest.mark.parametrize("peers", [2, 3])
def test_in_a_tiny_swarm_a_member_that_has_lost_its_debts_computes_them_again(monkeypatch, peers):
    swarm = deep_in_debt(monkeypatch, peers)
    lost = debts.unpaid(swarm.checker.view.state.training.lanes, 1)
    swarm.restart([swarm.hosts[1]])
    swarm.advance(debts.RESEND_STEPS + 4 * debts.LANES)
    assert not any(block.redraw for block in swarm.checker.blocks)
    assert swarm.contributed(swarm.hosts[1])
    assert lost.isdisjoint(debts.unpaid(swarm.checker.view.state.training.lanes, 1))


def test_a_schedule_in_which_one_of_two_peers_runs_into_debt():
    Schedule(503).run()


RECUT = pytest.mark.xfail(strict=True, raises=AssertionError, reason="a debt fits only its own columns")


@pytest.mark.parametrize("redraws", [1, pytest.param(2, marks=RECUT)])
def test_withheld_slices_stay_due_until_a_redraw_renews_the_draw(monkeypatch, redraws):
    """The second leaves these eight one column of two."""
    swarm = WatchedSwarm(8)
    indebted(swarm)
    force_redraws(monkeypatch, swarm, redraws)
    dues = swarm.checker.view.dues
    assert any(dues.debt(MEMBER, column) for column in range(swarm.checker.view.grid.columns))
