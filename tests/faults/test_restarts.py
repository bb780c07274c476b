"""Restarts with a sound, an old or an empty disk."""

import gc
from statistics import mean, median
from unittest.mock import patch

import pytest

from swarmgrad.lab.promises import stored_record
from swarmgrad.lab.simulator import Profile
from swarmgrad.lab.simulator.fakes import MemoryStore
from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.protocol import effects as fx
from swarmgrad.protocol.consensus.agreement import Agreement
from swarmgrad.protocol.consensus.attendance import Attendance
from swarmgrad.protocol.consensus.leader import Leader
from swarmgrad.protocol.core_jobs import SaveCommits
from swarmgrad.protocol.net.serving import Server
from swarmgrad.protocol.types.commits import Vote
from swarmgrad.protocol.types.entries import Announcement
from swarmgrad.protocol.types.sync_messages import Status


def test_the_first_peer_to_restart_finds_the_model_on_its_own_disk():
    swarm = WatchedSwarm(5, rules={"checkpoint_steps": 4})
    swarm.advance(10, swarm.hosts)
    for host in swarm.hosts:
        swarm.crash(host, power=True)
    swarm.start(swarm.hosts[3])
    swarm.wait(5)
    assert swarm.step_of(swarm.hosts[3]) == 10
    for number in (0, 1, 2, 4):
        swarm.start(swarm.hosts[number])
    swarm.advance(3, swarm.hosts)


@pytest.mark.parametrize("peers", [4, 7])
def test_updates_that_a_restart_has_lost_are_computed_again_and_the_try_goes_on(peers):
    swarm = WatchedSwarm(peers)
    swarm.advance(3, swarm.hosts)
    swarm.expect(lambda: swarm.view.plan and all(host.peer.ctx.view.plan for host in swarm.hosts))
    for host in swarm.hosts:
        swarm.crash(host)
    step, tries = swarm.step, swarm.view.state.training.tries
    for host in swarm.hosts:
        swarm.start(host)
    swarm.expect(lambda: swarm.step > step)
    assert swarm.view.state.training.previous.number == tries


def test_a_peer_without_contacts_says_why_and_keeps_trying():
    swarm = WatchedSwarm(4)
    swarm.advance(3)
    swarm.partition([0], [1, 2, 3])
    swarm.restart([member := swarm.hosts[0]])
    swarm.wait(5)
    assert "1 of my 4 voters are reachable" in swarm.noted("paused", member)[-1]["reason"]
    swarm.heal()
    for host in swarm.hosts:
        swarm.crash(host)
    newcomer = swarm.join(Profile())
    swarm.wait(60)
    for host in swarm.hosts[:4]:
        swarm.start(host)
    swarm.advance(15, swarm.hosts)
    assert swarm.contributed(member) and swarm.contributed(newcomer)


@pytest.mark.parametrize("delay", [0.005, 0.15])
def test_memory_levels_off_under_churn(delay):
    """Served requests are remembered for a minute. On fast links the run is shorter, so they are left out."""
    swarm = WatchedSwarm(
        4,
        delay=delay,
        rules={
            "checkpoint_steps": 4,
        },
    )

    def reachable_objects():
        """From one peer that stays up, not counting classes, modules or the checker."""
        seen, queue = {id(swarm), id(swarm.checker), id(swarm.hosts[0])}, [swarm.hosts[0].peer]
        while queue:
            item = queue.pop()
            if (
                id(item) not in seen
                and not isinstance(item, type)
                and "__name__" not in (item if type(item) is dict else ())
            ):
                seen.add(id(item))
                if not (isinstance(item, Server) and delay < 0.1):
                    queue += gc.get_referents(item)
        return len(seen)

    def objects_at(step):
        assert swarm.run_until(lambda: swarm.step_of(swarm.hosts[0]) >= step, 600)
        return reachable_objects()

    middles, peaks = [], []
    for goal in range(40, 401, 40):
        swarm.restart([swarm.hosts[1 + goal % 3]], wipe=goal % 80 == 0)
        # The count varies by 200 with the peer's roles in a step, so each step is counted.
        sizes = [objects_at(step) for step in range(goal - 39, goal + 1)]
        middles.append(median(sizes))
        peaks.append(max(sizes))
    assert max(peaks[3:6]) < max(peaks[:3]) + 120
    # Bounded records still fill in the first two spans, and a restart can move one span's count by 50.
    assert mean(middles[6:]) < mean(middles[2:6]) + 60


@pytest.mark.parametrize("old", [False, True])
def test_a_lost_disk_is_no_voter_and_no_witness_until_a_block_holds_an_entry_of_its_start(old):
    swarm = WatchedSwarm(7)
    swarm.advance(1)
    victim, copy = swarm.hosts[2], swarm.hosts[2].store.copy()
    swarm.advance(5, swarm.hosts)
    swarm.crash(victim)
    victim.store = copy if old else MemoryStore(created=True)
    height, votes, statuses = swarm.view.height, swarm.sent(Vote), swarm.sent(Status)
    swarm.start(victim)
    nonce = victim.peer.ctx.nonce
    with patch.object(Attendance, "_own", return_value=[]):
        swarm.advance(4, swarm.hosts)
    held = swarm.view.height
    swarm.advance(4)
    entered = min(
        block.height
        for block in swarm.checker.blocks
        if any(isinstance(entry, Announcement) and entry.profile.nonce == nonce for entry in block.entries)
    )
    assert height + 4 <= held <= entered <= held + 4
    assert min(vote.height for host, _, vote in votes if host is victim) == entered + 1
    told = [said for host, _, said in statuses if host is victim and said.height >= height]
    assert all(said.blank == (said.height <= entered) for said in told)


def all_ask_for_their_owners(swarm, hosts):
    height, resumed, votes = swarm.view.height, len(swarm.noted("resumed")), swarm.sent(Vote)
    swarm.wait(60)
    assert swarm.view.height == height and not any(host in hosts for host, _, _ in votes)
    assert len(swarm.noted("resumed")) - resumed <= len(swarm.hosts) - len(hosts)
    for host in hosts:
        reason = swarm.noted("paused", host)[-1]["reason"]
        assert not host.peer.follower.recovery.done and reason.startswith("my ledger was lost")
        last = f"block {host.store.height()} (step {swarm.step_of(host)})"
        assert f"is past {last}, then stop this peer and join with --moved" in reason


@pytest.mark.parametrize(("peers", "lost"), [(2, 1), (3, 1), (4, 2), (7, 3), (7, 6), (12, 7)])
def test_a_swarm_that_needs_the_votes_of_lost_disks_pauses_until_their_owners_speak(peers, lost):
    swarm = WatchedSwarm(peers)
    swarm.advance(4, swarm.hosts)
    swarm.restart(swarm.hosts[:lost], wipe=True)
    all_ask_for_their_owners(swarm, swarm.hosts[:lost])
    assert all("lost by peer" in swarm.noted("paused", host)[-1]["reason"] for host in swarm.hosts[lost:])
    swarm.restart(swarm.hosts[:lost])
    all_ask_for_their_owners(swarm, swarm.hosts[:lost])
    swarm.restart(swarm.hosts[:lost], moved=True)
    assert swarm.advance(4, swarm.hosts) < 10


@pytest.mark.parametrize(
    ("peers", "lost", "hidden"), [(4, 1, ()), (7, 2, ()), (12, 3, ()), (8, 1, range(1, 8))]
)
def test_a_swarm_that_can_spare_the_votes_of_lost_disks_takes_them_back_unaided(peers, lost, hidden):
    swarm = WatchedSwarm(peers, hidden=hidden)
    swarm.advance(4, swarm.hosts)
    swarm.restart(swarm.hosts[:lost], wipe=True)
    assert swarm.advance(4, swarm.hosts) < 10
    assert all(len(swarm.noted("resumed", host)) == 2 for host in swarm.hosts[:lost])


def test_a_newcomer_with_an_earlier_key_needs_no_entry_but_its_application():
    swarm = WatchedSwarm(1)
    swarm.restart([newcomer := swarm.join(Profile(delay_seconds=0.3))], wipe=True)
    assert swarm.run_until(lambda: newcomer.peer.ctx.me == 1, 60)
    assert not newcomer.peer.follower.recovery.barred
    swarm.advance(20, swarm.hosts)
    assert swarm.view.voters == {0, 1}


def test_a_lost_disk_takes_no_slow_step_for_a_pause():
    swarm = WatchedSwarm(4)
    for host in swarm.hosts:
        host.profile.gradient_seconds = 40
    swarm.advance(4, swarm.hosts, 1000)
    swarm.restart([lost := swarm.hosts[0]], wipe=True)
    assert swarm.run_until(lambda: lost.peer.follower.recovery.done, 600)
    assert not swarm.noted("paused", lost)


def test_a_lost_disk_that_has_helped_without_voting_is_still_lost_after_a_restart():
    swarm = WatchedSwarm(4)
    swarm.advance(4, swarm.hosts)
    swarm.restart([lost := swarm.hosts[0]], wipe=True)
    with patch.object(Attendance, "_own", return_value=[]), patch.object(Leader, "review"):
        assert swarm.run_until(lambda: stored_record(lost).round > 0, 30)
        swarm.crash(swarm.hosts[3])
    swarm.restart([lost])
    swarm.wait(1)
    all_ask_for_their_owners(swarm, [lost])


def test_lost_disks_ask_for_their_owners_if_a_liar_answers_them_and_does_not_vote(monkeypatch):
    swarm, vote = WatchedSwarm(7), Agreement.vote
    swarm.advance(4, swarm.hosts)
    liar = swarm.hosts[6].identity
    monkeypatch.setattr(Agreement, "vote", lambda self: self._identity is liar or vote(self))
    swarm.restart(swarm.hosts[:2], wipe=True)
    all_ask_for_their_owners(swarm, swarm.hosts[:2])
    swarm.restart(swarm.hosts[:2], moved=True)
    swarm.advance(4, swarm.hosts[:6])


def test_a_commit_that_only_lost_disks_saw_is_made_again():
    swarm = WatchedSwarm(4)
    swarm.advance(2)
    height = swarm.view.height
    assert swarm.run_until(lambda: swarm.view.height > height, 10)
    (leader,) = (host for host in swarm.hosts if host.peer.ctx.view.height > height)
    others = [host for host in swarm.hosts if host is not leader]
    swarm.restart(others[1:])
    swarm.restart([leader, others[0]], wipe=True)
    assert max(host.store.height() for host in swarm.hosts) == height - 1
    all_ask_for_their_owners(swarm, [leader, others[0]])
    swarm.restart([leader, others[0]], moved=True)
    swarm.advance(3, swarm.hosts)


def test_a_witness_that_spoke_of_a_block_and_lost_it_in_a_crash_is_heard_again():
    swarm = WatchedSwarm(2)
    swarm.advance(2, swarm.hosts)
    first, second = swarm.hosts
    swarm.crash(second)
    swarm.wait(1)
    swarm.restart([first])
    swarm.feed(first, fx.Received(1, Status("tell", first.peer.ctx.view.height + 5)))
    swarm.start(second)
    swarm.advance(3, swarm.hosts)


def test_a_sole_founder_that_lost_its_disk_does_not_begin_a_second_ledger():
    swarm = WatchedSwarm(1)
    founder = swarm.hosts[0]
    for _ in range(4):
        swarm.join(Profile())
    swarm.advance(15, swarm.hosts)
    swarm.partition([0], [1, 2, 3, 4])
    swarm.restart([founder], wipe=True)
    swarm.wait(5)
    assert founder.store.height() == 0 and "ledger was lost" in swarm.noted("paused", founder)[-1]["reason"]
    swarm.heal()
    swarm.advance(10, swarm.hosts)


def test_peers_behind_nat_recover_through_one_dialable_peer():
    swarm = WatchedSwarm(8, hidden=range(2, 8))
    swarm.advance(3)
    swarm.crash(swarm.hosts[1])
    swarm.restart(live := [swarm.hosts[0], *swarm.hosts[2:]])
    swarm.advance(3, live)


@pytest.mark.parametrize("mesh_peers", [100, 4])
def test_everybody_moves_while_the_swarm_is_down(mesh_peers):
    swarm = WatchedSwarm(12, rules={"mesh_peers": mesh_peers})
    swarm.advance(3)
    for host in swarm.hosts:
        host.port += 1
    swarm.restart(swarm.hosts)
    swarm.advance(6, swarm.hosts)
    assert [member.address for member in swarm.view.membership.members] == [h.address for h in swarm.hosts]


def test_newcomers_do_not_go_on_from_a_block_that_its_only_voter_has_not_saved():
    """The founder would come back as the whole quorum of its ledger, and resume behind them."""
    swarm = WatchedSwarm(1, rules={"min_peers": 5})
    founder = swarm.hosts[0]
    newcomers = [swarm.join(Profile()) for _ in range(4)]

    def fill_disk(host, effect):
        job = getattr(effect, "job", None)
        if host is founder and isinstance(job, SaveCommits) and len(job.view.voters) == 5:
            founder.store.full = founder.life == 1

    swarm.observers.append(fill_disk)
    assert swarm.run_until(lambda: founder.store.full, 10)
    swarm.wait(10)
    swarm.partition([0], range(1, 5))
    swarm.restart([founder])
    founder.store.full = False
    swarm.wait(1)
    swarm.heal()
    swarm.advance(5, [founder, *newcomers])
