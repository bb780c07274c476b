"""`init` says whether volunteers who sleep can carry the run."""

import re

import pytest

from swarmgrad.cli.main import main
from swarmgrad.node.setup.turnout import Turnout


@pytest.fixture
def init(tmp_path, capsys):
    def run(rules="", **expected):
        lines = "\n".join(f"{key} = {value}" for key, value in expected.items())
        text = 'name = "n"\nsteps = 10\n[task]\nname = "synthetic"\nfloats = 100\n'
        (file := tmp_path / "run.toml").write_text(f"{text}[rules]\n{rules}\n[expect]\n{lines}")
        home = tmp_path / f"home{len(list(tmp_path.iterdir()))}"
        code = main(["init", str(file), "--home", str(home), "--address", "127.0.0.1:7433"])
        assert bool(code) != home.exists()
        return "".join(capsys.readouterr())

    return run


def test_each_change_that_a_refusal_names_is_enough(init):
    said = init(peers=60, hours_awake=12)
    assert "cannot carry" in said and "about 25 honest ones" in said and "always needs 23" in said
    percent, peers, hours = re.search(
        r"set hostile_percent = (\d+).*find (\d+).*for (\d+) hours", said
    ).groups()
    assert "can carry" in init(f"hostile_percent = {percent}", peers=60, hours_awake=12)
    assert "can carry" in init(peers=peers, hours_awake=12)
    assert "can carry" in init(peers=60, hours_awake=hours)


@pytest.mark.parametrize(
    "expected",
    [
        {"hours_awake": 12},
        {"peers": 9, "daily_swing": 2},
        *({"peers": 9, "hours_awake": h} for h in (0, 25, "nan")),
    ],
)
def test_hours_that_make_no_sense_are_refused(init, expected):
    assert "hours_awake" in init(**expected)


@pytest.mark.parametrize(
    ("peers", "hours", "swing", "most"),
    [(1800, 12, 1, 15), (300, 12, 1, 13), (60, 12, 1, 8), (1800, 4, 3, 2)],
)
def test_the_most_hostile_that_sleepers_can_carry(peers, hours, swing, most):
    assert max(percent for percent in range(16) if Turnout(peers, percent, hours, swing).suffices) == most


def test_any_number_who_never_sleep_are_enough():
    assert all(Turnout(peers, 15, 24, 3).suffices for peers in range(1, 500))


def test_init_counts_the_relays_that_sleepers_need(init):
    """All 9 attackers may take calls. Six others sleep at once for one moment in 6 ** 6."""
    assert "At least 15 of them must take calls" in init(peers=60, hours_awake=20)
    assert "At least 10 of them must take calls" in init(peers=60, hours_awake=24)
