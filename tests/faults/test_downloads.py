"""A new process has timed no transfer. It must still tell a silent source from a slow link."""

import pytest

from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.protocol import effects as fx
from swarmgrad.protocol.types.net_messages import Give


def lose_answers(swarm, victim, digests, count=1):
    """The first of these blobs that come to the victim are lost. Returns a list that then holds them."""
    feed, lost = swarm.feed, []

    def lossy(host, event):
        blob = event.blob if host is victim and isinstance(event, fx.Received) else None
        if blob and blob.digest in digests and len(lost) < count:
            return lost.append(blob)
        return feed(host, event)

    swarm.feed = swarm._wires._feed = lossy
    return lost


class Downloader:
    """A peer of a finished swarm, stopped and without its checkpoint of a manifest and six pieces."""

    def __init__(self):
        self.swarm = swarm = WatchedSwarm(7, rules={"checkpoint_steps": 8}, options={"floats": 2_200_000})
        swarm.advance(9)
        swarm.stop_at = swarm.step + 1
        swarm.stop_running_peers_at(swarm.stop_at)
        swarm.wait(5)
        self._host, (self._step, manifest) = swarm.hosts[0], swarm.view.checkpoint
        store = self._host.store
        self.manifest = store.read(manifest)
        pieces = [store.read(name) for name in store.pack_digests("checkpoint", 8) if name != manifest]
        self.pieces = sorted(pieces, key=lambda piece: -piece.size)
        swarm.crash(self._host)
        store.delete_packs("checkpoint", self._step + 1)
        store.delete_packs("aggregate", self._step - 1)

    def keep(self, *blobs):
        self._host.store.write_pack("checkpoint", self._step, blobs)

    def lose_answers(self, blobs, count=1):
        self.lost = lose_answers(self.swarm, self._host, {blob.digest for blob in blobs}, count)

    def catches_up_within(self, seconds):
        self.swarm.start(self._host)
        return self.swarm.run_until(lambda: self.swarm.step_of(self._host) == self.swarm.step, seconds)


@pytest.fixture
def downloader():
    return Downloader()


def test_the_wait_for_a_manifest_is_not_that_for_a_piece(downloader):
    downloader.lose_answers([downloader.manifest])
    assert downloader.catches_up_within(1.5) and downloader.lost


def test_pieces_that_come_quickly_shorten_the_wait_for_one_that_does_not(downloader):
    downloader.keep(downloader.manifest)
    downloader.lose_answers(downloader.pieces)
    assert downloader.catches_up_within(1) and downloader.lost


@pytest.mark.parametrize(("silent", "seconds"), [(1, 1.5), (2, 3)])
def test_a_last_piece_is_soon_asked_of_another_peer(downloader, silent, seconds):
    downloader.keep(downloader.manifest, *downloader.pieces[1:])
    downloader.lose_answers(downloader.pieces, silent)
    assert downloader.catches_up_within(seconds) and len(downloader.lost) == silent


def test_a_download_goes_on_after_all_its_first_sources_were_silent(downloader):
    downloader.keep(downloader.manifest)
    downloader.lose_answers(downloader.pieces, count=2)
    assert downloader.catches_up_within(45) and len(downloader.lost) == 2


@pytest.mark.parametrize("lacking", [6, 4, 3, 2])
def test_a_download_soon_turns_from_two_silent_first_sources(downloader, lacking):
    downloader.keep(downloader.manifest, *downloader.pieces[lacking:])
    downloader.lose_answers(downloader.pieces, count=2)
    assert downloader.catches_up_within(5) and len(downloader.lost) == 2


def test_a_manifest_that_comes_at_once_does_not_make_slow_sources_look_silent(downloader):
    for host in downloader.swarm.hosts:
        host.profile.upload_bytes_per_second = 600_000
    gifts = downloader.swarm.sent(Give)
    assert downloader.catches_up_within(30)
    assert sum(send.blob in downloader.pieces for _, send, _ in gifts) == len(downloader.pieces) == 6


@pytest.mark.parametrize("kept", ["nothing", "manifest"])
def test_a_restarted_download_does_not_wait_for_a_silent_source_as_if_its_link_were_slow(kept):
    """A new process has timed no transfer, and the guess for a piece of 4 MB is 13 s."""
    swarm = WatchedSwarm(4, rules={"checkpoint_steps": 8}, options={"floats": 1_000_000})
    swarm.advance(10)
    swarm.stop_at = swarm.step + 1
    swarm.stop_running_peers_at(swarm.stop_at)
    swarm.wait(5)
    victim, (step, manifest) = swarm.hosts[0], swarm.view.checkpoint
    pieces, blob = (
        set(victim.store.pack_digests("checkpoint", step)) - {manifest},
        victim.store.read(manifest),
    )
    swarm.crash(victim)
    victim.store.delete_packs("checkpoint", step + 1)
    victim.store.delete_packs("aggregate", step)
    if kept == "manifest":
        victim.store.write_pack("checkpoint", step, [blob])
    lost = lose_answers(swarm, victim, pieces if kept == "manifest" else {manifest})
    swarm.start(victim)
    assert swarm.run_until(lambda: swarm.step_of(victim) == swarm.step, 2) and lost
