"""Faults that were reported against similar systems, then each promise, then the corners of recovery.

All times are simulated. A `Checker` watches every test, and raises if any promise is broken.
"""

import gc
from collections import Counter

import numpy as np
import pytest

from swarmgrad.lab.attacks import parts_for
from swarmgrad.lab.fakes import MemoryStore
from swarmgrad.lab.promises import Checker
from swarmgrad.lab.schedules import Schedule
from swarmgrad.lab.simulator import Profile, Rules, Simulation
from swarmgrad.protocol import bitmap
from swarmgrad.protocol import effects as fx
from swarmgrad.protocol.blocks import Phase, Signed
from swarmgrad.protocol.fetch import Server
from swarmgrad.protocol.jobs import Tidy
from swarmgrad.protocol.messages import Bounce, Give, Status, Want, read_sent
from swarmgrad.protocol.statements import Certified, Vote


class Swarm(Simulation):
    def __init__(self, peers, *, hostile=(), attack="", hidden=(), delay=0.005, seed=0, rules=(), **options):
        profiles = [Profile(delay_seconds=delay, dialable=number not in hidden) for number in range(peers)]
        for number in hostile:
            profiles[number].parts = parts_for(attack, first_step=1, settings={}, allies=hostile)
        super().__init__(profiles, seed, steps=10_000, rules=Rules(**dict(rules)), **options)
        self.checker = Checker(self, frozenset(hostile))

    @property
    def step(self):
        return self.checker.view.state.step

    def advance(self, steps, hosts=(), seconds=120):
        """Until the swarm, and each of `hosts`, is that many steps further. Returns the time taken."""
        start, goal = self.now, self.step + steps
        reached = lambda: self.step >= goal and all(self.step_of(host) >= goal for host in hosts)  # noqa: E731
        assert self.run_until(reached, seconds), f"stuck at step {self.step}"
        return self.now - start

    def wait(self, seconds):
        self.run_until(lambda: False, seconds)

    def noted(self, event, host=None):
        return [n.fields for _, who, n in self.notes if n.event == event and (not host or who == host.number)]

    def contributed(self, host):
        work = [block.work for block in self.checker.blocks[-3:] if block.work]
        return (
            any(bitmap.contains(w.slices[0].contributors, max(host.peer.ctx.me, 0)) for w in work)
            and host.peer.ctx.seated
        )

    def sent(self, kind):
        """A growing list of the sender and the effect, for each message of a kind."""
        found = []

        def observe(host, effect):
            if isinstance(effect, fx.Send):
                message = read_sent(effect.message) if isinstance(effect.message, Signed) else effect.message
                if isinstance(message, kind):
                    found.append((host, effect, message))

        self.observers.append(observe)
        return found

    def restart(self, hosts, *, wipe=False):
        self.checker.count_saved()
        for host in hosts:
            self.crash(host)
        for host in hosts:
            host.store = MemoryStore(created=True) if wipe else host.store
            self.start(host)


@pytest.fixture
def small_chunks(monkeypatch):
    """A checkpoint of many pieces."""
    monkeypatch.setattr("swarmgrad.protocol.stripes.CHUNK_BYTES", 64)


def test_peers_started_in_two_groups_form_one():
    swarm = Swarm(8)
    swarm.partition(range(4), range(4, 8))
    swarm.wait(30)
    assert swarm.step == 0
    swarm.heal()
    swarm.advance(3, swarm.hosts)


@pytest.mark.usefixtures("small_chunks")
@pytest.mark.parametrize(
    ("seconds_per_piece", "archive"),
    [(0.15, False), (0.3, False), (0.7, True), (0.7, False)],
)
def test_a_newcomer_whose_download_spans_many_steps_catches_up(seconds_per_piece, archive):
    """Without an archive, simulated peers keep only the least history."""
    swarm = Swarm(4, rules={"checkpoint_steps": 8}, archive=archive)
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
def test_a_download_that_outlasts_many_checkpoints_wastes_no_piece_and_no_disk():
    swarm = Swarm(4, rules={"checkpoint_steps": 8})
    swarm.advance(42)
    newcomer, feed, saved = swarm.join(Profile()), swarm.feed, []

    def slow_pieces(host, event):
        if isinstance(event, fx.Done) and getattr(event.request.job, "kind", "") == "checkpoint":
            saved.append(event.request.job.number)
            return swarm.at(5, lambda: feed(host, event))
        return feed(host, event)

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
    swarm = Swarm(4, rules={"checkpoint_steps": 16})
    swarm.advance(34, swarm.hosts)
    for host in swarm.hosts:
        swarm.crash(host)
        del host.store._blobs["checkpoint", 32]
    swarm.restart(swarm.hosts)
    swarm.advance(3, swarm.hosts)
    assert not swarm.noted("downloading") and not swarm.noted("diverged")


@pytest.mark.usefixtures("small_chunks")
def test_no_step_waits_for_a_checkpoint_to_be_written():
    swarm = Swarm(4, rules={"checkpoint_steps": 16})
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
    swarm = Swarm(8, rules={"checkpoint_steps": 8})
    swarm.advance(42)
    gifts, newcomers = swarm.sent(Give), [swarm.join(Profile()) for _ in range(4)]
    assert swarm.run_until(lambda: all(swarm.step_of(host) >= 40 for host in newcomers), 60)
    sources = Counter(host.number for host, effect, _ in gifts if effect.urgency == "background")
    assert len(sources) >= 8 and max(sources.values()) < sources.total() / 4


@pytest.mark.parametrize(("delay", "round_trips"), [(0.0005, 150), (0.15, 8)])
def test_one_default_suits_fast_and_slow_links(delay, round_trips):
    swarm = Swarm(10, delay=delay)
    swarm.advance(3)
    normal = swarm.advance(10) / 10
    assert normal < round_trips * 2 * delay
    for block in swarm.checker.blocks[3:]:
        assert all(bitmap.count(s.contributors) == 10 for s in block.work.slices)
    # A leader that hangs gives no sign, so only a timeout can replace it.
    swarm.pause(swarm.hosts[swarm.checker.view.leader(0)])
    assert swarm.advance(2) < 2 * normal + max(4 * normal, 0.5)


@pytest.mark.parametrize("step", [0, 1, 4, 45])
def test_a_joiner_has_the_whole_optimizer_state(step):
    swarm = Swarm(3, rules={"checkpoint_steps": 4})
    swarm.advance(step)
    newcomer, founder = swarm.join(Profile()), swarm.hosts[0]
    swarm.advance(8, [newcomer])
    assert swarm.run_until(lambda: swarm.step_of(newcomer) == swarm.step_of(founder), 10)
    arrays = list(zip(newcomer.engine.model.arrays, founder.engine.model.arrays, strict=True))
    assert len(arrays) > 1 and all(mine.any() and np.array_equal(mine, theirs) for mine, theirs in arrays)


def test_the_first_peer_to_restart_finds_the_model_on_its_own_disk():
    swarm = Swarm(5, rules={"checkpoint_steps": 4})
    swarm.advance(10, swarm.hosts)
    for host in swarm.hosts:
        swarm.crash(host, power=True)
    swarm.start(swarm.hosts[3])
    swarm.wait(5)
    assert swarm.step_of(swarm.hosts[3]) == 10
    for number in (0, 1, 2, 4):
        swarm.start(swarm.hosts[number])
    swarm.advance(3, swarm.hosts)


@pytest.mark.usefixtures("small_chunks")
@pytest.mark.parametrize("power", [False, True])
def test_recovery_outlives_its_sources(power):
    swarm = Swarm(10, rules={"checkpoint_steps": 8})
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


@pytest.mark.parametrize("power", [False, True])
def test_nobody_waits_for_the_dead_step_after_step(power):
    swarm = Swarm(16)
    swarm.advance(3)
    normal = swarm.advance(8)
    swarm.crash(swarm.hosts[5], power=power)
    swarm.advance(5)
    assert swarm.advance(8) < 1.25 * normal


def test_a_peer_without_contacts_says_why_and_keeps_trying():
    swarm = Swarm(4)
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
    swarm = Swarm(4, delay=delay, rules={"checkpoint_steps": 4, "layout_blocks": 8})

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

    sizes = []
    for goal in range(40, 241, 40):
        swarm.restart([swarm.hosts[1 + goal % 3]], wipe=goal % 80 == 0)
        assert swarm.run_until(lambda goal=goal: swarm.step_of(swarm.hosts[0]) >= goal, 600)
        sizes.append(reachable_objects())
    assert max(sizes[3:]) < max(sizes[:3]) + 120


def test_promise_1_a_corrupted_model_is_found_and_replaced():
    for peers in (2, 3, 7):
        swarm = Swarm(peers, rules={"checkpoint_steps": 4})
        swarm.advance(6, swarm.hosts)
        victim = swarm.hosts[1]
        swarm.checker.corrupted.add(1)
        victim.engine.model.arrays[1][0] += 1
        swarm.advance(8, swarm.hosts)
        assert swarm.noted("diverged", victim) or swarm.noted("rebuilding", victim)
        assert len({fields["state_hash"] for fields in swarm.noted("applied") if fields["step"] == 14}) == 1


@pytest.mark.parametrize("instant", range(12))
def test_promise_2_all_lose_power_at_any_instant(instant):
    swarm = Swarm(5, seed=instant)
    swarm.advance(2)
    swarm.wait(instant * swarm.advance(1) / 12)
    swarm.restart(swarm.hosts)
    saved = swarm.checker.saved_step
    swarm.advance(2, swarm.hosts)
    assert saved >= 2 and all(swarm.noted("resumed", host)[-1]["step"] >= saved for host in swarm.hosts)


def test_promise_3_no_step_leaves_the_published_radius():
    swarm = Swarm(14, hostile=[3, 4], attack="constant")
    swarm.advance(5, swarm.hosts[:1])
    for block in [block for block in swarm.checker.blocks if block.work]:
        slices = [swarm.hosts[0].store.read(name).data for name in block.work.digests]
        whole = swarm.checker.view.codec(len(slices)).aggregate(slices, block.work.radius)
        assert 0 < np.linalg.norm(whole) <= 1.001 * block.work.radius / 2 * len(slices) ** 0.5


def test_promise_4_restarts_and_accusations_ban_only_the_accuser():
    swarm = Swarm(7, hostile=[6], attack="cry-wolf")
    for number in range(6):
        swarm.wait(0.07 * (number + 1))
        swarm.restart([swarm.hosts[number]])
    swarm.advance(10)
    assert swarm.checker.view.state.banned == {6}


@pytest.mark.parametrize("mesh_peers", [100, 4])
def test_promise_5_without_two_thirds_the_swarm_pauses_and_then_resumes(mesh_peers):
    swarm = Swarm(12, rules={"mesh_peers": mesh_peers})
    swarm.advance(3)
    for host in swarm.hosts[:4]:
        swarm.crash(host)
    swarm.wait(1)
    height = swarm.checker.view.height
    swarm.wait(300)
    assert swarm.checker.view.height == height and "are needed" in swarm.noted("paused")[-1]["reason"]
    swarm.start(swarm.hosts[0])
    assert swarm.advance(3) < 15


@pytest.mark.parametrize("old", [False, True])
def test_a_lost_disk_sits_out_two_blocks_where_others_can_go_on(old):
    swarm = Swarm(7)
    swarm.advance(1)
    victim, copy = swarm.hosts[2], swarm.hosts[2].store.copy()
    swarm.advance(5, swarm.hosts)
    swarm.crash(victim)
    victim.store = copy if old else MemoryStore(created=True)
    height, votes = swarm.checker.view.height, swarm.sent(Vote)
    swarm.start(victim)
    swarm.advance(8)
    voted = [vote.height for host, _, vote in votes if host is victim and vote.phase is not Phase.WISH]
    assert min(voted) >= height + 2


@pytest.mark.parametrize(("peers", "lost"), [(2, 1), (3, 1), (4, 2), (7, 3), (7, 6), (12, 7)])
def test_a_swarm_that_needs_the_votes_of_lost_disks_goes_on(peers, lost):
    swarm = Swarm(peers)
    swarm.advance(4, swarm.hosts)
    swarm.restart(swarm.hosts[:lost], wipe=True)
    assert swarm.advance(4, swarm.hosts) < 10


def test_a_commit_that_only_lost_disks_saw_is_made_again():
    swarm = Swarm(4)
    swarm.advance(2)
    leader, certificates = swarm.hosts[swarm.checker.view.leader(0)], swarm.sent(Certified)
    height = swarm.checker.view.height
    assert swarm.run_until(lambda: swarm.checker.view.height > height, 10)
    assert certificates[-1][0] is leader and certificates[-1][2].phase is Phase.COMMIT
    others = [host for host in swarm.hosts if host is not leader]
    swarm.restart(others[1:])
    swarm.restart([leader, others[0]], wipe=True)
    assert max(host.store.height() for host in swarm.hosts) == height - 1
    swarm.advance(3, swarm.hosts)


def test_a_witness_that_spoke_of_a_block_and_lost_it_in_a_crash_is_heard_again():
    swarm = Swarm(2)
    swarm.advance(2, swarm.hosts)
    first, second = swarm.hosts
    swarm.crash(second)
    swarm.wait(1)
    swarm.restart([first])
    swarm.feed(first, fx.Received(1, Status("tell", first.peer.ctx.view.height + 5)))
    swarm.start(second)
    swarm.advance(3, swarm.hosts)


def test_a_sole_founder_that_lost_its_disk_does_not_begin_a_second_ledger():
    swarm = Swarm(1)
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
    swarm = Swarm(8, hidden=range(2, 8))
    swarm.advance(3)
    swarm.crash(swarm.hosts[1])
    swarm.restart(live := [swarm.hosts[0], *swarm.hosts[2:]])
    swarm.advance(3, live)


@pytest.mark.parametrize("mesh_peers", [100, 4])
def test_everybody_moves_while_the_swarm_is_down(mesh_peers):
    swarm = Swarm(12, rules={"mesh_peers": mesh_peers})
    swarm.advance(3)
    for host in swarm.hosts:
        host.port += 1
    swarm.restart(swarm.hosts)
    swarm.advance(6, swarm.hosts)
    assert [member.address for member in swarm.checker.view.state.members] == [h.address for h in swarm.hosts]


def test_a_full_disk_costs_only_its_owner():
    swarm = Swarm(4)
    swarm.advance(2)
    swarm.hosts[0].store.full = True
    swarm.advance(6, swarm.hosts[1:])
    assert swarm.step_of(swarm.hosts[0]) <= 2
    swarm.hosts[0].store.full = False
    swarm.advance(15, swarm.hosts)
    assert swarm.contributed(swarm.hosts[0])


def test_an_evicted_peer_is_readmitted():
    swarm = Swarm(5, rules={"absence_blocks": 16})
    swarm.crash(absent := swarm.hosts[4])
    swarm.advance(22)
    assert 4 not in swarm.checker.view.grid.voters
    swarm.start(absent)
    swarm.advance(12, [absent])
    assert swarm.contributed(absent)


def test_all_members_can_leave():
    swarm = Swarm(6, hidden=[4, 5])
    swarm.advance(2)
    for host in swarm.hosts:
        swarm.feed(host, fx.Leave())
    assert swarm.run_until(lambda: len(swarm.noted("departed")) == 6, 60)


def test_one_neighbour_cannot_depose_a_leader():
    swarm = Swarm(8)
    swarm.advance(2, swarm.hosts)
    leader = swarm.checker.view.leader(0)
    for host in swarm.hosts:
        swarm.feed(host, fx.Received((leader + 1) % 8, Bounce(leader)))
    swarm.advance(1, swarm.hosts)
    assert not swarm.noted("round")


def test_a_column_that_claims_its_slice_and_does_not_vote_is_redrawn():
    column = Swarm(16).checker.view.grid.column_voters[0]
    swarm = Swarm(16, hostile=column[: (len(column) + 1) // 2], attack="false-reports")
    swarm.advance(3)
    assert swarm.checker.blocks[0].redraw


@pytest.mark.parametrize("seed", [11, 17, 26])
def test_a_hung_leader_that_is_drawn_again_costs_no_second_timeout(seed):
    swarm = Swarm(10, delay=0.0005, seed=seed)
    swarm.advance(3)
    normal = swarm.advance(10) / 10
    swarm.pause(swarm.hosts[swarm.checker.view.leader(0)])
    assert swarm.advance(2) < 2 * normal + max(4 * normal, 0.5)
