"""What the organizer can and cannot do, and leaving for good, with the real commands."""

import shutil
from contextlib import closing

from swarmgrad.node.home import Home
from swarmgrad.node.inspect.offline import Reader
from swarmgrad.protocol.rules import roll


def state_of(peer):
    with closing(Reader(Home(peer.home))) as reader:
        return reader.view().state


def test_the_cap_is_shown_and_kept_and_a_withdrawn_invitation_makes_room(collective):
    collective.found(max_invitations=2)
    home = "--home", collective.folder / "organizer"
    first, second = collective.invite(2)
    assert "leaves 0 invitations" in collective.command("invite", *home).stderr
    organizer = collective.join("organizer").takes_part()
    collective.succeed("invite", *home, "--withdraw", second)
    organizer.until(lambda: state_of(organizer).admission.withdrawn)
    refused = collective.join("b", second)
    assert refused.wait() == 2 and "has been withdrawn" in refused.output
    a = collective.join("a", first).takes_part()
    assert a.output.index("at most 2 members") < a.output.index("Running a peer")
    assert "has been used" in collective.command("invite", *home, "--withdraw", first).stderr
    assert (
        "only the run's organizer"
        in collective.command("invite", "--home", a.home, "--withdraw-unused").stderr
    )
    collective.join("c", *collective.invite()).takes_part()


def test_a_newcomer_waits_for_its_seat_until_the_other_invitations_are_withdrawn(collective):
    collective.found()
    home = "--home", collective.folder / "organizer"
    invited = collective.command("invite", *home, "--count", 39)
    assert "With 40 members planned, newcomers vote and train once there are 22" in invited.stderr
    organizer, a = collective.join("organizer"), collective.join("a", invited.stdout.split()[0])
    organizer.until(lambda: "2 peers have joined, and the run begins once no other" in organizer.output)
    assert state_of(organizer).seats.voters == {0}
    assert "Withdrew 38" in collective.succeed("invite", *home, "--withdraw-unused")
    a.takes_part().advances()


def test_a_newcomer_refuses_a_second_ledger_of_the_same_run(collective):
    collective.found()
    shutil.copytree(collective.folder / "organizer", collective.folder / "copy")
    organizer = collective.join("organizer")
    member = collective.join("member", *collective.invite()).takes_part()
    member.advances()
    (invite,) = collective.invite()
    for peer in organizer, member:
        peer.process.kill()
        peer.wait()
    collective.join("copy", "--moved")
    newcomer = collective.join("newcomer", invite)
    assert newcomer.wait() == 2 and "another ledger" in newcomer.output, newcomer.output
    assert not newcomer.events("resumed")


def test_an_organizer_restored_from_its_first_backup_waits_for_the_others_and_catches_up(collective):
    collective.found()
    home, backup = collective.folder / "organizer", collective.folder / "backup"
    shutil.copytree(home, backup)
    organizer = collective.join("organizer")
    member = collective.join("member", *collective.invite()).takes_part()
    member.advances()
    for peer in organizer, member:
        peer.process.kill()
        peer.wait()
    saved = member.step
    shutil.rmtree(home)
    shutil.copytree(backup, home)
    organizer = collective.join("organizer")
    organizer.until(lambda: organizer.events("paused") or organizer.events("resumed"))
    assert "--moved" in organizer.output and not organizer.events("resumed")
    organizer = collective.vouch_for(organizer, collective.join("member"))
    assert organizer.takes_part().events("resumed")[0]["step"] >= saved
    organizer.advances()


def test_one_of_two_voters_gets_over_a_lost_folder_with_a_new_line_alone(collective):
    collective.found(min_peers=2)
    (first,) = collective.invite()
    organizer, member = collective.join("organizer"), collective.join("member", first)
    member.takes_part().advances()
    member.process.kill()
    member.wait()
    organizer.until(lambda: organizer.events("paused"))
    saved, gone = organizer.step, Home(member.home.rename(collective.folder / "gone"))
    member.home.mkdir()
    gone.key_file.rename(Home(member.home).key_file)
    member = collective.join("member", collective.renewed("member", "organizer", first))
    assert member.takes_part().events("resumed")[0]["step"] >= saved
    member.advances()


def test_stopping_keeps_a_member_on_the_roll_and_leave_takes_it_off(collective):
    collective.found()
    organizer = collective.join("organizer")
    a, _ = (collective.join(name, *collective.invite()).takes_part() for name in "ab")
    assert "a peer is running" in collective.command("leave", "--home", a.home).stderr
    a.leave()
    organizer.advances()
    assert len(roll.members(state_of(organizer))) == 3
    assert "has left the run" in collective.succeed("leave", "--home", a.home)
    assert len(roll.members(state_of(organizer))) == 2
    organizer.advances()
