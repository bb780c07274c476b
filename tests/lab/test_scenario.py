import pytest

from swarmgrad.errors import UserError
from swarmgrad.lab.local.scenario import Attack, Traits, read_scenario

EXAMPLE = """
[[peer]]
delay_ms = 50
slowdown = 2

[[peer]]
numbers = [1, 2]
slowdown = 1
upload_mbit = 20

[[attack]]
name = "drift"
count = 2
settings = { share = 0.1 }

[[event]]
action = "join"
step = 3
number = 4

[rules]
step_batches = 5
"""


def read(tmp_path, text):
    path = tmp_path / "scenario.toml"
    path.write_bytes(text.encode())
    return read_scenario(path)


def test_later_tables_add_to_earlier_ones(tmp_path):
    scenario = read(tmp_path, EXAMPLE)
    assert scenario.traits(0) == Traits(delay_ms=50, slowdown=2)
    assert scenario.traits(2) == Traits(delay_ms=50, slowdown=1, upload_mbit=20)
    assert scenario.attack == (Attack(name="drift", count=2, settings={"share": 0.1}),)
    assert scenario.read_rules()[1].step_batches == 5
    assert scenario.joiners == [4]
    scenario.check(4, set())


def test_a_file_saved_on_windows_reads_the_same(tmp_path):
    assert read(tmp_path, "\ufeff" + EXAMPLE.replace("\n", "\r\n")) == read(tmp_path, EXAMPLE)


@pytest.mark.parametrize(
    ("text", "named"),
    [
        ("[[peers]]\nnumber = 1", "peers"),
        ("[[peer]]\nslowdwon = 2", "slowdwon"),
        ("[[peer]]\nslowdown = 0.5", "slowdown"),
        ("[[peer]]\ndelay_ms = nan", "delay_ms"),
        ("[[peer]]\nnumbers = []", "numbers"),
        ("[[event]]\naction = 'explode'\nnumber = 1", "explode"),
        ("[[event]]\naction = 'kill'", "number"),
        ("[[event]]\naction = 'kill'\nnumber = 1\none_way = true", "one_way"),
        ("[optimizer]\nlr = 0.1", "lr"),
        ("[rules]\nslak = 2", "slack"),
        ("[[peer]\n", "line 1"),
        ("[precision]\ninput_bits = 99", "precision.*2 to 8 bits"),
        ("[precision]\nslice_bits = 99999999999999999999", "precision"),
        ("[optimizer]\nlearning_rate = inf", "learning_rate is inf"),
        ("[optimizer]\nwarmup_steps = 99999999999999999999", "warmup_steps"),
        ("[rules]\ncheckpoint_steps = 99999999999999999999", "checkpoint_steps"),
        ("[[peer]]\nenv = { 'A=B' = 'x' }", "env"),
    ],
)
def test_a_mistake_is_named(tmp_path, text, named):
    with pytest.raises(UserError, match=named):
        read(tmp_path, text)


def test_joiners_count_towards_min_peers(tmp_path):
    scenario = read(tmp_path, "rules = {min_peers = 5}\nevent = [{action = 'join', number = 4}]")
    scenario.check(4, set())
    with pytest.raises(UserError, match="min_peers"):
        scenario.check(3, set())


@pytest.mark.parametrize(
    ("text", "reason"),
    [
        ("[[peer]]\nnumber = 4", "names peer 4"),
        ("[[event]]\naction = 'join'\nnumber = 3", "is a founder"),
        ("[[event]]\naction = 'restore-disk'\nnumber = 1", "copy-disk"),
        (
            "event = [{action='restore-disk', number=1, step=2}, {action='copy-disk', number=1, step=5}]",
            "copy-disk",
        ),
        ("[[peer]]\nnat = true", "NAT"),
        ("[rules]\nmin_peers = 5", "wait for 5 peers and the swarm has 4"),
    ],
)
def test_a_scenario_must_fit_its_swarm(tmp_path, text, reason):
    with pytest.raises(UserError, match=reason):
        read(tmp_path, text).check(4, set())
