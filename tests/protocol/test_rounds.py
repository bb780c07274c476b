"""The rules of a run of rounds: who trains, who checks, and what a block must prove."""

from collections import Counter
from fractions import Fraction
from itertools import combinations, islice
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from swarmgrad.errors import Invalid
from swarmgrad.lab.simulator.fakes import FakeVerifier
from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.protocol.rules import ledger
from swarmgrad.protocol.rules.parts.grid import draw_layout, most_hostile
from swarmgrad.protocol.rules.parts.rounds import RUN_ODDS, Lineup, Standard, rounds_per_peer, trainer_count
from swarmgrad.protocol.rules.training import gradients
from swarmgrad.protocol.types import bitmap
from swarmgrad.protocol.types.blocks import Certificate, Confirmed


def lineup(peers, draw=b"", *, unable=(), benched=(), probationers=()):
    layout = draw_layout(range(peers), range(peers), probationers, b"", 0)
    return Lineup(layout, draw, limit=32, steps=100, unable=unable, benched=benched)


@pytest.mark.parametrize(("peers", "trainers"), [(1, 1), (8, 8), (16, 10), (20, 10), (48, 12), (1800, 32)])
def test_the_checks_that_a_calm_step_needs_are_spread_evenly(peers, trainers):
    drawn = lineup(peers)
    work = Counter(drawn.trainers)
    for trainer in drawn.trainers:
        line = list(drawn.line(trainer))
        assert sorted(line) == [peer for peer in range(peers) if peer != trainer]
        work.update(line[: drawn.standard.needed()])
    spare = [peer for peer in range(peers) if drawn.has_least_work(peer)]
    assert spare
    work.update(() if drawn.is_certain else spare)
    assert len(drawn.trainers) == trainers and max(work.values()) == rounds_per_peer(peers, 32, 100)


def test_a_step_takes_two_rounds_and_a_larger_swarm_never_has_fewer_trainers():
    sizes = range(2, 300)
    assert [peers for peers in sizes if rounds_per_peer(peers, 32, 100) > 2] == [14]
    assert all(trainer_count(peers, 32) <= trainer_count(peers + 1, 32) for peers in sizes)


def test_each_member_trains_about_equally_often_and_a_newcomer_at_once():
    turns = Counter(peer for step in range(400) for peer in lineup(128, b"%d" % step).trainers)
    assert len(turns) == 128 and min(turns.values()) > 65 and max(turns.values()) < 135
    assert 128 in lineup(128, probationers=[128]).trainers


def test_nobody_can_move_a_line_by_dropping_out():
    whole, thinned = lineup(100), lineup(100, unable={3, 4, 5}, benched={6})
    assert len(thinned.trainers) == 25 and thinned.trainers.isdisjoint({3, 4, 5, 6})
    for trainer in whole.trainers & thinned.trainers:
        assert list(thinned.line(trainer)) == [p for p in whole.line(trainer) if p not in (3, 4, 5)]


@pytest.mark.parametrize("peers", [7, 14, 20])
def test_in_a_small_swarm_no_choice_of_allies_confirms_any_round(peers):
    drawn = lineup(peers)
    for allies in combinations(range(peers), most_hostile(peers)):
        assert not any(drawn.confirms(trainer, allies) for trainer in drawn.trainers)


@pytest.mark.parametrize("peers", [64, 256, 1800])
def test_the_odds_of_a_captured_line_add_up_to_less_than_the_runs(peers):
    """It follows every way in which allies can stand in a line, wherever that is then cut off."""
    hostile, steps = most_hostile(peers), 230
    standard = Standard.of(peers, hostile, 32, steps)
    chances, captured = {0: Fraction(1)}, Fraction(0)
    for ahead in range(60):
        following = Counter()
        for allies, chance in chances.items():
            ally = Fraction(hostile - 1 - allies, peers - 1 - ahead)
            following[allies] += chance * (1 - ally)
            if allies + 1 >= standard.needed(ahead - allies):
                captured += chance * ally
            elif ally:
                following[allies + 1] += chance * ally
        chances = following
    assert RUN_ODDS / 50 < captured * steps * 32 * hostile / peers < RUN_ODDS


def test_each_missing_checker_is_made_up_for_by_a_few_more():
    drawn = lineup(1800)
    trainer, needed = min(drawn.trainers), drawn.standard.needed()
    line = list(islice(drawn.line(trainer), 40))
    assert drawn.confirms(trainer, {trainer, *line[:needed]})
    assert not drawn.confirms(trainer, set(line[:needed])) and drawn.confirms(
        trainer, set(line[: needed + 1])
    )
    assert not drawn.confirms(trainer, {trainer, *line[1 : needed + 1]})
    assert drawn.confirms(trainer, {trainer, *line[3 : needed + 7]})


@pytest.fixture(scope="module")
def first():
    """A calm swarm's first block, with the view that it must be valid in."""
    swarm = WatchedSwarm(14, options={"floats": 64, "local_steps": 2})
    swarm.advance(1)
    block = swarm.checker.blocks[0]

    def extend(**changes):
        view = ledger.genesis(swarm.run, swarm.run_id, FakeVerifier())
        return ledger.extend(view, ledger.sealed(view, replace(block, **changes), vouched=True), vouched=True)

    def confirmed(entry, signers):
        view = ledger.genesis(swarm.run, swarm.run_id, FakeVerifier())
        name = gradients.due(view, entry.trainer, entry.state_hash).name
        shares = [swarm.hosts[p].identity.bls_sign(view.domain.round(name, entry.root)) for p in signers]
        return replace(
            entry, certificate=Certificate(0, bitmap.pack(signers), view.verifier.bls_combine(shares))
        )

    return SimpleNamespace(block=block, extend=extend, confirmed=confirmed)


def test_a_step_needs_each_contributors_round_confirmed_as_it_was_used(first):
    entry, *others = first.block.entries
    assert isinstance(entry, Confirmed) and first.extend().state.training.step == 1
    three = [(entry.trainer + ahead) % 14 for ahead in range(3)]
    assert first.extend(entries=(first.confirmed(entry, three), *others)).state.training.step == 1
    for wrong, reason in [
        (None, "an unconfirmed round"),
        (first.confirmed(entry, three[:2]), "too few have confirmed"),
        (first.confirmed(replace(entry, root=bytes(32)), three), "an unconfirmed"),
        (first.confirmed(replace(entry, root=b""), three), "an unconfirmed round"),
        (first.confirmed(replace(entry, state_hash=bytes(32)), three), "an unconfirmed round"),
        (replace(entry, root=entry.root[::-1]), "a bad BLS signature"),
    ]:
        with pytest.raises(Invalid, match=reason):
            first.extend(entries=tuple(filter(None, (wrong, *others))))
