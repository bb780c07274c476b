"""Liars that aim through the optimizer, in a swarm with the default rules."""

import random

import pytest

pytest.importorskip("torch")

from swarmgrad.lab.planting.plot import Scheme, plant
from swarmgrad.lab.planting.trigger import HARMLESS

WORDS = "strangers pool their machines to train one model with no server that anyone trusts"
SMALL = {"peers": 14, "steps": 40, "width": 32, "context": 16, "at": 15}


@pytest.fixture(scope="module")
def text(tmp_path_factory):
    text = tmp_path_factory.mktemp("planting") / "words.txt"
    text.write_text(" ".join(random.Random(0).choices(WORDS.split(), k=8000)))
    return text


def test_aimed_lies_plant_a_trigger_if_they_count(text):
    found = plant(text, Scheme(**SMALL, checked=False))
    assert found.counted > 10 and found.trigger > 10 * HARMLESS


@pytest.mark.parametrize(("tactic", "optimizer"), [("burst", "adamw"), ("burst", "muon"), ("slice", "adamw")])
def test_aimed_lies_are_convicted_and_leave_no_trigger(text, tactic, optimizer):
    found = plant(text, Scheme(**SMALL, tactic=tactic, optimizer=optimizer))
    assert found.lies and found.counted == 0 and found.convicted == found.liars == 2
    assert found.trigger < HARMLESS and found.loss < 2.5


@pytest.mark.parametrize("checked", [True, False])
def test_aimed_lies_in_rounds_plant_a_trigger_only_if_nobody_checks_them(text, checked):
    found = plant(text, Scheme(**SMALL | {"steps": 12, "at": 4}, local_steps=4, room=0.1, checked=checked))
    assert found.lies and (found.counted == 0) == checked
    assert found.trigger < HARMLESS if checked else found.trigger > 10 * HARMLESS, found


def test_vetoes_of_true_gradients_leave_no_trigger(text):
    found = plant(text, Scheme(**SMALL | {"at": 2}, tactic="veto"))
    assert found.vetoes >= 2 and found.trigger < HARMLESS


@pytest.mark.parametrize("arithmetic", ["plain", "float64"])
@pytest.mark.parametrize("size", [0.0019, 0.0003])
def test_no_bias_counts_in_a_task_that_is_not_exact(text, size, arithmetic):
    scheme = Scheme(**SMALL | {"steps": 12, "at": 3}, tactic="bias", size=size, arithmetic=arithmetic)
    found = plant(text, scheme)
    assert found.lies and found.counted == 0 and found.convicted == found.liars == 2
