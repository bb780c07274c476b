"""Real peers join, and come back, after the others have pruned the blocks that they lack."""

import os
import time
from contextlib import closing

from msgspec.structs import replace

from swarmgrad.node.bookmark import Bookmark
from swarmgrad.node.compute import bases
from swarmgrad.node.home import Home
from swarmgrad.node.inspect.offline import Reader
from swarmgrad.node.marks import INNER
from swarmgrad.node.storage.store import Store

SHORT_MEMORIES = """
from swarmgrad.node.compute import horizon, upkeep
upkeep.HISTORY_STEPS, horizon.RECENT_BLOCKS = 64, 64
"""


def held(peer):
    with closing(Store(peer.home, readonly=True)) as store:
        return range(store.first(), store.height() + 1)


def test_a_newcomer_joins_from_a_snapshot_returns_by_another_and_follows_a_successor(collective):
    (collective.folder / "sitecustomize.py").write_text(SHORT_MEMORIES)
    collective.found(checkpoint_steps=8)
    organizer = collective.join("organizer").takes_part()
    organizer.advances(20)
    (invitation,), invited_at = collective.invite(), held(organizer).stop
    organizer.until(lambda: held(organizer).start > invited_at + 8)
    late = collective.join("late", invitation).takes_part()
    steady = collective.join("steady", *collective.invite()).takes_part()
    late.advances()
    assert "Going on from the signed state" in late.output and held(late).start > invited_at
    late.leave()
    assert "No fault found" in collective.succeed("verify", "--home", late.home)

    organizer.until(lambda: held(organizer).start > held(late).stop + 8)
    late = collective.join("late").takes_part()
    late.advances()
    assert late.events("snapshot")
    late.leave()

    home, long_ago = Home(late.home), int(time.time()) - 31 * 86_400
    home.save_settings(replace(home.settings(), invited_at=long_ago))
    os.utime(late.home / INNER, (long_ago, long_ago))
    bookmark = Bookmark(home, home.run_blob().digest)
    bookmark._write(bookmark._own._replace(made_at=long_ago))
    organizer.until(lambda: held(organizer).start > held(late).stop + 8)
    late = collective.join("late")
    late.until(lambda: "invite --renew" in late.output)
    assert not late.events("snapshot")
    late.leave()
    late = collective.join("late", collective.succeed("invite", "--home", organizer.home, "--renew").strip())
    late.takes_part().advances()

    for peer in late, steady, organizer:
        peer.leave()
    home = organizer.home
    founded = collective.succeed("init", collective.folder / "run.toml", "--home", home, "--from", home)
    collective.join("organizer")
    line = next(word for word in founded.split() if word.startswith("swarmgrad1-"))
    collective.join("steady", line, "--trust-founder")
    collective.join("late", line, "--trust-founder").takes_part().advances()


def test_a_lost_ledger_comes_back_by_its_bookmark_when_the_invitation_is_too_old(collective):
    (collective.folder / "sitecustomize.py").write_text(SHORT_MEMORIES)
    collective.found(checkpoint_steps=8)
    organizer = collective.join("organizer")
    collective.join("steady", *collective.invite()).takes_part()
    member = collective.join("member", *collective.invite()).takes_part()
    member.until((member.home / "bookmark").exists)
    member.leave()
    home, last = Home(member.home), held(member).stop
    home.save_settings(replace(home.settings(), invited_at=1))
    for path in member.home.glob("ledger.sqlite*"):
        path.unlink()
    organizer.until(lambda: held(organizer).start > last + 8)
    member = collective.join("member").takes_part()
    member.advances()
    assert member.events("snapshot")


def test_a_bookmark_names_the_block_that_published_a_checkpoint(collective):
    """With any other height, a peer that lost the end of its ledger would take the true one for a rival."""
    collective.found(checkpoint_steps=4)
    collective.join("organizer").advances(12)
    member = collective.join("member", *collective.invite(), "--archive").takes_part().keeps_a_bookmark()
    member.leave()
    home = Home(member.home)
    with closing(Reader(home)) as reader:
        assert Bookmark(home, reader.run_id).latest(0).trust.height in bases.heights(reader.store)
