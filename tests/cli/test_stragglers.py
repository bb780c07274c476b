"""Real peers that are behind, away or without their disk, and those that stay for them."""

import os
import shutil
import signal
import sys
import time
from contextlib import contextmanager

import pytest

from swarmgrad.node.home import Home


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


def invite_an_owl(collective, organizer):
    """It cannot be dialled and trains to the end, since a run of several members needs two to go on."""
    organizer.until(lambda: organizer.events("started"))
    owl = collective.join("owl", *collective.invite())
    owl.until(lambda: owl.events("joined"))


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
        line = collective.renewed("back", "a", invitations[0], "--address", address)
        peer = collective.join("back", line, "--address", address)
        peer.until(lambda: peer.step or "no contact in the invitation can be reached" in peer.output)
    assert peer.step


def test_a_peer_on_a_break_at_the_end_gets_the_last_step(collective):
    with setting_up():
        collective.found(steps=100, min_peers=3)
        (invitation,) = collective.invite()
        organizer = collective.join("organizer")
        invite_an_owl(collective, organizer)
        member = collective.join("a", invitation, "--steps", 2)
        assert member.wait() == 0
        skip_unless_behind(member, 100)
        organizer.until(lambda: organizer.events("lingering"))
        within(60, lambda: organizer.process.poll() is not None)
        member = collective.join("a")
        member.until(lambda: member.events("finished") or member.events("unreachable"))
    assert member.events("finished")


def test_both_owners_learn_what_to_do_if_a_member_comes_back_too_late(collective):
    collective.found(steps=100, min_peers=3)
    organizer = collective.join("organizer")
    invite_an_owl(collective, organizer)
    member = collective.join("a", *collective.invite(), "--steps", 2)
    assert member.wait() == 0
    skip_unless_behind(member, 100)
    organizer.until(lambda: "for peer 2 to come back" in organizer.output)
    organizer.leave()
    assert "Peer 2 may lack the final model. To serve it, run `swarmgrad join --stay`" in organizer.output
    member = collective.join("a")
    member.until(lambda: "ask a member to serve its model with `swarmgrad join --stay`" in member.output)
    assert "ask a member to serve its model" in collective.succeed("status", member.home)
    collective.join("organizer", "--stay")
    assert member.wait() == 0 and member.step == 100


AS_A_SERVICE = "sh", "-c", 'SYSTEMD_EXEC_PID=$$ exec "$@"', "sh"
"""As systemd starts a service's main process."""


def test_the_organizers_service_stays_for_a_member_that_comes_back_at_any_time(collective):
    collective.found(steps=100, min_peers=3)
    organizer = collective.join("organizer", prefix=AS_A_SERVICE)
    invite_an_owl(collective, organizer)
    assert collective.join("a", *collective.invite(), "--steps", 2).wait() == 0
    organizer.until(lambda: organizer.events("lingering"))
    assert organizer.events("lingering")[0]["stay"]
    assert collective.join("a", prefix=AS_A_SERVICE).wait() == 0
    assert "Wrote step 100" in collective.succeed("export", collective.folder / "a", collective.folder / "m")
    organizer.leave()
    assert collective.join("organizer", "--no-stay", prefix=AS_A_SERVICE).wait() == 0


def test_the_organizers_peer_exits_if_a_services_script_has_started_it(collective):
    collective.found(steps=3)
    assert collective.join("organizer", SYSTEMD_EXEC_PID=str(os.getpid())).wait() == 0


CRASHING = """
import os, signal
if "CRASH" in os.environ:
    from swarmgrad.node.events import EventLog
    write = EventLog.write
    def write_or_crash(log, name, fields):
        if name in ("applied", "replayed") and fields["step"] >= 4:
            os.kill(os.getpid(), signal.SIGKILL)
        return write(log, name, fields)
    EventLog.write = write_or_crash
"""


def test_a_member_that_crashes_in_the_last_steps_is_waited_for(collective):
    (collective.folder / "sitecustomize.py").write_text(CRASHING)
    collective.found(steps=8, min_peers=4)
    lines = collective.invite(3)
    organizer = collective.join("organizer")
    organizer.until(lambda: organizer.events("started"))
    for name, line in zip("ab", lines, strict=False):
        collective.join(name, line, "--address", collective.address())
    assert collective.join("c", lines[2], CRASH="1").wait() == -signal.SIGKILL
    organizer.until(lambda: organizer.events("expecting"))
    assert len(organizer.events("expecting")[0]["peers"]) == 1
    member = collective.join("c")
    member.until(lambda: member.events("finished"))
    assert organizer.wait() == 0


IMPATIENT = """
import sys

from swarmgrad.cli.main import main
from swarmgrad.protocol import lingering

assert lingering.ABSENT_SECONDS
lingering.ABSENT_SECONDS = 0
sys.exit(main(sys.argv[4:]))
"""
"""Otherwise the wait for absent members keeps a finisher for the whole test, whether or not it serves one."""


def test_finished_peers_stay_until_a_slow_download_ends(collective):
    with setting_up():
        collective.found(steps=40, min_peers=3, task={"name": "synthetic", "floats": 500_000})
        (invitation,) = collective.invite()
        organizer = collective.join("organizer")
        invite_an_owl(collective, organizer)
        member = collective.join("a", invitation, "--steps", 2, "--address", collective.address())
        assert member.wait() == 0
        organizer.until(lambda: organizer.events("expecting") or member.step == 40)
        organizer.leave()
        skip_unless_behind(member, 40)
        member = collective.join("a")
        member.until(lambda: member.events("started"))
        organizer = collective.join(
            "organizer", "--upload-mbit", 0.2, prefix=[sys.executable, "-c", IMPATIENT]
        )
        organizer.until(lambda: organizer.events("lingering"))
    gone = within(60, lambda: organizer.process.poll() is not None)
    if not member.events("committed"):
        pytest.skip("the organizer was gone before the two were linked")
    # Nobody else can serve it, but it may still be loading what it has got.
    member.until(lambda: member.events("finished") or not gone)
