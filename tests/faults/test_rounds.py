"""Runs of rounds under attack and under faults. The promise checker sees that no round goes unchecked."""

from unittest.mock import patch

import numpy as np
import pytest
from swarmgrad.protocol.rules.parts import speeds
from swarmgrad.protocol.rules.parts.lines import Standard
from swarmgrad.protocol.rules.training.efforts import SETTLING_TRIES
from swarmgrad.protocol.step.contributor import Contributor
from swarmgrad.protocol.step.tiles import TileOwner

from swarmgrad.lab.attacks import colluders, parts_for
from swarmgrad.lab.promises import BrokenPromise, Checker
from swarmgrad.lab.schedules import RoundsSchedule
from swarmgrad.lab.simulator import Profile, Simulation
from swarmgrad.lab.simulator.fakes import FakeVerifier
from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.protocol.rules import ledger
from swarmgrad.protocol.types import bitmap
from swarmgrad.protocol.types.records import encode

ROUND_SECONDS = 1.0
MEAN_JITTER = 1.05
"""The simulator's jobs take so many times their nominal time."""


class Swarm(Simulation):
    def __init__(
        self, peers, attack="", *, seconds=ROUND_SECONDS, slow=(), seed=0, local_steps=8, **settings
    ):
        self.hostile = set(range(1, 1 + peers * 15 // 100) if attack else ())
        profiles = [Profile(seconds * dict(slow).get(number, 1)) for number in range(peers)]
        name = attack if attack.islower() else f"{colluders.__name__}:{attack}"
        for number in self.hostile:
            profiles[number].parts = parts_for(name, first_step=2, settings=settings, allies=[*self.hostile])
        super().__init__(profiles, seed, steps=100, options={"floats": 64, "local_steps": local_steps})
        self.checker, self._seconds = Checker(self, frozenset(self.hostile)), seconds

    def reach(self, step):
        """The rounds' worth of time that it takes."""
        start = self.now
        assert self.run_until(
            lambda: self.checker.view.state.training.step >= step, 30 * step * self._seconds
        )
        return (self.now - start) / self._seconds

    @property
    def works(self):
        return [block.work for block in self.checker.blocks if block.work]

    def leaves_out(self):
        """The trainers of any step whose whole round did not count in it, and those who never trained."""
        view, left_out = ledger.genesis(self.run, self.run_id, FakeVerifier()), set()
        for block in self.checker.blocks:
            trainers = view.authors
            assert len(trainers) == view.places
            left_out |= {peer for peer in trainers if block.work and block.work.share_of(peer) != 1}
            view = ledger.extend(view, encode(block), vouched=True)
        return left_out | {
            peer for peer in range(len(self.hosts)) if not any(w.share_of(peer) for w in self.works)
        }

    @property
    def liars(self):
        return {number for _, number, note in self.notes if note.event == "lied"}


@pytest.mark.parametrize("settings", [{"allies_first": 0}, {"allies_first": 1}])
@pytest.mark.usefixtures("no_second_chance")
def test_a_lie_that_allies_confirm_never_counts_and_bans_the_liar(settings):
    swarm = Swarm(14, "Bide", **settings)
    swarm.run_until(lambda: swarm.liars, 400)
    swarm.reach(swarm.checker.view.state.training.step + 6)
    assert swarm.liars and swarm.checker.view.state.membership.banned == swarm.liars


def test_with_one_checker_such_a_lie_would_count(monkeypatch):
    monkeypatch.setattr(
        "swarmgrad.protocol.rules.state.view.standards", lambda *_: (Standard(1, 1), Standard(3, 3))
    )
    with pytest.raises(BrokenPromise, match="an unchecked gradient"):
        Swarm(14, "Bide", allies_first=0).reach(6)


@pytest.mark.usefixtures("no_second_chance")
def test_a_large_swarm_keeps_out_lies_and_bans_the_liars():
    swarm = Swarm(48, "sign-flip")
    swarm.reach(1)
    assert swarm.run_until(lambda: swarm.checker.view.authors & swarm.hostile, 120 * ROUND_SECONDS)
    swarm.reach(swarm.checker.view.state.training.step + 3)
    assert not swarm.checker.view.lines.confirming.is_certain and swarm.checker.view.state.membership.banned
    assert not any(work.share_of(peer) for work in swarm.works[1:] for peer in swarm.hostile)


def test_a_swarm_trains_however_few_trainers_its_rules_ask_for():
    swarm = WatchedSwarm(32, rules={"trainers": 1}, options={"floats": 64, "local_steps": 2})
    swarm.advance(3)
    assert all(block.work for block in swarm.checker.blocks) and len(swarm.checker.view.authors) < 8


def test_a_tile_that_an_ally_attests_never_counts():
    """Rounds have no tiles."""
    swarm, forged, send = Swarm(20, "BideTile", local_steps=1), set(), TileOwner._send

    def watched(owner, tile, result):
        stage = owner._stage
        covered = swarm.hostile.intersection(owner._attesters.line[:2])
        if tile.signer in swarm.hostile and stage.step > 1 and covered:
            forged.add((stage.height, owner._row, owner._column))
        send(owner, tile, result)

    with patch.object(TileOwner, "_send", watched):
        swarm.run_until(lambda: len(forged) >= 2, 200)
        swarm.reach(swarm.checker.view.state.training.step + 3)
    assert forged
    for height, row, column in forged:
        work = swarm.checker.blocks[height - 1].work if height <= len(swarm.checker.blocks) else None
        assert not (work and bitmap.contains(work.slices[column].rows, row))


def test_checkers_who_frame_honest_trainers_are_convicted_and_keep_none_out():
    swarm = Swarm(14, "Frame")
    swarm.reach(20)
    assert swarm.checker.view.state.trials.convicted.keys() == swarm.hostile
    assert swarm.leaves_out() <= swarm.hostile


@pytest.mark.usefixtures("no_second_chance")
def test_marked_checkers_who_frame_honest_trainers_are_banned():
    swarm = Swarm(14, "Frame")
    swarm.reach(6)
    assert swarm.checker.view.state.membership.banned == swarm.hostile


@pytest.mark.parametrize("attack", ["Favour", "Shirk"])
def test_checkers_cannot_choose_whose_rounds_count_and_cost_little_time(attack):
    swarm = Swarm(14, attack)
    assert swarm.reach(6) < 6 * 5.5
    swarm.reach(20)
    assert swarm.leaves_out() <= swarm.hostile


@pytest.mark.parametrize(("slowness", "effort"), [(3, 4), (8, 1)])
def test_a_slow_machine_soon_contributes_a_shorter_round_that_counts_by_its_tokens(slowness, effort):
    swarm = Swarm(8, slow={5: slowness})
    swarm.reach(8)
    view = swarm.checker.view
    assert view.effort(5) <= effort and all(view.effort(peer) == 8 for peer in range(8) if peer != 5)
    assert all(sum(map(work.share_of, range(8))) == 3 for work in swarm.works[4:])
    assert swarm.run_until(lambda: 5 in swarm.checker.view.authors, 20)
    view = swarm.checker.view
    assert view.divisor(3) == pytest.approx(view.usual_inputs(3) * (2 + view.effort(5) / 8) / 3)
    swarm.reach(view.state.training.step + 1)
    assert swarm.works[-1].share_of(5) == 1


def test_rounds_of_twenty_minutes_lose_no_work_to_timeouts_and_survive_restarts():
    with patch("swarmgrad.protocol.peer.HEARTBEAT_SECONDS", 20):
        swarm = Swarm(8, seconds=1200)
        assert swarm.reach(2) < 2 * 1.3 and not any(block.round for block in swarm.checker.blocks)
        assert all(sum(map(work.share_of, range(8))) == 4 for work in swarm.works)
        swarm.run_until(lambda: False, 1800)
        swarm.crash(swarm.hosts[3])
        swarm.start(swarm.hosts[3])
        swarm.crash(swarm.hosts[4], power=True)
        assert swarm.reach(5) < 3 * 4
        assert swarm.run_until(lambda: swarm.works[-1].share_of(3) == 1, 16 * 1200)
    assert swarm.checker.view.state.tries == len(swarm.works)
    assert not swarm.checker.view.state.training.efforts


@pytest.mark.parametrize("seed", [*range(12), 364, 300592])
def test_a_schedule_of_faults(seed):
    RoundsSchedule(seed).run()


def test_a_small_swarm_waits_for_rounds_that_are_being_repeated():
    swarm = Swarm(4)
    swarm.reach(20)
    assert sum(work.share_of(peer) for work in swarm.works for peer in range(4)) >= 0.9 * 20 * 4


def behind_one_owner():
    return WatchedSwarm(7, hidden=range(1, 7), options={"floats": 64, "local_steps": 4})


@pytest.mark.parametrize("forged", [False, True])
def test_equal_machines_keep_whole_rounds_whatever_timings_their_owner_gives(monkeypatch, forged):
    swarm, pack = behind_one_owner(), speeds.pack
    for host in swarm.hosts:
        host.profile.gradient_seconds = ROUND_SECONDS
    if forged:
        monkeypatch.setattr(speeds, "pack", lambda timings: pack(speeds.Timing(1, 0) for _ in timings))
    swarm.advance(40, seconds=400)
    assert not swarm.checker.view.state.training.efforts


@pytest.mark.parametrize("peers", [3, 8])
def test_rounds_grow_again_although_all_have_shrunk(peers):
    swarm = Swarm(peers)
    with patch.object(Contributor, "_fit_round", lambda contributor: contributor._announce(1)):
        swarm.reach(5)
    assert all(swarm.checker.view.effort(peer) == 1 for peer in range(peers))
    swarm.reach(SETTLING_TRIES + 12)
    assert all(swarm.checker.view.effort(peer) > 1 for peer in range(peers))


@pytest.mark.parametrize("peers", [3, 8])
def test_rounds_that_have_all_shrunk_become_whole_again(monkeypatch, peers):
    """That takes three growths, so the waits between them are shortened."""
    monkeypatch.setattr("swarmgrad.protocol.rules.training.efforts.SETTLING_TRIES", SETTLING_TRIES // 6)
    swarm = Swarm(peers)
    with patch.object(Contributor, "_fit_round", lambda contributor: contributor._announce(1)):
        swarm.reach(5)
    assert {swarm.checker.view.effort(peer) for peer in range(peers)} == {1}
    swarm.reach(SETTLING_TRIES + 12)
    assert {swarm.checker.view.effort(peer) for peer in range(peers)} == {8}


def spoil(host):
    """Its results differ from each other from now on, so it finds itself unfit and never recovers."""
    compute, chance = host.engine.gradient, np.random.default_rng(0)
    host.engine.gradient = lambda *given: compute(*given) + chance.random(64, np.float32)


def test_rounds_go_on_while_their_only_owner_is_unfit():
    swarm = behind_one_owner()
    swarm.advance(3)
    spoil(swarm.hosts[0])
    assert swarm.run_until(lambda: 0 in swarm.checker.view.state.trials.unfit, 60)
    swarm.advance(10, seconds=30)
    state = swarm.checker.view.state
    assert state.trials.unfit == {0} and not state.membership.banned and not state.suspended("contributor")


@pytest.mark.parametrize("liar", range(1, 7))
def test_a_liar_gets_nothing_past_an_unfit_owner(liar):
    swarm = behind_one_owner()
    swarm.advance(3)
    spoil(swarm.hosts[0])
    assert swarm.run_until(lambda: 0 in swarm.checker.view.state.trials.unfit, 60)
    swarm.advance(2, seconds=30)
    swarm.checker.hostile, engine = frozenset({liar}), swarm.hosts[liar].engine
    compute = engine.gradient
    engine.gradient = lambda parameters, spec: compute(parameters, spec) * (-1 if spec.peer == liar else 1)
    swarm.advance(1)  # Its round for this step may have been true.
    first = len(swarm.checker.blocks)
    swarm.advance(10)
    assert not any(block.work.share_of(liar) for block in swarm.checker.blocks[first:] if block.work)
    assert liar in swarm.checker.view.state.trials.marks and not swarm.noted("banned")
