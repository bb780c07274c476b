"""A peer with a damaged block finds somebody who has it."""

import sqlite3
from contextlib import closing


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
    with closing(sqlite3.connect(hidden.home / "ledger.sqlite")) as database, database:
        database.execute("UPDATE ledger SET checksum = x'00' WHERE height = 1")
    collective.join("hidden", "--repair").takes_part().advances()
