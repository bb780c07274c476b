"""Allies who accuse each other, or time their accusations."""

import pytest

from swarmgrad.lab.attacks.accusers import sham_charge
from swarmgrad.lab.attacks.skirmish import Skirmish
from swarmgrad.lab.simulator import Profile
from swarmgrad.protocol.effects import Note
from swarmgrad.protocol.rules.trials.cases import accusation_of
from swarmgrad.protocol.types.blocks import Verdict
from swarmgrad.protocol.types.statements import read
from swarmgrad.tasks.builtin.synthetic import SyntheticTask


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.usefixtures("no_second_chance")
def test_a_sham_case_lets_no_liar_back_in_before_its_trial(seed):
    skirmish, opened = (
        Skirmish("swarmgrad.lab.attacks.trials:Bodyguard", 20, 200, seed, gradient_seconds=1),
        set(),
    )
    liar = min(skirmish.attackers)

    def observe(host, effect):
        if host.number == 0 and isinstance(effect, Note) and effect.event == "committed":
            cases = host.peer.ctx.view.state.trials.cases.values()
            # Any case but the sham is true, even if one of the liar's own allies has brought it.
            true = (case for case in cases if sham_charge(read(accusation_of(case).statement)) is None)
            opened.update(case.opened for case in true)

    skirmish.simulation.observers.append(observe)
    skirmish.run_until(lambda: liar in skirmish.banned, further=1)
    assert skirmish.banned.keys() == {liar}
    later = [block.work for block in skirmish.checker.blocks if block.work and block.height > min(opened)]
    assert later and not any(work.share_of(liar) for work in later)


def test_allies_cannot_keep_a_jury_at_work_with_true_charges(monkeypatch):
    monkeypatch.setattr(SyntheticTask, "bit_reproducible", False)
    options = {"floats": 4096}
    skirmish = Skirmish(
        "swarmgrad.lab.attacks.trials:Turnstile", 20, 60, gradient_seconds=1, task_options=options
    ).run()
    entries = [entry for block in skirmish.checker.blocks for entry in block.entries]
    verdicts = [entry for entry in entries if isinstance(entry, Verdict) and entry.final]
    assert skirmish.banned.keys() <= skirmish.suspended.keys() == {min(skirmish.attackers)}
    # One for each of two suspensions, and one for the ban.
    assert len(verdicts) <= 3


@pytest.mark.parametrize(("revision", "batches"), [(1, 24), (2, 1)])
def test_no_voter_takes_a_refutation_of_a_gradient_that_was_not_due(revision, batches):
    machines = [Profile(revision=revision) for _ in range(7)]
    attack = "swarmgrad.lab.attacks.trials:Ordeal"
    skirmish = Skirmish(attack, 7, 30, settings={"batches": batches}, machines=machines).run()
    assert not any(note.event == "accused" for *_, note in skirmish.simulation.notes)
    assert skirmish.checker.view.state.lost_turns.keys() == {6}
