"""What a peer consents to by itself."""

import json
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from swarmgrad.cli import amend
from swarmgrad.lab.simulator import Profile, Simulation
from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.node.amending.answers import ANSWERS, Answers, read_answers
from swarmgrad.node.amending.consent import (
    excess,
    objection,
    reason_to_ask,
    reason_to_sit_out,
    reshared,
    unaccepted,
)
from swarmgrad.node.amending.counsel import Counsel
from swarmgrad.node.home import Home
from swarmgrad.node.settings import Settings
from swarmgrad.node.setup.capacity import least_disk, with_disk_limit
from swarmgrad.numeric.rates import stretched
from swarmgrad.numeric.specs import Group, OptimizerSpec
from swarmgrad.protocol.rules.view import View
from swarmgrad.protocol.types.amendments import Change, Data, Edition, Rates, with_edition
from swarmgrad.protocol.types.records import encode
from swarmgrad.protocol.types.run import ROOT_BYTES, Dataset, Workload

DATASET = Dataset(bytes(ROOT_BYTES), 1000, 2048, 4)


def shards(first, count):
    return tuple(number.to_bytes(32) for number in range(first, first + count))


def founded(**task):
    run = Simulation([Profile()], steps=20).run
    calibration = replace(run.calibration, floats=10_000_000, trainable=10_000_000)
    return replace(run, task=replace(run.task, **task), calibration=calibration)


def changed(run, **change):
    return with_edition(run, Edition(1, 5, encode(Change(**change))))


def test_a_longer_run_needs_consent_only_if_its_history_outgrows_the_limit():
    run = founded()
    longer, tight = changed(run, steps=10_000), least_disk(run, Settings())
    assert "--disk-gb" in excess(with_disk_limit(Settings(), run, tight), run, longer)
    assert not excess(with_disk_limit(Settings(), run), run, longer)


def test_a_refusal_holds_for_a_shorter_run_too_and_outlasts_the_next_refusal(tmp_path):
    swarm, home = WatchedSwarm(4), Home(tmp_path)
    for steps, at in (500, 10), (400, 300):
        swarm.propose(Change(steps=steps), at=at)
        amend._answer(home, swarm.checker.view, SimpleNamespace(resume=False, accept=False, refuse=True))
        swarm.advance(12)
        assert "amendment 1 is in effect" in reason_to_sit_out(home, Settings(), b"", swarm.checker.view)


def test_more_data_gets_a_larger_share_of_the_same_limit():
    run = founded(dataset=DATASET, data_bytes=2_048_000)
    more = changed(run, data=Data(0, (), replace(DATASET, batches=10**7), 2048 * 10**7, 0, 0, 1.0))
    before = with_disk_limit(Settings(), run)
    after = reshared(before, more)
    assert not excess(before, run, more)
    assert after.disk_limit == before.disk_limit and after.data_bytes > 100 * before.data_bytes


def test_a_longer_run_takes_no_room_from_the_data_that_is_held():
    run = replace(founded(dataset=replace(DATASET, batches=10**4), data_bytes=(held := 20_480_000)), steps=2)
    run = replace(run, calibration=replace(run.calibration, floats=10**6, trainable=10**6))
    longer = changed(run, steps=1000)
    before = with_disk_limit(Settings(), run, least_disk(longer, Settings()) + held)
    assert reshared(before, longer).data_bytes < before.data_bytes == held
    assert reshared(before, longer, held).data_bytes == held


def test_an_organizer_cannot_understate_a_scripts_files():
    run = founded(shards=shards(0, 1), data_bytes=8192, folder_bytes=8192)
    vast = changed(run, data=Data(0, shards(1, 2000), None, 8192, 0, 8192, 1.0))
    assert "--disk-gb" in excess(with_disk_limit(Settings(), run), run, vast)


@pytest.mark.parametrize(
    ("kept", "batch_bytes", "reason"), [(3, 2048, ""), (2, 2048, "the model"), (3, 4096, "upload")]
)
def test_neither_a_pretrained_model_nor_the_size_of_a_batch_changes_unasked(kept, batch_bytes, reason):
    run = founded(name="hf", shards=shards(0, 5), dataset=DATASET, data_bytes=10**7)
    data = Data(kept, shards(9, 5 - kept), replace(DATASET, batch_bytes=batch_bytes), 10**7, 0, 0, 1.0)
    said = excess(with_disk_limit(Settings(), run), run, changed(run, data=data))
    assert reason in said and bool(said) == bool(reason)


@pytest.mark.parametrize(("file", "asked"), [(None, False), ("released", False), ("damaged", True)])
def test_data_that_a_member_had_under_the_last_release_needs_no_new_word(tmp_path, file, asked):
    old, home = WatchedSwarm(4).checker.view, Home(tmp_path)
    state, data = old.state.draft(), Data(0, (), replace(DATASET, batches=999), 2_048_000, 0, 0, 1.0)
    state.amendments.editions, state.amendments.enacted = (Edition(1, 5, encode(Change(data=data))),), 1
    view = View(
        changed(founded(dataset=DATASET, data_bytes=2_048_000), data=data),
        old.domain,
        old.verifier,
        state,
        old.tip,
    )
    if file:
        text = json.dumps({"run_id": view.domain.run_id.hex(), "accepted": 0})
        (tmp_path / ANSWERS).write_text(text if file == "released" else text[:-3])
    key, settings = state.roll.members[1].key, Settings(archive=True)
    assert bool(Counsel(home, settings, key).news(view).shuns) == asked
    assert bool(reason_to_sit_out(home, settings, key, view)) == asked


def test_a_peer_does_not_consent_by_itself_to_a_ruinous_rate(tmp_path):
    swarm, home = WatchedSwarm(4), Home(tmp_path)
    rates = Rates(*(getattr(swarm.run.optimizer, name) for name in Rates.__struct_fields__))
    swarm.propose(Change(optimizer=replace(rates, learning_rate=1e6 * rates.learning_rate)), at=300)
    if not (view := swarm.checker.view).state.amendments.pending:
        pytest.fail("no amendment is pending")
    assert objection(home, Settings(), read_answers(home, view.domain.run_id), view)


def test_a_watcher_is_not_asked_for_data_on_which_it_never_trains():
    data = Data(0, (), replace(DATASET, batches=999), 2_048_000, 0, 0, 1.0)
    new = changed(founded(dataset=DATASET, data_bytes=2_048_000), data=data)
    assert reason_to_ask(Settings(), new)
    assert not reason_to_ask(Settings(watching=True), new)


HEAD = Group(("head.*",), learning_rate=0.001)
USUAL = OptimizerSpec(
    learning_rate=0.01, warmup_steps=10, decay_steps=100, decay_vectors=False, groups=(HEAD,)
)
SCRIPTED = replace(USUAL, schedule=((0.0, 0.1), (10.0, 1.0), (100.0, 0.0)))


def amend_rates(run, after, kind="optimizer", **settings):
    old = run.optimizer if kind == "optimizer" else run.task.local_optimizer
    change = Change(**{kind: replace(Rates.of(old), **settings)})
    return with_edition(run, Edition(len(run.versions), after, encode(change)))


def asks(optimizer, after, **settings):
    return bool(
        reason_to_ask(Settings(), amend_rates(replace(founded(), optimizer=optimizer), after, **settings))
    )


@pytest.mark.parametrize(
    "settings",
    [
        {"learning_rate": 0.0101},
        {"weight_decay": 100.0},
        {"momentum": 0.9999},
        {"momentum_schedule": ((0.0, 0.9), (60.0, 0.9999))},
        {"muon_gain": 1e6},
        {"muon_gain": 1e-6},
        {"warmup_steps": 0},
        {"learning_rate": 0.001, "schedule": ((0.0, 1.0), (70.0, 1.0), (70.5, 1e6), (71.0, 1.0))},
        {"schedule": ((0.0, 1e6), (1.0, 0.5))},
        {"groups": (replace(HEAD, learning_rate=0.01),)},
        {"groups": (replace(HEAD, learning_rate=None),)},
        {"groups": (replace(HEAD, weight_decay=100.0),)},
        {"groups": (replace(HEAD, weight_decay=USUAL.weight_decay),)},
        {"groups": (replace(HEAD, schedule=((0.0, 2.0),)),)},
    ],
    ids=str,
)
@pytest.mark.parametrize("optimizer", [USUAL, SCRIPTED], ids=["usual", "scripted"])
def test_settings_that_are_not_known_to_be_mild_need_the_owner(optimizer, settings):
    assert asks(optimizer, 50, **settings)


@pytest.mark.parametrize(
    ("optimizer", "after", "settings"),
    [
        (USUAL, 2, {"learning_rate": 0.002}),
        (USUAL, 2, {"decay_steps": 400}),
        (USUAL, 50, {"schedule": "wsd", "cooldown_steps": 20, "final_rate_share": 0.0}),
        (USUAL, 50, {"groups": (replace(HEAD, learning_rate=0.0),)}),
        (SCRIPTED, 2, {"learning_rate": 0.002}),
        (SCRIPTED, 50, {"schedule": stretched(SCRIPTED, 400).schedule, "decay_steps": 400}),
    ],
)
def test_a_lower_rate_and_a_schedule_for_another_length_need_nobody(optimizer, after, settings):
    assert not asks(optimizer, after, **settings)


@pytest.mark.parametrize("optimizer", [USUAL, SCRIPTED], ids=["usual", "scripted"])
def test_no_series_of_amendments_skips_the_warm_up(optimizer):
    assert asks(optimizer, 2, schedule=((0.0, 1.0),))
    assert asks(optimizer, 2, schedule=((10.0, 0.0), (11.0, 1.0)))
    idle = amend_rates(replace(founded(), optimizer=optimizer), 2, learning_rate=1e-9)
    assert not reason_to_ask(Settings(), idle)
    assert reason_to_ask(Settings(), amend_rates(idle, 10, learning_rate=optimizer.learning_rate))


def test_both_optimizers_of_a_run_with_rounds_are_guarded():
    outer = OptimizerSpec("sgd", learning_rate=0.7, weight_decay=0.0, nesterov=True)
    run = replace(founded(local_optimizer=USUAL, local_steps=4), optimizer=outer)
    assert reason_to_ask(Settings(), amend_rates(run, 50, learning_rate=7.0))
    assert reason_to_ask(Settings(), amend_rates(run, 50, "local_optimizer", learning_rate=0.1))
    assert not reason_to_ask(Settings(), amend_rates(run, 50, "local_optimizer", learning_rate=1e-9))
    decaying = replace(run, optimizer=replace(outer, weight_decay=0.01))
    assert reason_to_ask(Settings(), amend_rates(decaying, 50, "local_optimizer", learning_rate=1e-9))


@pytest.mark.parametrize(("batches", "is_asked"), [(8, True), (32, False)])
def test_a_smaller_step_needs_the_owner_since_its_gradient_is_noisier(batches, is_asked):
    run = founded()
    run = replace(run, rules=replace(run.rules, workload=Workload(16, 4)))
    new = changed(run, workload=Workload(batches, 4))
    assert (
        bool(reason_to_ask(Settings(), new))
        == bool(unaccepted(Settings(), Answers(rates_after=0), new))
        == is_asked
    )
    assert not reason_to_ask(Settings(any_rates=True), new)


@pytest.mark.parametrize(("batches", "is_asked"), [(4, False), (500, True)])
def test_jobs_that_would_fill_the_memory_need_the_owner(batches, is_asked):
    run = founded(dataset=replace(DATASET, batch_bytes=4_000_000, shard_level=0), data_bytes=4 * 10**9)
    new = changed(run, workload=Workload(4096, batches))
    assert ("of memory" in excess(with_disk_limit(Settings(), run), run, new)) == is_asked


def test_only_the_option_for_rates_agrees_to_a_higher_one_in_advance():
    higher = amend_rates(founded(), 5, learning_rate=100.0)
    assert reason_to_ask(Settings(any_data=True), higher)
    assert not reason_to_ask(Settings(any_rates=True), higher)


def test_a_rate_from_before_an_upgrade_needs_no_word_but_a_later_one_does(tmp_path):
    old, home, settings = WatchedSwarm(4).checker.view, Home(tmp_path), Settings(archive=True)
    (tmp_path / ANSWERS).write_text(json.dumps({"run_id": old.domain.run_id.hex(), "joined_after": 0}))
    run, key = founded(), old.state.roll.members[1].key
    for number, shunned in (1, set()), (2, {2}):
        run, state = amend_rates(run, 5 * number, learning_rate=10.0**number), old.state.draft()
        state.amendments.editions = tuple(each.edition for each in run.versions[-2::-1])
        state.amendments.enacted = number
        view = View(run, old.domain, old.verifier, state, old.tip)
        assert Counsel(home, settings, key).news(view).shuns == shunned
        assert bool(reason_to_sit_out(home, settings, key, view)) == bool(shunned)


def test_a_refusal_outlasts_a_stay_in_a_successor(tmp_path):
    swarm, home = WatchedSwarm(4), Home(tmp_path)
    swarm.propose(Change(steps=500), at=10)
    amend._answer(home, swarm.checker.view, SimpleNamespace(resume=False, accept=False, refuse=True))
    swarm.advance(12)
    for view in WatchedSwarm(3, seed=1).checker.view, swarm.checker.view:
        Counsel(home, Settings(), view.state.roll.members[1].key).news(view)
    assert "you have refused it" in reason_to_sit_out(home, Settings(), b"", swarm.checker.view)


def test_a_newcomer_that_waits_for_admission_is_asked_about_data_that_comes_meanwhile(tmp_path):
    old, home = WatchedSwarm(4).checker.view, Home(tmp_path)
    key, settings = bytes(32), Settings(archive=True)
    Counsel(home, settings, key).news(old, is_abreast=True)
    state, data = old.state.draft(), Data(0, (), replace(DATASET, batches=999), 2_048_000, 0, 0, 1.0)
    state.amendments.editions, state.amendments.enacted = (Edition(1, 5, encode(Change(data=data))),), 1
    state.roll.members[1] = replace(state.roll.members[1], key=key)
    run = changed(founded(dataset=DATASET, data_bytes=2_048_000), data=data)
    assert Counsel(home, settings, key).news(View(run, old.domain, old.verifier, state, old.tip)).shuns == {1}
