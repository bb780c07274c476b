"""What `migrate` does with its options, and with folders that hold little or are full."""

import json
import shutil
import sqlite3
from contextlib import closing

import pytest
from msgspec.structs import replace

from swarmgrad.cli.main import main
from swarmgrad.errors import UserError
from swarmgrad.node.amending.drafting import drafts, read_change
from swarmgrad.node.home import Home
from swarmgrad.node.inspect.offline import Reader
from swarmgrad.node.migration.procedure import migrate, needs_migration
from swarmgrad.node.succession.changes import changed_settings
from swarmgrad.tasks.custom.custom import code_digest
from swarmgrad.tasks.shards import write_shards


@pytest.fixture
def release():
    return 4


@pytest.fixture
def home(released):
    return Home(released / "synthetic" / "peers" / "0")


def test_a_volunteer_that_never_held_data_can_store_the_shard_that_a_migration_makes(tmp_path):
    (name,) = write_shards([b"table"], Home(tmp_path).shards)
    assert (Home(tmp_path).shards / name.hex()).read_bytes() == b"table"


def test_a_whole_swarm_is_not_migrated_to_another_run_than_the_one_to_follow(home, capsys):
    assert main(["migrate", str(home.path.parents[1]), "--follow", str(home.run_file)]) == 2
    assert "one peer at a time" in capsys.readouterr().err and needs_migration(home)


@pytest.mark.parametrize("whole", [False, True])
def test_a_step_that_is_not_the_start_is_refused_before_and_after_a_migration(home, whole):
    words = "migrate", str(home.path.parents[1] if whole else home.path), "--at-step"
    assert [main([*words, step]) for step in ("5", "21", "21", "5")] == [2, 0, 0, 2]


def test_code_is_not_just_called_new_when_the_earlier_release_left_out_its_helpers(home, released):
    (released / "aide.py").write_text("WIDTH = 3\n")
    (released / "aided.py").write_text("import aide\n\n@task_factory\ndef make(setup): ...\n")
    migrate(home)
    run, digests = home.run(), (code_digest("aided:make", ()), code_digest("aided:make"))
    (told,) = changed_settings(*(replace(run, task=replace(run.task, code_digest=each)) for each in digests))
    assert "or its helper modules were not checked before" in told


@pytest.mark.parametrize("release", [3, 4, 5, 6])
def test_a_migration_makes_room_in_a_full_folder(home, tmp_path):
    roomy = Home(shutil.copytree(home.path, tmp_path / "roomy"))
    home.save_settings(replace(home.settings(), disk_bytes=1, archive=False))
    migrate(home)
    migrate(roomy)
    assert list(roomy.path.glob("earlier/*/packs/checkpoint.8.*"))
    assert not list(home.path.glob("earlier/*/packs/checkpoint.8.*"))
    assert home.run().checkpoint == roomy.run().checkpoint and not main(["verify", str(home.path)])


@pytest.mark.parametrize("release", [3, 4, 5, 6])
def test_a_migration_keeps_the_checkpoint_that_it_replayed_from(home):
    home.save_settings(replace(home.settings(), disk_bytes=1, archive=False))
    for path in home.packs.glob("checkpoint.16.*"):
        path.unlink()
    migrate(home)
    assert list(home.path.glob("earlier/*/packs/checkpoint.8.*"))
    assert list(home.path.glob("earlier/*/packs/aggregate.9.*"))


def test_verify_sees_that_a_migrated_ledger_has_lost_its_end(home, capsys):
    migrate(home)
    with closing(sqlite3.connect(*home.path.glob("earlier/*/ledger.sqlite"))) as database, database:
        database.executescript("DELETE FROM ledger WHERE height > 10; DELETE FROM named")
    assert main(["verify", str(home.path)]) and "but had reached block" in capsys.readouterr().err
    next(home.path.glob("earlier/*/ledger.sqlite.ended.*")).unlink()  # Earlier releases wrote none.
    assert main(["verify", str(home.path)]) and "had reached step 21" in capsys.readouterr().err


@pytest.mark.parametrize("release", [3, 4, 5, 6])
def test_verify_sees_that_without_the_log_too(home, capsys):
    migrate(home)
    home.events_file.write_text("")
    assert not main(["verify", str(home.path)])
    with closing(sqlite3.connect(*home.path.glob("earlier/*/ledger.sqlite"))) as database, database:
        database.execute("DELETE FROM ledger WHERE height > 10")
    assert main(["verify", str(home.path)]) and "but had reached block" in capsys.readouterr().err
    next(home.path.glob("earlier/*/ledger.sqlite.ended.*")).unlink()  # Earlier releases wrote none.
    assert main(["verify", str(home.path)]) and "ends at block 10, but had" in capsys.readouterr().err


@pytest.mark.parametrize(("release", "name"), [(4, "text"), (5, "text"), (5, "inexact_text")])
def test_a_whole_swarm_migrates_although_only_its_source_holds_the_batches(released, name):
    source, volunteer = (Home(released / name / "peers" / number) for number in "01")
    for path in volunteer.shards.glob(b"\0mkl".hex() + "*"):
        path.unlink()
    assert main(["migrate", str(volunteer.path)])
    assert not main(["migrate", str(released / name)])
    assert source.run() == volunteer.run()


@pytest.mark.parametrize("release", [4, 5])
def test_an_amendment_needs_no_option_that_is_newer_than_the_run(released, release):
    home, file = Home(released / "text/peers/0"), released / "run.toml"
    assert main(["migrate", str(home.path)]) == 0
    run = home.run()
    (released / "more.txt").write_text("one two three four five\n" * 4000)
    tables = {"task": {"name": "text", "data": "more.txt", **run.task.options, "seed": None}}
    tables["rules"] = {"checkpoint_steps": run.rules.checkpoint_steps}

    def amend(**options):
        lines = [f'name = "{run.name}"', "steps = 99"]
        for title, table in (tables | {"task": tables["task"] | options}).items():
            lines += f"[{title}]", *(f"{k} = {json.dumps(v)}" for k, v in table.items() if v is not None)
        file.write_text("\n".join(lines))
        with closing(Reader(home)) as reader, drafts(home) as draft:
            return read_change(file, reader, draft, run.start, print)

    assert amend().steps == 99
    with pytest.raises(UserError, match=r"cannot change task\.products"):
        amend(products="quick")
