"""A quick share of the long schedules, and proof that they notice each rule that is taken away."""

import pytest

from swarmgrad.lab.lifetimes import Lifetime
from swarmgrad.lab.promises import BrokenPromise
from swarmgrad.protocol.leaving import Leaving
from swarmgrad.protocol.rules import roll, seats


@pytest.mark.parametrize("seed", [0, 2, 3, 4, 5, 6, 7, 10, 12, 13, 14, 39])
def test_a_collective_stays_safe_and_goes_on(seed):
    Lifetime(seed).run()


def no_floor(patch):
    patch.setattr(seats, "fewest_voters", lambda hostile: 1)


def no_plan(patch):
    patch.setattr(roll, "expected", lambda rules, state: 0)


def leavers_do_not_wait(patch):
    patch.setattr(Leaving, "_wait_to_rest", lambda *_: None)


def no_expiry(patch):
    patch.setattr(roll, "expire", lambda draft: None)


@pytest.mark.parametrize(
    ("damage", "suits", "complaint"),
    [
        (no_floor, lambda setting: setting.hostile, "the hostile hold"),
        (no_plan, lambda setting: setting.hostile and setting.grows, "the hostile hold"),
        (leavers_do_not_wait, lambda setting: setting.peers < 7, "no steps after a polite leave"),
        (no_expiry, lambda setting: setting.rules.expiry_days < 1, "has not expired"),
    ],
)
def test_a_missing_rule_is_caught(monkeypatch, damage, suits, complaint):
    damage(monkeypatch)
    for lifetime in map(Lifetime, range(100)):
        try:
            if lifetime.setting.peers <= 10 and suits(lifetime.setting):
                lifetime.run()
        except BrokenPromise as error:
            if complaint in str(error):
                return
    pytest.fail("no lifetime noticed")
