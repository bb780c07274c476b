"""Faults that cost more time, votes or tiles than they need to, and a pause that is needed."""

import errno

import pytest

from swarmgrad.lab.simulator import Profile
from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.protocol.jobs import Contribute
from swarmgrad.protocol.step.tiles import TileOwner
from swarmgrad.protocol.types.blocks import Lapse, Phase
from swarmgrad.protocol.types.statements import Vote


def known(reason):
    """A set-up that goes wrong raises another error, and so fails the test."""
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@pytest.mark.parametrize(
    "archive", [True, pytest.param(False, marks=known("a checkpoint is pruned before it can be fetched"))]
)
def test_a_distant_newcomer_gets_the_model_of_a_quick_swarm(archive):
    """A round trip lasts about 27 steps. Without an archive, the founder keeps only the least history."""
    swarm = WatchedSwarm(1, delay=0.001, archive=archive, rules={"checkpoint_steps": 2})
    swarm.hosts[0].profile.gradient_seconds = 0.02
    swarm.advance(30)
    newcomer = swarm.join(Profile(delay_seconds=1.5))
    loaded = swarm.run_until(lambda: swarm.step_of(newcomer) >= 30, 25)
    if newcomer.peer.ctx.view.height <= 30:
        pytest.fail("the newcomer has not read the ledger")
    assert loaded


@known("a restarted peer has forgotten its pace, and waits for a leader as if steps took seconds")
def test_peers_that_have_just_restarted_soon_pass_over_two_leaders_without_power():
    """Steps take 0.15 s. The dead leaders' links stay open for 10 s."""
    swarm = WatchedSwarm(7)
    swarm.advance(8, swarm.hosts)
    swarm.restart(swarm.hosts)
    if not swarm.run_until(lambda: len(swarm.noted("resumed")) == 14, 5):
        pytest.fail("not all have resumed")
    leaders = list(dict.fromkeys(map(swarm.checker.view.leader, range(14))))
    for number in leaders[:2]:
        swarm.crash(swarm.hosts[number], power=True)
    assert swarm.advance(2) < 6


@known("the task waits on the thread that also applies steps")
def test_a_peer_whose_task_waits_for_a_file_goes_on_voting():
    """The simulator tries such a job again and again, which holds its queue as a blocked task does."""
    swarm, waits = WatchedSwarm(7), []
    swarm.advance(2, swarm.hosts)
    victim = swarm.hosts[0]
    perform = victim.engine.perform

    def without_the_file(job):
        if isinstance(job, Contribute):
            waits.append(job)
            raise OSError(errno.EAGAIN, "no holder has sent the file yet")
        return perform(job)

    victim.engine.perform = without_the_file
    swarm.advance(4)
    if not swarm.run_until(lambda: waits, 1):
        pytest.fail("the task asked for no file")
    votes = swarm.sent(Vote)
    swarm.advance(6)
    assert any(host is victim and vote.phase is Phase.PRECOMMIT for host, _, vote in votes)


@known("a column cannot tell whether an owner or its relays failed")
def test_owners_keep_their_tiles_while_relays_lose_most_of_their_inputs(monkeypatch):
    """In every other row of four, only one member's inputs arrive."""
    on_input = TileOwner.on_input

    def lossy(owner, signed, *rest):
        if owner._row % 2 or signed.signer == min(owner._senders):
            on_input(owner, signed, *rest)

    swarm = WatchedSwarm(24)
    swarm.advance(2)
    monkeypatch.setattr(TileOwner, "on_input", lossy)
    swarm.advance(3)
    entries = [entry for block in swarm.checker.blocks for entry in block.entries]
    assert not any(isinstance(entry, Lapse) for entry in entries)


@pytest.fixture
def paused():
    """Two of seven voters have lost their disks, and the last is down."""
    swarm = WatchedSwarm(7)
    swarm.advance(4, swarm.hosts)
    swarm.crash(swarm.hosts[6])
    swarm.restart(swarm.hosts[:2], wipe=True)
    step = swarm.step
    if swarm.run_until(lambda: swarm.step > step + 1, 30):
        pytest.fail("the swarm went on without enough witnesses")
    return swarm


def test_a_pause_after_lost_disks_ends_when_the_silent_voter_returns(paused):
    assert all(
        "my ledger was lost" in paused.noted("paused", host)[-1]["reason"] for host in paused.hosts[:2]
    )
    paused.start(paused.hosts[6])
    assert paused.advance(3, paused.hosts) < 30


@known("the message names nobody, and those who kept their disks give none")
def test_a_pause_after_lost_disks_names_the_voter_that_can_end_it(paused):
    assert any("6" in fields["reason"] for fields in paused.noted("paused"))
