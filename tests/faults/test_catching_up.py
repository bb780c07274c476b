"""Checkpoints and downloads: a peer that is far behind reaches the others, and delays nobody."""

from collections import Counter

import numpy as np
import pytest

from swarmgrad.lab.schedules import Schedule
from swarmgrad.lab.simulator import Profile
from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.protocol import effects as fx
from swarmgrad.protocol.core_jobs import Tidy
from swarmgrad.protocol.sync.download import Download
from swarmgrad.protocol.types.net_messages import Give, Want
from swarmgrad.protocol.types.sync_messages import MAX_COMMITS, Commits


@pytest.fixture
def small_chunks(monkeypatch):
    """A checkpoint of many pieces."""
    monkeypatch.setattr("swarmgrad.protocol.sync.stripes.CHUNK_BYTES", 64)


@pytest.mark.usefixtures("small_chunks")
@pytest.mark.parametrize(
    ("seconds_per_piece", "archive"),
    [(0.15, False), (0.3, False), (0.7, True), (0.7, False)],
)
def test_a_newcomer_whose_download_spans_many_steps_catches_up(seconds_per_piece, archive):
    """Without an archive, simulated peers keep only the least history."""
    swarm = WatchedSwarm(4, rules={"checkpoint_steps": 8}, archive=archive)
    swarm.advance(42)
    newcomer, feed = swarm.join(Profile()), swarm.feed

    def slow_pieces(host, event):
        if (
            host is newcomer
            and isinstance(event, fx.Done)
            and getattr(event.request.job, "kind", "") == "checkpoint"
        ):
            return swarm.at(2 * seconds_per_piece, lambda: feed(host, event))
        return feed(host, event)

    swarm.feed = slow_pieces
    assert swarm.run_until(lambda: swarm.step_of(newcomer) >= 40, 60)
    assert swarm.step - swarm.step_of(newcomer) >= 10
    swarm.advance(12, [newcomer])
    assert swarm.contributed(newcomer)


@pytest.mark.usefixtures("small_chunks")
def test_a_download_that_outlasts_many_checkpoints_wastes_no_piece_and_no_disk(monkeypatch):
    swarm = WatchedSwarm(4, rules={"checkpoint_steps": 8})
    swarm.advance(2)
    step_seconds = swarm.advance(40) / 40
    newcomer, feed, saved = swarm.join(Profile()), swarm.feed, []

    def slow_pieces(host, event):
        if isinstance(event, fx.Done) and getattr(event.request.job, "kind", "") == "checkpoint":
            saved.append(event.request.job.number)
            return swarm.at(35 * step_seconds, lambda: feed(host, event))
        return feed(host, event)

    def listed(download, digests, want=Download.want):
        wanted.setdefault(download.step, []).extend(digests)
        want(download, digests)

    def lossy(download, blob, store=Download._store):
        """The sources of its first three checkpoints give only the first few pieces that it asks for."""
        if len(wanted) > 3 or blob.digest in wanted[download.step][:6]:
            store(download, blob)

    wanted = {}
    monkeypatch.setattr(Download, "want", listed)
    monkeypatch.setattr(Download, "_store", lossy)
    swarm.feed = slow_pieces
    assert swarm.run_until(lambda: swarm.step_of(newcomer) > 0, 300)
    pieces = max(fields["pieces"] for fields in swarm.noted("downloading"))
    # Each move to a newer checkpoint costs its manifest, and at most two pieces of a half-fetched stripe.
    assert len(set(saved)) >= 4 and len(saved) <= pieces + 3 * len(set(saved))
    assert max(len(host.store.packs("checkpoint")) for host in swarm.hosts) <= 7
    swarm.advance(12, [newcomer])
    assert swarm.contributed(newcomer)


@pytest.mark.usefixtures("small_chunks")
def test_a_published_checkpoint_that_reached_no_disk_is_computed_again():
    swarm = WatchedSwarm(4, rules={"checkpoint_steps": 16})
    swarm.advance(34, swarm.hosts)
    for host in swarm.hosts:
        swarm.crash(host)
        del host.store._blobs["checkpoint", 32]
    swarm.restart(swarm.hosts)
    swarm.advance(3, swarm.hosts)
    assert not swarm.noted("downloading") and not swarm.noted("diverged")


@pytest.mark.usefixtures("small_chunks")
def test_no_step_waits_for_a_checkpoint_to_be_written():
    swarm = WatchedSwarm(4, rules={"checkpoint_steps": 16})
    swarm.advance(3)
    normal, feed, written = swarm.advance(8) / 8, swarm.feed, []

    def slow_disk(host, event):
        if isinstance(event, fx.Done) and isinstance(event.request.job, Tidy):
            written.append(host)
            return swarm.at(0.8 * normal, lambda: feed(host, event))
        return feed(host, event)

    swarm.feed = slow_disk
    assert max(swarm.advance(1) for _ in range(8)) < 1.3 * normal
    assert Counter(written) == dict.fromkeys(swarm.hosts, 4)


@pytest.mark.usefixtures("small_chunks")
@pytest.mark.parametrize("seed", range(12))
def test_schedules_pass_with_checkpoints_of_many_stripes(seed):
    Schedule(seed).run()


@pytest.mark.usefixtures("small_chunks")
def test_newcomers_fetch_from_many_peers():
    swarm = WatchedSwarm(8, rules={"checkpoint_steps": 8})
    swarm.advance(42)
    gifts, newcomers = swarm.sent(Give), [swarm.join(Profile()) for _ in range(4)]
    assert swarm.run_until(lambda: all(swarm.step_of(host) >= 40 for host in newcomers), 60)
    sources = Counter(host.number for host, effect, _ in gifts if effect.urgency == "background")
    assert len(sources) >= 8 and max(sources.values()) < sources.total() / 4


@pytest.mark.parametrize("step", [0, 1, 4, 45])
def test_a_joiner_has_the_whole_optimizer_state(step):
    swarm = WatchedSwarm(3, rules={"checkpoint_steps": 4})
    swarm.advance(step)
    newcomer, founder = swarm.join(Profile()), swarm.hosts[0]
    swarm.advance(8, [newcomer])
    assert swarm.run_until(lambda: swarm.step_of(newcomer) == swarm.step_of(founder), 10)
    arrays = list(zip(newcomer.engine.model.arrays, founder.engine.model.arrays, strict=True))
    assert len(arrays) > 1 and all(mine.any() and np.array_equal(mine, theirs) for mine, theirs in arrays)


@pytest.mark.usefixtures("small_chunks")
@pytest.mark.parametrize("power", [False, True])
def test_recovery_outlives_its_sources(power):
    swarm = WatchedSwarm(10, rules={"checkpoint_steps": 8})
    swarm.advance(42)
    victim, doomed = swarm.hosts[0], []

    def kill_source(host, effect):
        if (
            host is victim
            and isinstance(effect, fx.Send)
            and isinstance(effect.message, Want)
            and len(doomed) < 2
        ):
            source = swarm.hosts[effect.to[0]]
            if source not in doomed:
                doomed.append(source)
                swarm.at(0, lambda: swarm.crash(source, power=power))

    swarm.observers.append(kill_source)
    swarm.restart([victim], wipe=True)
    swarm.advance(12, [victim])
    assert len(doomed) == 2 and swarm.contributed(victim)


def test_a_newcomer_with_a_slow_disk_does_not_use_up_its_requests_for_a_page_of_the_ledger():
    """It can take no more blocks while many are unsaved, and a page is served only thrice in a minute."""
    swarm = WatchedSwarm(1)
    swarm.advance(600)
    newcomer = swarm.join(Profile(disk_seconds=1))
    assert swarm.run_until(lambda: newcomer.peer.ctx.view.height > 600, 25)


def test_a_peer_that_closes_slowly_does_not_use_up_its_requests_for_its_next_page():
    """It discards blocks while it saves its last steps, and needs that very page when it starts again."""
    swarm = WatchedSwarm(3, gradient=0.2)
    swarm.advance(3, swarm.hosts)
    swarm.leave([host := swarm.hosts[1]], 60)
    swarm.advance(6)
    swarm.start(host)
    height = host.peer.ctx.view.height
    assert swarm.run_until(lambda: host.peer.ctx.view.height > height, 5)
    host.profile.disk_seconds = 1
    assert swarm.leave([host], 60) > 4
    host.profile.disk_seconds = Profile.disk_seconds
    swarm.start(host)
    swarm.advance(2, [host], seconds=10)


def quick_swarm(peers, gradient_seconds, **options):
    swarm = WatchedSwarm(peers, delay=0.001, **options)
    for host in swarm.hosts:
        host.profile.gradient_seconds = gradient_seconds
    swarm.advance(50)
    return swarm


def votes(swarm, host):
    return host.peer.ctx.me in swarm.view.voters


@pytest.mark.parametrize(
    ("peers", "newcomers", "delay"), [(1, 1, 0.3), (1, 3, 0.3), (2, 1, 0.6), (8, 1, 0.3)]
)
def test_distant_newcomers_get_seats_in_a_swarm_that_takes_many_steps_in_a_round_trip(
    peers, newcomers, delay
):
    swarm = quick_swarm(peers, 0.005, archive=True)
    joined = [swarm.join(Profile(delay_seconds=delay)) for _ in range(newcomers)]
    assert swarm.run_until(lambda: all(votes(swarm, host) for host in joined), 15)
    assert len(swarm.view.voters) == peers + newcomers


def test_a_founder_does_not_outrun_a_distant_newcomer():
    """It keeps the least history, which at full speed is gone before a request for it arrives."""
    swarm = quick_swarm(1, 0.005, rules={"checkpoint_steps": 1})
    successor = swarm.join(Profile(delay_seconds=0.6))
    assert swarm.run_until(lambda: votes(swarm, successor), 15)


def test_a_newcomer_reads_the_whole_ledger_before_it_chooses_a_checkpoint():
    swarm = WatchedSwarm(1)
    swarm.advance(400)
    newcomer = swarm.join(Profile(delay_seconds=0.05))
    assert swarm.run_until(lambda: swarm.step_of(newcomer) > 0, 10)
    assert len({fields["step"] for fields in swarm.noted("downloading")}) == 1


def test_a_page_of_the_ledger_that_takes_a_second_to_come_is_sent_once():
    swarm = WatchedSwarm(1)
    swarm.advance(2 * MAX_COMMITS)
    swarm.stop_running_peers_at(swarm.step + 2)
    swarm.hosts[0].profile.delay_seconds = 1.2
    sent, newcomer = swarm.sent(Commits), swarm.join(Profile())
    assert swarm.run_until(lambda: newcomer.store.height() >= 4 * MAX_COMMITS, 60)
    # It asks for the first before it knows how far behind it is.
    starts = [page.start for _, _, page in sent if len(page.commits) == MAX_COMMITS and page.start > 1]
    assert starts == [1 + page * MAX_COMMITS for page in range(1, 4)]
