"""Steps go on under each attack. The swarm checks after each block that nothing unsafe has happened."""

import pytest

from .attacks import ATTACKS, Everything, LastMoment, Lie
from .bench import true_result
from .swarm import GRACE_SECONDS, Attack, Swarm

each_attack = pytest.mark.parametrize("attack", ATTACKS, ids=lambda attack: attack.__name__)


def rate(swarm, steps):
    """Batches in a second of the swarm's time, over so many more steps."""
    counted, began, last = swarm.training.counted, swarm.now, swarm.training.step + steps
    assert swarm.run(steps=steps, seconds=200 * steps).training.step == last
    return (swarm.training.counted - counted) / (swarm.now - began)


@each_attack
@pytest.mark.parametrize("members", [7, 20, 100])
def test_an_attacked_swarm_keeps_half_of_its_calm_rate(members, attack):
    swarm = Swarm(members, attack())
    assert rate(swarm, 30) >= rate(Swarm(members), 30) / 2
    assert swarm.most_failed <= 2


def test_attackers_who_sign_at_the_last_moment_slow_the_swarm_only_at_first():
    """The honest are 85% of the members."""
    attacked = Swarm(20, LastMoment()).run(steps=30, seconds=6000)
    assert rate(attacked, 30) >= 0.85 * rate(Swarm(20), 30)


class BeforeTheHelpers(Attack):
    """`LastMoment` waits for a closing, which helpers forestall. These sign while that is still no miss."""

    def results(self, swarm, member, work):
        job_seconds = len(work.job.batches) * swarm.current.pace_ms / 1000
        is_due = swarm.now - swarm.phase_began >= job_seconds + GRACE_SECONDS + 1
        return [true_result(work.name)] if is_due else []


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/attackers-slow-the-swarm.md")
def test_attackers_who_sign_just_before_their_helpers_slow_the_swarm_only_at_first():
    attacked = Swarm(20, BeforeTheHelpers()).run(steps=30, seconds=6000)
    assert rate(attacked, 30) >= 0.85 * rate(Swarm(20), 30)


@each_attack
def test_steps_go_on_at_night_when_half_of_the_honest_sleep(attack):
    swarm = Swarm(60, attack()).run(steps=1, seconds=500)
    for member in swarm.random.sample(sorted(swarm.honest), 25):
        swarm.asleep.add(member)
        swarm.run(steps=100, seconds=30)
    assert rate(swarm, 10) > 1


def test_steps_go_on_when_a_quarter_vanishes_at_once():
    swarm = Swarm(100, Everything()).run(steps=3, seconds=500)
    swarm.asleep = set(swarm.random.sample(sorted(swarm.honest), 25))
    assert rate(swarm, 10) > 1 and swarm.view.voters.isdisjoint(swarm.asleep)


def test_steps_go_on_after_everybody_has_crashed_in_an_exchange():
    swarm = Swarm(20, Lie()).run(steps=2, seconds=500)
    while swarm.current.phase != "exchange":
        swarm.second()
    swarm.asleep = set(range(20))
    swarm.run(steps=1, seconds=5000).asleep = set()
    assert rate(swarm, 5) > 1
