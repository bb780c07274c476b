"""A real peer whose disk fills up within its own limit makes room by itself."""

import re
import sqlite3
from contextlib import closing

SMALL_DISK = """
import errno
from swarmgrad.node.storage.packs import Packs

write = Packs.write

def write_if_it_fits(packs, *pack):
    if len(packs.sizes("aggregate")) >= 80:
        raise OSError(errno.ENOSPC, "No space left on device")
    write(packs, *pack)

Packs.write = write_if_it_fits
"""


def test_a_peer_gives_up_spare_history_rather_than_stop(collective):
    (collective.folder / "sitecustomize.py").write_text(SMALL_DISK)
    collective.found(task={"name": "synthetic", "floats": 100_000}, checkpoint_steps=8)
    peer = collective.join("organizer")
    peer.until(lambda: peer.step >= 130)
    peer.leave()
    assert peer.events("disk") and "No fault found" in collective.succeed("verify", peer.home)


FULL_DISK = """
import errno
from pathlib import Path
from swarmgrad.node.storage.packs import Packs
from swarmgrad.node.net.transport import Transport
from swarmgrad.node.storage.records import Records

def unless_full(write, folder_of):
    def attempt(self, *given):
        if (folder_of(self).parent / "full").exists():
            raise OSError(errno.ENOSPC, "No space left on device")
        return write(self, *given)
    return attempt

Transport.punch = lambda *_: None
Packs.write = unless_full(Packs.write, lambda packs: packs._directory)
Records._writing = unless_full(Records._writing, lambda records: records._path)
"""


def behind_one_relay(collective, steps):
    (collective.folder / "sitecustomize.py").write_text(FULL_DISK)
    collective.found(checkpoint_steps=8, min_peers=4)
    lines, relay = collective.invite(3), collective.join("organizer")
    others = [collective.join(name, line) for name, line in zip("abc", lines, strict=True)]
    others[0].until(lambda: all(peer.step >= steps for peer in others))
    return relay, others


def test_peers_that_cannot_punch_train_on_while_their_only_relay_cannot_write(collective):
    relay, others = behind_one_relay(collective, steps=30)
    (full := relay.home / "full").touch()
    others[0].advances(100)
    assert relay.events("disk") and "free some space" in collective.succeed("status", "--home", relay.home)
    full.unlink()
    relay.until(lambda: "free some space" not in collective.succeed("status", "--home", relay.home))
    others.pop().process.kill()
    relay.advances(10)
    relay.process.kill()
    relay.wait()
    assert "No fault found" in collective.succeed("verify", relay.home)


def test_a_relay_that_is_killed_with_steps_in_memory_leaves_a_sound_folder(collective):
    relay, _ = behind_one_relay(collective, steps=20)
    (relay.home / "full").touch()
    relay.advances(30)
    relay.process.kill()
    relay.wait()
    assert "No fault found" in collective.succeed("verify", relay.home)

    # So does its successor, but not if the earlier ledger lacks steps that were saved.
    (relay.home / "full").unlink()
    saved = [event["step"] for event in relay.events("applied") if not event.get("unsaved")][-1]
    assert saved + 10 < relay.step
    init = "init", collective.folder / "run.toml", "--from", relay.home
    advice = re.search(r"--at-step \d+", collective.command(*init).stderr)[0]
    collective.succeed(*init, *advice.split())
    assert "No fault found" in collective.succeed("verify", relay.home)
    (earlier,) = relay.home.glob("earlier/*")
    with closing(sqlite3.connect(earlier / "ledger.sqlite")) as database:
        database.executescript("DELETE FROM ledger WHERE height > 10; DELETE FROM named")
    next(earlier.glob("ledger.sqlite.ended.*")).unlink()  # Only the log is left to show it.
    assert f"had reached step {saved}\n" in collective.command("verify", relay.home).stderr


def test_a_peer_whose_settings_are_unchanged_starts_without_room_for_a_new_file(collective):
    collective.found()
    collective.join("organizer").takes_part().leave()
    (collective.folder / "organizer" / ".settings.json.partial").symlink_to("/dev/full")
    peer = collective.join("organizer")
    peer.until(lambda: peer.events("started") or "Waiting: cannot use the disk" in peer.output)
    assert peer.events("started")
