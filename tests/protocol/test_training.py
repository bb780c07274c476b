"""The crews, offers and columns of real trainers make steps, under faults and attacks on the exchange."""

from statistics import median

import pytest
from msgspec.structs import replace

from swarmgrad.crypto.hashing import derive
from swarmgrad.protocol.rules import neighbours, workers
from swarmgrad.protocol.rules.events import Conviction, LeftOut
from swarmgrad.protocol.training import jobs
from swarmgrad.protocol.training.columns import Columns
from swarmgrad.protocol.training.intake import Intake
from swarmgrad.protocol.types import training_messages as messages
from swarmgrad.protocol.types.run import Workload

from .bench import Bench
from .trainers import Member, Trainers


class Withhold(Member):
    """It offers everything, and delivers nothing."""

    def sends(self, to, message, blob):
        return None if blob else (message, blob)


class Lure(Withhold):
    """It offers to deliver at once, and answers each order with a wait of days."""

    def receive(self, sender, message, blob):
        if isinstance(message, messages.Take):
            queued = messages.Queued(message.try_number, tuple((p, messages.MAX_MS) for p in message.parts))
            other = self.swarm.members[sender]
            self.swarm.at(self.swarm.now + 0.04, other.act, other.receive, self.me, queued, None)
        else:
            super().receive(sender, message, blob)

    def sends(self, to, message, blob):
        if isinstance(message, messages.Offer):
            message = replace(message, busy_ms=0, part_ms=0)
        return super().sends(to, message, blob)


class NoSlices(Member):
    def sends(self, to, message, blob):
        return (message, blob) if isinstance(message, messages.UpdateShare) else None


class Junk(Member):
    """Its blobs are wrong, its inputs open under roots of its own, and its signatures on slices are false."""

    def sends(self, to, message, blob):
        if isinstance(message, messages.Input):
            root = derive("junk", to)
            name = derive("input", root, message.part.column)
            return replace(message, root=root), replace(blob, digest=name)
        if isinstance(message, messages.SliceShare):
            return replace(message, signature=bytes(47) + b"\1"), None
        return message, blob and replace(blob, digest=bytes(32))


class NoCertificates(Member):
    """Its slices are wrong, and it never sends the certificate that would show that."""

    def sends(self, to, message, blob):
        if isinstance(message, messages.SliceShare) and blob:
            return message, replace(blob, digest=bytes(32))
        return None if isinstance(message, messages.Proof) else (message, blob)


class HalfOfTheMates(Member):
    def sends(self, to, message, blob):
        return (message, blob) if to % 2 else None


class Greedy(Member):
    """It asks everybody for everything, and confirms nothing."""

    def sends(self, to, message, blob):
        if isinstance(message, messages.UpdateShare):
            count = len(self.swarm.view.crews)
            parts = tuple(messages.Part(column, work) for column in range(count) for work in range(-1, count))
            for other in self.swarm.members:
                ask = messages.Ask(message.try_number, parts)
                self.swarm.at(self.swarm.now + 0.7, other.act, other.receive, self.me, ask, None)
        return None if isinstance(message, messages.Got) else (message, blob)


class WrongUpdate(Member):
    def update(self, job, root):
        return super().update(job, derive("lie", root))


class WrongSlice(Member):
    def perform(self, job):
        if isinstance(job, jobs.ComputeSlice):
            return 0, self.blob(derive("lie", job.name), job.plan.columns)
        return super().perform(job)


def steps_per_second(swarm, steps=8):
    began, last = swarm.now, swarm.training.step + steps
    assert swarm.run(steps=steps, seconds=60 * steps).training.step == last
    return steps / (swarm.now - began)


def warm(members, attacker=None, **options):
    swarm = Trainers(members, attacker, **options)
    steps_per_second(swarm, 4)
    return swarm


def convicted(swarm):
    return {event.member for event in swarm.events if isinstance(event, Conviction)}


@pytest.mark.parametrize("members", [1, 2, 5, 16, 60])
def test_a_calm_step_takes_one_try_and_about_two_vectors_from_each_member(members):
    swarm = warm(members)
    tries, counted, sent = (
        swarm.training.tries,
        swarm.training.counted,
        sum(m.sent_bytes for m in swarm.members),
    )
    steps_per_second(swarm, 5)
    assert (swarm.training.tries, swarm.training.counted) == (tries + 5, counted + 5 * members)
    vectors = (sum(m.sent_bytes for m in swarm.members) - sent) / swarm.view.codec(1).size("input")
    assert vectors / members / 5 < 2.1
    assert not swarm.state.workers.scores and not convicted(swarm)


@pytest.mark.parametrize("attacker", [Withhold, Lure, NoSlices, Junk, NoCertificates, HalfOfTheMates, Greedy])
@pytest.mark.parametrize("members", [7, 20, 40])
def test_attacks_on_the_exchange_cost_time_but_no_step(members, attacker):
    swarm = warm(members, attacker)
    tries = swarm.training.tries
    assert steps_per_second(swarm) > steps_per_second(warm(members)) / 3
    assert swarm.training.tries == tries + 8 and not convicted(swarm)


@pytest.mark.parametrize("attacker", [WrongUpdate, WrongSlice])
def test_every_liar_is_convicted_and_nobody_else(attacker):
    swarm = warm(20, attacker)
    steps_per_second(swarm)
    assert convicted(swarm) == swarm.hostile


def test_slices_reach_everybody_without_their_certificates(monkeypatch):
    """Some members have a silent partner in the slice's crew, so their mates must pass it on."""
    swarm = warm(40, NoSlices)
    monkeypatch.setattr(Columns, "on_share", lambda *_: None)
    monkeypatch.setattr(Intake, "ask_for", lambda *_: None)
    monkeypatch.setattr(Columns, "widen", lambda _: None)
    swarm.run(steps=1, seconds=10)
    for member in swarm.members:
        stage = member.trainer._attempt.stage
        assert (
            member.me in swarm.hostile or sum(part.is_slice for part in stage.held) == stage.attempt.columns
        )


def test_a_few_neighbours_make_up_for_the_shares_that_a_slice_lacks(monkeypatch):
    monkeypatch.setattr(Columns, "widen", lambda _: None)
    swarm = warm(40, NoSlices)
    tries = swarm.training.tries
    assert steps_per_second(swarm) > steps_per_second(warm(40)) / 2
    assert swarm.training.tries == tries + 8


def test_honest_members_spread_each_liars_wrong_slices_only_once(monkeypatch):
    """Certificates come late here, so there is time to pass the slices on."""
    swarm, spread, on_share = Trainers(40, NoCertificates), [], Columns.on_share

    def slowly(columns, *share):
        columns.scope.after(0.7, lambda: on_share(columns, *share))

    def sends(member, to, message, blob):
        if blob and blob.digest == bytes(32) and member.me not in swarm.hostile:
            spread.append(swarm.training.step)
        return message, blob

    monkeypatch.setattr(Member, "sends", sends)
    monkeypatch.setattr(Columns, "on_share", slowly)
    steps_per_second(swarm, 12)
    assert spread and max(spread) < 6


def test_an_order_goes_back_to_a_source_that_it_has_left_for_a_false_promise():
    swarm = warm(5)
    member, part = swarm.members[swarm.view.crews[0][0]], messages.Part(0, 1)
    attempt = member.trainer._attempt
    while attempt.stage.number != swarm.current.number:
        attempt = swarm.run(steps=1, seconds=0.01) and member.trainer._attempt
    intake, number, (honest, liar) = attempt._exchange.intake, swarm.current.number, attempt.stage.wide[:2]
    intake.on_offer(honest, messages.Offer(number, (part,), 1000, 0))
    intake.on_offer(liar, messages.Offer(number, (part,), 0, 0))
    intake.on_queued(liar, messages.Queued(number, ((part, messages.MAX_MS),)))
    sends = [effect for effect in member.ctx.effects if isinstance(effect.message, messages.Take)]
    assert [send.to for send in sends] == [[honest], [liar], [honest]]


def test_quick_uplinks_carry_the_load_of_slow_ones():
    swarm = Trainers(40, floats=8_000_000)
    slow, quick = swarm.members[::4], [m for m in swarm.members if m.me % 4]
    for member in slow:
        member.bytes_per_second /= 10
    steps_per_second(swarm, 10)
    assert max(m.sent_bytes for m in slow) < median(m.sent_bytes for m in quick) / 3


def test_members_take_offers_again_from_those_that_were_late_once():
    swarm = warm(20)
    for member in swarm.members:
        for other in range(20):
            member.ctx.detector.timed_out(other, "part")
            member.ctx.detector.answered(other, "part", late=False)
    assert steps_per_second(swarm, 2) > 0.9 * steps_per_second(warm(20), 2)


def test_the_helpers_of_a_job_add_up_its_crews_column_without_a_wait(monkeypatch):
    swarm = warm(20)
    tries = swarm.training.tries
    monkeypatch.setattr(Columns, "widen", lambda _: None)
    swarm.run(steps=1, seconds=60)
    swarm.members[swarm.view.crews[0][0]].is_up = False
    steps_per_second(swarm, 1)
    assert swarm.training.tries == tries + 2 and swarm.training.last_step.batches == 20


def test_slow_machines_are_left_out_of_the_crews_and_still_get_the_slices():
    swarm = Trainers(20)
    for member in swarm.members[:4]:
        member.batch_seconds *= 10
    steps_per_second(swarm)
    assert {member for crew in swarm.view.crews for member in crew} == set(range(4, 20))
    assert all(swarm.training.step - 1 in member.disk for member in swarm.members[:4])


def test_steps_go_on_when_every_machine_becomes_ten_times_slower():
    swarm = warm(16)
    for member in swarm.members:
        member.batch_seconds *= 10
    steps_per_second(swarm, 6)
    tries = swarm.training.tries
    steps_per_second(swarm, 4)
    assert swarm.training.tries == tries + 4 and swarm.training.last_step.batches == 16


@pytest.mark.parametrize("moment", [0.1, 0.9, 1.3, 1.6, 1.9, 2.2])
@pytest.mark.parametrize("count", [4, 16])
def test_steps_go_on_after_a_crash_at_any_moment_of_a_try(count, moment):
    swarm = warm(16).run(steps=9, seconds=moment)
    for member in swarm.members[:count]:
        member.is_up = False
    swarm.run(steps=99, seconds=3)
    for member in range(count):
        swarm.restart(member)
    steps_per_second(swarm, 4)
    assert swarm.training.last_step.batches == 16 and not convicted(swarm)


def test_failing_batches_are_named_and_missing_ones_wait():
    swarm = Trainers(7, workload=Workload(7, 7, total_batches=70))
    swarm.failing, swarm.missing = [3, 40], [20]
    swarm.run(steps=99, seconds=120)
    assert len(swarm.counted) == 67 and swarm.training.ending is None
    swarm.missing = []
    swarm.run(steps=99, seconds=200)
    assert sorted(event.batch for event in swarm.events if isinstance(event, LeftOut)) == [3, 40]
    assert len(swarm.counted) == 68 and swarm.training.ending == "finished"
    assert swarm.training.published[0] == swarm.training.step


def links_of(bench):
    seed = bench.state.rings.seed
    return {m: neighbours.of(m, bench.current, bench.view.voters, seed) for m in bench.view.voters}


def test_neighbours_are_mutual_reach_every_crew_and_mostly_outlast_a_gap():
    bench = Bench(200).begin()
    before = links_of(bench)
    bench.commit(*(bench.announcement(member) for member in bench.current.ring.members[:40:9]))
    bench.calm_step()
    after = links_of(bench)
    assert all(member in after[other] for member, linked in after.items() for other in linked)
    workers = [member for crew in bench.view.crews for member in crew]
    assert all(not after[member].isdisjoint(crew) for member in workers for crew in bench.view.crews)
    assert all(len(after[member].intersection(workers)) >= 3 for member in after)
    assert sum(len(after[m] - before[m]) for m in after) < sum(map(len, after.values())) / 4


def test_a_member_that_was_slow_for_a_while_gets_back_into_a_crew():
    swarm = warm(8)
    swarm.members[3].batch_seconds *= 10
    steps_per_second(swarm, 4)
    assert all(3 not in crew for crew in swarm.view.crews)
    swarm.members[3].batch_seconds /= 10
    steps_per_second(swarm, workers.FORGIVING_STEPS)
    assert any(3 in crew for crew in swarm.view.crews)
