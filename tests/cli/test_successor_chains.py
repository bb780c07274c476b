"""Successors that are repeated, left again or founded from a damaged folder lose nothing."""

import errno
import itertools
import os
import re
import shutil
import sqlite3
import sys
from contextlib import closing, suppress

import pytest
from msgspec.structs import replace

from swarmgrad.cli import init
from swarmgrad.crypto.keys import Identity
from swarmgrad.errors import UserError
from swarmgrad.node.home import Home
from swarmgrad.node.inspect.offline import Reader
from swarmgrad.node.inspect.repairing import repair
from swarmgrad.node.setup.invitations import Invite
from swarmgrad.node.storage.files import write_whole
from swarmgrad.node.storage.store import Store
from swarmgrad.node.succession import founding, swap
from swarmgrad.node.succession.following import follow
from swarmgrad.node.succession.lineage import earlier
from swarmgrad.protocol.types.run import decode_run
from swarmgrad.protocol.types.signing import member_of
from swarmgrad.tasks.shards import write_shards

COUNTING = """
import numpy as np
from swarmgrad.tasks import BatchData, Task, task_factory

class Bowl(Task):
    portable_initial = True
    def __init__(self, start):
        self.start = start
    def initial(self):
        return np.full(500, self.start, np.float32)
    def gradient(self, parameters, seed, share):
        return parameters + np.random.default_rng(seed[0]).standard_normal(500, np.float32)
    def loss(self, parameters):
        return float(np.square(parameters).mean())

@task_factory
def make(setup):
    return Bowl(setup.options.get("start", 1))

@make.sharder
def cut(files):
    yield from (BatchData(word * 1000) for path in files for word in path.read_bytes().split())
"""


class Folders:
    """The organizer and a member, after a run of 12 steps."""

    def __init__(self, collective, cli):
        self.collective, self.cli, self.folder = collective, cli, collective.folder
        self.organizer, self.member = Home(self.folder / "organizer"), Home(self.folder / "a")

    def successor(self, home, *words, text="steps = 30", fails=False):
        (file := self.folder / "more.toml").write_text(f'name = "test"\n{text}\n')
        words = "init", file, "--from", home.path, "--address", self.collective.address(), *words
        done = self.collective.command(*words)
        assert bool(done.returncode) == fails, done.stderr
        return done.stderr if fails else home.run_file.read_bytes()

    def train(self, *homes):
        peers = [self.collective.join(home.path.name) for home in homes]
        assert [peer.wait() for peer in peers] == [0] * len(homes), peers[0].output

    def go_back(self, home):
        self.cli("switch", home.run().origin.run_id.hex(), "--home", home.path)


def started(collective, cli, **options):
    collective.found(steps=12, min_peers=2, **options)
    peers = [collective.join("organizer"), collective.join("a", *collective.invite())]
    assert [peer.wait() for peer in peers] == [0, 0], peers[0].output
    return Folders(collective, cli)


@pytest.fixture
def pair(collective, cli):
    return started(collective, cli)


def with_data(folder, name, count):
    (folder / "bowl.py").write_text(COUNTING)
    (folder / name).write_text(" ".join(f"{name}{number:04}" for number in range(count)))
    return f'[task]\nname = "bowl:make"\ndata = ["{name}"]'


@pytest.fixture
def reading(collective, cli, monkeypatch):
    with_data(collective.folder, "old", 400)
    monkeypatch.syspath_prepend(collective.folder)
    yield started(collective, cli, task={"name": "bowl:make", "data": ["old"]})
    sys.modules.pop("bowl", None)  # A later test may have another of that name.


def state_of(home):
    with closing(Reader(home)) as reader:
        return reader.view().state


def test_a_folder_that_lacks_steps_founds_no_successor_without_its_owners_word(pair):
    next(pair.organizer.packs.glob("aggregate.5.*")).unlink()
    before = pair.organizer.run_blob(), pair.organizer.settings()
    for words in (), ("--at-step", 6):
        assert "the ledger has step 12" in pair.successor(pair.organizer, *words, fails=True)
    assert (pair.organizer.run_blob(), pair.organizer.settings()) == before
    pair.successor(pair.organizer, "--at-step", 4)
    assert pair.organizer.run().start == 4


def test_a_member_that_lacks_the_same_steps_follows_on_its_owners_word(pair):
    next(pair.organizer.packs.glob("aggregate.5.*")).unlink()
    successor = pair.successor(pair.organizer, "--at-step", 4)
    for at_step in None, 3, 5:
        with pytest.raises(UserError, match=r"lacks 8 of this peer.s steps .* with --at-step 4"):
            follow(pair.member, successor, print, at_step=at_step)
    next(pair.member.packs.glob("aggregate.5.*")).unlink()
    with pytest.raises(UserError, match="with --at-step 4"):
        follow(pair.member, successor, print)
    follow(pair.member, successor, (told := []).extend, at_step=4)
    assert pair.member.run().start == 4 and "(steps 5 to 12)" in " ".join(told)


def spoil_ledger(home, statement):
    with closing(sqlite3.connect(home.path / "ledger.sqlite")) as database, database:
        database.execute(statement)


@pytest.mark.parametrize(
    "damage", ["UPDATE ledger SET value = x'00' WHERE height = 6", "DELETE FROM ledger WHERE height > 6"]
)
def test_a_member_with_a_damaged_ledger_follows_only_a_successor_that_keeps_its_steps(pair, damage):
    run = decode_run(pair.successor(pair.organizer))
    spoil_ledger(pair.member, damage)
    with pytest.raises(UserError, match=r"lacks 1 of this peer.s steps \(step 12\)"):
        follow(pair.member, replace(run, origin=replace(run.origin, step=11)).encode(), print)
    with pytest.raises(
        UserError, match=r"cannot check, as it does not hold that model.* with --trust-founder"
    ):
        follow(pair.member, run.encode(), print)
    follow(pair.member, run.encode(), print, trusted=True)
    assert pair.member.run() == run


def test_damage_before_the_snapshot_hides_no_step_from_a_follower(collective, cli):
    collective.found(steps=150, min_peers=2)
    peers = [collective.join("organizer"), collective.join("a", *collective.invite())]
    assert [peer.wait() for peer in peers] == [0, 0]
    folders = Folders(collective, cli)
    run = decode_run(folders.successor(folders.organizer, text="steps = 200"))
    with closing(Reader(folders.member)) as reader:
        height = reader.history.height_of(2)
    spoil_ledger(folders.member, f"UPDATE ledger SET value = x'00' WHERE height = {height}")
    with pytest.raises(UserError, match="lacks 141 of this peer"):
        follow(folders.member, replace(run, origin=replace(run.origin, step=9)).encode(), print)
    follow(folders.member, run.encode(), (told := []).extend)
    assert told[0] == "it starts from step 150, whose model this peer has checked"


@pytest.mark.parametrize("damage", ["a record", "a page"])
def test_a_member_with_a_full_folder_and_a_damaged_database_follows(pair, damage):
    successor, file = pair.successor(pair.organizer), pair.member.path / "ledger.sqlite"
    spoil_ledger(pair.member, "UPDATE ledger SET value = x'00' WHERE height = 6")
    if damage == "a page":
        file.write_bytes(file.read_bytes()[:-4096] + bytes(4096))
    follow(pair.member, successor, print, replace(pair.member.settings(), disk_bytes=1), trusted=True)
    assert pair.member.run_file.read_bytes() == successor


def test_a_folder_that_has_skipped_steps_still_verifies_after_it_switches_back(pair):
    next(pair.member.packs.glob("aggregate.5.*")).unlink()
    repair(pair.member)
    follow(pair.member, pair.successor(pair.organizer), print, trusted=True)
    pair.go_back(pair.member)
    assert "No fault found" in pair.cli("verify", pair.member.path)


def test_a_follower_is_told_if_few_members_will_decide(pair):
    run = decode_run(pair.successor(pair.organizer))
    follow(
        pair.member,
        replace(run, origin=replace(run.origin, newcomers=(1,))).encode(),
        (told := []).extend,
    )
    assert "only 1 of its members decide at first: you must trust them" in told


def test_a_follower_is_told_of_looser_clipping(pair):
    run = decode_run(pair.successor(pair.organizer))
    loose = replace(run, calibration=replace(run.calibration, radius=1e9))
    follow(pair.member, loose.encode(), (told := []).extend)
    (line,) = [line for line in told if "radius" in line]
    assert line.startswith("the first clipping radius") and line.endswith("to 1e+09")


def test_a_member_that_has_lost_its_disk_comes_back_with_an_invitation_to_an_earlier_run(pair):
    old = str(Invite(pair.organizer.run_blob().digest, "machine", ((bytes(32), "127.0.0.1:1"),), None))
    pair.successor(pair.organizer)
    (line,) = pair.collective.succeed("invite", "--home", pair.organizer.path, "--renew", old).split()
    key = pair.member.key_file.read_bytes()
    shutil.rmtree(pair.member.path)
    pair.member.path.mkdir()
    pair.member.key_file.touch(0o600)
    pair.member.key_file.write_bytes(key)
    peers = [pair.collective.join("organizer")]
    peers.append(pair.collective.join("a", pair.collective.renewed("a", "organizer", line)))
    peers[1].until(lambda: peers[1].events("started"))
    peers[1] = pair.collective.vouch_for(peers[1], peers[0])
    assert [peer.wait() for peer in peers] == [0, 0] and peers[1].events("finished")


def test_a_member_two_successors_on_follows_no_sibling_that_loses_its_steps(pair):
    pair.successor(pair.member, "--home", sibling := pair.folder / "sibling")
    follow(pair.member, pair.successor(pair.organizer), print)
    pair.train(pair.organizer, pair.member)
    follow(pair.member, pair.successor(pair.organizer, text="steps = 50"), print)
    with pytest.raises(UserError, match="lacks 18 of this peer"):
        follow(pair.member, Home(sibling).run_file.read_bytes(), print)
    assert state_of(pair.member).training.step == 30


@pytest.mark.parametrize("source", ["deleted", "garbled", "cut short"])
def test_a_sibling_whose_source_is_out_of_sight_is_followed_only_on_the_owners_word(pair, source):
    present = pair.successor(pair.organizer)
    pair.go_back(pair.organizer)
    sibling = pair.successor(pair.organizer, text="steps = 40")
    follow(pair.member, present, print)
    kept = earlier(pair.member, pair.member.run().origin.run_id)
    if source == "deleted":
        shutil.rmtree(kept.path)
    elif source == "garbled":
        (kept.path / "ledger.sqlite").write_bytes(b"junk" * 4096)
    else:
        spoil_ledger(kept, "UPDATE ledger SET value = x'00' WHERE height = 6")
    with pytest.raises(UserError, match=r"cannot check.* with --trust-founder"):
        follow(pair.member, sibling, print)
    assert pair.member.run_file.read_bytes() == present
    follow(pair.member, sibling, print, trusted=True)
    assert pair.member.run_file.read_bytes() == sibling


def test_a_member_follows_a_successor_that_was_founded_in_another_folder(pair):
    elsewhere = Home(pair.folder / "elsewhere")
    pair.successor(pair.organizer, "--home", elsewhere.path)
    follow(pair.member, elsewhere.run_file.read_bytes(), print)
    pair.train(elsewhere, pair.member)
    assert state_of(elsewhere).training.step == state_of(pair.member).training.step == 30


def test_a_member_follows_across_a_successor_that_it_never_saw(pair):
    pair.successor(pair.organizer, text="steps = 20")
    first = pair.member.run_blob()
    follow(pair.member, second := pair.successor(pair.organizer), print)
    pair.cli("switch", first.digest.hex(), "--home", pair.member.path)
    assert pair.member.run_blob() == first
    follow(pair.member, second, print)
    pair.train(pair.organizer, pair.member)
    assert state_of(pair.member).training.step == 30


def test_steps_that_a_missed_successor_dropped_are_not_lost_to_its_successor(pair):
    next(pair.organizer.packs.glob("aggregate.5.*")).unlink()
    pair.successor(pair.organizer, "--at-step", 4, "--without", 1)
    pair.train(pair.organizer)
    with pytest.raises(UserError, match=r"lacks 8 of this peer.* with --at-step 4 --trust-founder"):
        follow(pair.member, pair.successor(pair.organizer, text="steps = 50"), print)


def test_a_member_that_returns_to_a_successor_keeps_its_votes_and_can_go_on(pair):
    pair.successor(pair.member, "--home", other := pair.folder / "other")
    follow(pair.member, chosen := pair.successor(pair.organizer), print)
    with closing(Store(pair.member.path)) as store:
        store.put("a vote", b"for block 1")
    follow(pair.member, Home(other).run_file.read_bytes(), print)
    follow(pair.member, chosen, print)
    with closing(Store(pair.member.path)) as store:
        assert store.get("a vote") == b"for block 1"
    follow(pair.member, pair.successor(pair.organizer, text="steps = 20"), print)
    pair.train(pair.organizer, pair.member)
    assert "No fault found" in pair.cli("verify", pair.member.path)


def test_a_second_init_in_a_folder_is_refused_while_the_first_is_at_work(collective, cli, monkeypatch):
    (file := collective.folder / "run.toml").write_text('name = "t"\nsteps = 9\n[task]\nname = "synthetic"\n')
    words = "init", file, "--home", collective.folder / "home", "--address", collective.address()
    second, found = [], init.found

    def slowly(*arguments, **options):
        second.append(collective.command(*words))
        return found(*arguments, **options)

    monkeypatch.setattr(init, "found", slowly)
    cli(*words)
    assert second[0].returncode and "another command" in second[0].stderr


def test_an_organizer_that_follows_has_its_data_again_after_it_switches_back(reading):
    organizer = reading.organizer
    organizer.save_settings(replace(organizer.settings(), disk_bytes=1))  # Following must make room.
    shards = {path.name: path.read_bytes() for path in organizer.shards.iterdir()}
    text = f"steps = 30\n{with_data(reading.folder, 'new', 50)}"
    follow(organizer, reading.successor(reading.member, text=text), print)
    shutil.rmtree(organizer.shards)  # As its peer does, which now keeps a volunteer's share.
    reading.go_back(organizer)
    assert {path.name: path.read_bytes() for path in organizer.shards.iterdir()} == shards


@pytest.mark.parametrize("is_new", [True, False], ids=["new data", "the same data"])
def test_a_volunteer_keeps_its_share_of_data_that_the_successor_would_not_keep(reading, is_new):
    member = reading.member
    place, held = earlier(member, member.run_blob().digest), set(os.listdir(member.shards))
    text = f"steps = 30\n{with_data(reading.folder, 'new', 50) * is_new}"
    follow(member, reading.successor(reading.organizer, text=text), print)
    assert held and {path.name for path in place.shards.glob("*")} == (held if is_new else set())


def test_what_an_interrupted_founding_leaves_is_not_shared_and_no_draft_is_written_through(reading):
    organizer, target = reading.organizer, Home(reading.folder / "elsewhere")
    shards = {path.name: path.read_bytes() for path in organizer.shards.iterdir()}
    (organizer.shards / "drafts").mkdir()
    for draft in "partial", ".partial":
        os.link(organizer.shards / min(shards), organizer.shards / draft)
    swap.share_shards(organizer, target)
    assert set(os.listdir(target.shards)) == set(shards)
    write_shards([b"other"], organizer.shards)
    write_whole(organizer.shards / bytes(32).hex(), b"other", organizer.shards / ".partial")
    assert {name: (organizer.shards / name).read_bytes() for name in shards} == shards
    with swap.exclusive(organizer):
        assert not (organizer.shards / "drafts").exists()


def test_following_prunes_by_the_limit_that_it_is_given(collective, cli):
    pair = started(collective, cli, checkpoint_steps=4)
    pair.member.save_settings(replace(pair.member.settings(), disk_bytes=1))
    held = {path.name for path in pair.member.packs.glob("*.pack")}
    (file := pair.folder / "more.toml").write_text('name = "test"\nsteps = 30\n')
    line = re.search(r"swarmgrad1-\S+", cli("init", file, "--from", pair.organizer.path))[0]
    peers = [collective.join("organizer"), collective.join("a", line, "--archive", "--disk-gb", 1)]
    assert [peer.wait() for peer in peers] == [0, 0]
    assert {path.name for path in pair.member.path.glob("earlier/*/packs/*.pack")} == held


def test_the_swap_itself_forgets_the_block_that_the_old_invitation_named(pair):
    pair.member.save_settings(replace(pair.member.settings(), anchor=(3, bytes(32))))
    follow(pair.member, pair.successor(pair.organizer), print)
    assert pair.member.settings().anchor is None


def test_a_peer_that_has_lost_its_settings_prunes_nothing_by_default(pair):
    pair.member.settings_file.unlink()
    refused = pair.collective.join("a")
    assert refused.wait() == 2 and "--archive or --disk-gb" in refused.output
    again = pair.collective.join("a", "--archive")
    again.until(lambda: again.events("started"))


def test_no_shard_is_half_copied_and_no_successor_rests_on_a_damaged_one(reading, monkeypatch):
    def fail(code):
        def call(*_):
            raise OSError(code, os.strerror(code))

        return call

    target = Home(reading.folder / "elsewhere")
    with monkeypatch.context() as patch, pytest.raises(OSError, match="No space"):
        patch.setattr(os, "link", fail(errno.EXDEV))
        patch.setattr("swarmgrad.node.storage.files.sync", fail(errno.ENOSPC))
        swap.share_shards(reading.organizer, target)
    assert not {*os.listdir(target.shards)} & {*os.listdir(reading.organizer.shards)}
    os.truncate(reading.organizer.shards / reading.organizer.run().task.shard_names[-1].hex(), 100)
    assert "is damaged: replace it" in reading.successor(reading.organizer, fails=True)


def test_a_successor_goes_on_from_the_place_in_the_data_and_the_radii_unless_the_data_is_new(reading):
    def kept(home):
        with closing(Reader(home)) as reader:
            view, model, _ = reader.latest()
        return view.state.training.queue.counted, model.radii.to_bytes()

    counted, radii = kept(reading.organizer)
    run = decode_run(reading.successor(reading.organizer))
    assert kept(reading.organizer) == (counted, radii) and counted >= 12
    other = replace(run, origin=replace(run.origin, radii=radii[:8] * (len(radii) // 8)))
    with pytest.raises(UserError, match="another model at step 12"):
        follow(reading.member, other.encode(), print)
    reading.successor(reading.organizer, text=f"steps = 30\n{with_data(reading.folder, 'new', 50)}")
    assert kept(reading.organizer)[0] == 0 and kept(reading.organizer)[1] != radii


def test_epochs_count_from_where_their_data_began_and_the_seed_stays(reading):
    text = f"epochs = 1\n{{}}\n[expect]\npeers = 2\n{with_data(reading.folder, 'new', 60)}"
    for seed in "seed = 7", "":
        reading.successor(reading.organizer, text=text.format(seed))
        assert (reading.organizer.run().steps, reading.organizer.run().seed) == (12 + 30, 7)


def test_a_successor_of_an_untrained_run_cannot_start_from_other_weights(collective, cli):
    task = with_data(collective.folder, "old", 100)
    collective.found(task={"name": "bowl:make", "data": ["old"]})
    folders = Folders(collective, cli)
    text = f"steps = 30\n{task}\nstart = 2"
    assert "other weights" in folders.successor(folders.organizer, text=text, fails=True)


def test_a_successor_from_the_same_file_joins_its_batches_as_before(collective):
    pytest.importorskip("torch")
    file, home = collective.folder / "run.toml", Home(collective.folder / "organizer")
    task = '[task]\nname = "text"\nwidth = 48\nlayers = 1\ncontext = 32\nbatch = 4\n'
    file.write_text(f'name = "test"\nsteps = 400\n[expect]\npeers = 64\nupload_mbit = 0.1\n{task}')
    collective.succeed("init", file, "--home", home.path, "--address", collective.address())
    before = home.run()
    assert " becomes " not in collective.succeed("init", file, "--from", home.path)
    assert home.run().task.options["batch"] > 4
    assert home.run().task == before.task
    assert home.run().rules == before.rules


def test_the_cap_on_invitations_counts_those_of_earlier_runs(pair):
    capped = decode_run(pair.successor(pair.organizer, text="steps = 30\n[rules]\nmax_invitations = 2"))
    follow(
        pair.member, replace(capped, origin=replace(capped.origin, admitted=0)).encode(), (told := []).extend
    )
    assert "it counts 0 used invitations, and this peer's ledger 1" in told
    pair.successor(pair.organizer, text="steps = 40\n[rules]\nmax_invitations = 2")
    assert "which leaves 1 " in pair.cli("invite", "--home", pair.organizer.path, "--count", 2, fails=True)


def test_a_full_folder_prunes_its_old_runs_down_to_their_last_steps_and_no_further(collective, cli):
    pair = started(collective, cli, checkpoint_steps=4)
    first = pair.member.run_blob().digest.hex()
    follow(pair.member, pair.successor(pair.organizer, text="steps = 30\nrules.checkpoint_steps = 4"), print)
    pair.train(pair.organizer, pair.member)
    second, full = pair.member.run_blob().digest.hex(), replace(pair.member.settings(), disk_bytes=1)
    follow(pair.member, pair.successor(pair.organizer, text="steps = 40"), print, full)
    for name, begin, last in (first, 1, 12), (second, 13, 30):
        kept = pair.member.path / "earlier" / name[:12]
        assert not list(kept.glob(f"packs/aggregate.{begin}.*")) and "No fault found" in cli("verify", kept)
        assert f"Wrote step {last}," in cli("export", kept, pair.folder / f"{name}.safetensors")


def test_a_kept_run_still_has_its_task_after_the_data_was_replaced(reading):
    old = reading.member.run_blob().digest.hex()[:12]
    text = f"steps = 30\n{with_data(reading.folder, 'new', 50)}"
    follow(reading.member, reading.successor(reading.organizer, text=text), print)
    shutil.rmtree(reading.member.shards)
    told = reading.cli("export", reading.member.path / "earlier" / old, reading.folder / "old.safetensors")
    assert "Wrote step 12," in told


def test_a_folder_verifies_after_its_owner_has_deleted_a_kept_run(pair):
    follow(pair.member, pair.successor(pair.organizer), print)
    pair.train(pair.organizer, pair.member)
    second = pair.member.run_blob().digest.hex()
    follow(pair.member, pair.successor(pair.organizer, text="steps = 40"), print)
    shutil.rmtree(pair.member.path / "earlier" / second[:12])
    assert "No fault found" in pair.cli("verify", pair.member.path)


class Cut(BaseException):
    pass


@pytest.mark.timeout(900)
@pytest.mark.parametrize("command", ["init", "switch"])
def test_an_interruption_at_any_write_leaves_the_old_run_whole(reading, monkeypatch, command):
    old, home = reading.organizer.run_blob().digest.hex(), Home(reading.folder / "copy")
    (file := reading.folder / "more.toml").write_text('name = "test"\nsteps = 30\n')
    back = "switch", old, "--home", home.path
    words = back if command == "switch" else ("init", file, "--from", home.path)
    before = reading.cli("export", reading.organizer.path, model := reading.folder / "m.safetensors")
    if command == "switch":
        reading.successor(reading.organizer)
    measured, found = [], founding.found

    def found_once(*arguments):
        """Measuring the task takes seconds, and changes nothing in the folder."""
        measured.append(measured[0] if measured else found(*arguments))
        return measured[0]

    monkeypatch.setattr(founding, "found", found_once)

    def cutting(call, calls, limit):
        def maybe(*arguments, **options):
            if next(calls) == limit:
                raise Cut
            return call(*arguments, **options)

        return maybe

    for limit in itertools.count():
        shutil.rmtree(home.path, ignore_errors=True)
        shutil.copytree(reading.organizer.path, home.path)
        calls = itertools.count()
        with monkeypatch.context() as patch, suppress(Cut):
            for name in "fsync", "rename", "replace", "link", "rmdir":
                patch.setattr(os, name, cutting(getattr(os, name), calls, limit))
            reading.cli(*words)
        reading.cli(*back)
        assert reading.cli("export", home.path, model) == before
        assert "No fault found" in reading.cli("verify", home.path)
        # A finalizer or another thread can swallow a cut, so only a try that met none is the last.
        if next(calls) <= limit:
            break
    assert limit > 10


def test_a_sibling_is_compared_with_the_present_run_too(pair):
    pair.successor(pair.organizer, "--home", other := pair.folder / "other")
    sibling, slower = Home(other).run_file.read_bytes(), "steps = 30\n[optimizer]\nlearning_rate = 0.0007"
    present = decode_run(pair.successor(pair.organizer, text=slower))
    newcomer = member_of(Identity(bytes(32)), "")
    present = replace(present, founders=(*present.founders, newcomer))
    follow(pair.member, replace(present, origin=replace(present.origin, banned=(0,))).encode(), print)
    with pytest.raises(UserError, match="lacks members or bans"):
        follow(pair.member, sibling, print)
    pair.go_back(pair.member)
    follow(pair.member, present.encode(), print)
    follow(pair.member, sibling, (told := []).extend)
    assert "it lacks 1 members of this peer's present run" in told
    assert any(line.startswith("optimizer.learning_rate: 0.0007 becomes") for line in told)


def test_a_source_keeps_each_runs_data_with_that_run(reading):
    home = reading.organizer
    first, names = home.run_blob().digest.hex(), {name.hex() for name in home.run().task.shard_names}
    reading.successor(home, text=f"steps = 30\n{with_data(reading.folder, 'new', 50)}")
    shutil.rmtree(home.shards)  # As its peer may, once it is no source any more.
    reading.cli("switch", first, "--home", home.path)
    assert names <= set(os.listdir(home.shards))
