"""Attackers that join first, choose the run's id and act last. journal/old-attacks.md lists the scenarios."""

import random
from itertools import count

import pytest
from msgspec.structs import replace

from swarmgrad.crypto.keys import Identity, Verifier
from swarmgrad.errors import Invalid
from swarmgrad.protocol.rules import leaders, roll, workers
from swarmgrad.protocol.types.entries import Result
from swarmgrad.protocol.types.joining import Delegation
from swarmgrad.protocol.types.run import Workload

from .attacks import Ambush, Erratic, Everything, Outvote
from .bench import Bench, true_result, wrong_result
from .swarm import Attack, Swarm
from .test_attacks import rate
from .test_calls import calling
from .test_seats import news, tick

BLS_PRIME = int(
    "1a0111ea397fe69a4b1ba7b6434bacd764774b84f38512bf6730d2a0f6b0f6241eabfffeb153ffffb9feffffffffaaab", 16
)


def in_a_row(members, attack, **rules):
    """The organizer has tried run ids until its allies come first, as leaders and in the plain ring."""
    swarm = Swarm(members, attack, **rules)
    order = sorted(range(members), key=lambda member: leaders.rank(swarm.state.rings.seed, member))
    swarm.hostile = set(order[: len(swarm.hostile)])
    return swarm


def worst_score(swarm, members):
    return max(swarm.state.workers.scores.get(member, 0) for member in members)


def sign_up_key(bench, per_day):
    key = bench.identity("sign-up")
    grant = bench.identities[0].sign(bench.domain.delegation(Delegation(key.key, per_day, 99, 0, bytes(64))))
    return {"delegation": Delegation(key.key, per_day, 99, 0, grant), "signer": key}


def test_most_of_a_crew_cannot_veto_its_job_for_nothing():
    swarm = in_a_row(20, Outvote()).run(steps=40, seconds=2000)
    assert set(workers.benched(swarm.view.rules, swarm.state)) == swarm.hostile
    assert worst_score(swarm, swarm.honest) <= 2
    assert rate(swarm, 20) >= 0.8 * rate(Swarm(20), 20)


@pytest.mark.parametrize("blocker", ["silent", "lying"])
def test_whoever_keeps_a_failure_from_its_certificate_gets_a_miss(blocker):
    bench = Bench(20).begin()
    work = bench.current.works[0]
    hostile, *honest = work.crew
    lies = [bench.tally(work.name, [hostile], wrong_result(work.name))] if blocker == "lying" else []
    failure = bench.tally(work.name, honest, Result("failed", b"\1"))
    bench.commit(*bench.certify_all(but=[work]), failure, *lies)
    bench.close()
    assert bench.state.workers.scores.keys() == set(work.crew if lies else [hostile])


@pytest.mark.parametrize("revision", [1, 2])
def test_allies_that_lead_in_a_row_cannot_keep_the_honest_on_the_bench(revision):
    swarm = in_a_row(34, Ambush(), revision=revision)
    for _ in range(260):
        swarm.run(steps=1, seconds=10_000)
        assert worst_score(swarm, swarm.honest) < workers.BENCH_SCORE
    assert bool(swarm.most_failed) == (revision == 1), "an ambush spoils a try only if it has no helpers"


def test_entries_cannot_spin_the_leaders_order():
    class Chatter(Attack):
        def entries(self, swarm):
            return [swarm.announcement(m, batch_ms=1000, name=str(swarm.now)) for m in swarm.hostile]

    calm, attacked = (Swarm(20, attack).run(steps=20, seconds=500) for attack in (Attack(), Chatter()))
    assert attacked.state.height == calm.state.height


def other_forms(signature):
    """Other bytes that a careless verifier would take for the same signature."""
    number, p = int.from_bytes(signature), BLS_PRIME
    x = number % (1 << 381)
    y = pow(x**3 + 4, (p + 1) // 4, p)
    y = y if (2 * y > p) == bool(number >> 381 & 1) else p - y
    for small in (2, -2):
        # The points (0, 2) and (0, -2) have order 3, and the pairing does not notice if one is added.
        slope = (y - small) * pow(x, -1, p) % p
        new_x = (slope**2 - x) % p
        new_y = (slope * (x - new_x) - y) % p
        assert (new_y**2 - new_x**3 - 4) % p == 0
        yield (new_x | 1 << 383 | (2 * new_y > p) << 381).to_bytes(48)
    if x + p < 1 << 381:
        yield (number + p).to_bytes(48)
    yield from ((number ^ 1 << flag).to_bytes(48) for flag in (381, 382, 383))


def test_a_crew_has_only_one_real_signature_to_offer_for_a_seed():
    for seed in count(1):
        bench = Bench(50, seed=seed, keys=(Identity, Verifier))
        bench.commit(*(bench.announcement(member, batch_ms=1000) for member in range(50)))
        tallies = bench.certify_all()
        others = [
            replace(tally, signed=replace(tally.signed, signature=form))
            for tally in tallies
            for form in other_forms(tally.signed.signature)
        ]
        if len(others) > 5 * len(tallies):  # One is small enough to be written with the prime added.
            break
    assert bench.commit(*others, strict=False).entries == ()
    bench.calm_step()
    assert bench.state.rings.ring.allowance


def test_a_crew_cannot_come_back_to_a_seed_that_it_has_withheld():
    bench, call = calling()
    withheld = bench.certify_all()
    bench.close()
    bench.commit(*(bench.announcement(member, batch_ms=1000) for member in range(100)))
    bench.commit(*withheld, strict=False)
    assert bench.state.rings.call.ring.allowance < call.ring.allowance and not bench.state.rings.call.seed


def test_a_ring_that_the_honest_have_left_certifies_nothing_and_draws_no_seed():
    bench = Bench(100).begin()
    old, hostile = bench.current.ring, set(range(15))
    bench.admit(range(1, 86))
    bench.commit(*(bench.announcement(member, attendance="gone") for member in range(15, 100)))
    bench.commit(*bench.certify_all())
    with pytest.raises(Invalid, match="without enough signers"):
        bench.commit(bench.step(signers=hostile))
    bench.close("exchange")
    assert bench.state.rings.ring == old and bench.view.crews == () and not bench.state.rings.call
    bench.commit(bench.announcement(100, batch_ms=1000))
    assert list(map(set, bench.view.crews)) == [hostile | {100}]
    bench.commit(*(bench.announcement(member, batch_ms=1000) for member in range(101, 185)))
    bench.calm_step()
    assert bench.state.rings.call and not bench.current.ring.is_enough(hostile, 2)


def test_a_flood_of_sign_ups_gets_no_vote_and_no_crew_beyond_the_hostile_share():
    """The key admits 60 a day, so a roll of 80 may have 12 hostile members. They come before all others."""
    bench, flood = Bench(20).begin(), set(range(20, 32))
    bench.calm_step()
    key = sign_up_key(bench, 60)
    for number in range(1, 61):
        bench.admit([number], **key)
        bench.commit(bench.announcement(19 + number, batch_ms=1 if number <= 12 else 1000))
        bench.calm_step()
        assert 3 * len(flood & bench.view.voters) < len(bench.view.voters)
        assert not bench.current.ring.is_enough(flood, bench.current.least)
    assert bench.view.voters == roll.members(bench.state)
    with pytest.raises(Invalid, match="used up"):
        bench.admit([61], **key)


def test_applications_that_a_leader_has_held_back_seat_nobody_who_has_died():
    bench = Bench(7)
    bench.commit()
    held_back = [bench.application(number)[1] for number in range(1, 6)]
    tick(bench, range(7), 5)
    bench.commit(*held_back)
    assert len(bench.state.roll.members) == 12 and bench.view.next_voters == set(range(7))


def test_a_liar_that_leaves_and_returns_gets_no_seat_among_too_few():
    bench, liar = Bench(7), 6
    bench.commit(bench.announcement(liar, attendance="gone"))
    bench.commit(*(bench.announcement(member, attendance="away") for member in range(2, 6)))
    bench.commit()
    bench.commit()
    assert bench.view.voters == {0, 1}
    bench.commit(bench.announcement(liar, batch_ms=1000))
    tick(bench, [0, 1, liar], 10)
    assert bench.view.voters == {0, 1} and not workers.free(bench.view.rules, bench.state)
    bench.commit(*(bench.announcement(member) for member in range(2, 6)))
    assert len(bench.view.next_voters) == 7


def test_invitations_that_came_after_the_last_arrival_keep_the_floor():
    bench = Bench(7)
    bench.commit(news(bench, 3), bench.announcement(6, attendance="gone"))
    tick(bench, range(5), 10)
    assert len(bench.view.voters) == 7 and bench.view.hostile == 1


def test_allies_are_not_enough_in_their_ring_after_one_has_left_and_lowered_the_bound():
    bench = Bench(14).begin()
    work = bench.current.works[0]
    allies = work.crew[:2]
    bench.commit(bench.announcement(allies[0], attendance="gone"))
    bench.commit()
    bench.commit(bench.tally(work.name, allies, wrong_result(work.name)))
    assert bench.view.hostile == 1 and bench.current.works[0].certified is None


def test_signers_that_have_lost_their_seats_do_not_vouch_for_a_step():
    bench = Bench(20).begin()
    bench.commit(*bench.certify_all())
    step = bench.step(holders=range(14))
    bench.commit(*(bench.announcement(member, attendance="away") for member in range(6)))
    bench.commit()
    bench.commit()
    with pytest.raises(Invalid, match="less than a quorum"):
        bench.commit(step)
    bench.commit(bench.step(holders=range(16)))


def test_a_trial_earns_no_credit_even_if_another_crew_has_the_same_job():
    bench = Bench(20, workload=Workload(1, 1)).begin()
    (work,) = bench.current.works
    liar, *honest = work.crew
    bench.commit(bench.tally(work.name, honest), bench.tally(work.name, [liar], wrong_result(work.name)))
    bench.close()
    again, trial = bench.current.works
    assert again.job == trial.job and trial.is_trial
    bench.calm_step()
    assert bench.state.workers.credit == dict.fromkeys(again.crew, 1)


def test_steps_keep_a_third_of_their_rate_under_attack_while_two_percent_come_or_go_each_minute():
    swarm = Swarm(100, Everything()).run(steps=1, seconds=500)
    counted, began = swarm.training.counted, swarm.now
    for _ in range(60):
        is_evening = len(swarm.asleep) < 15 or swarm.random.random() < 0.5
        swarm.asleep ^= {
            swarm.random.choice(sorted(swarm.honest - swarm.asleep if is_evening else swarm.asleep))
        }
        swarm.run(steps=100, seconds=30)
    assert (swarm.training.counted - counted) / (swarm.now - began) >= rate(Swarm(100), 10) / 3
    assert swarm.most_failed <= 2


@pytest.mark.parametrize("seed", range(16))
def test_no_mix_of_attacks_and_sleep_stops_the_steps_for_good(seed):
    choose = random.Random(seed).choice
    members = choose([7, 8, 14, 20, 27, 41, 60])
    workload = Workload(choose([1, 5, members]), choose([1, 4]))
    swarm = Swarm(members, Erratic(), seed=seed, slack=choose([0, 0, 1]), workload=workload)
    swarm.speeds = {member: choose([300, 1000, 5000]) for member in range(members)}
    for _ in range(8):
        sleepers = int(choose([0, 0.1, 0.25, 0.5, 0.7]) * len(swarm.honest))
        swarm.asleep = set(swarm.random.sample(sorted(swarm.honest), sleepers))
        swarm.run(steps=6, seconds=120)
    swarm.asleep = set()
    assert rate(swarm, 5) > 0


class Steer(Attack):
    """Each batch pulls the model by a normal amount. They veto the jobs that pull it the wrong way."""

    @staticmethod
    def pull(batches):
        return sum(random.Random(batch).gauss() for batch in batches)

    def results(self, swarm, member, work):
        is_unwelcome = self.pull(work.job.batches) < 0
        return Outvote().results(swarm, member, work) if is_unwelcome else [true_result(work.name)]


def test_vetoes_keep_no_batch_out_of_its_step():
    swarm = in_a_row(20, Steer())
    for step in range(1, 101):
        swarm.state.workers.scores.clear()
        assert swarm.run(steps=1, seconds=200).counted.keys() == set(range(20 * step))


def test_vetoes_of_unwelcome_batches_never_add_up_to_the_pull_of_one_step_at_revision_1():
    """The test forgives each miss at once, so that the attackers are never benched."""
    swarm, delayed = in_a_row(20, Steer(), revision=1), set()
    for _ in range(100):
        swarm.state.workers.scores.clear()
        swarm.run(steps=1, seconds=200)
        passed_over = set(range(max(swarm.counted))) - swarm.counted.keys()
        delayed |= passed_over
        assert abs(Steer.pull(passed_over)) / 20 < 1
    assert Steer.pull(delayed) / 20 < -2
