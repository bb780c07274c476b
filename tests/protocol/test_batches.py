"""A dataset's batches are each used once, and no hand tells attackers what a debt will displace."""

import random
from collections import Counter
from pathlib import Path

import pytest
from msgspec.structs import replace

from swarmgrad.lab.simulator import Profile, Simulation
from swarmgrad.protocol.rules.parts.debts import NOTHING_OWED, Batch, Dues, Lane, Source
from swarmgrad.protocol.rules.state import batches
from swarmgrad.protocol.rules.state.view import View
from swarmgrad.protocol.types.run import Rules

MEMBERS = range(20)


@pytest.fixture
def view(tmp_path, monkeypatch):
    monkeypatch.syspath_prepend(Path(__file__).parents[2] / "examples")
    (data := tmp_path / "data").write_bytes(random.Random(0).randbytes(2048 * 1000))
    profiles, rules = [Profile() for _ in MEMBERS], Rules(shuffle_batches=2)
    return (
        Simulation(profiles, rules=rules, task="records:make", options={}, data=[data]).hosts[0].peer.ctx.view
    )


def with_lane(view, **contents):
    lanes = Lane(view.grid.columns, **contents), *NOTHING_OWED[1:]
    return View(
        view.run,
        view.domain,
        view.verifier,
        replace(view.state, training=replace(view.state.training, lanes=lanes)),
    )


def numbers_in(*hands):
    return sorted(int.from_bytes(hand[at : at + 4]) for hand in hands for at in range(0, len(hand), 4))


def test_members_with_debts_draw_from_any_hand_and_no_batch_is_drawn_twice(view):
    debtors = MEMBERS[5:]
    view = with_lane(
        view, debts={peer: {0: Source(0, bytes(32), 8, bytes(22), 0, bytes(32))} for peer in debtors}
    )
    borrowers = {peer for peer, (pick,) in view.picks.items() if pick.holder != peer}
    assert len(borrowers) > 10 and borrowers <= set(debtors)

    drawn = [int.from_bytes(view.dues.batch(peer).draw[-4:]) for peer in MEMBERS]
    after = view.state.draft()
    after.training.step += 1
    batches.strike_off(view.run, after, view.picks)
    assert len(set(drawn)) == len(MEMBERS)
    assert sorted(drawn + numbers_in(*after.training.hands.values())) == numbers_in(
        *view.state.training.hands.values()
    )


def test_a_kept_batch_takes_none_from_the_hand_and_is_dealt_again_after_a_redraw(view):
    view = with_lane(view, kept={3: Batch(0, bytes(16) + (777).to_bytes(6), ())})
    after = view.state.draft()
    after.training.step += 1
    batches.strike_off(view.run, after, view.picks)
    assert [peer for peer in MEMBERS if after.training.hands[peer] == view.state.training.hands[peer]] == [3]
    batches.take_back(after)
    after.training.step += 1
    batches.bring_back(view.run, after, Lane(), {})
    assert numbers_in(after.training.returned) == [777]


@pytest.mark.parametrize("total", [1, 7, 20, 33, 250, 1000])
@pytest.mark.parametrize("idle", [0, 13])
@pytest.mark.parametrize("each", [1, 4])
def test_no_batch_comes_again_before_all_others_have_come(view, total, idle, each):
    task = replace(view.run.task, dataset=replace(view.run.task.dataset, batches=total))
    run, state = replace(view.run, task=task, rules=Rules()), view.state.draft()
    state.training.hands, state.training.dealt = {}, 0
    counts, chance = Counter(dict.fromkeys(range(total), 0)), random.Random(0)
    while counts.total() < 3 * total + 100:
        batches.deal(run, state)
        state.training.draw, resting = chance.randbytes(16), frozenset(chance.sample(MEMBERS, idle))
        picks = batches.draw(
            run,
            state,
            Dues(Lane(), state.training.step + 1, state.training.draw, view.grid, idle=resting),
            each,
        )
        assert picks.keys() == set(MEMBERS) - resting
        state.training.step += 1
        batches.strike_off(run, state, picks)
        counts.update(int.from_bytes(pick.number) for own in picks.values() for pick in own)
        assert len(counts) == total and max(counts.values()) - min(counts.values()) <= 1
