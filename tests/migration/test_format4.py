"""The reader of format 4 agrees with what that release worked out for itself."""

from contextlib import closing

import numpy as np
import pytest
from msgspec import msgpack
from safetensors.numpy import load_file

from swarmgrad.cli.main import main
from swarmgrad.crypto.keys import Verifier
from swarmgrad.node.home import Home
from swarmgrad.node.inspect.offline import Reader
from swarmgrad.node.migration.format3.records import Commit, decode
from swarmgrad.node.migration.format4 import ledger
from swarmgrad.node.migration.format4.folder import Folder
from swarmgrad.node.migration.procedure import check_old_ledgers, migrate


@pytest.fixture
def release():
    return 4


def first_peer(released, name):
    return Home(released / name / "peers" / "0")


def test_the_state_is_the_one_that_the_release_cached(released):
    home = first_peer(released, "rounds")
    with closing(Folder(home, home.shards)) as old:
        cached, state = msgpack.decode(old.store.get("state-3")), ledger.genesis(old.run, old.run_id)
        for row in old.store.records(1, cached["height"]):
            _, state = ledger.accept(state, decode(row, Commit), old.run_id, Verifier())
    assert state.banned and state.away and state.hands
    for name in "step", "tip", "seen", "away_since", "hands", "dealt", "returned":
        assert getattr(state, name) == cached[name], name
    assert (state.banned, state.away) == (set(cached["banned"]), set(cached["away"]))
    assert list(state.layout.seats) == cached["layout"]["seats"]


def test_the_optimizer_the_members_and_the_bans_are_kept(released):
    home = first_peer(released, "synthetic")
    with closing(Folder(home, home.shards)) as old:
        before = old.model(21)
    migrate(home)
    with closing(Reader(home)) as reader:
        view = reader.view()
        model = reader.latest_model(view)
    assert model.step == 21 and all(array.any() for array in model.arrays)
    assert [array.tobytes() for array in model.arrays] == [array.tobytes() for array in before.arrays]
    keys = [Home(path).identity().key for path in sorted(home.path.parent.iterdir())]
    assert [member.key for member in view.state.members] == keys and view.state.banned == {6}


@pytest.mark.parametrize(("name", "steps"), [("successor", [4, 7]), ("diverged", [12])])
def test_a_successor_and_a_diverged_run_export_what_they_did(released, name, steps):
    home, target = first_peer(released, name), released / "now.safetensors"
    migrate(home)
    assert main(["export", str(home.path), str(target)]) == 0
    before, now = load_file(released / f"{name}.safetensors"), load_file(target)
    assert before and all(np.array_equal(now[key], tensor) for key, tensor in before.items())
    assert [checked.steps for checked in check_old_ledgers(home)] == steps
    assert main(["verify", str(home.path)]) == 0
