import time
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.node.bookmark import Bookmark
from swarmgrad.node.settings import Settings


@pytest.mark.parametrize("peers", [2, 7])
def test_a_bookmark_counts_if_it_is_sound_of_this_run_and_later_than_the_invitation(tmp_path, peers):
    view, invited = WatchedSwarm(peers).checker.view, (5, (9, bytes(32)), None)

    def bookmark(run_id=b"run", invited_at=5):
        settings = Settings(anchor=invited[1], invited_at=invited_at)
        return Bookmark(SimpleNamespace(path=tmp_path, settings=lambda: settings), run_id)

    view.state.height = 33
    (running := bookmark()).note(view)
    assert bookmark().latest(0) == invited
    running.resumed()
    running.note(view)
    _, anchor, trust = bookmark().latest(0)
    assert trust.members == peers and anchor == ((33, view.tip) if peers == 7 else None)
    assert bookmark(b"successor").latest(0) == invited and not bookmark(invited_at=1 << 40).latest(0).trust
    assert bookmark().latest(33) == invited
    data = (path := tmp_path / "bookmark").read_bytes()
    path.write_bytes(data[:-1] + bytes([data[-1] ^ 1]))
    assert bookmark().latest(0) == invited


def test_a_bookmark_tells_the_next_start_when_its_peer_was_last_abreast(tmp_path):
    view, home = WatchedSwarm(2).checker.view, SimpleNamespace(path=tmp_path)
    (running := Bookmark(home, b"run")).resumed()
    for write, age in (running.note, 9e6), (running.renew, 0):
        write(view, age)
        assert time.time() - Bookmark(home, b"run").made_at == pytest.approx(age, abs=600)


def test_a_peer_that_never_votes_keeps_a_bookmark_once_it_has_been_abreast(tmp_path):
    view, home = WatchedSwarm(2).checker.view, SimpleNamespace(path=tmp_path)
    (watching := Bookmark(home, b"run")).note(view, 9e6)
    watching.renew(view, 9e6)
    assert not Bookmark(home, b"run").made_at
    watching.renew(view, 0)
    assert time.time() - Bookmark(home, b"run").made_at < 600


@pytest.mark.parametrize("invited_height", [9, 99])
def test_a_bookmark_from_the_future_counts_only_by_its_height(tmp_path, invited_height):
    view, home = WatchedSwarm(2).checker.view, SimpleNamespace(path=tmp_path)
    view.state.height, home.settings = 33, lambda: Settings(invited_at=5)
    (running := Bookmark(home, b"run")).resumed()
    running.note(view, -9e6)
    trust = replace(running.latest(0).trust, height=invited_height)
    home.settings = lambda: Settings(trust=trust, invited_at=int(time.time()))
    assert Bookmark(home, b"run").latest(0).trust.height == max(33, invited_height)


@pytest.mark.parametrize("invited_height", [9, 99])
def test_a_postdated_invitation_counts_only_by_its_height(tmp_path, invited_height):
    view, home = WatchedSwarm(2).checker.view, SimpleNamespace(path=tmp_path)
    view.state.height, home.settings = 33, lambda: Settings(invited_at=5)
    (running := Bookmark(home, b"run")).resumed()
    running.note(view)
    trust = replace(running.latest(0).trust, height=invited_height)
    home.settings = lambda: Settings(trust=trust, invited_at=1 << 40)
    assert Bookmark(home, b"run").latest(0).trust.height == max(33, invited_height)


def test_a_bookmark_without_a_block_goes_once_the_roll_has_room_for_a_liar(tmp_path):
    small, large = (WatchedSwarm(peers).checker.view for peers in (2, 7))
    (running := Bookmark(home := SimpleNamespace(path=tmp_path), b"run")).resumed()
    running.note(small)
    running.renew(small, 0)
    assert Bookmark(home, b"run").made_at
    running.renew(large, 0)
    assert not Bookmark(home, b"run").made_at
    running.note(large)
    assert Bookmark(home, b"run").made_at
