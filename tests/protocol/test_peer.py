"""Whole peers on the simulated network: ticks, leaders, seats, joining, leaving and catching up."""

import pytest

from swarmgrad.crypto.hashing import digest
from swarmgrad.crypto.keys import Identity, Verifier
from swarmgrad.lab.simulator import Profile
from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.protocol import effects as fx
from swarmgrad.protocol import wire
from swarmgrad.protocol.consensus.stopwatch import Stopwatch
from swarmgrad.protocol.leaving import LEAVE_SECONDS
from swarmgrad.protocol.lifecycle import Turn
from swarmgrad.protocol.rules.clock import HEARD_TICKS, MIN_TICK_SECONDS
from swarmgrad.protocol.types.amendments import Change
from swarmgrad.protocol.types.commits import Certified, Phase, decode_commit
from swarmgrad.protocol.types.entries import Announcement
from swarmgrad.protocol.types.records import Signed, encode
from swarmgrad.protocol.types.run import Workload

IDLE = {"min_peers": 100}
"""Such a run waits for more members, so its ledger only ticks."""


def founded(peers, *, seed=0, steps=10**6, hidden=(), gradient=0.5, **rules):
    rules["workload"] = Workload(step_batches=peers, job_batches=2 * peers)
    return WatchedSwarm(
        peers, seed=seed, steps=steps, hidden=hidden, delay=0.02, gradient=gradient, rules=rules
    )


def join(swarm, **traits):
    return swarm.join(Profile(swarm.hosts[0].profile.gradient_seconds, delay_seconds=0.02, **traits))


def blocks(swarm, after=0):
    return swarm.checker.blocks[after:]


def number_of(host):
    return host.peer.ctx.me


@pytest.mark.parametrize("peers", [1, 2, 3, 4, 7, 20])
def test_a_calm_step_takes_two_blocks_and_no_second_round(peers):
    swarm = founded(peers)
    swarm.advance(3)
    before = swarm.view.last_height
    swarm.advance(6, swarm.hosts)
    later = blocks(swarm, before)
    assert {block.round for block in later} == {0}
    assert len(later) <= 2 * 6 + 1 + sum(block.seconds > 0 for block in later)


def test_members_that_are_ready_together_enter_the_ledger_together():
    swarm = founded(20)
    swarm.expect(lambda: swarm.view.state.workers.ready)
    assert len(swarm.view.state.workers.ready) == 20


def test_it_all_works_with_real_signatures(monkeypatch):
    monkeypatch.setattr("swarmgrad.lab.simulator.world.FakeIdentity", Identity)
    monkeypatch.setattr("swarmgrad.lab.simulator.simulation.FakeIdentity", Identity)
    monkeypatch.setattr("swarmgrad.lab.simulator.simulation.FakeVerifier", Verifier)
    swarm = founded(4, hidden=[3])
    join(swarm)
    swarm.expect(lambda: len(swarm.view.voters) == 5)
    swarm.advance(2, swarm.hosts)


def test_every_message_survives_the_wire():
    swarm, kinds = founded(7, hidden=range(3, 7)), set()

    def check(_, effect):
        if isinstance(effect, fx.Send):
            assert wire.decode_message(encode(effect.message)) == effect.message
            is_signed = isinstance(effect.message, Signed)
            kinds.add(type(wire.read_sent(effect.message) if is_signed else effect.message).__name__)

    swarm.observers.append(check)
    swarm.advance(3, [join(swarm)])
    swarm.wait(30)
    assert kinds >= {"Proposal", "Vote", "Submission", "Certified", "Routed", "Parcel", "Submit", "Commits"}


def test_an_idle_ledger_makes_one_block_for_each_tick_and_keeps_time():
    swarm = founded(7, **IDLE)
    swarm.hosts[6].profile.disk_seconds = 0.3  # Its votes come after each certificate has closed.
    swarm.wait(15)
    before, clock = swarm.view.last_height, swarm.view.state.clock
    swarm.wait(300)
    assert {(block.seconds, block.round) for block in blocks(swarm, before)} == {(MIN_TICK_SECONDS, 0)}
    assert 280 <= swarm.view.state.clock - clock <= 300
    assert swarm.view.voters == set(range(7)), "those whom certificates leave out must be heard too"


def test_no_leader_can_hasten_the_clock(monkeypatch):
    swarm, seconds = founded(7, **IDLE), Stopwatch.seconds
    liar = swarm.hosts[3].peer._carryover.stopwatch
    monkeypatch.setattr(Stopwatch, "seconds", lambda own, round: 3600 if own is liar else seconds(own, round))
    swarm.wait(300)
    assert 200 <= swarm.view.state.clock <= 300
    assert any(block.round for block in blocks(swarm))


@pytest.mark.parametrize("power", [False, True])
def test_dead_voters_lose_their_seats_and_get_them_back(power):
    swarm = founded(10)
    swarm.advance(3)
    for host in swarm.hosts[7:]:
        swarm.crash(host, power=power)
    swarm.advance(5)
    swarm.expect(lambda: swarm.view.voters == set(range(7)), (HEARD_TICKS + 3) * MIN_TICK_SECONDS)
    for host in swarm.hosts[7:]:
        swarm.start(host)
    swarm.expect(lambda: swarm.view.voters == set(range(10)), 40)
    swarm.advance(3, swarm.hosts)


def test_members_behind_routers_lead_vote_and_train_through_two_relays():
    swarm = founded(10, hidden=range(2, 10))
    swarm.advance(12, swarm.hosts)
    assert swarm.view.voters == swarm.view.state.workers.credit.keys() == set(range(10))
    assert {block.round for block in blocks(swarm, 4)} == {0}


def test_a_leader_without_the_slices_asks_a_signer_for_the_step():
    swarm = founded(7)
    swarm.advance(2)
    for host in swarm.hosts[5:]:
        host.peer.trainer.petitions = list
    before = swarm.view.last_height
    swarm.advance(14)
    assert {block.round for block in blocks(swarm, before)} == {0}


def test_a_minority_pauses_names_the_missing_and_catches_up():
    swarm = founded(7)
    swarm.advance(3)
    swarm.partition([0, 1], range(2, 7))
    swarm.wait(1)
    height = swarm.hosts[0].peer.ctx.view.height
    swarm.wait(40)
    assert swarm.hosts[0].peer.ctx.view.height == height < swarm.view.height
    assert swarm.noted("paused", swarm.hosts[0])[-1]["missing"] == [2, 3, 4, 5, 6]
    swarm.heal()
    swarm.advance(3, swarm.hosts)
    assert swarm.noted("unpaused", swarm.hosts[0])


def test_an_even_split_commits_nothing_and_goes_on_once_it_heals():
    swarm = founded(8)
    swarm.advance(3)
    swarm.partition(range(4), range(4, 8))
    swarm.wait(1)
    height = swarm.view.height
    swarm.wait(200)
    assert swarm.view.height == height
    swarm.heal()
    swarm.advance(2, swarm.hosts, 30)


@pytest.mark.parametrize("unproven", [False, True])
@pytest.mark.parametrize("moment", range(6))
def test_all_restart_at_once_and_lose_no_step(moment, unproven):
    swarm = founded(4, seed=moment, checkpoint_steps=4)
    swarm.advance(5)
    swarm.wait(0.23 * moment)
    step = min(map(swarm.step_of, swarm.hosts))
    swarm.restart(swarm.hosts, unproven=unproven)
    swarm.advance(3, swarm.hosts)
    assert min(fields["step"] for fields in swarm.noted("resumed")[4:]) >= step


@pytest.mark.parametrize("fault", ["none", "restart", "reboot"])
def test_a_block_that_only_its_dead_leader_saw_committed_is_committed_again(fault):
    swarm, decided = founded(4), []
    swarm.advance(2)

    def cut_off(host, effect):
        message = effect.message if isinstance(effect, fx.Send) else None
        if not decided and isinstance(message, Certified) and message.phase is Phase.PRECOMMIT:
            decided.append((host, message))
            swarm.partition([host.number], set(range(4)) - {host.number})

    swarm.observers.append(cut_off)
    swarm.expect(lambda: decided)
    swarm.wait(0.2)
    ((leader, commit),) = decided
    others = [host for host in swarm.hosts if host is not leader]
    assert {host.peer.ctx.view.height for host in others} == {commit.height} == {swarm.view.last_height}
    swarm.crash(leader)
    if fault != "none":
        swarm.restart(others, unproven=fault == "reboot")
    swarm.advance(2, others)
    assert {digest(decode_commit(h.store.records(commit.height, 1)[0]).block) for h in others} == {
        commit.subject
    }


def test_a_lost_disk_votes_only_after_a_block_has_its_new_announcement():
    swarm = founded(4, checkpoint_steps=4)
    swarm.advance(9)
    loser, heights = swarm.hosts[2], []

    def note_votes(host, effect):
        if host is loser and isinstance(effect, fx.Send) and isinstance(effect.message, Signed):
            statement = wire.read_sent(effect.message)
            heights.extend([statement.height] * (type(statement).__name__ == "Vote"))

    swarm.restart([loser], wipe=True)
    swarm.observers.append(note_votes)
    swarm.advance(8, swarm.hosts)
    nonce = loser.peer.ctx.nonce
    entered = min(
        block.height
        for block in blocks(swarm)
        for entry in block.entries
        if isinstance(entry, Announcement) and entry.profile.nonce == nonce
    )
    assert heights and min(heights) > entered


def test_a_lost_disk_that_every_block_needs_waits_for_its_owner():
    swarm = founded(3)
    swarm.advance(3)
    swarm.restart(swarm.hosts[2:], wipe=True)
    swarm.wait(2)
    height = swarm.view.height
    swarm.wait(100)
    assert swarm.view.height == height
    assert "--moved" in swarm.noted("paused", swarm.hosts[2])[-1]["reason"]
    swarm.restart(swarm.hosts[2:], moved=True)
    swarm.advance(2, swarm.hosts)


def test_the_others_vouch_for_a_lost_disk_whose_line_names_their_last_block():
    swarm = founded(3)
    swarm.advance(3)
    swarm.crash(loser := swarm.hosts[2])
    swarm.wait(5)
    loser.anchor = swarm.view.last_height, swarm.view.tip
    swarm.restart([loser], wipe=True)
    swarm.advance(2, swarm.hosts)


@pytest.mark.parametrize("dialable", [True, False])
def test_a_lone_founder_is_joined_by_nine(dialable):
    swarm = founded(1, checkpoint_steps=8)
    swarm.feed(swarm.hosts[0], fx.Issued(9))
    swarm.wait(15)
    for _ in range(9):
        join(swarm, dialable=dialable)
    swarm.expect(lambda: len(swarm.view.voters) == 10)
    swarm.advance(5, swarm.hosts)
    assert swarm.view.state.admission.unused == 0 and swarm.view.hostile == 1


def test_a_newcomer_asks_for_a_seat_only_once_it_has_the_model():
    swarm = founded(4, checkpoint_steps=1000)
    swarm.advance(10)
    first = [swarm.hosts[1].store.read(root) for root in next(b for b in blocks(swarm) if b.work).work.roots]
    for host in swarm.hosts:
        host.store.delete_packs("aggregate", 2)
    newcomer = join(swarm)
    swarm.wait(40)
    assert newcomer.peer.ctx.view.height >= swarm.view.height - 1 and not swarm.noted("joined")
    swarm.hosts[1].store.write_pack("aggregate", 1, first)
    swarm.expect(lambda: swarm.noted("joined"))
    assert swarm.step_of(newcomer) >= swarm.view.step - 2
    swarm.expect(lambda: swarm.view.state.workers.credit.get(4))


def test_a_withdrawn_invitation_is_refused():
    swarm = founded(4)
    swarm.feed(swarm.hosts[0], fx.Issued(2, void_below=2))
    swarm.advance(3)
    refused, admitted = join(swarm), join(swarm)
    swarm.expect(lambda: refused.stop and len(swarm.view.voters) == 5)
    assert (refused.stop.turn, refused.stop.reason) == (Turn.REFUSED, "this invitation has been withdrawn")
    assert number_of(admitted) == 4


@pytest.mark.parametrize("for_good", [False, True])
def test_leavers_vote_until_their_seats_are_gone_so_the_rest_go_on(for_good):
    swarm = founded(6)
    swarm.advance(3)
    leavers = swarm.hosts[2:]
    for host in leavers:
        swarm.feed(host, fx.Leave(for_good))
    swarm.expect(lambda: all(host.stop for host in leavers), LEAVE_SECONDS)
    assert {host.stop.turn for host in leavers} == {Turn.DONE}
    assert swarm.view.voters == swarm.view.state.last_voters == {0, 1}
    assert swarm.view.state.roll.former == (set(range(2, 6)) if for_good else set())
    swarm.advance(3, swarm.hosts[:2])


def test_leavers_wait_for_the_ticks_of_an_idle_run():
    swarm = founded(6, **IDLE)
    swarm.wait(25)
    for host in swarm.hosts[2:]:
        swarm.feed(host, fx.Leave())
    swarm.expect(lambda: all(host.stop for host in swarm.hosts[2:]), 4 * MIN_TICK_SECONDS)
    assert swarm.view.voters == swarm.view.state.last_voters == {0, 1}


def test_one_of_a_pair_leaves_at_once_and_the_run_pauses_until_it_returns():
    swarm = founded(2)
    swarm.advance(3)
    stayer, leaver = swarm.hosts
    swarm.feed(leaver, fx.Leave())
    swarm.expect(lambda: leaver.stop, 2 * MIN_TICK_SECONDS)
    swarm.wait(40)
    assert swarm.step_of(stayer) == swarm.view.step
    assert swarm.noted("paused", stayer)[-1]["missing"] == [1]
    swarm.start(leaver)
    swarm.advance(3, swarm.hosts)


def test_a_run_ends_with_its_last_hash_published_and_then_makes_no_block():
    swarm = founded(4, steps=5)
    swarm.hosts[3].profile.stays = False
    swarm.restart(swarm.hosts[3:])
    swarm.expect(lambda: len(swarm.noted("finished")) == 4 and swarm.hosts[3].stop)
    height = swarm.view.height
    swarm.wait(100)
    assert swarm.view.height == height and not swarm.noted("paused")
    assert swarm.view.state.training.published == (5, bytes.fromhex(swarm.noted("applied")[-1]["state_hash"]))


def test_a_quorums_consent_pauses_the_run_and_its_wish_resumes_it():
    swarm = founded(4)
    for host in swarm.hosts:
        host.profile.consents = False
    swarm.advance(2)
    swarm.propose(Change(steps=40), then="pause")
    for host in swarm.hosts[:2]:
        swarm.wish(host, agrees=swarm.view.state.amendments.pending.name)
    swarm.advance(5)
    assert not swarm.view.paused
    for host in swarm.hosts[2:3]:
        swarm.wish(host, agrees=swarm.view.state.amendments.pending.name)
    swarm.expect(lambda: swarm.view.paused)
    step = swarm.view.step
    swarm.restart(swarm.hosts[1:2])
    swarm.wait(100)
    assert swarm.view.step == step and {host.peer.ctx.view.run.steps for host in swarm.hosts} == {40}
    for host in swarm.hosts[1:]:
        swarm.wish(host, lifts=swarm.view.state.amendments.paused_at)
    swarm.expect(lambda: len(swarm.noted("finished")) == 4)
    assert swarm.view.step == 40
