"""Unlike machines in float64 are never punished, and no lie counts, however well the model fits its data."""

import numpy as np
import pytest

from swarmgrad.lab.attacks.skirmish import FIRST_STEP, Skirmish
from swarmgrad.lab.simulator import Rules
from swarmgrad.node.compute.engine import Engine
from swarmgrad.node.compute.last_digits import COARSEST_GRAIN
from swarmgrad.protocol.leader import Leader
from swarmgrad.protocol.rules.trials.cases import TERM_BLOCKS
from swarmgrad.protocol.types.blocks import Finding, Verdict
from swarmgrad.tasks.builtin.synthetic import SyntheticTask
from swarmgrad.tasks.shaking import SHAKE_NOW

FLOATS = 4096
SURE_OF_SOME = np.repeat([0.06, 1e-6, 1e-13, 0], FLOATS // 4)


@pytest.fixture
def swarm_with(monkeypatch):
    """Each machine's gradients pass through `change`, in float64."""
    monkeypatch.setattr(SyntheticTask, "bit_reproducible", False)
    usual = Engine.gradient

    def run(change, steps, attack=None, *, wide=True, peers=7, floats=FLOATS, **options):
        def changed(engine, parameters, spec):
            machine = [host.engine for host in skirmish.simulation.hosts].index(engine)
            return np.float32(change(usual(engine, parameters, spec).astype(float), machine, spec))

        monkeypatch.setattr(SyntheticTask, "in_float64", wide)
        monkeypatch.setattr(Engine, "gradient", changed)
        skirmish = Skirmish(attack, peers, steps, task_options={"floats": floats}, **options)
        return skirmish.run()

    return run


def counted(skirmish, peer):
    """The steps that have confirmed its gradient."""
    steps = (block for block in skirmish.checker.blocks if block.work)
    return {block.step for block in steps if peer in block.work.confirmed}


def events(skirmish):
    return {note.event for *_, note in skirmish.simulation.notes}


@pytest.mark.parametrize("size", [1, 1e-4, 1e-13, SURE_OF_SOME], ids=["new", "fitted", "by heart", "partly"])
def test_machines_that_keep_the_errors_of_the_start_get_the_same_roots(swarm_with, size):
    """A sure softmax's gradient is 1 less nearly 1, so its error does not shrink with it."""

    def rounded(gradient, machine, spec):
        return gradient * size + np.random.default_rng([machine, spec.step]).normal(0, 1e-17, FLOATS)

    skirmish = swarm_with(rounded, 24)
    assert not skirmish.checker.view.state.trials.suspensions and "accused" not in events(skirmish)


def tipped(when, odd_machines):
    """A value lies just where it is rounded up or down. The first also decides the checkers' tags."""

    def change(gradient, machine, spec):
        if when(spec):
            gradient[0] = COARSEST_GRAIN / 2 + (1e-16 if machine in odd_machines else -1e-16)
        return gradient

    return change


@pytest.mark.parametrize("peers", [7, 20])
@pytest.mark.parametrize("odd", [{3}, set(range(0, 20, 2))], ids=["its author", "half of all"])
def test_a_gradient_that_machines_round_differently_marks_nobody(swarm_with, odd, peers):
    skirmish = swarm_with(tipped(lambda spec: (spec.peer, spec.step) == (3, 4), odd), 16, peers=peers)
    assert not {"suspended", "unfit", "banned"} & events(skirmish)
    assert "accused" in events(skirmish) or len(odd) > 1
    assert len(counted(skirmish, 3)) >= 11


def test_a_step_in_which_two_kinds_of_machine_differ_on_every_gradient_still_ends(swarm_with):
    skirmish = swarm_with(tipped(lambda spec: spec.step == 3, {0, 2, 4}), 12)
    assert "accused" in events(skirmish) and not {"suspended", "unfit", "banned"} & events(skirmish)


@pytest.mark.parametrize("gross", [True, False])
def test_an_accuser_that_picks_such_a_gradient_harms_no_honest_peer(swarm_with, gross):
    def on_its_author(gradient, machine, spec):
        return tipped(lambda spec: spec.step == FIRST_STEP and spec.peer < 3, {spec.peer})(
            gradient, machine, spec
        )

    skirmish = swarm_with(on_its_author, 12, "cry-wolf", settings={"gross": gross})
    assert "accused" in events(skirmish) and skirmish.suspended.keys() <= skirmish.attackers


def test_a_checker_that_copies_roots_is_banned_although_no_judge_is_sure_of_any_root(swarm_with):
    def on_an_edge(gradient, *_):
        gradient[1] = COARSEST_GRAIN / 2
        return gradient

    assert swarm_with(on_an_edge, 30, "echo", peers=14, floats=3 * FLOATS).banned.keys() == {12, 13}


@pytest.mark.parametrize(("wide", "sure"), [(True, False), (True, True), (False, True)])
def test_an_owner_accuses_a_false_debt_only_if_a_jury_would_convict(swarm_with, wide, sure):
    attack = "swarmgrad.lab.attacks.trials:FalseDebt"
    skirmish = swarm_with(tipped(lambda _: not sure, ()), 40, attack, wide=wide, peers=8)
    assert skirmish.lies and skirmish.suspended.keys() == ({7} if sure else set())


def test_a_liar_whose_roots_no_judge_is_sure_of_sits_out_ever_longer(swarm_with):
    edge = tipped(lambda _: True, ())
    skirmish = swarm_with(
        lambda true, machine, spec: edge(1.1 * true if machine == 6 else true, machine, spec), 60
    )
    vetoes = [block for block in skirmish.checker.blocks if not block.work and block.step < 60]
    assert not skirmish.suspended and 3 <= len(vetoes) <= 4


def verdicts(skirmish):
    entries = ((block.height, entry) for block in skirmish.checker.blocks for entry in block.entries)
    return [(height, entry.finding) for height, entry in entries if isinstance(entry, Verdict)]


def test_a_liar_that_leads_twice_cannot_undo_the_term_for_its_veto(swarm_with):
    skirmish = swarm_with(tipped(lambda _: True, ()), 80, "swarmgrad.lab.attacks.trials:Encore", seed=4)
    assert {finding for _, finding in verdicts(skirmish)} == {Finding.UNSURE}
    assert skirmish.checker.view.state.trials.vetoed.keys() == {6}


def test_unsure_jurors_acquit_only_once_a_whole_panel_has_hung(swarm_with, monkeypatch):
    count = Leader._on_ballot
    monkeypatch.setattr(
        Leader, "_on_ballot", lambda *told: told[-1].finding is Finding.UNSURE or count(*told)
    )
    skirmish = swarm_with(tipped(lambda spec: (spec.peer, spec.step) == (3, 4), {3}), 20)
    refuted = next(block.height for block in skirmish.checker.blocks if not block.work)
    [(height, finding)] = verdicts(skirmish)
    assert finding is Finding.INNOCENT and TERM_BLOCKS < height - refuted < 2 * TERM_BLOCKS


@pytest.mark.parametrize("wide", [True, False], ids=["float64", "plain"])
@pytest.mark.parametrize(("size", "times"), [(1, 1.001), (1e-3, 0), (1e-5, -1), (1e-8, 1.2)])
def test_a_lie_is_kept_out_however_well_the_model_fits(swarm_with, size, times, wide):
    skirmish = swarm_with(
        lambda true, machine, _: true * size * (times if machine == 6 else 1), 12, wide=wide
    )
    assert skirmish.checker.view.state.trials.suspensions["author"].keys() == {6}
    # Once values are only a few grains large, no judge in float64 can rule out rounding.
    assert skirmish.suspended.keys() == (set() if wide and size < 1e-6 else {6})
    assert not any(block.work.share_of(6) for block in skirmish.checker.blocks if block.work)


@pytest.mark.parametrize(
    ("times", "peers", "floats", "few"),
    [(-1, 7, 1_200_000, False), (0, 14, FLOATS, False), (-1, 14, FLOATS, True)],
)
def test_a_gross_lie_is_convicted_although_no_judge_is_sure_of_any_root(
    swarm_with, times, peers, floats, few
):
    def change(true, machine, spec):
        true[200] = COARSEST_GRAIN / 2
        return true * (times if machine == spec.peer == 6 else 1)

    skirmish = swarm_with(change, 16, peers=peers, floats=floats, rules=Rules(few_train=few))
    assert skirmish.checker.view.few_train == few
    assert skirmish.suspended.keys() == skirmish.checker.view.state.trials.marks.keys() == {6}


def test_an_input_that_a_tie_has_changed_altogether_convicts_nobody(swarm_with):
    """On its author's machine, and under one of the shakes, a dead unit comes to life."""

    def change(true, machine, spec):
        return true * ((spec.peer, spec.step) != (3, 4) or machine == 3 or SHAKE_NOW.get() > 0)

    skirmish = swarm_with(change, 12)
    assert [finding for _, finding in verdicts(skirmish)] == [Finding.UNSURE]


def test_an_accuser_that_keeps_offering_inputs_which_never_come_is_suspended(swarm_with):
    attack = "swarmgrad.lab.attacks.trials:EmptyHanded"
    skirmish = swarm_with(lambda true, *_: true, 85, attack, settings={"age": 8})
    assert skirmish.suspended == {6: "accuser: its case expired"}
