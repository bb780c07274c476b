"""Amendments and upgrades in simulated swarms, with crashes, lost disks, newcomers and liars."""

import random
from dataclasses import replace as with_fields
from pathlib import Path

import pytest
from msgspec.structs import replace

from swarmgrad.errors import Invalid
from swarmgrad.lab.amendments import AmendingSchedule
from swarmgrad.lab.attacks import parts_for
from swarmgrad.lab.promises import Checker
from swarmgrad.lab.records import simulated_records
from swarmgrad.lab.simulator import Profile, Rules, Simulation
from swarmgrad.lab.simulator.simulation import ENDLESS
from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.node.compute import horizon, upkeep
from swarmgrad.node.compute.updates import compute_update
from swarmgrad.node.storage.shelf import Shelf
from swarmgrad.numeric.bounded import BoundedModel
from swarmgrad.protocol import effects as fx
from swarmgrad.protocol.lifecycle import Turn
from swarmgrad.protocol.rules import clock, ledger, order, revisions, snapshots
from swarmgrad.protocol.training.jobs import ComputeUpdate
from swarmgrad.protocol.types.amendments import Change, Data, Motion, Rates
from swarmgrad.protocol.types.entries import Amendment, Tally
from swarmgrad.protocol.types.records import encode, require
from swarmgrad.protocol.types.run import Workload
from swarmgrad.tasks.registry import prepare_task


def record(swarm):
    return swarm.checker.view.state.amendments


def slower(spec, factor=0.25):
    return replace(Rates.of(spec), learning_rate=spec.learning_rate * factor)


def new_rate(swarm):
    return Change(optimizer=slower(swarm.checker.view.run.optimizer))


def paused(swarm):
    swarm.propose(then="pause")
    assert swarm.run_until(lambda: record(swarm).paused_at, 60)
    swarm.wait(5)
    return swarm.step


def refusal(swarm, motion, signer=0, height=None):
    view = swarm.checker.view
    height = view.last_height if height is None else height
    signature = swarm.hosts[signer].identity.sign(view.domain.amendment(height, motion))
    with pytest.raises(Invalid) as caught:
        ledger.enter(view.draft(), Amendment(height, motion, signature))
    return str(caught.value)


def agreed(swarm):
    name, profiles = record(swarm).pending.name, swarm.view.state.roll.profiles
    return {member for member, profile in enumerate(profiles) if profile.consent == name}


def has_ended(swarm):
    return swarm.checker.view.state.training.ending == "finished" and all(
        swarm.step_of(host) == swarm.checker.view.step for host in swarm.hosts
    )


def test_a_new_rate_holds_from_the_step_after_the_chosen_one():
    swarm = WatchedSwarm(4, options={"floats": 64}, archive=True)
    swarm.propose(new_rate(swarm), at=12)
    swarm.advance(20 - swarm.step, swarm.hosts)
    run, steps = swarm.run, list(simulated_records(swarm).steps())[:20]
    hashes = {note["step"]: note["state_hash"] for note in swarm.noted("applied", swarm.hosts[1])}
    first = swarm.task.initial().copy()
    model = BoundedModel(run.optimizer, run.calibration.trainable, first, steps[0].piece_radii)
    for step in steps:
        if step.step == 13:
            model.spec = replace(run.optimizer, learning_rate=run.optimizer.learning_rate / 4)
        assert model.take_step(step.codec, [part.packed for part in step.slices]).hex() == hashes[step.step]
    assert model.step == 20


@pytest.mark.parametrize("local_steps", [1, 2])
def test_restarts_lost_disks_and_newcomers_use_the_settings_of_each_step(monkeypatch, local_steps):
    monkeypatch.setattr(upkeep, "HISTORY_STEPS", 8)
    monkeypatch.setattr(horizon, "RECENT_BLOCKS", 8)
    options = {"floats": 64, "local_steps": local_steps}
    swarm = WatchedSwarm(7, rules={"checkpoint_steps": 8}, options=options)
    swarm.advance(2)
    old = swarm.hosts[3].store.copy()
    local = swarm.run.task.local_optimizer
    swarm.propose(
        Change(optimizer=slower(swarm.run.optimizer), local_optimizer=local and slower(local)), at=11
    )
    swarm.advance(11 - swarm.step)
    swarm.restart(swarm.hosts)
    swarm.advance(3, swarm.hosts)
    swarm.crash(swarm.hosts[3])
    swarm.hosts[3].store = old
    swarm.checker.rolled_back.add(3)
    swarm.start(swarm.hosts[3])
    swarm.advance(80, swarm.hosts)
    swarm.restart([swarm.hosts[2]], wipe=True)
    newcomer = swarm.join(Profile())
    assert swarm.run_until(lambda: all(map(swarm.contributed, (newcomer, swarm.hosts[2]))), 300)
    assert swarm.noted("snapshot", newcomer) and record(swarm).enacted == 1
    assert not (swarm.noted("diverged") or swarm.view.state.workers.notices)
    assert not local or swarm.task.local_optimizer.learning_rate == local.learning_rate / 4


@pytest.mark.parametrize(("willing", "enacted"), [(4, 0), (5, 1)])
def test_it_takes_a_quorum_and_a_refusal_halts_nothing(willing, enacted):
    swarm = WatchedSwarm(7)
    for host in swarm.hosts[willing:]:
        host.profile.consents = False
    swarm.propose(new_rate(swarm), at=10)
    swarm.advance(15, swarm.hosts)
    assert (record(swarm).enacted, record(swarm).pending) == (enacted, None)
    assert (swarm.checker.view.run.optimizer != swarm.run.optimizer) == enacted


def test_the_ledger_refuses_what_no_amendment_may_do():
    swarm = WatchedSwarm(4, gradient=2)
    swarm.advance(5)
    rates = Rates.of(swarm.run.optimizer)

    def refused(change, signer=0, number=1, **terms):
        data = change if isinstance(change, bytes) else encode(change)
        return refusal(swarm, Motion(number, data, **terms), signer)

    assert "forged" in refused(new_rate(swarm), signer=1)
    assert "first to choose" in refused(new_rate(swarm), at=swarm.step + 1)
    assert "ends at step" in refused(Change(steps=2 * ENDLESS), at=ENDLESS + 1)
    assert "cannot end before" in refused(Change(steps=swarm.step))
    assert "in between" in refused(new_rate(swarm), number=2)
    assert "no rounds" in refused(Change(local_optimizer=rates))
    assert "reads no data" in refused(Change(data=Data(0, (bytes(32),), None, 0, 0, 0, 1.0)))
    assert "steps rise" in refused(Change(optimizer=replace(rates, schedule=((2.0, 1.0), (1.0, 1.0)))))
    for rate in float("nan"), float("inf"), -1.0:
        assert "malformed" in refused(Change(optimizer=replace(rates, learning_rate=rate)))
    assert "malformed" in refused(encode([None, None, None, None, None, {"hostile_percent": 0}]))
    points = tuple((step, 1) for step in range(20_000))  # As floats they would outgrow their field.
    assert "encoding" in refused(Change(optimizer=replace(rates, schedule=points)))
    stale = Motion(1, encode(new_rate(swarm)))
    swarm.wait(100)
    assert "in between" in refusal(swarm, stale, height=1)


def test_consent_to_one_amendment_counts_for_no_other():
    swarm = WatchedSwarm(7)
    for host in swarm.hosts[4:]:
        host.profile.consents = False
    swarm.propose(new_rate(swarm))
    swarm.advance(4)
    assert agreed(swarm) == {0, 1, 2, 3}
    for host in swarm.hosts:
        host.profile.consents = host.number >= 4
    swarm.propose(then="end")
    swarm.advance(6)
    assert agreed(swarm) == {4, 5, 6} and not record(swarm).enacted


def test_a_run_is_made_longer_at_its_last_step():
    swarm = WatchedSwarm(4, steps=8)
    swarm.propose(Change(steps=70), at=8)
    swarm.expect(lambda: has_ended(swarm))
    assert swarm.step == 70


def test_a_run_by_batches_reads_each_once_although_its_steps_change_their_size():
    swarm = WatchedSwarm(4, steps=25, rules={"workload": Workload(4, 4, 100)})
    swarm.propose(Change(steps=15, workload=Workload(7, 7, 100)), at=5)
    swarm.expect(lambda: has_ended(swarm))
    assert (swarm.step, swarm.view.state.training.counted) == (5 + 12, 100)


def test_a_run_ends_at_the_chosen_step():
    swarm = WatchedSwarm(4)
    swarm.propose(at=9, then="end")
    assert swarm.run_until(lambda: has_ended(swarm), 60)
    assert swarm.step == 9 and swarm.checker.view.run.optimizer == swarm.run.optimizer


def test_what_has_no_quorum_by_the_last_step_lapses():
    swarm = Simulation([Profile(consents=False) for _ in range(4)], steps=8)
    swarm.checker = Checker(swarm)
    swarm.wish(swarm.hosts[0], motion=Motion(1, encode(Change(steps=70))))
    assert swarm.run_until(lambda: has_ended(swarm), 120)
    assert (record(swarm).proposed, record(swarm).pending) == (1, None)


def test_a_pause_outlasts_restarts_leavers_and_newcomers():
    swarm = WatchedSwarm(7)
    step = paused(swarm)
    swarm.wait(300)
    swarm.restart(swarm.hosts)
    swarm.wait(30)
    swarm.leave([swarm.hosts[6]], 60)
    newcomer = swarm.join(Profile())
    swarm.wait(60)
    swarm.propose(new_rate(swarm), then="pause")
    swarm.wait(30)
    assert swarm.step == step and record(swarm).enacted == 2
    swarm.propose()
    assert swarm.run_until(lambda: not record(swarm).paused_at, 30)
    swarm.advance(10, [*swarm.hosts[:6], newcomer])


def test_a_quorum_lifts_a_pause_against_the_organizer():
    swarm = WatchedSwarm(7)
    step = paused(swarm)
    for host in swarm.hosts[1:5]:
        swarm.wish(host, lifts=record(swarm).paused_at)
    swarm.wait(60)
    assert swarm.step == step
    swarm.wish(swarm.hosts[5], lifts=record(swarm).paused_at)
    swarm.advance(5, swarm.hosts)
    step = paused(swarm)
    swarm.wait(60)
    assert swarm.step == step


def test_one_member_lifts_a_pause_only_once_the_organizer_has_gone():
    swarm = WatchedSwarm(4)
    step = paused(swarm)
    swarm.wish(swarm.hosts[1], lifts=record(swarm).paused_at)
    swarm.wait(1.5 * clock.HOUR_SECONDS)
    assert swarm.step == step
    swarm.crash(swarm.hosts[0], power=True)
    swarm.advance(5, swarm.hosts[1:], clock.HOUR_SECONDS + 60)


@pytest.mark.parametrize(
    "attack", ["sign-flip", "cry-wolf", "silent", "purge", "censor", "two-blocks", "fuzz"]
)
def test_attackers_neither_block_amendments_nor_get_an_honest_peer_punished(attack):
    swarm = WatchedSwarm(14, hostile=[12, 13], attack=attack, options={"floats": 64})
    for host in swarm.hosts[12:]:
        host.profile.consents = False
    swarm.propose(new_rate(swarm))
    assert swarm.run_until(lambda: record(swarm).enacted, 120)
    paused(swarm)
    swarm.propose()
    swarm.advance(6, swarm.hosts[:12])
    assert swarm.view.state.workers.notices.keys() <= {12, 13}


def test_long_steps_take_an_amendment_between_them():
    swarm = WatchedSwarm(4, gradient=100)
    swarm.advance(1, seconds=600)
    swarm.wait(30)
    swarm.propose(new_rate(swarm))
    assert swarm.run_until(lambda: record(swarm).pending.passed, 45) and swarm.step == 1
    swarm.advance(3, swarm.hosts, 2000)
    assert [edition.after for edition in record(swarm).editions] == [3]


@pytest.mark.parametrize("deserted", [False, True])
def test_what_was_proposed_in_a_pause_lapses_when_the_members_end_that(deserted):
    swarm = WatchedSwarm(4)
    paused(swarm)
    for host in swarm.hosts:
        host.profile.consents = False
    swarm.propose(new_rate(swarm), then="pause")
    if deserted:
        swarm.crash(swarm.hosts[0])
    for host in swarm.hosts[deserted:]:
        swarm.wish(host, lifts=record(swarm).paused_at)
    swarm.advance(2)
    swarm.restart(swarm.hosts[1:])
    for host in swarm.hosts[1:]:
        host.profile.consents = True
        swarm.wish(host)
    swarm.advance(20, seconds=600)
    assert (record(swarm).proposed, record(swarm).enacted, record(swarm).pending) == (2, 1, None)


def test_a_peer_withholds_its_gradients_from_a_shunned_amendment_until_its_owner_agrees():
    swarm = WatchedSwarm(4)
    swarm.wish(refuser := swarm.hosts[3], shuns=frozenset({1}))
    swarm.propose(new_rate(swarm), at=10)
    swarm.advance(13 - swarm.step)
    assert swarm.checker.trained[3] == 10
    swarm.wish(refuser, shuns=frozenset())
    assert swarm.run_until(lambda: swarm.contributed(refuser), 300)


def test_a_refuser_computes_nothing_under_an_amendment_that_ends_a_pause_without_notice():
    swarm = WatchedSwarm(4)
    paused(swarm)
    swarm.wish(refuser := swarm.hosts[3], shuns=frozenset({2}))
    before = len(swarm.noted("computed", refuser))
    swarm.propose(new_rate(swarm))
    swarm.advance(3)
    assert 0 < before == len(swarm.noted("computed", refuser))


def test_a_peer_that_catches_up_logs_each_amendment_at_its_own_step():
    swarm = WatchedSwarm(4)
    swarm.advance(2, swarm.hosts)
    swarm.crash(absent := swarm.hosts[3])
    swarm.propose(new_rate(swarm))
    swarm.advance(6)
    paused(swarm)
    swarm.propose()
    swarm.advance(6)
    swarm.start(absent)
    swarm.advance(2, swarm.hosts)
    logs = [swarm.noted("amended", host) for host in (absent, swarm.hosts[0])]
    assert logs[0] == logs[1] and len(logs[0]) == 3


@pytest.mark.parametrize("event", ["amended", "lapsed"])
def test_a_peer_logs_no_step_that_a_snapshot_does_not_tell(monkeypatch, event):
    monkeypatch.setattr(upkeep, "HISTORY_STEPS", 8)
    monkeypatch.setattr(horizon, "RECENT_BLOCKS", 8)
    swarm = WatchedSwarm(7, rules={"checkpoint_steps": 8})
    swarm.propose(then="pause", at=20)
    swarm.advance(2, swarm.hosts)
    swarm.crash(absent := swarm.hosts[3])
    assert event == "lapsed" or swarm.run_until(lambda: record(swarm).paused_at, 300)
    swarm.propose()
    swarm.advance(80)
    swarm.start(absent)
    assert swarm.run_until(lambda: swarm.noted("snapshot", absent), 300)
    assert swarm.noted(event, absent) == [{"number": 2 if event == "amended" else 1, "step": None}]


@pytest.fixture
def streaming(tmp_path, monkeypatch):
    """A swarm that streams its data, and a change to other data."""
    monkeypatch.syspath_prepend(Path(__file__).parents[2] / "examples")

    def start(hostile=(), attack="", first_step=1):
        for seed, batches in enumerate((500, 700)):
            (tmp_path / str(seed)).write_bytes(random.Random(seed).randbytes(2048 * batches))
        profiles = [Profile(), *(Profile(data_bytes=400_000) for _ in range(7))]
        for number in hostile:
            profiles[number].parts = parts_for(attack, first_step=first_step, settings={}, allies=hostile)
        swarm = Simulation(
            profiles, steps=40, rules=Rules(workload=Workload(8, 3)), task="records:make", options={},
            data=[tmp_path / "0"], archive=True,
        )  # fmt: skip
        swarm.checker = Checker(swarm, frozenset(hostile))
        spec = prepare_task("records:make", {}, [tmp_path / "1"], swarm.shards, 0)
        return swarm, Data(0, spec.shards, spec.dataset, 2048 * 700, 4096, 0, 100.0)

    return start


def dealt(swarm):
    """A growing record of the number of each batch that is dealt, by its step and position."""
    found = {}

    def observe(host, effect):
        if isinstance(effect, fx.Perform) and isinstance(effect.job, ComputeUpdate):
            job, run = effect.job.job, host.peer.ctx.view.run.at(effect.job.job.step + 1)
            found.update(
                {(job.step + 1, position): order.batch_at(run, position) for position in job.batches}
            )

    swarm.observers.append(observe)
    return found


def test_each_gradient_is_of_the_data_of_its_step(streaming):
    swarm, data = streaming()
    swarm.hosts[5].profile.gradient_seconds *= 6
    tasks = swarm.task, Shelf(swarm.shards).load_task(data.given_to(swarm.run.task))
    jobs, runs, models = {}, {}, {}

    def note(host, effect):
        """A job may be begun before the step that it follows is committed."""
        runs[swarm.checker.view.step] = swarm.checker.view.run
        if (model := host.engine.model) and model.step not in models:
            models[model.step] = model.parameters.copy()
        if isinstance(effect, fx.Perform) and isinstance(effect.job, ComputeUpdate):
            jobs[effect.job.name] = effect.job.job

    def true_root(name):
        step = jobs[name].step
        return compute_update(runs[step], tasks[step >= 15], models[step], jobs[name], name).root

    swarm.observers.append(note)
    batches = dealt(swarm)
    swarm.wish(swarm.hosts[0], motion=Motion(1, encode(Change(data=data)), at=15))
    assert swarm.run_until(lambda: swarm.checker.view.step == 16, 120)
    swarm.crash(swarm.hosts[2])
    swarm.start(swarm.hosts[2])
    assert swarm.run_until(lambda: all(swarm.step_of(host) == 40 for host in swarm.hosts), 300)
    certified = {
        (entry.job, entry.result.value)
        for block in swarm.checker.blocks
        for entry in block.entries
        if isinstance(entry, Tally) and entry.result.kind == "root"
    }
    assert len(certified) > 40 and all(root == true_root(name) for name, root in certified)
    later = {position: number for (step, position), number in batches.items() if step > 15}
    assert len(set(later.values())) == len(later) > 150 and max(later.values()) > 500


@pytest.mark.parametrize(("attack", "first_step"), [("sign-flip", 15), ("cry-wolf", 14), ("cry-wolf", 15)])
def test_work_from_just_before_new_data_is_judged_by_the_old(streaming, attack, first_step):
    swarm, data = streaming([7], attack, first_step)
    swarm.wish(swarm.hosts[0], motion=Motion(1, encode(Change(data=data)), at=15))
    assert swarm.run_until(lambda: swarm.checker.view.state.training.step == 40, 300)
    state = swarm.checker.view.state
    punished = state.workers.notices.keys() | state.roll.banned.keys()
    assert punished == {7}


def test_other_held_out_data_keeps_the_place_in_the_epoch(streaming):
    swarm, data = streaming()
    change, batches = Change(data=replace(data, dataset=swarm.run.task.dataset)), dealt(swarm)
    swarm.wish(swarm.hosts[0], motion=Motion(1, encode(change), at=15))
    assert swarm.run_until(lambda: all(swarm.step_of(host) == 40 for host in swarm.hosts), 300)
    training = swarm.checker.view.state.training
    assert record(swarm).enacted and len(set(batches.values())) == training.counted > 250


def test_nobody_consents_to_data_that_cannot_be_had(streaming):
    swarm, data = streaming()
    invented = replace(data, dataset=replace(data.dataset, root=bytes(len(data.dataset.root))))
    swarm.wish(swarm.hosts[0], motion=Motion(1, encode(Change(data=invented)), at=15))
    assert swarm.run_until(lambda: swarm.checker.view.step == 40, 300)
    assert (record(swarm).proposed, record(swarm).enacted) == (1, 0)


def test_no_shard_of_new_data_may_be_huge(streaming):
    swarm, data = streaming()
    vast = replace(data, dataset=replace(data.dataset, batches=1 << 31, shard_level=22))
    assert "too large" in refusal(swarm, Motion(1, encode(Change(data=vast))))


@pytest.mark.parametrize("seed", range(8))
def test_random_faults_among_amendments_and_upgrades(seed):
    AmendingSchedule(seed).run()


NEXT = revisions.KNOWN + 1


def test_new_rules_wait_for_enough_voters_and_stop_the_others_at_a_checkpoint(monkeypatch):
    swarm = WatchedSwarm(7, rules={"checkpoint_steps": 4})
    monkeypatch.setattr(revisions, "KNOWN", NEXT)

    def install(hosts, revision=NEXT):
        for host in hosts:
            host.profile = with_fields(host.profile, revision=revision)
            swarm.restart([host])
            swarm.advance(2, [host])

    install(swarm.hosts[:5])
    install(swarm.hosts[:1], revision=NEXT - 1)
    install(swarm.hosts[5:6])
    swarm.advance(12, swarm.hosts)
    assert swarm.checker.view.state.revision == NEXT - 1
    install(swarm.hosts[:1])
    swarm.advance(16, swarm.hosts[:6])
    stop = swarm.hosts[6].stop
    assert stop.turn is Turn.OUTDATED and swarm.checker.blocks[stop.height - 1].checkpoint
    assert swarm.hosts[6].store.height() == stop.height
    assert swarm.checker.view.state.revision == NEXT
    install(swarm.hosts[6:])
    assert swarm.run_until(lambda: swarm.contributed(swarm.hosts[6]), 120)


@pytest.mark.parametrize("readable", [True, False])
def test_a_newcomer_with_old_rules_is_told_even_if_it_cannot_read_the_state(monkeypatch, readable):
    monkeypatch.setattr(upkeep, "HISTORY_STEPS", 8)
    monkeypatch.setattr(horizon, "RECENT_BLOCKS", 8)
    swarm = WatchedSwarm(4, rules={"checkpoint_steps": 4})
    monkeypatch.setattr(revisions, "KNOWN", NEXT)
    for host in swarm.hosts:
        host.profile.revision = NEXT
    swarm.restart(swarm.hosts)
    assert swarm.run_until(lambda: all(host.store.first() > 20 for host in swarm.hosts), 300)
    if not readable:
        monkeypatch.setattr(snapshots, "proved", lambda *_: require(False, "malformed"))
    newcomer = swarm.join(Profile(revision=NEXT - 1))
    swarm.wait(15)
    if readable:
        assert newcomer.stop.turn is Turn.OUTDATED
    else:
        assert "install the latest" in swarm.noted("paused", newcomer)[-1]["reason"]
    assert len(swarm.checker.view.state.roll.members) == 4


def test_the_last_member_may_upgrade_in_the_step_before_the_new_rules_begin(monkeypatch):
    swarm = WatchedSwarm(4, rules={"checkpoint_steps": 4}, gradient=3)
    monkeypatch.setattr(revisions, "KNOWN", NEXT)
    *early, late = swarm.hosts
    for host in early:
        host.profile.revision = NEXT
    swarm.restart(early)

    def is_last_step():
        state = swarm.view.state
        return state.coming_revision and state.training.step == state.training.checkpoint[0] + 4

    assert swarm.run_until(is_last_step, 600)
    late.profile.revision = NEXT
    swarm.restart([late])
    swarm.advance(2, seconds=30)
    assert swarm.view.revision == NEXT and not swarm.noted("ignored")
