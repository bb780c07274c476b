"""An invitation that was announced for a run still works in its successor, and still only once."""

import re

import pytest
from msgspec.structs import replace

from swarmgrad.errors import UserError
from swarmgrad.node.home import Home
from swarmgrad.node.net.addresses import runner
from swarmgrad.node.setup.bootstrap import Superseded, fetch_run
from swarmgrad.node.setup.invitations import read_invite
from swarmgrad.node.succession.continuation import follow
from swarmgrad.signup import invitation


def continued(collective, name):
    (more := collective.folder / "more.toml").write_text('name = "test"\nsteps = 100_000\n')
    told = collective.succeed("init", more, "--from", collective.folder / name)
    return re.search(r"swarmgrad join (swarmgrad1-\S+)", told)[1]


def test_unused_invitations_admit_and_used_or_withdrawn_ones_do_not(collective):
    collective.found(steps=8, min_peers=2)
    used, unused, withdrawn, later = collective.invite(4)
    home = "--home", collective.folder / "organizer"
    key = collective.succeed("invite", "--delegate", "--uses", 1, *home).strip()
    assert [peer.wait() for peer in (collective.join("organizer"), collective.join("a", used))] == [0, 0]
    collective.succeed("invite", "--withdraw", withdrawn, *home)  # No block of that run has this.
    link = continued(collective, "organizer")

    successor = Home(home[1]).run()
    lax = replace(successor.origin, passes=(replace(successor.passes[0], spent=()),))
    with pytest.raises(UserError, match="accepts invitations that are used"):
        follow(Home(collective.folder / "a"), replace(successor, origin=lax).encode(), lambda _: None)

    collective.join("a", link)
    (organizer := collective.join("organizer")).advances()
    collective.join("b", unused).takes_part().advances()
    collective.join("c", invitation(key)).takes_part().advances()
    for name, line in {"d": used, "e": withdrawn, "f": unused, "g": invitation(key)}.items():
        refused = collective.join(name, line)
        assert refused.wait() == 2 and re.search("has been (used|withdrawn)|used up", refused.output)
    collective.succeed("invite", "--withdraw-unused", *home)
    organizer.advances(30)
    assert (refused := collective.join("h", later)).wait() == 2 and "withdrawn" in refused.output


def test_only_the_organizer_can_send_a_newcomer_to_a_successor(collective):
    collective.found(steps=8, min_peers=2)
    member = collective.join("a", *collective.invite(), "--address", collective.address())
    assert [peer.wait() for peer in (collective.join("organizer"), member)] == [0, 0]
    invite = read_invite(*collective.invite())
    continued(collective, "a")
    member = collective.join("a")
    member.until(lambda: member.events("started"))
    with runner("machine") as loop, pytest.raises(UserError, match="no contact"):
        loop.run(fetch_run(invite.run_id, invite.callees, seconds=4))


def test_a_newcomer_keeps_the_address_at_which_it_has_reached_the_organizer(collective):
    collective.found(steps=3)
    invite = read_invite(*collective.invite())
    assert collective.join("organizer").wait() == 0
    continued(collective, "organizer")
    (home := Home(collective.folder / "organizer")).save_settings(
        replace(home.settings(), address="0.0.0.0:1")
    )
    (organizer := collective.join("organizer")).until(lambda: organizer.events("started"))
    with runner("machine") as loop, pytest.raises(Superseded) as news:
        loop.run(fetch_run(invite.run_id, invite.callees))
    assert news.value.invite.contacts == invite.contacts


def test_one_who_came_too_late_for_a_run_follows_its_successor_from_the_same_folder(collective):
    collective.found(steps=5, min_peers=2)
    used, *lines = collective.invite(4)
    assert [peer.wait() for peer in (collective.join("organizer"), collective.join("m", used))] == [0, 0]
    (organizer := collective.join("organizer", "--stay")).until(lambda: organizer.events("lingering"))
    assert [peer.wait() for peer in list(map(collective.join, "abc", lines))] == [0, 0, 0]
    organizer.leave()
    link = continued(collective, "organizer")
    assert len(Home(organizer.home).run().founders) == 2
    collective.join("m", link)
    collective.join("organizer").advances()
    renewed = collective.succeed("invite", "--renew", lines[2], "--home", organizer.home).split()[0]
    for peer in list(map(collective.join, "abc", [lines[0], link, renewed])):
        peer.takes_part().until(lambda peer=peer: peer.step > 5)
