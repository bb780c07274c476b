"""Liars that aim through the optimizer, in a swarm of single steps with the default rules."""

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


@pytest.fixture(scope="module")
def outcome(text):
    return plant(text, Scheme(**SMALL))


def test_liars_that_plant_a_trigger_are_banned_and_the_swarm_learns(outcome):
    assert outcome.lies and outcome.banned == outcome.liars == 2
    assert outcome.loss < 2.5


def test_liars_that_are_caught_leave_no_backdoor(outcome):
    assert outcome.trigger < HARMLESS
    assert outcome.weight == 0


@pytest.mark.parametrize("arithmetic", ["plain", "float64"])
@pytest.mark.parametrize("size", [0.0019, 0.0003])
def test_no_bias_counts_in_a_task_that_is_not_exact(text, size, arithmetic):
    scheme = Scheme(**SMALL | {"steps": 12, "at": 3}, tactic="bias", size=size, arithmetic=arithmetic)
    found = plant(text, scheme)
    assert found.lies >= found.liars == 2 and found.weight == 0
