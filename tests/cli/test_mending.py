"""A peer with a damaged block finds somebody who has it."""

import sqlite3
from contextlib import closing


def damage(home, height):
    with closing(sqlite3.connect(home / "ledger.sqlite", timeout=60)) as database, database:
        database.execute("UPDATE ledger SET checksum = x'00' WHERE height = ?", (height,))


def test_a_peer_with_a_damaged_early_block_dials_members_who_came_later(collective):
    collective.found()
    organizer = collective.join("organizer").takes_part()
    hidden = collective.join("hidden", *collective.invite()).takes_part()
    later = collective.join("later", *collective.invite(), "--address", collective.address()).takes_part()
    later.advances(10)
    organizer.leave()
    hidden.advances(70)
    hidden.process.kill()
    hidden.wait()
    damage(hidden.home, 1)
    collective.join("hidden", "--repair").takes_part().advances()


def test_a_peer_with_a_damaged_block_dials_the_address_in_a_renewed_invitation(collective):
    collective.found()
    organizer = collective.join("organizer").takes_part()
    (invitation,) = collective.invite()
    member = collective.join("member", invitation).takes_part()
    member.advances(70)
    member.leave()
    organizer.leave()
    moved = collective.join("organizer", "--address", collective.address())
    moved.until(lambda: moved.events("started"))
    damage(member.home, 2)
    renewed = collective.succeed("invite", "--home", organizer.home, "--renew", invitation)
    collective.join("member", renewed.strip(), "--repair").takes_part()


def test_a_running_peer_shows_its_status_with_a_damaged_block_and_mends_it_for_a_newcomer(collective):
    collective.found()
    organizer = collective.join("organizer").takes_part()
    collective.join("member", *collective.invite()).takes_part().advances(70)
    damage(organizer.home, 2)
    collective.succeed("status", organizer.home)
    collective.join("newcomer", *collective.invite()).takes_part()
    organizer.until(lambda: organizer.events("mended"))
    assert [event["height"] for event in organizer.events("mended")] == [2]
