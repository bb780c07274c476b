"""Folders that the releases of formats 3, 4 and 5 wrote open whole, and train on."""

import base64
import itertools
import json
import os
import shutil
import sqlite3
import subprocess
import sys
from contextlib import closing, suppress

import numpy as np
import pytest
from msgspec import msgpack
from msgspec.structs import replace
from safetensors.numpy import load_file

from swarmgrad.cli.main import main
from swarmgrad.cli.preview import costs
from swarmgrad.crypto.hashing import derive
from swarmgrad.errors import Invalid, UserError
from swarmgrad.node.compute.divergence import has_blown_up
from swarmgrad.node.events import parse_events
from swarmgrad.node.formats.format3.folder import Folder
from swarmgrad.node.home import Home
from swarmgrad.node.inspect import salvage
from swarmgrad.node.inspect.offline import Reader
from swarmgrad.node.migration.procedure import (
    check_old_ledgers,
    migrate,
    migrate_together,
    needs_migration,
    open_old,
)
from swarmgrad.node.settings import Settings
from swarmgrad.node.setup.capacity import data_limit, data_needed, least_disk
from swarmgrad.node.setup.invitations import read_invite
from swarmgrad.node.storage.store import Store
from swarmgrad.node.succession import swap
from swarmgrad.node.succession.lineage import continues, earlier
from swarmgrad.numeric.specs import Span
from swarmgrad.protocol.types.run import MAX_SHARD_BYTES

LAST_STEP = {"synthetic": 21, "text": 5, "hf": 3, "custom": 4}


every_format = pytest.mark.parametrize("release", [3, 4, 5, 6])


def peer(released, number, name="synthetic"):
    return Home(released / name / "peers" / str(number))


def contents(folder):
    return {path.relative_to(folder): path.read_bytes() for path in folder.rglob("*") if path.is_file()}


def assert_exports_as_released(released, name):
    assert main(["export", str(peer(released, 0, name).path), str(released / "now.safetensors")]) == 0
    before, now = load_file(released / f"{name}.safetensors"), load_file(released / "now.safetensors")
    assert before and all(np.array_equal(now[key], tensor) for key, tensor in before.items())


@pytest.mark.parametrize(
    ("release", "name", "last"),
    [
        *((release, *run) for release in (3, 4, 5) for run in LAST_STEP.items()),
        (4, "rounds", 36),
        (4, "migrated", 6),
        (5, "rounds", 36),
        (5, "twice_migrated", 8),
        *((5, name, 6) for name in ("migrated", "script", "inexact_script", "inexact_text")),
        *((f"{release}_rounds", "custom", 4) for release in (3, 4)),
    ],
)
def test_a_released_swarm_migrates_peer_by_peer_and_trains_on(released, release, name, last, capsys):
    homes = [Home(path) for path in sorted((released / name / "peers").iterdir())]
    assert main(["verify", str(homes[0].path)]) == 0 and "swarmgrad migrate" in capsys.readouterr().out
    assert_exports_as_released(released, name)
    key = homes[0].key_file.read_bytes()
    for home in homes:
        # A banned peer has later blocks than its model, so it can only follow.
        follow = ["--follow", str(homes[0].run_file), "--trust-founder"] * (home.path.name == "6")
        assert main(["migrate", str(home.path), *follow]) == 0
    assert homes[0].run_blob() == homes[1].run_blob() and homes[0].key_file.read_bytes() == key
    assert_exports_as_released(released, name)
    if name == "hf":
        from transformers import AutoTokenizer

        assert main(["export", str(homes[0].path), str(released / "model")]) == 0
        tokenizer = AutoTokenizer.from_pretrained(released / "model")
        assert len(tokenizer(" four").input_ids) == 5
        # Later formats kept the tokenizer's own files, and this one's name no limit.
        assert release > 3 or tokenizer.model_max_length == 32
    assert main(["status", str(homes[0].path)]) == 0

    words = ["local", "--dir", released / name, "--steps", str(last + 40 * (name == "synthetic") + 3)]
    subprocess.run([sys.executable, "-m", "swarmgrad", *words], check=True)
    report = json.loads((released / name / "report.json").read_text())
    assert report["steps"] == int(words[-1]) and report["banned"] == report["attackers"]
    events = parse_events(homes[0].events_file.read_bytes())
    applied = [event["step"] for event in events if event["event"] == "applied"]
    assert applied == list(range(1, report["steps"] + 1))
    capsys.readouterr()
    assert main(["verify", str(homes[0].path)]) == 0
    assert f"format {str(release)[0]}, with {last} steps" in capsys.readouterr().out


def test_a_migrated_peer_has_room_for_all_of_a_pretrained_model(released):
    """It once had room for two shards, and fetched the weights again at each start."""
    migrate(home := peer(released, 1, "hf"))
    run = home.run()
    assert run.task.plain_bytes == 3 * MAX_SHARD_BYTES
    padded = replace(run, task=replace(run.task, shards=run.task.shards * 10))
    assert data_needed(padded) == data_limit(padded, b"", Settings(disk_bytes=1)) == 5 * MAX_SHARD_BYTES


def test_the_optimizer_the_members_and_the_bans_are_kept(released):
    home = peer(released, 0)
    with closing(Folder(home.path)) as old:
        state = old.latest(None)
    assert migrate(home) and not migrate(home)
    with closing(Reader(home)) as reader:
        view = reader.view()
        model = reader.latest_model(view)
    assert model.step == 21 and state.moments.any()
    assert [array.tobytes() for array in model.arrays] == [array.tobytes() for array in state[1:]]
    assert [member.key for member in view.state.roll.members] == [
        peer(released, n).identity().key for n in range(8)
    ]
    assert view.membership.banned == {6}


@every_format
def test_a_follower_that_is_behind_is_told_how_to_get_a_model_to_export(released, capsys):
    late, early = peer(released, 0), peer(released, 3)
    migrate(late), migrate(early, late.run_file.read_bytes(), trusted=True)
    assert main(["export", str(early.path), str(target := released / "model.safetensors")]) == 2
    assert "holds no model yet: let the peer run" in capsys.readouterr().err and not target.exists()


@every_format
def test_a_peer_that_stopped_early_follows_a_later_one_and_never_the_reverse(released):
    late, early = peer(released, 0), peer(released, 3)
    migrate(late), migrate(early)
    assert early.run().start < 21
    with pytest.raises(UserError, match=r"lacks \d+ of this peer.s steps \(steps \d+ to 21\)"):
        migrate(late, early.run_file.read_bytes())
    assert main(["migrate", str(early.path), "--follow", str(late.run_file), "--trust-founder"]) == 0
    assert early.run_blob() == late.run_blob() and check_old_ledgers(early)[0].steps < 21


@every_format
def test_a_successor_that_contradicts_the_old_ledger_is_refused(released):
    migrate(peer(released, 0))
    run, home = peer(released, 0).run(), peer(released, 1)
    before = contents(home.path)
    for false in (
        replace(run, checkpoint=bytes(32)),
        replace(run, calibration=replace(run.calibration, initial_digest=bytes(32))),
        replace(run, founders=run.founders[::-1]),
        replace(run, founders=(replace(run.founders[0], bls_key=run.founders[1].bls_key), *run.founders[1:])),
        replace(run, origin=replace(run.origin, banned=())),
        replace(run, origin=replace(run.origin, run_id=bytes(32))),
    ):
        with pytest.raises(UserError, match=r"that run|another run"):
            migrate(home, false.encode())
    assert contents(home.path) == before


@every_format
def test_a_follower_is_shown_what_a_migration_should_not_have_changed(released):
    migrate(peer(released, 0))
    run, home = peer(released, 0).run(), peer(released, 1)
    before = contents(home.path)

    def told(successor):
        def refuse(changes):
            raise UserError("|".join(changes))

        with pytest.raises(UserError) as refusal:
            migrate(home, successor.encode(), refuse)
        return str(refusal.value)

    assert told(run) == "it starts from step 21, whose model this peer has checked"
    assert "another organizer" in told(replace(run, inviter=bytes(32)))
    assert "becomes 'other:task'" in told(replace(run, task=replace(run.task, name="other:task")))
    for shown, change in {
        "becomes 77.25": {"optimizer": replace(run.optimizer, learning_rate=77.25)},
        "rounds trained weights": {"optimizer": replace(run.optimizer, flags=((0, 1),))},
        "spans": {"optimizer": replace(run.optimizer, spans=(Span(1, decays=False), Span(1 << 20)))},
        "rules.hostile_percent": {"rules": replace(run.rules, hostile_percent=0)},
        "precision.slice_bits": {"precision": replace(run.precision, slice_bits=7)},
        "task.noise": {"task": replace(run.task, options=run.task.options | {"noise": 9.0})},
    }.items():
        assert shown in told(replace(run, **change))
    assert "it bans peer 2, whom" in told(replace(run, origin=replace(run.origin, banned=(2, 6))))
    assert "1 members whom" in told(replace(run, founders=(*run.founders, run.founders[0])))
    assert "does not wait for peer 2" in told(replace(run, origin=replace(run.origin, newcomers=(2,))))
    assert contents(home.path) == before


@pytest.mark.parametrize(("release", "name"), [*((3, name) for name in LAST_STEP), ("3_rounds", "custom")])
def test_an_honest_migration_of_format_3_changes_no_setting(released, name):
    migrate(founder := peer(released, 0, name))
    with closing(open_old(home := peer(released, 1, name), home)) as old:
        remarks = "it goes on without local rounds", "its clipping radius is"
        assert all(line.startswith(remarks[0]) for line in old.changes(founder.run()))
        for shard in home.shards.glob("*"):
            shard.unlink()
        assert all(line.startswith(remarks) for line in old.changes(founder.run()))


def test_a_follower_of_format_3_is_shown_a_radius_that_clips_nothing(released):
    migrate(founder := peer(released, 0))
    loose = replace(founder.run().calibration, radius=1e12)
    with closing(open_old(home := peer(released, 1), home)) as old:
        assert list(old.changes(replace(founder.run(), calibration=loose)))


def test_a_follower_of_format_3_without_the_data_is_told_the_radius(released):
    migrate(founder := peer(released, 0, "text"))
    for shard in (home := peer(released, 1, "text")).shards.glob("*"):
        shard.unlink()
    migrate(home, founder.run_file.read_bytes(), (told := []).extend)
    assert f"clipping radius is {founder.run().calibration.radius:.3g}" in "".join(told)


@every_format
def test_a_folder_with_a_damaged_old_block_can_follow_a_member_that_loses_none_of_its_steps(
    released, release
):
    height = 21 if release == 6 else 2  # Format 6 needs no block from before its last stored state.
    late, early, damaged = peer(released, 0), peer(released, 3), peer(released, 1)
    with closing(sqlite3.connect(damaged.path / "ledger.sqlite")) as database, database:
        database.execute("UPDATE ledger SET value = zeroblob(9) WHERE height = ?", [height])
    damaged.events_file.unlink(missing_ok=True)
    migrate(late), migrate(early)
    with pytest.raises(UserError, match=f"block {height} .* is damaged: follow a member"):
        migrate(damaged)
    with pytest.raises(UserError, match="to 21"):
        migrate(damaged, early.run_file.read_bytes())
    migrate(damaged, late.run_file.read_bytes(), trusted=True)
    assert damaged.run_blob() == late.run_blob()
    with pytest.raises(Invalid, match=f"(block|record) {height} .* is damaged"):
        check_old_ledgers(damaged)


@every_format
def test_a_whole_swarms_migration_goes_on_after_an_interrupted_swap(released, monkeypatch):
    homes, move = [peer(released, number) for number in (0, 1)], swap._move_store

    def cut(source, target):
        move(source, target)
        raise Cut

    with monkeypatch.context() as patch, pytest.raises(Cut):
        patch.setattr(swap, "_move_store", cut)
        migrate_together(homes)
    migrate_together(homes)
    assert [home.run().start for home in homes] == [21, 21]


@every_format
def test_a_forged_old_certificate_is_found(released):
    home = peer(released, 0)
    migrate(home)
    with closing(Store(earlier(home, home.run().origin.run_id).path)) as store:
        record = store.records(store.height(), 1)[0]
        # The record ends with its certificate's signature. That of another block is well formed, but wrong.
        store.append(store.height(), record[:-48] + store.records(1, 1)[0][-48:])
    with pytest.raises(Invalid, match=r"lacks a valid certificate|has a forged certificate"):
        check_old_ledgers(home)


class Cut(BaseException):
    pass


@every_format
@pytest.mark.parametrize("following", [False, True])
def test_an_interruption_at_any_write_loses_nothing(released, monkeypatch, following):
    original, home = peer(released, 1), peer(released, 0)
    migrate(home)
    wanted, packs = home.run_file.read_bytes(), contents(original.packs)
    if following:
        migrate(original, replace(home.run(), name="another").encode())

    def cutting(call, calls, limit):
        def maybe(*arguments, **options):
            if next(calls) == limit:
                raise Cut
            return call(*arguments, **options)

        return maybe

    for limit in itertools.count():
        shutil.rmtree(home.path)
        shutil.copytree(original.path, home.path)
        calls = itertools.count()
        with monkeypatch.context() as patch:
            for name in "fsync", "rename", "replace", "unlink", "rmdir", "mkdir":
                patch.setattr(os, name, cutting(getattr(os, name), calls, limit))
            try:
                migrate(home, wanted if following else None)
                break
            except Cut:
                pass
        migrate(home, wanted if following else None)
        assert (
            home.run_file.read_bytes() == wanted
            and contents(earlier(home, home.run().origin.run_id).packs) == packs
        )
        assert check_old_ledgers(home)[0].steps == 21
        assert_exports_as_released(released, "synthetic")
    assert limit > 20


def test_an_invitation_of_the_release_still_names_the_migrated_run(released):
    """Its pass has two fields, and it has no anchor."""
    home = peer(released, 0)
    body = msgpack.encode([home.run_blob().digest, "machine", [[bytes(32), "127.0.0.1:1"]], [bytes(32), b""]])
    text = base64.b32encode(body + derive("invite", body)[:5]).decode()
    migrate(home)
    assert continues(home, read_invite(f"swarmgrad1-{text}").run_id) and not continues(home, bytes(32))


@every_format
def test_a_folder_that_lacks_a_saved_step_founds_no_successor_but_may_follow_one(released):
    damaged, sound = peer(released, 0), peer(released, 1)
    (pack,) = damaged.packs.glob("aggregate.19.*")
    pack.write_bytes(pack.read_bytes()[:-1])
    before = contents(damaged.path)
    with pytest.raises(UserError, match="only up to step 18, and has saved step 21"):
        migrate(damaged)
    assert contents(damaged.path) == before
    migrate(sound), migrate(damaged, sound.run_file.read_bytes(), trusted=True)
    assert damaged.run().start == 21


def test_the_shards_that_a_migration_writes_are_synced_before_it_counts(released, monkeypatch):
    home, synced, fsync = peer(released, 0, "hf"), set(), os.fsync
    before = set(home.shards.iterdir())

    def noting(descriptor):
        if needs_migration(home):
            synced.add(os.fstat(descriptor).st_ino)
        fsync(descriptor)

    monkeypatch.setattr(os, "fsync", noting)
    migrate(home)
    written = set(home.shards.iterdir()) - before
    assert written and {path.stat().st_ino for path in (*written, home.shards)} <= synced


@every_format
def test_a_ledger_that_has_lost_its_end_founds_no_successor(released):
    """SQLite drops the tail of a damaged log in silence."""
    home = peer(released, 0)
    with closing(Store(home.path)) as store:
        store.truncate(store.height() - 4)
    with pytest.raises(UserError, match="has saved step 21"):
        migrate(home)


@every_format
def test_a_run_that_had_ended_can_still_be_joined_to_serve_its_model(released):
    migrate(home := peer(released, 0))
    run = home.run()
    ended = replace(run, steps=run.start)
    assert 0 < least_disk(ended, Settings()) <= least_disk(run, Settings())
    assert {"Disk", "Memory"} <= dict(costs(ended, home.settings())).keys()


@pytest.mark.parametrize("release", [4, 5])
def test_a_run_that_an_earlier_release_brought_from_format_3_gets_a_first_loss(released):
    migrate(home := peer(released, 0, "migrated"))
    assert has_blown_up(home.run(), 1e6)


@every_format
def test_a_migrated_run_is_held_to_the_loss_at_which_it_began(released):
    migrate(home := peer(released, 0))
    first = next(e["loss"] for e in parse_events(home.events_file.read_bytes()) if e["event"] == "loss")
    assert home.run().calibration.initial_loss == pytest.approx(first, rel=0.05)
    assert has_blown_up(home.run(), 11 * first)


@pytest.fixture
def high(released, monkeypatch):
    """The losses of the last three steps, which count as blown up. The run has more to take."""
    home, opened = peer(released, 0), Folder.__init__

    def unfinished(self, path):
        opened(self, path)
        self.fields["steps"] = 1000

    monkeypatch.setattr(Folder, "__init__", unfinished)
    with closing(open_old(home, home)) as old:
        high = {old.task.loss(old.model_at(step).parameters) for step in (19, 20, 21)}
    monkeypatch.setattr(salvage, "has_grown", lambda _, loss: loss in high)
    return high


def test_a_blown_up_run_of_format_3_goes_back_by_itself_if_it_has_diverged(released, high, monkeypatch):
    monkeypatch.setattr(salvage, "PATIENCE_STEPS", 2)
    migrate(home := peer(released, 0))
    assert home.run().start == 18


def test_a_blown_up_run_of_format_3_goes_back_if_its_owner_chooses(released, high, monkeypatch, capsys):
    home, member = peer(released, 0), peer(released, 1)
    with pytest.raises(UserError, match=r"blown up.*--at-step 18.*--at-step 21"):
        migrate(home)
    migrate(bold := Home(shutil.copytree(home.path, released / "bold")), at_step=21)
    assert main(["export", str(bold.path), str(released / "m.safetensors")]) == 0
    assert bold.run().start == 21 and "Wrote step 18," in capsys.readouterr().out
    migrate(home, at_step=18)
    migrate(member, home.run_file.read_bytes(), (told := []).extend, 18)
    assert member.run().start == 18 and told[0].startswith("it starts from step 18, whose")


@every_format
def test_a_follower_that_is_behind_takes_no_false_model(released):
    late, level, early = peer(released, 0), peer(released, 1), peer(released, 3)
    migrate(late)
    false = replace(late.run(), checkpoint=derive("another model")).encode()
    with suppress(UserError):
        migrate(level, false)
    assert needs_migration(level)
    with pytest.raises(
        UserError, match=r"step 21, which this peer cannot check, as its own last step is \d+"
    ):
        migrate(early, false)
    assert needs_migration(early)
