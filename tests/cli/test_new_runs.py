"""A successor is a new run that claims nothing: nobody follows it unasked, and the old run stays whole."""

import re
import shutil
from contextlib import closing

import pytest
from msgspec.structs import replace

from swarmgrad.node.home import Home
from swarmgrad.node.inspect.offline import Reader
from swarmgrad.node.marks import Marks
from swarmgrad.node.setup.invitations import read_invite
from swarmgrad.signup import UserError, invitation


def run_id(folder):
    return Home(folder).run_blob().digest.hex()


def successor(collective, *words, steps=200_000, source="organizer"):
    (file := collective.folder / "more.toml").write_text(f'name = "test"\nsteps = {steps}\n')
    told = collective.succeed("init", file, "--from", collective.folder / source, *words)
    return re.search(r"swarmgrad join (swarmgrad1-\S+)", told)[1]


def started(peer):
    peer.until(lambda: peer.events("started"))
    return peer


def refusal(peer):
    peer.until(lambda: peer.events("started") or peer.process.poll() is not None)
    assert not peer.events("started") and peer.wait() == 2, peer.output
    return peer.output


def last_hash(peer):
    return peer.events("applied")[-1]["state_hash"]


def exported(collective, folder, *words):
    (file := collective.folder / "model.safetensors").unlink(missing_ok=True)
    return collective.succeed("export", folder, file, *words)


@pytest.fixture
def outrun(collective):
    """The organizer has stopped first, and its heir has trained on."""
    collective.found(min_peers=3)
    organizer = collective.join("organizer")
    lines = zip(("heir", "b"), collective.invite(2), strict=True)
    heir, other = (collective.join(*pair, "--address", collective.address()) for pair in lines)
    heir.takes_part().advances()
    other.takes_part()
    organizer.leave()
    heir.advances()
    other.leave()
    heir.leave()
    return heir


def test_an_heir_is_told_what_a_successor_lacks_and_keeps_those_steps_if_it_follows(collective, outrun):
    heir, last, state_hash = outrun, outrun.step, last_hash(outrun)
    old, line = run_id(heir.home), successor(collective)
    start = Home(collective.folder / "organizer").run().start
    founder = started(collective.join("organizer"))
    told = refusal(collective.join("heir", line))
    assert f"lacks {last - start} of this peer's steps (steps {start + 1} to {last})" in told
    assert told.endswith(f"with --at-step {start}\n") and run_id(heir.home) == old

    follower = collective.join("heir", line, "--at-step", start, "--disk-gb", 0.1)
    assert "whose model this peer has checked" in started(follower).output
    follower.process.kill(), founder.process.kill()
    follower.wait(), founder.wait()
    kept = heir.home / "earlier" / old[:12]
    assert f"step {last}, with state hash {state_hash}" in exported(collective, kept)
    assert "No fault found" in collective.succeed("verify", kept)

    # The old run goes on, and the founder, which never had those steps, catches up with it.
    for name in "heir", "organizer":
        collective.succeed("switch", old[:6], "--home", collective.folder / name)
    peers = [collective.join(name) for name in ("organizer", "heir", "b")]
    for peer in peers:
        peer.until(lambda peer=peer: peer.step > last + 20)
    assert peers[1].events("applied")[0]["step"] == last + 1


def test_a_backup_that_is_restored_at_a_reboot_founds_a_run_that_replaces_no_step(collective):
    collective.found(steps=30, min_peers=2)
    (line,) = collective.invite()
    organizer, member = collective.join("organizer", "--steps", 5), collective.join("a", line, "--steps", 5)
    assert [organizer.wait(), member.wait()] == [0, 0]
    backup = shutil.copytree(organizer.home, collective.folder / "backup")
    organizer, member = collective.join("organizer"), collective.join("a")
    assert [organizer.wait(), member.wait()] == [0, 0]
    state_hash = last_hash(member)
    shutil.rmtree(organizer.home)
    backup.rename(organizer.home)
    for path in Marks(Home(organizer.home), bytes.fromhex(old := run_id(organizer.home))).outers:
        path.unlink(missing_ok=True)

    line = successor(collective, steps=60)
    start, founder = Home(organizer.home).run().start, started(collective.join("organizer"))
    assert f"lacks {30 - start} of this peer's steps" in refusal(collective.join("a", line))
    follower = started(collective.join("a", line, "--at-step", start))
    follower.process.kill()
    follower.wait()
    home = Home(member.home)  # With the smallest limit its peer prunes all that it may.
    home.save_settings(replace(home.settings(), disk_bytes=1))
    assert [collective.join("a").wait(), founder.wait()] == [0, 0]
    told = exported(collective, member.home / "earlier" / old[:12])
    assert f"step 30, with state hash {state_hash}" in told


def test_an_archive_that_is_behind_follows_only_when_told_to_and_can_still_complete_its_run(collective):
    collective.found(min_peers=3, checkpoint_steps=4)
    organizer = collective.join("organizer", "--archive")
    friend = collective.join("b", *collective.invite())  # A run of two would pause without the archive.
    archive = collective.join("a", *collective.invite(), "--archive", "--steps", 2)
    assert archive.wait() == 0
    organizer.advances(8)
    friend.leave(), organizer.leave()
    hashes = {event["step"]: event["state_hash"] for event in organizer.events("applied")}
    own, last, old, line = archive.step, organizer.step, run_id(archive.home), successor(collective)
    with closing(Reader(Home(archive.home))) as reader:
        saved = reader.saved_step()  # A block can arrive while the peer stops.
    assert own <= saved < last
    friend = collective.join("b", line, "--trust-founder")
    (founder := collective.join("organizer")).advances(2)
    told = refusal(collective.join("a", line))
    assert f"step {last}, which this peer cannot check, as its own last step is {saved}:" in told
    (follower := collective.join("a", line, "--trust-founder")).advances(1)
    follower.leave(), friend.leave(), founder.leave()

    new = run_id(archive.home)
    for folder in organizer.home, friend.home, archive.home:
        collective.succeed("switch", old, "--home", folder)
    server, friend, again = (collective.join(name) for name in ("organizer", "b", "a"))
    again.until(lambda: again.step > last)
    again.leave(), friend.leave(), server.leave()
    collective.succeed("switch", new, "--home", archive.home)
    for step in own + 1, last - 1:
        assert hashes[step] in exported(collective, archive.home, "--step", step)
    assert "No fault found" in collective.succeed("verify", archive.home)


def test_a_watcher_stays_in_its_run_until_it_is_given_a_line_for_the_new_one(collective):
    def watchers_line():
        return collective.succeed("invite", "--watch", "--home", collective.folder / "organizer").strip()

    collective.found(steps=8)
    first, organizer = watchers_line(), collective.join("organizer", "--stay")
    watcher = collective.start("watch", "w", first)
    assert watcher.wait() == 0
    organizer.leave()
    old = run_id(watcher.home)
    successor(collective, steps=30)
    organizer = started(collective.join("organizer", "--stay"))
    for words in (), (first,):
        again = started(collective.start("watch", "w", *words))
        again.process.kill()
        again.wait()
        assert run_id(watcher.home) == old
    assert collective.start("watch", "w", watchers_line()).wait() == 0
    assert run_id(watcher.home) == run_id(organizer.home)

    organizer.leave()
    for folder in organizer.home, watcher.home:
        collective.succeed("switch", old, "--home", folder)
    assert Home(watcher.home).settings().invitation == read_invite(first).entry_pass


def test_invitations_lapse_and_one_who_came_too_late_joins_with_a_new_one(collective):
    collective.found(steps=5, min_peers=2)
    home, (used, line) = collective.folder / "organizer", collective.invite(2)
    key = collective.succeed("invite", "--delegate", "--home", home).strip()
    assert [peer.wait() for peer in (collective.join("organizer"), collective.join("a", used))] == [0, 0]
    (organizer := collective.join("organizer", "--stay")).until(lambda: organizer.events("lingering"))
    assert collective.join("late", line).wait() == 0
    organizer.leave()
    members_line = successor(collective)
    assert len(Home(home).run().founders) == 2
    with pytest.raises(UserError, match="make a new key"):
        invitation(key, home)
    organizer = started(collective.join("organizer"))
    assert "ask its organizer for a new one" in refusal(collective.join("stranger", line))
    collective.join("a", members_line)
    collective.join("late", *collective.invite()).takes_part().advances()


def test_switch_lists_the_runs_and_refuses_an_unknown_one_or_a_running_peer(collective, cli):
    collective.found()
    first = run_id(home := collective.folder / "organizer")
    successor(collective)
    assert cli("switch", "--home", home).splitlines() == [
        f"{run_id(home)[:12]}  format 7, from step 0 of {first[:12]}, the present run",
        f"{first[:12]}  format 7, from the start",
    ]
    assert f"choose from {run_id(home)[:12]}, {first[:12]}" in cli("switch", "x", "--home", home, fails=True)
    started(collective.join("organizer"))
    assert "a peer is running" in cli("switch", first, "--home", home, fails=True)
