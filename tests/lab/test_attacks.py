"""Every built-in attack against a simulated swarm, and the interface for writing another."""

import numpy as np
import pytest

from swarmgrad.errors import UserError
from swarmgrad.lab.attacks import BUILT_IN, check_attack
from swarmgrad.lab.attacks.__main__ import main as list_attacks
from swarmgrad.lab.attacks.skirmish import Skirmish
from swarmgrad.lab.simulator import Profile
from swarmgrad.protocol.rules.trials import cases
from swarmgrad.protocol.types.run import Rules

PEERS = 14
RELAYED = Rules(mesh_peers=8)
PROVABLE = [name for name, kind in BUILT_IN.items() if kind.punishable]
UNPROVABLE = [name for name in BUILT_IN if name not in [*PROVABLE, "mixed", "fuzz"]]
SMALL_TEXT = {"task": "text", "task_options": {"width": 16, "layers": 1, "context": 16, "batch": 8}}


def test_the_listing_describes_every_attack_in_its_own_words(capsys):
    list_attacks()
    listing = capsys.readouterr().out
    assert [line.split()[0] for line in listing.splitlines() if line[:1].isalpha()] == list(BUILT_IN)
    assert "stale [provable] (lag = 4)" in listing
    assert all(kind.__doc__ for kind in BUILT_IN.values())


def assert_unharmed(skirmish):
    """A fork, an honest ban or a stall has raised already."""
    assert skirmish.suspended.keys() <= skirmish.attackers


@pytest.mark.parametrize("name", PROVABLE)
def test_every_provable_liar_is_banned(name):
    skirmish = Skirmish(name, PEERS, steps=300, rules=RELAYED).run_until_caught()
    assert_unharmed(skirmish)
    assert skirmish.banned.keys() == skirmish.attackers


@pytest.mark.parametrize("name", UNPROVABLE)
def test_what_cannot_be_proved_neither_stops_the_swarm_nor_bans_anybody(name):
    skirmish = Skirmish(name, PEERS, steps=10, rules=RELAYED).run()
    assert_unharmed(skirmish)
    assert skirmish.banned == {}


@pytest.mark.parametrize("rules", [Rules(), RELAYED], ids=["meshed", "relayed"])
@pytest.mark.parametrize("name", ["mixed", "fuzz"])
def test_everything_at_once(name, rules):
    assert_unharmed(
        Skirmish(name, 27, steps=14, rules=rules, settings={"turn": 1} if name == "mixed" else {}).run()
    )


@pytest.mark.parametrize(
    "settings", [{"share": 0.001}, {"chance": 0.2}, {"slices": 1}, {"accomplices": True}]
)
def test_no_bias_is_too_small_or_too_rare(settings):
    skirmish = Skirmish("drift", PEERS, steps=300, settings=settings).run_until_caught()
    assert skirmish.banned == dict.fromkeys(skirmish.attackers, "wrong gradient")


def test_an_old_false_accusation_is_refuted_by_replaying_the_steps_since():
    skirmish = Skirmish("cry-wolf", 8, steps=60, settings={"age": 20}).run_until_caught()
    assert_unharmed(skirmish)
    assert skirmish.banned == {7: "false accusation"}


@pytest.mark.parametrize("age", [0, 10])
def test_a_false_accuser_that_hides_its_exhibit_is_refuted_by_the_accused(age):
    settings = {"exhibits": False, "age": age}
    skirmish = Skirmish("cry-wolf", PEERS, steps=60, settings=settings, rules=RELAYED).run_until_caught()
    assert_unharmed(skirmish)
    assert skirmish.banned == dict.fromkeys(skirmish.attackers, "false accusation")


def test_a_liar_that_hides_its_inputs_is_caught_by_its_checkers():
    skirmish = Skirmish("hoard", 8, steps=40, settings={"careful": False}).run()
    assert_unharmed(skirmish)
    assert skirmish.banned == {7: "wrong gradient"}


def test_cases_at_the_end_of_a_run_allow_for_slow_links_and_gradients():
    """Blocks without a step need neither, so they could outrun an exhibit or a jury."""
    skirmish = Skirmish("cry-wolf", PEERS, steps=3, gradient_seconds=60, task_options={"floats": 3000})
    for host in skirmish.simulation.hosts:
        host.profile.upload_bytes_per_second = 100
    assert_unharmed(skirmish.run())
    assert any(block.entries for block in skirmish.checker.blocks)
    assert skirmish.banned.keys() == skirmish.lies.keys() and skirmish.lies


def test_sham_cases_cannot_keep_a_run_from_finishing():
    skirmish = Skirmish("sham", 27, steps=10).run()
    assert len(skirmish.checker.blocks) < 10 + 3 * cases.LIMITATION_BLOCKS


def test_a_lie_in_the_last_step_is_still_tried():
    skirmish = Skirmish("two-versions", PEERS, steps=2).run()
    assert skirmish.banned.keys() == skirmish.attackers
    skirmish = Skirmish("cry-wolf", 27, steps=2).run()
    assert_unharmed(skirmish)
    assert skirmish.banned.keys() == skirmish.attackers


def test_an_attestation_for_another_row_does_not_displace_the_true_one():
    # Only a large tile travels apart from its attestation.
    calm, attacked = (
        Skirmish(attack, PEERS, steps=8, task_options={"floats": 240_000}).run() for attack in (None, "squat")
    )
    assert attacked.goodput > 0.9 * calm.goodput


def test_crying_wolf_costs_under_a_tenth_of_goodput():
    calm, storm = (Skirmish(attack, 27, steps=30).run() for attack in (None, "cry-wolf"))
    assert storm.banned.keys() == storm.attackers
    assert storm.goodput > 0.9 * calm.goodput


@pytest.mark.parametrize("gross", [True, False])
def test_crying_wolf_costs_under_a_tenth_where_gradients_are_slow(gross):
    calm, storm = (
        Skirmish(attack, 34, steps=60, gradient_seconds=1, settings={"gross": gross} if attack else {}).run()
        for attack in (None, "cry-wolf")
    )
    assert_unharmed(storm)
    assert storm.goodput > 0.9 * calm.goodput


def test_a_newcomer_catches_up_past_false_history():
    skirmish = Skirmish("false-history", 8, steps=60, rules=Rules(checkpoint_steps=8))
    simulation = skirmish.simulation
    simulation.run_until(lambda: 20 in skirmish.applied_at, 60)
    newcomer = simulation.join(Profile())
    assert simulation.run_until(lambda: newcomer.number in skirmish.finished, 120)
    assert np.array_equal(newcomer.engine.model.parameters, simulation.hosts[0].engine.model.parameters)


@pytest.mark.parametrize("name", ["label-flip", "backdoor"])
def test_a_poisoned_batch_of_text_is_banned(name):
    pytest.importorskip("torch")
    skirmish = Skirmish(name, 7, steps=40, **SMALL_TEXT).run_until_caught()
    assert skirmish.banned == {6: "wrong gradient"}


def test_an_outside_attack_takes_three_lines(tmp_path, monkeypatch):
    (tmp_path / "my_attacks.py").write_text(
        "from swarmgrad.lab.attacks import Attack\n"
        "class Scaled(Attack):\n"
        "    factor: float = 1.0\n"
        "    def gradient(self, honest, scene):\n"
        "        return honest * self.factor\n"
    )
    monkeypatch.syspath_prepend(tmp_path)
    assert Skirmish("my_attacks:Scaled", 8, steps=8).run().banned == {}
    assert Skirmish(
        "my_attacks:Scaled", 8, steps=40, settings={"factor": 2}
    ).run_until_caught().banned.keys() == {7}


@pytest.mark.parametrize(
    ("name", "settings", "advice"),
    [
        ("sign_flip", {}, "sign-flip"),
        ("no_such_module:Attack", {}, "PYTHONPATH"),
        ("json:loads", {}, "subclass"),
        ("drift", {"size": 1}, "share, chance"),
        ("drift", {"chance": 2}, "chance"),
    ],
)
def test_a_mistaken_attack_gets_one_line_of_advice(name, settings, advice):
    with pytest.raises(UserError, match=advice) as caught:
        check_attack(name, settings)
    assert "\n" not in str(caught.value)
