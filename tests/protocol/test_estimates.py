"""No hostile minority and no single sample can raise a timeout without bound."""

import ast
from itertools import pairwise
from pathlib import Path

import pytest
from hypothesis import given
from hypothesis import strategies as st

from swarmgrad import protocol
from swarmgrad.lab.attacks.base import Unprovable
from swarmgrad.lab.attacks.skirmish import Skirmish
from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.protocol import effects as fx
from swarmgrad.protocol.line_speed import LineSpeed
from swarmgrad.protocol.pace import SLOW_SECONDS_PER_BYTE, SPREAD, Pace
from swarmgrad.protocol.rules import neighbours
from swarmgrad.protocol.types.commits import Proposal
from swarmgrad.protocol.types.net_messages import Want
from swarmgrad.protocol.types.training_messages import Offer, Part, Take

WHOLE_SWARM = {
    "'step'",
    "'byte'",
    "'model'",
    "'line'",
    "'slice'",
    "'inputs'",
    "'exchange'",
    "'votes'",
    "'failed'",
    "PACE",
}
"""The times of my own work, and of phases that go on without any one peer."""
MEDIANS = {"pace.py", "line_speed.py", "status_poll.py", "sync.py", "timing.py"}
"""The first three bound theirs. The others take those of heights, and of my own batches."""
FILES = sorted(Path(protocol.__file__).parent.rglob("*.py"))
times = st.floats(0, 1e9)


def test_every_time_that_one_peer_can_stretch_is_recorded_with_that_source():
    calls = [
        node for file in FILES for node in ast.walk(ast.parse(file.read_text())) if type(node) is ast.Call
    ]
    records = [call for call in calls if ast.unparse(call.func).endswith("pace.record")]
    assert {ast.unparse(call.args[0]) for call in records if len(call.args) < 3} == WHOLE_SWARM
    assert {file.name for file in FILES if "statistics" in file.read_text()} == MEDIANS


@given(st.integers(0, 4), st.lists(st.tuples(st.integers(-3, 9), times), max_size=40), st.floats(0, 2))
def test_hostile_sources_raise_no_estimate_beyond_a_few_times_an_honest_sample(hostile, samples, guess):
    pace = Pace(lambda: hostile)
    for source, seconds in samples:
        is_hostile = max(source, -1) < hostile - 1
        pace.record("answer", seconds if is_hostile else min(seconds, 2), source)
        assert pace.typical("answer", guess) <= SPREAD * 2


@given(st.lists(st.floats(0, 2), max_size=12), st.integers(0, 12), times)
def test_one_sample_raises_no_estimate_beyond_a_few_times_another(samples, at, outlier):
    pace = Pace(lambda: 0)
    for seconds in [*samples[:at], outlier, *samples[at:]]:
        pace.record("step", seconds)
        assert pace.typical("step", 2) <= SPREAD * 2


def test_an_estimate_follows_a_network_that_has_really_become_slow():
    pace = Pace(lambda: 2)
    for seconds in 0.01, 30:
        for source in range(5):
            pace.record("answer", seconds, source)
        assert pace.typical("answer", 0.2) == seconds


def test_liars_that_alone_have_sent_me_blobs_do_not_make_the_lines_seem_slow():
    lines = LineSpeed(lambda: 3)
    for liar in range(3):
        lines.time(liar, 1.0, links=19)
    assert lines.usual <= SPREAD * SLOW_SECONDS_PER_BYTE


@pytest.mark.parametrize("peers", [7, 20])
@pytest.mark.parametrize(
    ("attack", "settings"), [("stonewall", {}), ("stonewall", {"seconds": 0.4}), ("stretch", {})]
)
def test_liars_that_take_every_order_hold_up_no_step_for_long(attack, settings, peers):
    skirmish = Skirmish(
        attack, peers, 20, first_step=1, settings=settings, gradient_seconds=0.002, floats=9999
    )
    at = [skirmish.run().applied[step][0] for step in range(1, 21)]
    assert max(later - earlier for earlier, later in pairwise(at)) < 2
    assert not skirmish.checker.view.state.workers.scores.keys() - skirmish.attackers


def test_an_outage_in_the_first_block_after_a_restart_does_not_become_the_usual_time():
    swarm = WatchedSwarm(3)
    swarm.advance(2)
    swarm.propose(then="pause")
    swarm.expect(lambda: swarm.view.state.amendments.paused_at)
    swarm.wait(1)
    swarm.restart(swarm.hosts)
    proposals = swarm.sent(Proposal)
    swarm.expect(lambda: proposals)
    swarm.pause(frozen := next(host for host in swarm.hosts if host is not proposals[0][0]))
    swarm.wait(300)
    swarm.resume(frozen)
    for _ in range(4):
        height = swarm.view.height
        swarm.expect(lambda height=height: swarm.view.height > height, 20)


class Ambush(Unprovable):
    """Keeps the slices from one neighbour after another, and is silent when those then fetch them."""

    by_all: bool = True
    """Or else one liar keeps the slices, and the others are only silent."""

    def victim(self, number):
        victims = sorted(set(self.victims) & neighbours.at(self.ctx.view, self.ctx.me))
        is_mine = victims and number % 2 and (self.by_all or self.ctx.me == min(self.allies))
        return victims[number // 6 % len(victims)] if is_mine else None

    def on_height(self):
        if (attempt := self.attempt) and (victim := self.victim(attempt.number)) is not None:
            self.send([victim], Offer(attempt.number, tuple(map(Part, range(attempt.columns))), 0, 0))

    def hears(self, received):
        take = received.message
        if isinstance(take, Take) and received.sender == self.victim(take.try_number):
            return not take.parts[0].is_slice
        return not isinstance(take, Want)


@pytest.mark.parametrize(("peers", "by_all"), [(7, True), (14, False)])
def test_liars_that_keep_the_slices_from_a_member_do_not_make_it_miss_its_next_job(peers, by_all):
    for seed in range(2):
        skirmish = Skirmish(
            f"{__name__}:Ambush",
            peers,
            40,
            seed,
            settings={"by_all": by_all},
            gradient_seconds=0.1,
            floats=99999,
        )
        assert not skirmish.run().checker.view.state.workers.scores.keys() - skirmish.attackers


def test_liars_that_speak_first_after_a_block_do_not_draw_all_requests_for_its_slices():
    swarm = WatchedSwarm(14, floats=3000)
    swarm.advance(3)
    peer, asked = swarm.hosts[0].peer, swarm.sent(Want)
    ctx, liars = peer.ctx, {12, 13}
    ctx.heard = {other: ctx.view.opened - (other not in liars) for other in ctx.links}
    for number in range(12):
        peer.network.fetcher.get(bytes([number]) * 32, 100, ctx.forever, print, bulk=True)
    swarm.feed(swarm.hosts[0], fx.Tick())
    sources = [send.to[0] for _, send, _ in asked]
    assert len(sources) == 12 and sum(source in liars for source in sources) < 6
