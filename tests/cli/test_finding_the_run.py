"""A peer that lacks links keeps trying the addresses that it has."""

import shutil


def dialable(collective, name):
    return collective.join(name, *collective.invite(), "--address", collective.address()).takes_part()


def stay_awake(collective):
    """A member that cannot be dialled. With it, one other is enough for the run to go on."""
    collective.join("owl", *collective.invite()).takes_part()


def test_a_member_whose_ledger_names_one_dialable_voter_finds_the_one_that_has_taken_over(collective):
    collective.found()
    invitations = collective.invite(2)  # Their only contact is the organizer.
    organizer = collective.join("organizer")
    b, c = (
        collective.join(name, invitation, "--address", collective.address()).takes_part()
        for name, invitation in zip("bc", invitations, strict=True)
    )
    stay_awake(collective)
    c.leave()
    b.leave()
    c = collective.join("c").takes_part()
    organizer.leave()
    c.advances()
    collective.join("b").takes_part().advances()


def test_an_organizer_without_a_seat_is_called_after_it_has_lost_its_ledger(collective):
    collective.found()
    organizer = collective.join("organizer")
    member = dialable(collective, "member")
    stay_awake(collective)
    organizer.keeps_a_bookmark().leave()
    member.advances()
    reached = member.step
    for path in organizer.home.glob("ledger.sqlite*"):
        path.unlink()
    shutil.rmtree(organizer.home / "packs")
    assert collective.join("organizer").takes_part().events("resumed")[0]["step"] >= reached


def test_the_only_dialable_member_is_called_after_it_has_expired(collective):
    collective.found(expiry_days=5 / 86_400)
    organizer = collective.join("organizer")
    member = collective.join("member", *collective.invite()).takes_part()
    stay_awake(collective)
    organizer.leave()
    member.until(lambda: member.events("expired"))
    member.advances(50)
    collective.join("organizer").takes_part().advances()


def test_a_contact_that_has_moved_is_dialled_where_the_ledger_has_it(collective):
    collective.found()
    organizer = collective.join("organizer")
    member = collective.join("member", *collective.invite()).takes_part()
    other = dialable(collective, "other")
    organizer.leave()
    collective.join("organizer", "--address", collective.address()).takes_part()
    other.leave()
    member.advances()
    member.leave()
    collective.join("member").takes_part().advances()
