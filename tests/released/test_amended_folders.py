"""A migration keeps what amendments have changed, and drops none that was agreed unless it is told to."""

from contextlib import closing

import pytest
from msgspec import msgpack
from msgspec.structs import replace

from swarmgrad.cli.main import main
from swarmgrad.errors import UserError
from swarmgrad.node.formats.format6 import folder
from swarmgrad.node.formats.format6.amendments import RATES, Change, Edition, Pending, versions
from swarmgrad.node.formats.format6.records import Motion
from swarmgrad.node.home import Home
from swarmgrad.node.inspect.offline import Reader
from swarmgrad.node.migration.procedure import migrate, needs_migration
from swarmgrad.node.setup.runfile import RunFile
from swarmgrad.tasks.founding.calibrate import self_test


@pytest.fixture
def after_opening(monkeypatch):
    """Gives every folder of format 6 a history that the stored ones lack."""

    def install(edit):
        opened = folder.Folder.__init__

        def init(self, *arguments):
            opened(self, *arguments)
            edit(self)

        monkeypatch.setattr(folder.Folder, "__init__", init)

    return install


@pytest.mark.parametrize(
    ("change", "then", "words"),
    [
        (Change(), "end", "the run ends"),
        (Change(), "pause", "the run pauses"),
        (Change(77), "train", "becomes 77"),
    ],
)
@pytest.mark.parametrize("passed", [True, False])
def test_a_pending_amendment_is_named_and_an_agreed_one_needs_the_owners_word(
    unpack, after_opening, capsys, change, then, words, passed
):
    ((path, said),) = unpack("amended_rate").items()
    pending = Pending(Motion(3, msgpack.encode(change), 60, then), 60, passed)
    after_opening(lambda old: setattr(old._state.amendments, "pending", pending))
    if passed:
        with pytest.raises(UserError, match=f"{words}, after step 60.*--at-step {said['step']}"):
            migrate(Home(path))
        assert needs_migration(Home(path))
    migrate(Home(path), at_step=said["step"] if passed else None)
    migrate(Home(path.with_name("1")), Home(path).run_file.read_bytes(), (told := []).extend)
    for text in capsys.readouterr().out, " ".join(told):
        assert "drops amendment 3" in text and words in text


@pytest.mark.parametrize("name", ["rounds", "chat_rounds"])
def test_machines_pass_the_test_of_a_run_whose_rounds_were_retuned(unpack, after_opening, name):
    def retune(old):
        local = old.fields["task"]["local_optimizer"]
        rates = [local[key] / 2 if key == "learning_rate" else local[key] for key in RATES]
        edition = Edition(1, old.steps, msgpack.encode(Change(local_optimizer=rates)))
        old.versions = versions((old.path / "run.bin").read_bytes(), [edition])

    path, *_ = unpack(name)
    after_opening(retune)
    migrate(Home(path))
    with closing(Reader(Home(path))) as reader:
        run, model = reader.run, reader.latest().model
        self_test(reader.task, None if run.start_is_prunable else model.parameters, run.calibration, run.seed)


def test_a_script_is_asked_again_for_the_length_of_data_that_an_amendment_brought(unpack, tmp_path):
    path, *_ = unpack("script")
    migrate(home := Home(path))
    run = home.run()
    stale = replace(run.task, script_optimizer=replace(run.task.script_optimizer, decay_steps=7))
    folded = replace(run, task=stale, origin=replace(run.origin, data_since=2))
    (file := tmp_path / "run.toml").write_text('name = "n"\n')
    charter = RunFile(file).charter(home.shards, earlier=folded, taken=run.start)
    assert charter.steps == run.task.script_optimizer.decay_steps


@pytest.mark.parametrize(
    ("name", "faults"),
    [
        ("few", []),
        ("chat", ["read_anew"]),
        ("script", ["with replacement"]),
        ("script_rounds", ["with replacement", "rare classes"]),
    ],
)
def test_migrate_names_the_faults_that_the_run_keeps(unpack, capsys, name, faults):
    path, *_ = unpack(name)
    assert main(["migrate", str(path)]) == 0
    said = capsys.readouterr().out
    assert [each for each in ("read_anew", "with replacement", "rare classes") if each in said] == faults
