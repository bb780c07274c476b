"""A real peer whose disk fills up within its own limit makes room by itself."""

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
