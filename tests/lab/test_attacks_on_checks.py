"""Attacks on the checks of gradients and tiles. `Skirmish` fails if a lie ever counts."""

from collections import Counter

import pytest

from swarmgrad.lab.attacks import statement_in
from swarmgrad.lab.attacks.checks import Babble
from swarmgrad.lab.attacks.roles import Accomplice
from swarmgrad.lab.attacks.skirmish import Skirmish
from swarmgrad.lab.promises import BrokenPromise
from swarmgrad.protocol.effects import Send
from swarmgrad.protocol.rules.training import pledging
from swarmgrad.protocol.rules.trials import evidence
from swarmgrad.protocol.step.proofs import Proofs
from swarmgrad.protocol.step.referee import Referee
from swarmgrad.protocol.step.reports import Reports
from swarmgrad.protocol.types import bitmap
from swarmgrad.protocol.types.messages import Inspect
from swarmgrad.protocol.types.run import Rules
from swarmgrad.protocol.types.statements import MAX_RESULTS, Attestation
from swarmgrad.tasks.builtin.synthetic import SyntheticTask


def test_copies_of_a_request_do_not_put_off_the_second_attester():
    skirmish, asked, attested = Skirmish("swarmgrad.lab.attacks.checks:Echo", 27, steps=30), {}, set()

    def observe(host, effect):
        if host.number not in skirmish.attackers and isinstance(effect, Send):
            if isinstance(effect.message, Inspect):
                asked.setdefault(effect.message.tile.digest, []).extend(effect.to)
                attested.discard(effect.message.tile.digest)  # An owner heeds only an answer to its request.
            elif isinstance(attestation := statement_in(effect.message), Attestation):
                attested.add(attestation.tile)

    skirmish.simulation.observers.append(observe)
    skirmish.run()
    bad = skirmish.attackers
    passed_on = {tile for tile, (first, *rest) in asked.items() if first in bad and set(rest) - bad}
    assert len(passed_on) > 10 and passed_on <= attested


def test_a_wrong_tile_of_gradients_never_counts_although_an_ally_attests_it():
    skirmish, forged = Skirmish("swarmgrad.lab.attacks.checks:BlindSpot", 40, steps=20), set()

    def observe(host, effect):
        message = getattr(effect, "message", None)
        if isinstance(message, Inspect) and effect.blob and host.number in skirmish.attackers:
            tile, view = statement_in(message.tile), host.peer.ctx.view
            if evidence.remake(view, tile, effect.blob) is None:
                forged.add((tile.height, tile.row, tile.column))

    def has_counted():
        works = {block.height: block.work for block in skirmish.checker.blocks if block.work}
        return any(h in works and bitmap.contains(works[h].slices[c].rows, row) for h, row, c in forged)

    skirmish.simulation.observers.append(observe)
    assert not skirmish.simulation.run_until(has_counted, 5)
    assert forged


def used(skirmish, peers):
    """How much of these peers' gradients the steps have held since the attack began."""
    works = [block.work for block in skirmish.checker.blocks if block.work][1:]
    return sum(work.share_of(peer) for work in works for peer in peers)


def redone(skirmish):
    assert not any(block.redraw for block in skirmish.checker.blocks)
    ending = (block for block in skirmish.checker.blocks if not block.interlude)
    return sum(block.step < skirmish.steps and not block.work for block in ending)


@pytest.mark.parametrize("rules", [Rules(), Rules(mesh_peers=8)], ids=["meshed", "relayed"])
def test_a_burst_of_lies_in_one_slice_costs_one_exchange_and_no_gradient(rules):
    skirmish = Skirmish("swarmgrad.lab.attacks.checks:Shade", 40, 3, rules=rules, gradient_seconds=1).run()
    assert redone(skirmish) == 1 and not used(skirmish, skirmish.attackers)
    assert skirmish.banned.keys() | skirmish.suspended.keys() == skirmish.attackers
    notes = skirmish.simulation.notes
    checks = [(h, n.fields["step"], n.fields["peer"]) for _, h, n in notes if n.event == "checked"]
    assert all(count <= 1 + (peer in skirmish.attackers) for (*_, peer), count in Counter(checks).items())


@pytest.mark.parametrize("exact", [True, False])
@pytest.mark.parametrize("attack", ["sign-flip", "swarmgrad.lab.attacks.checks:TwoFaced"])
def test_a_lie_is_kept_out_whatever_its_author_tells_the_checkers(monkeypatch, attack, exact):
    monkeypatch.setattr(SyntheticTask, "bit_reproducible", exact)
    skirmish = Skirmish(attack, 14, 4).run()
    assert skirmish.lies and redone(skirmish) == 1 and not used(skirmish, skirmish.lies)


@pytest.mark.parametrize("attack", ["shirk", "favour", "frame"])
def test_checkers_have_no_say_in_whose_gradients_count(attack):
    skirmish = Skirmish(attack, 20, 6, gradient_seconds=1).run()
    assert not redone(skirmish) and used(skirmish, range(17)) > 0.97 * 17 * 5
    assert skirmish.applied_at[6] - skirmish.applied_at[1] < 5 * 7.5
    punished = skirmish.banned.keys() | skirmish.suspended.keys()
    assert punished == (skirmish.attackers if attack == "frame" else set())


@pytest.mark.parametrize("trusting", [False, True])
@pytest.mark.parametrize("method", ["confirms", "refutes"])
def test_voters_do_not_take_a_leaders_word_for_the_checks(monkeypatch, method, trusting):
    """Hostile leaders pass their allies' lies, or refute honest authors. Only `trusting` voters let them."""
    skirmish = Skirmish("accomplice", 14, 32)
    honest, hostile = Reports.confirms, skirmish.attackers

    def partisan(reports, author, root):
        if reports._stage.ctx.me not in hostile or reports._stage.leader not in hostile:
            return honest(reports, author, root)
        return author in reports.backers(author, root)

    def lie(attack, true, scene):
        return -true if method == "confirms" and scene.view.leader(0) in hostile else true

    def framed(referee, roots):
        words = referee._reports.backers(0, roots.get(0, b""))
        return [(0, words[0])] if referee._stage.ctx.me in hostile and 0 in words else []

    monkeypatch.setattr(
        *((Reports, "confirms", partisan) if method == "confirms" else (Referee, "_wrong", framed))
    )
    monkeypatch.setattr(Accomplice, "gradient", lie)
    if trusting:
        monkeypatch.setattr(Proofs, "uphold", lambda *_: True)
    try:
        harmed = any(0 in pledging.refuted(block.entries) for block in skirmish.run().checker.blocks)
        assert harmed or any(block.round for block in skirmish.checker.blocks)
    except BrokenPromise as broken:
        assert (harmed := "unchecked gradient" in str(broken))
    assert harmed == trusting


def test_a_proof_full_of_roots_costs_a_leader_less_than_one_look_at_each(monkeypatch):
    looks, confirming = Counter(), Reports._confirming

    def counted(reports, *claim, **how):
        looks[reports._stage.ctx.me, reports._stage.height] += 1
        return confirming(reports, *claim, **how)

    monkeypatch.setattr(Reports, "_confirming", counted)
    skirmish = Skirmish("swarmgrad.lab.attacks.checks:Babble", 7, 200).run_until_caught()
    assert skirmish.banned.keys() == {6} and max(looks.values()) < Babble().reports * MAX_RESULTS
