"""Members that migrate at one step found the same run, and nobody migrates unasked."""

import re
import shutil
import subprocess
import sys
from argparse import ArgumentParser
from contextlib import closing

import pytest
from msgspec.structs import replace

from swarmgrad.cli import enrolment, join
from swarmgrad.cli.main import main
from swarmgrad.errors import UserError
from swarmgrad.node.formats.format4.folder import Folder
from swarmgrad.node.home import Home
from swarmgrad.node.inspect.offline import Reader
from swarmgrad.node.migration.procedure import migrate, needs_migration
from swarmgrad.protocol.rules import course, roll


@pytest.fixture
def release():
    return 5


def peers(released, name, count):
    return [Home(released / name / "peers" / str(number)) for number in range(count)]


@pytest.mark.parametrize("release", [3, 4, 5, 6])
def test_voters_that_stopped_together_found_the_same_run(released):
    for home in (homes := peers(released, "synthetic", 3)):
        migrate(home)
    assert len({home.run_blob().digest for home in homes}) == 1 and homes[0].run().start == 21


@pytest.mark.parametrize("release", [3, 4, 5, 6])
def test_join_leaves_an_old_folder_as_it_is_and_names_the_command(released):
    (home,) = peers(released, "synthetic", 1)
    words = sys.executable, "-m", "swarmgrad", "join", "--home", home.path
    with subprocess.Popen(words, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as peer:
        said = peer.stdout.readline()
        peer.kill()
    assert "run `swarmgrad migrate`" in said and needs_migration(home)


@pytest.mark.parametrize("release", [3, 4, 5, 6])
def test_a_migrated_folder_can_go_back_to_its_old_run_and_forward_again(released):
    (home,) = peers(released, "synthetic", 1)
    old, packs = home.run_blob(), sorted(home.packs.iterdir())
    migrate(home)
    new = home.run_blob()
    assert main(["switch", old.digest.hex(), "--home", str(home.path)]) == 0
    assert (home.run_blob(), sorted(home.packs.iterdir())) == (old, packs)
    migrate(home)
    assert home.run_blob() == new and main(["verify", str(home.path)]) == 0


@pytest.mark.parametrize("release", [3, 4, 5, 6])
def test_old_folders_follow_the_line_that_migrate_prints(released, monkeypatch, capsys):
    founder, level, _, behind = peers(released, "synthetic", 4)
    assert main(["migrate", str(founder.path)]) == 0
    line = re.search(r"swarmgrad1-\S+", capsys.readouterr().out)[0]

    async def fetch_run(*_):
        return founder.run_file.read_bytes()

    def enrol(home, *words):
        join.configure(parser := ArgumentParser())
        enrolment.enrol(parser.parse_args([line, "--home", str(home.path), *words]))

    monkeypatch.setattr(enrolment, "fetch_run", fetch_run)
    monkeypatch.setattr(enrolment, "vouched_contacts", lambda *_, **__: ())
    enrol(level)
    with pytest.raises(UserError, match="--trust-founder"):
        enrol(behind)
    enrol(behind, "--trust-founder")
    assert level.run_blob() == behind.run_blob() == founder.run_blob()


def test_a_migration_allows_for_as_many_hostile_from_its_first_block(released, monkeypatch):
    """Ten members are on the roll, and the old ledger has counted nine more who were invited."""
    (home, follower), opened = peers(released, "synthetic", 2), Folder.__init__

    def with_invited(self, *arguments):
        opened(self, *arguments)
        self.state.members += self.state.members[:3]
        self.state.unused_invitations = self.state.counted_invitations = 19 - self.state.roll_size

    monkeypatch.setattr(Folder, "__init__", with_invited)
    migrate(home)
    with closing(Reader(home)) as reader:
        view = reader.view()
    assert (len(view.voters), roll.planned_size(view.rules, view.state), view.hostile) == (10, 19, 2)
    assert course.has_gathered(view.rules, view.state)
    forgetful = replace(view.run, origin=replace(view.run.origin, counted=0))
    migrate(follower, forgetful.encode(), (told := []).extend)
    assert "it allows for 1 hostile members, and this peer's ledger for 2" in told


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="each measures its own references")
@pytest.mark.parametrize("release", [3])
def test_unlike_processors_migrate_a_plain_run_alike(released, monkeypatch):
    one, other = peers(released, "custom", 2)
    shutil.rmtree(other.path)
    shutil.copytree(one.path, other.path)
    migrate(one)
    monkeypatch.setattr("swarmgrad.tasks.founding.calibrate._own_rounding", lambda: bytes(32))
    migrate(other)
    assert one.run_blob().digest == other.run_blob().digest
