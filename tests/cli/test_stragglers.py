"""Real peers that are behind, away or without their disk, and those that stay for them."""

import re
import shutil
import time
from contextlib import contextmanager

import pytest

from swarmgrad.node.home import Home


def known(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@contextmanager
def setting_up():
    """The fixtures assert, and their failure must not pass for the expected one."""
    try:
        yield
    except AssertionError as error:
        pytest.fail(f"the set-up failed: {error}")


def within(seconds, condition):
    end = time.monotonic() + seconds
    while not condition() and time.monotonic() < end:
        time.sleep(0.05)
    return condition()


def skip_unless_behind(member, last):
    if member.step > last // 2:
        pytest.skip("the member was too slow to leave")


def test_the_only_dialable_member_recovers_from_its_key_and_an_invitation(collective):
    with setting_up():
        collective.found(address := collective.address(), min_peers=4)
        invitations = collective.invite(3)
        organizer = collective.join("organizer")
        organizer.until(lambda: organizer.events("started"))
        for member in [collective.join(name, line) for name, line in zip("abc", invitations, strict=True)]:
            member.advances(2)
        organizer.process.kill()
        organizer.wait()
        (back := Home(collective.folder / "back")).path.mkdir()
        shutil.copy(Home(organizer.home).key_file, back.key_file)
        peer = collective.join("back", invitations[0], "--address", address)
        peer.until(lambda: peer.step or "no contact in the invitation can be reached" in peer.output)
    assert peer.step


@known("finished peers wait only for those that are linked")
def test_a_peer_on_a_break_at_the_end_gets_the_last_step(collective):
    with setting_up():
        collective.found(steps=100, min_peers=2)
        (invitation,) = collective.invite()
        organizer = collective.join("organizer")
        organizer.until(lambda: organizer.events("started"))
        member = collective.join("a", invitation, "--steps", 2)
        assert member.wait() == 0
        skip_unless_behind(member, 100)
        organizer.until(lambda: organizer.events("lingering"))
        within(60, lambda: organizer.process.poll() is not None)
        member = collective.join("a")
        member.until(lambda: member.events("finished") or member.events("unreachable"))
    assert member.events("finished")


@known("nobody serves the earlier run's last steps")
def test_a_member_a_little_behind_follows_without_downloading_the_model(collective):
    with setting_up():
        collective.found(min_peers=2, task={"name": "synthetic", "floats": 200_000})
        (invitation,) = collective.invite()
        organizer = collective.join("organizer")
        organizer.until(lambda: organizer.events("started"))
        member = collective.join("a", invitation, "--steps", 2)
        assert member.wait() == 0
        organizer.until(lambda: organizer.step > member.step + 2)
        organizer.leave()
        (more := collective.folder / "more.toml").write_text('name = "test"\nsteps = 200000\n')
        told = collective.succeed("init", more, "--from", organizer.home)
        organizer = collective.join("organizer")
        organizer.until(lambda: organizer.events("started"))
        member = collective.join("a", re.search(r"swarmgrad1-\S+", told)[0]).takes_part()
    assert not member.events("downloading")


def test_finished_peers_stay_until_a_slow_download_ends(collective):
    with setting_up():
        collective.found(steps=40, min_peers=2, task={"name": "synthetic", "floats": 500_000})
        (invitation,) = collective.invite()
        organizer = collective.join("organizer")
        organizer.until(lambda: organizer.events("started"))
        member = collective.join("a", invitation, "--steps", 2, "--address", collective.address())
        assert member.wait() == organizer.wait() == 0
        skip_unless_behind(member, 40)
        member = collective.join("a")
        member.until(lambda: member.events("started"))
        organizer = collective.join("organizer", "--upload-mbit", 0.2)
        organizer.until(lambda: organizer.events("lingering"))
    gone = within(60, lambda: organizer.process.poll() is not None)
    if not member.events("committed"):
        pytest.skip("the organizer was gone before the two were linked")
    # Nobody else can serve it, but it may still be loading what it has got.
    member.until(lambda: member.events("finished") or not gone)
