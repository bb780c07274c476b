"""What a run remembers while its folder is in another, and what a successor tells an old line."""

import os
import time

import pytest

from swarmgrad.errors import UserError
from swarmgrad.node.bookmark import Bookmark
from swarmgrad.node.home import Home
from swarmgrad.node.marks import INNER, Marks
from swarmgrad.node.net.addresses import runner
from swarmgrad.node.setup.bootstrap import Asker, fetch_run
from swarmgrad.node.setup.invitations import read_invite
from swarmgrad.signup import invitation


@pytest.fixture
def home(collective):
    collective.found()
    return Home(collective.folder / "organizer")


def found_successor(cli, home):
    cli("init", home.path.parent / "run.toml", "--from", home.path)


def leave_and_come_back(cli, home):
    run_id = home.run_blob().digest
    found_successor(cli, home)
    cli("switch", run_id.hex(), "--home", home.path)


def is_refused(guest):
    guest.until(lambda: guest.step or guest.process.poll() is not None)
    return not guest.step and "withdrawn" in guest.output


@pytest.mark.parametrize("singly", [True, False])
def test_a_switch_brings_no_withdrawn_line_or_key_back(collective, cli, home, singly):
    def invite(*words):
        return cli("invite", "--home", home.path, *words).strip()

    line, kept, key, watchers = invite(), invite(), invite("--delegate"), invite("--watch")
    named = [("--withdraw", line), ("--revoke", key), ("--revoke", watchers)]
    for words in named if singly else [("--withdraw-unused",)]:
        invite(*words)
    leave_and_come_back(cli, home)
    collective.join("organizer").advances()
    guests = collective.join("a", line), collective.join("b", invitation(key))
    assert all(map(is_refused, [*guests, collective.start("watch", "w", watchers)]))
    collective.join("c", kept if singly else invite()).takes_part()


@pytest.mark.parametrize("singly", [True, False])
def test_nor_one_that_was_withdrawn_in_the_successor(collective, cli, home, singly):
    words, run_id = ("invite", "--home", home.path), home.run_blob().digest
    line, key, watchers = cli(*words), cli(*words, "--delegate"), collective.command(*words, "--watch")
    found_successor(cli, home)
    named = [("--withdraw", line), ("--revoke", key), ("--revoke", watchers.stderr.split()[-1])]
    for withdrawal in named if singly else [("--withdraw-unused",)]:
        cli(*words, *withdrawal)
    assert "work again" in cli("switch", run_id.hex(), "--home", home.path)
    collective.join("organizer").advances()
    guests = collective.join("a", line), collective.join("b", invitation(key))
    assert all(map(is_refused, [*guests, collective.start("watch", "w", watchers.stdout.strip())]))


def test_a_switch_does_not_make_an_old_roll_look_new(collective, cli, home):
    assert collective.join("organizer", "--steps", 5).wait() == 0
    run_id, long_ago = home.run_blob().digest, time.time() - 90 * 86_400
    (home.path / "bookmark").unlink(missing_ok=True)
    for path in home.run_file, home.path / INNER:
        os.utime(path, (long_ago, long_ago))
    leave_and_come_back(cli, home)
    dates = Bookmark(home, run_id).latest(0).made_at, Marks(home, run_id).voted_at
    assert dates == pytest.approx((long_ago, long_ago), abs=1)


def test_only_a_line_of_its_own_gets_a_successors_run_file_with_its_addresses(collective, cli, home):
    def fetch(entry_pass):
        with runner("machine") as loop:
            return loop.run(fetch_run(new.run_id, new.callees, Asker(entry_pass=entry_pass)))

    old = read_invite(cli("invite", "--home", home.path, "--watch"))
    found_successor(cli, home)
    new = read_invite(cli("invite", "--home", home.path, "--watch"))
    collective.join("organizer").advances()
    assert fetch(new.entry_pass) == home.run_file.read_bytes()
    for entry_pass in None, old.entry_pass:
        with pytest.raises(UserError, match="no contact sends the run file"):
            fetch(entry_pass)
