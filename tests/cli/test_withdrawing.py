"""The organizer can take back invitations that its folder has forgotten."""

import shutil
from contextlib import closing

from swarmgrad.node.home import Home
from swarmgrad.node.inspect.offline import Reader, stored_view
from swarmgrad.node.setup import register


def test_unused_invitations_are_withdrawn_although_their_record_is_lost(collective):
    collective.found()
    home = collective.folder / "organizer"

    def state():
        with closing(Reader(Home(home))) as reader:
            return reader.view().state

    spares = collective.invite()
    organizer = collective.join("organizer").takes_part()
    organizer.until(lambda: state().admission.issued)
    organizer.leave()
    spares += collective.invite()  # The ledger never hears of this one.
    (home / "invitations.json").unlink()
    collective.succeed("invite", "--home", home, "--withdraw-unused")
    organizer = collective.join("organizer").takes_part()
    organizer.until(lambda: state().admission.unused == 0 or organizer.step > 2000)
    for name, spare in zip("ab", spares, strict=True):
        refused = collective.join(name, spare)
        refused.until(lambda refused=refused: "has been withdrawn" in refused.output or refused.step)
        assert not refused.step and refused.wait() == 2
    collective.join("c", *collective.invite()).takes_part()
    assert state().admission.unused == 0


def test_an_invitation_that_a_restore_has_erased_is_withdrawn_too(collective, cli):
    collective.found()
    home = Home(collective.folder / "organizer")
    cli("invite", "--home", home.path)
    backup = (home.path / register.FILE).read_bytes()
    cli("invite", "--home", home.path)
    spare = register.read_register(home).issued
    (home.path / register.FILE).write_bytes(backup)
    cli("invite", "--home", home.path, "--withdraw-unused")
    assert spare < register.read_register(home).void_below


def enter_the_withdrawal(collective):
    """Start the organizer's peer, and wait until its ledger has the withdrawal."""
    organizer = collective.join("organizer")

    def voided():
        with closing(Reader(Home(organizer.home))) as reader:
            return reader.view().state.admission.void_below

    organizer.until(lambda: organizer.events("started") and voided())
    return organizer


def test_a_restore_to_before_an_earlier_withdrawal_hides_no_invitation(collective, cli):
    collective.found()
    home = Home(collective.folder / "organizer")
    backup = Home(shutil.copytree(home.path, collective.folder / "backup"))
    cli("invite", "--home", home.path, "--withdraw-unused")
    organizer = enter_the_withdrawal(collective)
    collective.invite(3)
    organizer.leave()
    cli("invite", "--home", backup.path, "--withdraw-unused")
    assert register.read_register(home).issued < register.read_register(backup).void_below


def test_a_run_that_waits_for_its_first_peers_takes_a_withdrawal_and_then_new_invitations(collective, cli):
    collective.found(min_peers=3)
    words = "invite", "--home", collective.folder / "organizer"
    spare, _ = collective.invite(2)
    cli(*words, "--withdraw-unused")
    assert "let your peer take part" in cli(*words, fails=True)
    organizer = enter_the_withdrawal(collective)
    refused = collective.join("late", spare)
    assert refused.wait() == 2 and "has been withdrawn" in refused.output and not organizer.step
    for peer in [collective.join(*each) for each in zip("ab", collective.invite(2), strict=True)]:
        peer.takes_part()


def test_a_dead_invitation_is_not_renewed_and_a_members_own_is(collective, cli):
    collective.found()
    words = "invite", "--home", collective.folder / "organizer"
    used, spare = collective.invite(2)
    organizer = collective.join("organizer")
    collective.join("member", used).takes_part()
    cli(*words, "--renew", spare)
    cli(*words, "--withdraw-unused")
    organizer.until(lambda: stored_view(Home(organizer.home)).state.admission.void_below)
    assert "has been withdrawn" in cli(*words, "--renew", spare, fails=True)
    cli(*words, "--renew", used)
