"""What an organizer has withdrawn stays so, whichever way its folder moves between runs."""

import pytest
from msgspec.structs import replace

from swarmgrad.node.home import Home
from swarmgrad.node.net.addresses import runner
from swarmgrad.node.setup.bootstrap import ask_for_directions
from swarmgrad.node.setup.invitations import read_invite
from swarmgrad.node.succession.continuation import follow
from swarmgrad.signup import invitation


@pytest.fixture
def home(collective):
    collective.found()
    return Home(collective.folder / "organizer")


def found_successor(cli, home):
    cli("init", home.path.parent / "run.toml", "--from", home.path)
    return home.run_file.read_bytes()


def is_refused(guest):
    guest.until(lambda: guest.step or guest.process.poll() is not None)
    return not guest.step and "withdrawn" in guest.output


@pytest.mark.parametrize("singly", [True, False])
def test_two_undos_bring_no_line_or_key_back(collective, cli, home, singly):
    def invite(*words):
        return cli("invite", "--home", home.path, *words).strip()

    line, kept, key, watchers = invite(), invite(), invite("--delegate"), invite("--watch")
    found_successor(cli, home), found_successor(cli, home)
    named = [("--withdraw", line), ("--revoke", key), ("--revoke", watchers)]
    for words in named if singly else [("--withdraw-unused",)]:
        invite(*words)
    for _ in range(2):
        cli("init", "--undo", "--home", home.path)
    collective.join("organizer").advances()
    guests = collective.join("a", line), collective.join("b", invitation(key))
    assert all(map(is_refused, [*guests, collective.start("watch", "w", watchers)]))
    collective.join("c", kept if singly else invite()).takes_part()


def test_a_successor_that_is_entered_again_knows_what_was_withdrawn_meanwhile(collective, cli, home):
    (line,) = collective.invite()
    successor = found_successor(cli, home)
    cli("init", "--undo", "--home", home.path)
    cli("invite", "--home", home.path, "--withdraw", line)
    follow(home, successor, print)
    collective.join("organizer", "--moved").advances()
    assert is_refused(collective.join("a", line))


@pytest.mark.parametrize("singly", [True, False])
def test_a_withdrawal_outlasts_a_detour_through_another_organizers_successor(collective, cli, home, singly):
    (line,) = collective.invite()
    found_successor(cli, home)
    cli("invite", "--home", home.path, *(["--withdraw", line] if singly else ["--withdraw-unused"]))
    follow(home, replace(home.run(), inviter=bytes(32)).encode(), print)
    cli("init", "--undo", "--home", home.path)
    collective.join("organizer").advances()
    assert is_refused(collective.join("a", line))
    collective.join("b", *collective.invite()).takes_part()


@pytest.mark.parametrize("singly", [True, False])
def test_a_line_that_is_revoked_after_the_last_step_reads_from_nobody(collective, cli, singly):
    collective.found(steps=8, min_peers=2)
    place = "--home", collective.folder / "organizer"
    organizer = collective.join("organizer", "--stay")
    member = collective.join("a", *collective.invite(), "--stay", "--address", collective.address())
    for peer in organizer, member:
        peer.until(lambda peer=peer: peer.events("finished"))
    line = cli("invite", *place, "--watch").strip()
    assert collective.start("watch", "early", line).wait() == 0
    cli("invite", *place, *(["--revoke", line] if singly else ["--withdraw-unused"]))
    collective.succeed("verify", member.home)  # Long enough for the word to spread.
    assert is_refused(collective.start("watch", "late", line))


def test_a_revoked_line_learns_no_address_from_a_successor(collective, cli, home):
    def watchers_line():
        return cli("invite", "--home", home.path, "--watch").strip()

    def restarted():
        found_successor(cli, home)
        organizer = collective.join("organizer")
        organizer.until(lambda: organizer.events("started"))
        return organizer

    revoked, private = watchers_line(), collective.address()
    cli("invite", "--home", home.path, "--revoke", revoked)
    organizer = collective.join("organizer")
    member = collective.join("a", *collective.invite(), "--address", private)
    member.until(lambda: private in cli("status", home.path, "--json"))
    member.leave(), organizer.leave()
    restarted().leave()
    valid, second = watchers_line(), home.run_blob().digest
    restarted()
    watcher = collective.start("watch", "w", revoked)
    assert is_refused(watcher)
    assert not any(private.encode() in file.read_bytes() for file in watcher.home.glob("*.*"))
    invite = read_invite(revoked)
    for run_id in invite.run_id, second:
        with runner("machine") as loop:
            (told,) = loop.run(ask_for_directions(run_id, invite.callees)).values()
        assert private not in repr(told)
    collective.start("watch", "v", valid).advances()
