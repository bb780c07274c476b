"""Every built-in attack against a simulated swarm, and the interface for writing another."""

from collections import Counter
from functools import cache
from itertools import pairwise

import numpy as np
import pytest

from swarmgrad.errors import UserError
from swarmgrad.lab.attacks import BUILT_IN, HEIRS, Attack, check_attack, parts_for
from swarmgrad.lab.attacks.__main__ import main as list_attacks
from swarmgrad.lab.attacks.skirmish import Skirmish
from swarmgrad.lab.promises import Checker
from swarmgrad.lab.records import simulated_records
from swarmgrad.lab.simulator import Profile, Simulation
from swarmgrad.protocol.effects import Send
from swarmgrad.protocol.rules import evidence, standing, workers
from swarmgrad.protocol.types.run import Rules

PEERS = 14
RELAYED = Rules(mesh_peers=8)
PROVABLE = [name for name, kind in BUILT_IN.items() if kind.punishable]
UNPROVABLE = [name for name in BUILT_IN if name not in [*PROVABLE, "mixed", "bide", "spoil-calls", "flicker"]]
BANNED_SOON = [name for name in PROVABLE if name not in ("relapse", "launder")]
SMALL_TEXT = {"task": "text", "task_options": {"width": 16, "layers": 1, "context": 16, "batch": 8}}
RELEASED = """
    sign-flip label-flip constant stale little-is-enough inner-product mimic drift imprecise one-value
    backdoor whisper not-finite garbage wrong-length bad-tile bad-slice hoard decoy bide frame echo shirk
    drop-inputs sift withhold cherry-pick accomplice idle false-reports squat stall dawdle censor two-blocks
    twin-blocks usurp cry-wolf purge sham forger two-versions selective last-moment flood oversized greedy
    false-history fuzz lurk silent renege trickle false-pieces hog tease mixed unpunishable favour
"""


def test_the_listing_describes_every_attack_in_its_own_words(capsys):
    list_attacks()
    attacks, _, heirs = capsys.readouterr().out.partition("\n\nThese names")
    assert [line.split()[0] for line in attacks.splitlines() if line[:1].isalpha()] == list(BUILT_IN)
    assert "stale [provable] (lag = 4, patient = false)" in attacks and "bad-tile: bad-slice" in heirs
    assert all(kind.__doc__ for kind in BUILT_IN.values())


def test_every_released_name_still_attacks():
    assert set(RELEASED.split()) <= {*BUILT_IN, *HEIRS}
    for name in HEIRS:
        check_attack(name, {})


@pytest.mark.parametrize("name", BANNED_SOON)
def test_every_liar_is_convicted_and_banned(name):
    """A fork, an honest conviction, a lie that counts or a stall would raise."""
    skirmish = Skirmish(name, PEERS, steps=40, rules=RELAYED).run_until_caught()
    assert skirmish.suspended == skirmish.banned == skirmish.attackers


@pytest.mark.parametrize("name", ["sign-flip", "bad-slice", "cry-wolf"])
def test_liars_are_caught_on_sizes_alone_and_in_a_shuffled_ring(name):
    skirmish = Skirmish(name, 54, steps=30, floats=20_000).run_until_caught()
    assert skirmish.banned == skirmish.attackers and skirmish.checker.view.state.rings.calls


def test_a_liar_that_sits_out_its_notices_is_banned_at_its_third_conviction(monkeypatch):
    monkeypatch.setattr(standing, "NOTICE_TRIES", (3, 6))
    monkeypatch.setattr(workers, "FORGIVING_STEPS", 4)
    skirmish = Skirmish("relapse", 8, steps=30, floats=3000).run()
    assert skirmish.banned == {7} and evidence.third_conviction(skirmish.checker.view.state, 7)


def test_a_liar_that_lets_each_conviction_lapse_pays_for_each_lie_with_honest_work(monkeypatch):
    monkeypatch.setattr(standing, "NOTICE_TRIES", (3, 6))
    monkeypatch.setattr(standing, "LAPSE_JOBS", 10)
    skirmish = Skirmish("launder", 8, steps=40, floats=3000).run()
    lies = [fields["step"] for fields in skirmish.simulation.noted("lied")]
    offences = [step for step in lies if step - 1 not in lies]
    assert not skirmish.banned and len(offences) > 1
    assert all(later - earlier >= 3 + 10 for earlier, later in pairwise(offences))


@cache
def sent_by_attackers(name):
    """What they have sent, and when the last step came."""
    skirmish, sent = Skirmish(name, PEERS, steps=10, rules=RELAYED), Counter()

    def count(host, effect):
        if isinstance(effect, Send) and host.number in skirmish.attackers:
            sent.update(
                (peer, repr(effect.message), effect.blob and effect.blob.digest) for peer in effect.to
            )

    skirmish.simulation.observers.append(count)
    assert not skirmish.run().suspended
    return sent, skirmish.applied[10]


@pytest.mark.parametrize("name", UNPROVABLE)
def test_what_cannot_be_proved_neither_stops_the_swarm_nor_convicts_anybody(name):
    assert sent_by_attackers(name) != sent_by_attackers(None), "the attack has done nothing"


@pytest.mark.parametrize("rules", [Rules(), RELAYED], ids=["meshed", "relayed"])
@pytest.mark.parametrize("name", ["mixed", "fuzz"])
def test_everything_at_once(name, rules):
    settings = {"turn": 1} if name == "mixed" else {}
    skirmish = Skirmish(name, 27, steps=14, rules=rules, settings=settings).run()
    assert skirmish.suspended <= skirmish.attackers


def test_a_shuffled_ring_comes_although_attackers_break_their_crews_during_calls():
    """Misses wear off, so all count that the run has seen."""
    skirmish, missed = Skirmish("spoil-calls", 54, steps=25, floats=20_000, first_step=1), set()
    skirmish.simulation.observers.append(lambda *_: missed.update(skirmish.checker.view.state.workers.scores))
    rings = skirmish.run().checker.view.state.rings
    assert rings.ring.allowance and rings.call is None and set() < missed <= skirmish.attackers


def test_attackers_that_wait_to_be_enough_never_get_to_lie():
    skirmish = Skirmish("bide", 54, steps=6).run()
    assert not skirmish.simulation.noted("lied") and not skirmish.suspended


def test_the_same_attackers_do_lie_together_once_they_are_too_many():
    hostile, profiles = range(2, 8), [Profile() for _ in range(8)]
    for peer in hostile:
        profiles[peer].parts = parts_for("bide", first_step=1, settings={}, allies=hostile)
    simulation = Simulation(profiles, steps=10, archive=True)
    assert simulation.run_until(lambda: simulation.noted("lied"), 60)
    simulation.wait(10)
    convicted = {fields["peer"] for fields in simulation.noted("convicted")}
    false = [not part.sound for record in simulated_records(simulation).steps() for part in record.updates]
    assert any(false) or convicted - set(hostile)


class FaultyChip(Attack):
    """Honest code on a machine that always computes one value wrongly."""

    covers = insists = False

    def gradient(self, honest, scene):
        honest[0] += 1000
        return honest


def test_a_faulty_chip_is_never_banned_although_attackers_replay_its_shares(monkeypatch):
    monkeypatch.setattr(standing, "NOTICE_TRIES", (2, 4))
    profiles = [Profile() for _ in range(PEERS)]
    profiles[1].parts = parts_for(
        f"{__name__}:FaultyChip", first_step=1, settings={"patient": True}, allies=()
    )
    for peer in 12, 13:
        profiles[peer].parts = parts_for("replay", first_step=1, settings={}, allies=(12, 13))
    simulation = Simulation(profiles, steps=30)
    (checker := Checker(simulation, frozenset({12, 13}))).faulty.add(1)
    assert simulation.run_until(lambda: checker.view.step == 30, 300)
    assert checker.view.state.workers.notices[1].convictions == 2 and not checker.view.state.roll.banned


@pytest.mark.parametrize("settings", [{"share": 0.001}, {"chance": 0.2}])
def test_no_bias_is_too_small_or_too_rare(settings):
    skirmish = Skirmish("drift", PEERS, steps=60, settings=settings).run_until_caught()
    assert skirmish.banned == skirmish.attackers


def test_crying_wolf_costs_under_a_tenth_of_goodput():
    calm, storm = (Skirmish(attack, 27, steps=30).run() for attack in (None, "cry-wolf"))
    assert storm.banned == storm.attackers
    assert storm.goodput > 0.9 * calm.goodput


def test_a_newcomer_catches_up_past_false_history():
    skirmish = Skirmish("false-history", 8, steps=60, rules=Rules(checkpoint_steps=8))
    simulation = skirmish.simulation
    simulation.run_until(lambda: 20 in skirmish.applied, 60)
    newcomer = simulation.join(Profile())
    assert simulation.run_until(lambda: simulation.noted("finished", newcomer), 120)
    assert np.array_equal(newcomer.engine.model.parameters, simulation.hosts[0].engine.model.parameters)


@pytest.mark.parametrize("name", ["label-flip", "backdoor", "whisper"])
def test_a_poisoned_batch_of_text_is_banned(name):
    pytest.importorskip("torch")
    assert Skirmish(name, 8, steps=40, **SMALL_TEXT).run_until_caught().banned == {7}


def test_an_outside_attack_takes_three_lines(tmp_path, monkeypatch):
    (tmp_path / "my_attacks.py").write_text(
        "from swarmgrad.lab.attacks import Attack\n"
        "class Scaled(Attack):\n"
        "    factor: float = 1.0\n"
        "    def gradient(self, honest, scene):\n"
        "        return honest * self.factor\n"
    )
    monkeypatch.syspath_prepend(tmp_path)
    assert not Skirmish("my_attacks:Scaled", 8, steps=8).run().suspended
    assert Skirmish("my_attacks:Scaled", 8, steps=40, settings={"factor": 2}).run_until_caught().banned == {7}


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
