"""Peers go on from a signed state once the blocks before it are pruned, and never from a false one."""

from dataclasses import replace
from itertools import islice, pairwise, product

import pytest
from msgspec import structs

from swarmgrad.crypto.hashing import Blob, digest
from swarmgrad.errors import Invalid
from swarmgrad.lab.simulator import Profile, Rules, Simulation
from swarmgrad.lab.simulator.fakes import FakeVerifier, MemoryStore
from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.node.compute import bases, horizon, upkeep
from swarmgrad.node.compute.history import commits, is_of_another_run
from swarmgrad.node.setup.invitations import _trust
from swarmgrad.protocol import core_jobs, wire
from swarmgrad.protocol import effects as fx
from swarmgrad.protocol.petitions import UNSIGNED
from swarmgrad.protocol.rules import ledger
from swarmgrad.protocol.rules.proofs import TRUST_DAYS
from swarmgrad.protocol.sync import snapshots
from swarmgrad.protocol.sync.rivals import VOTED_ELSEWHERE
from swarmgrad.protocol.types import bitmap
from swarmgrad.protocol.types.blocks import decode_block
from swarmgrad.protocol.types.canonical import canonical
from swarmgrad.protocol.types.commits import Certificate, Phase, Vote
from swarmgrad.protocol.types.entries import Publication
from swarmgrad.protocol.types.net_messages import Give, Want
from swarmgrad.protocol.types.records import encode
from swarmgrad.protocol.types.sync_messages import (
    MAX_PIECE_BYTES,
    MAX_STATE_PIECES,
    Base,
    Commits,
    Pruned,
    Rival,
    Status,
    WantBase,
)

RULES = {"checkpoint_steps": 4}


@pytest.fixture(autouse=True)
def _short_memories(monkeypatch):
    monkeypatch.setattr(upkeep, "HISTORY_STEPS", 8)
    monkeypatch.setattr(horizon, "RECENT_BLOCKS", 8)


def outrun(swarm, height=1):
    """Train until every running peer has pruned this block and the next few."""
    running = [host for host in swarm.hosts if host.peer and host.paused is None]
    assert swarm.run_until(lambda: all(host.store.first() > height + 8 for host in running), 300)


def takes_part(swarm, host, seconds=60):
    return swarm.run_until(lambda: swarm.contributed(host) and host.peer.follower.recovery.done, seconds)


def invite(swarm, host, inviter):
    view = inviter.peer.ctx.view
    host.anchor, host.trust = (view.last_height, view.tip), _trust(view, bases.latest(inviter.store))


def left_behind(peers=7, **options):
    swarm = WatchedSwarm(peers, rules=RULES, **options)
    swarm.advance(10, swarm.hosts)
    swarm.leave([sleeper := swarm.hosts[1]], 30)
    outrun(swarm, sleeper.store.height())
    return swarm, sleeper


def test_a_newcomer_starts_from_the_latest_state_and_so_does_its_next_start():
    swarm = WatchedSwarm(4, rules=RULES)
    outrun(swarm)
    latest, newcomer = bases.heights(swarm.hosts[0].store)[-1], swarm.join(Profile(dialable=False))
    assert takes_part(swarm, newcomer)
    assert [latest <= note["height"] for note in swarm.noted("snapshot")] == [True]
    assert not list(commits(newcomer.store, 1))
    swarm.restart([newcomer])
    swarm.advance(5, [newcomer])
    assert takes_part(swarm, newcomer) and len(swarm.noted("snapshot")) == 1


@pytest.mark.parametrize("archive", [False, True])
def test_only_an_archive_replays_a_long_ledger(monkeypatch, archive):
    monkeypatch.setattr(snapshots, "FAR_BLOCKS", 16)
    swarm = WatchedSwarm(2, rules=RULES, archive=True)
    swarm.advance(260)
    swarm.archive = archive
    newcomer = swarm.join(Profile(delay_seconds=0.1))
    assert swarm.run_until(lambda: newcomer.peer.ctx.seated, 60)
    assert (newcomer.store.first() == 1) == archive


def test_a_member_that_returns_goes_by_its_own_state():
    swarm, sleeper = left_behind()
    swarm.start(sleeper)
    assert takes_part(swarm, sleeper) and swarm.noted("snapshot", sleeper)


def test_a_peer_that_was_frozen_in_the_middle_of_a_step_needs_no_restart():
    swarm = WatchedSwarm(5, rules=RULES)
    swarm.advance(6, swarm.hosts)
    swarm.pause(frozen := swarm.hosts[1])
    swarm.partition([1], [0, 2, 3, 4])
    swarm.wait(30)
    outrun(swarm, frozen.store.height())
    swarm.heal()
    swarm.resume(frozen)
    assert takes_part(swarm, frozen) and swarm.noted("snapshot", frozen)


@pytest.mark.parametrize("seconds", [0, 0.002, 0.004, 0.03])
def test_a_crash_while_a_snapshot_is_saved_costs_only_time(seconds):
    swarm, sleeper = left_behind(4)
    swarm.start(sleeper)
    assert swarm.run_until(lambda: swarm.noted("snapshot"), 30)
    swarm.wait(seconds)
    swarm.restart([sleeper])
    assert takes_part(swarm, sleeper)


def test_a_member_hops_by_kept_bases_when_everybody_that_it_knew_has_gone():
    swarm, sleeper = left_behind(3)
    heirs = [swarm.join(Profile()) for _ in range(2)]
    assert swarm.run_until(lambda: len(swarm.view.voters) == 4, 60)
    swarm.advance(12, heirs)
    for founder in swarm.hosts[0], swarm.hosts[2]:
        swarm.leave([founder], 60, for_good=True)
        swarm.advance(12, heirs)
    outrun(swarm, swarm.view.height)
    swarm.start(sleeper)
    assert takes_part(swarm, sleeper)


@pytest.mark.parametrize("disk", ["lost", "restored"])
def test_a_snapshot_lets_no_lost_disk_vote_before_a_block_holds_its_entry(disk):
    swarm = WatchedSwarm(7, rules=RULES)
    swarm.advance(6, swarm.hosts)
    host = swarm.hosts[1]
    backup = host.store.copy()
    swarm.advance(10, swarm.hosts)
    swarm.crash(host)
    # No block that it gets will show its vote.
    outrun(swarm, host.store.height())
    host.store, votes = backup if disk == "restored" else MemoryStore(created=True), swarm.sent(Vote)
    swarm.start(host)
    assert swarm.run_until(lambda: swarm.noted("snapshot", host), 30) and host.peer.follower.recovery.barred
    assert swarm.run_until(lambda: host.peer.ctx.membership.in_ledger, 30)
    assert host not in {voter for voter, _, _ in votes}
    assert swarm.run_until(lambda: host in {voter for voter, _, _ in votes[-20:]}, 60)


def test_an_old_roll_proves_nothing_and_a_renewed_invitation_does():
    swarm, sleeper = left_behind(4)
    memory = swarm.recall(sleeper)
    swarm.start(sleeper, replace(memory, age=TRUST_DAYS * 86_400 + 1))
    swarm.wait(8)
    assert not swarm.noted("snapshot") and "invite --renew" in swarm.noted("paused", sleeper)[-1]["reason"]
    invite(swarm, sleeper, swarm.hosts[0])
    swarm.crash(sleeper)
    outrun(swarm, sleeper.anchor[0])
    swarm.start(sleeper)
    assert takes_part(swarm, sleeper)


def test_a_member_that_slept_through_its_ban_is_told_and_gets_no_state():
    swarm = WatchedSwarm(7, rules=RULES, hostile=[6], attack="sign-flip")
    assert swarm.run_until(lambda: swarm.view.membership.banned, 120)
    swarm.crash(liar := swarm.hosts[6])
    outrun(swarm, swarm.view.height)
    offers = swarm.sent(Base)
    swarm.restart([liar], wipe=True)
    swarm.wait(5)
    assert "has been banned" in swarm.noted("paused", liar)[-1]["reason"] and not offers


@pytest.mark.parametrize(("peers", "hidden"), [(4, []), (10, [1, 6, 7, 8, 9])])
def test_a_voter_among_a_quorum_asks_a_liar_for_no_state(peers, hidden):
    swarm = WatchedSwarm(peers, hidden=hidden, rules=RULES)
    swarm.stop_running_peers_at(6)
    swarm.wait(3)
    requests = swarm.sent(WantBase)
    for _ in range(10):
        for lie in Status("tell", 10**6), Pruned(10**5):
            swarm.feed(swarm.hosts[1], fx.Received(0, lie))
        swarm.wait(0.3)
    assert not requests


def answer_with(host, change):
    """The host's disk gives `change(job, result)` instead."""
    perform = host.engine.perform
    host.engine.perform = lambda job: change(job, perform(job))


def forged(swarm, liar, true, *, sealed=True, signers=(), named=None, step=None):
    """A true offer, with a state in which the liar is the only voter."""
    base, child = (decode_block(commit.block) for commit in true.commits[:2])
    state = bases.state_at(liar.store, base.height).draft()
    state.next_seats = structs.replace(state.next_seats, voters=frozenset([liar.number]))
    if step:
        claimed = structs.replace(base.model, step=step)
        base = structs.replace(base, entries=(Publication(claimed, UNSIGNED),))
    first = encode(structs.replace(base, seal=ledger.seal_of(state))) if sealed else true.commits[0].block
    second, proof = encode(structs.replace(child, parent=digest(first))), true.commits[1].certificate
    if signers:
        vote = liar.peer.ctx.view.domain.vote(child.height, 0, Phase.PRECOMMIT, digest(second))
        signature = FakeVerifier().bls_combine([swarm.hosts[p].identity.bls_sign(vote) for p in signers])
        proof = Certificate(0, bitmap.pack(named or signers), signature)
    liar.store.write_pack("initial", 1, [piece := Blob.of(canonical(state))])
    made = (
        structs.replace(true.commits[0], block=first),
        structs.replace(true.commits[1], block=second, certificate=proof),
    )
    return Base(made, ((piece.digest, piece.size),), true.first)


LIES = {
    "its block names another state": lambda swarm, liar, true: forged(swarm, liar, true, sealed=False),
    "a certificate is forged": forged,
    "too few known": lambda swarm, liar, true: forged(swarm, liar, true, signers=[0]),
    "is forged": lambda swarm, liar, true: forged(swarm, liar, true, signers=[0], named=range(5)),
    "did not arrive": lambda _, __, true: structs.replace(
        true, pieces=((bytes(32), MAX_PIECE_BYTES),) * MAX_STATE_PIECES
    ),
    "lacks the blocks": lambda _, __, true: structs.replace(true, first=1 << 40),
}


@pytest.fixture
def any_size(monkeypatch):
    """As in a roll of many thousands."""
    monkeypatch.setattr(snapshots, "LIKELY_BYTES_PER_MEMBER", MAX_STATE_PIECES * MAX_PIECE_BYTES)


@pytest.mark.usefixtures("any_size")
@pytest.mark.parametrize("fault", LIES)
def test_a_false_snapshot_is_rejected_and_the_true_one_taken(fault):
    swarm, sleeper = left_behind()
    liar = swarm.hosts[0]
    answer_with(liar, lambda job, got: LIES[fault](swarm, liar, got) if isinstance(got, Base) else got)
    swarm.partition([1], range(2, 7))
    swarm.start(sleeper)
    assert swarm.run_until(lambda: swarm.noted("rejected", sleeper), 30)
    assert fault in swarm.noted("rejected", sleeper)[0]["reason"] and not swarm.noted("snapshot")
    swarm.heal()
    assert takes_part(swarm, sleeper)


def test_a_true_snapshot_with_spoiled_certificates_is_not_stored():
    swarm, sleeper = left_behind(3)

    def spoil(job, got):
        if isinstance(job, core_jobs.ReadCommits) and job.start >= swarm.hosts[0].store.first():
            return [structs.replace(c, certificate=structs.replace(c.certificate, round=9)) for c in got]
        return got

    answer_with(swarm.hosts[0], spoil)
    swarm.partition([1], [2])
    swarm.start(sleeper)
    assert swarm.run_until(lambda: swarm.noted("rejected", sleeper), 30) and not swarm.noted("snapshot")


@pytest.mark.parametrize("pieces", [[MAX_PIECE_BYTES + 1], [1] * (MAX_STATE_PIECES + 1)])
def test_an_oversized_offer_is_no_message(pieces):
    with pytest.raises(Invalid):
        wire.decode_message(encode(Base((), tuple((bytes(32), size) for size in pieces))))


def test_a_peer_that_is_shown_two_proved_bases_of_one_step_stops():
    swarm, sleeper = left_behind()
    swarm.stop_running_peers_at(swarm.step + 2)
    swarm.wait(3)
    liar, stolen = swarm.hosts[0], [0, 2, 3, 4]
    answer_with(
        liar, lambda _, got: forged(swarm, liar, got, signers=stolen) if isinstance(got, Base) else got
    )
    swarm.partition([1], range(2, 6))
    swarm.start(sleeper)
    swarm.wait(10)
    assert swarm.noted("refused", sleeper) == [{"reason": snapshots.TWO_LEDGERS}]
    assert len(set(swarm.noted("forked", sleeper)[0]["blocks"])) == 2 and not swarm.noted("snapshot")


def test_a_forger_with_just_enough_keys_loses_to_one_honest_offer():
    swarm, sleeper = left_behind()
    liar, lie = swarm.hosts[0], {"signers": [0, 2, 3, 4], "step": 10**5}
    answer_with(liar, lambda _, got: forged(swarm, liar, got, **lie) if isinstance(got, Base) else got)
    swarm.stop_running_peers_at(swarm.step + 2)
    swarm.wait(3)
    swarm.partition([1], range(2, 6))
    swarm.start(sleeper)
    assert swarm.run_until(lambda: swarm.noted("snapshot", sleeper), 30) and not swarm.noted("rejected")


def two_ledgers(true_steps, copys_steps):
    """A lone owner's old backup trains on by its false word, while the member that has the truth sleeps."""
    swarm = Simulation([Profile(), Profile()], steps=10**6, rules=Rules(**RULES))
    owner, member = swarm.hosts

    def train(host, steps):
        goal = max(0, swarm.step_of(host)) + steps
        assert swarm.run_until(lambda: swarm.step_of(host) >= goal, 300)

    train(owner, 5)
    swarm.feed(member, fx.Leave(for_good=True))
    assert swarm.run_until(lambda: owner.peer.ctx.view.voters == {0}, 30)
    train(owner, 5)
    backup = owner.store.copy()
    parted = backup.height()
    swarm.crash(member)
    swarm.start(member)
    train(member, true_steps)
    for host in swarm.hosts:
        swarm.crash(host)
    owner.store = backup
    swarm.start(owner, swarm.recall(owner, owners_word=True))
    train(owner, 1)
    swarm.stop_running_peers_at(swarm.step_of(owner) + copys_steps)
    train(owner, copys_steps)
    assert max(host.store.first() for host in swarm.hosts) > parted + 2
    swarm.start(member)
    swarm.run_until(lambda: False, 20)
    return [(who, note.event, note.fields.get("reason")) for _, who, note in swarm.notes]


@pytest.mark.parametrize("copys_steps", [3, 90], ids=["far behind", "level"])
def test_a_copy_stops_although_the_block_where_the_ledgers_parted_is_pruned(copys_steps):
    assert {who for who, _, reason in two_ledgers(90, copys_steps) if reason == VOTED_ELSEWHERE} == {0}


@pytest.mark.parametrize("copys_steps", [3, 90], ids=["far behind", "level"])
def test_a_member_is_told_of_a_rival_ledger_that_parted_at_a_pruned_block(copys_steps):
    try:
        notes = two_ledgers(90, copys_steps)
    except AssertionError:
        pytest.fail("there are no two ledgers")
    assert (1, "rival") in {(who, event) for who, event, _ in notes}


@pytest.mark.parametrize("pruned", [True, False])
def test_it_takes_more_members_than_can_be_hostile_to_have_an_unproved_rival_reported(pruned):
    swarm = WatchedSwarm(7, rules=RULES)
    swarm.advance(5, swarm.hosts)
    host, height = swarm.hosts[0], 3
    true = next(commits(host.store, height))
    if pruned:
        outrun(swarm, height)
    false = structs.replace(true, block=encode(structs.replace(decode_block(true.block), parent=bytes(32))))

    def reports_after(commit, *senders):
        for sender in senders:
            swarm.feed(host, fx.Received(sender, Rival(commit)))
            swarm.wait(0.5)
        return [note["peers"] for note in swarm.noted("rival", host)]

    unsigned = structs.replace(false, certificate=structs.replace(true.certificate, signers=b""))
    assert reports_after(true, 1, 2, 3) == []
    assert reports_after(unsigned, 1, 1) == []
    assert reports_after(unsigned, 2, 3) == [[1, 2]]


def test_a_member_does_not_give_up_its_saved_steps_for_a_copys_longer_ledger(monkeypatch):
    assert (1, "snapshot", None) not in two_ledgers(30, 150)
    monkeypatch.setattr("swarmgrad.protocol.rules.proofs.FEWEST_SIGNERS", 1)
    notes = two_ledgers(30, 150)
    assert (1, "rejected", "it is of another ledger than mine") in notes
    assert (1, "snapshot", None) not in notes


def test_damage_to_the_blocks_from_before_a_snapshot_stops_nobody():
    swarm, sleeper = left_behind(4)
    swarm.start(sleeper)
    assert swarm.run_until(lambda: swarm.noted("snapshot"), 30)
    sleeper.store.append_many(1, [b""] * sleeper.store.height())
    assert takes_part(swarm, sleeper)


def lead_astray(swarm, liar, victim):
    """The liar signs a base with its one key, and nobody else can be heard. Did the victim believe it?"""
    requests = swarm.sent(WantBase)

    def lie(_, got):
        if not isinstance(got, Base):
            return got
        false = forged(swarm, liar, got, signers=[liar.number])
        return structs.replace(got, commits=false.commits, pieces=false.pieces, first=0)

    answer_with(liar, lie)
    swarm.partition([victim.number], {host.number for host in swarm.hosts} - {victim.number, liar.number})
    swarm.start(victim)
    swarm.wait(10)
    assert requests
    return len({request for host, _, request in requests if host is victim}) > 1


@pytest.mark.parametrize("peers", [3, 4, 6])
def test_one_liar_among_a_few_friends_forges_no_base(peers):
    swarm, sleeper = left_behind(peers)
    assert not lead_astray(swarm, swarm.hosts[0], sleeper)
    swarm.heal()
    assert takes_part(swarm, sleeper)


def test_a_founder_that_was_alone_at_the_last_base_cannot_skip_an_invitations_block():
    swarm = WatchedSwarm(1, rules={"checkpoint_steps": 64})
    swarm.advance(66)
    *_, lost = [swarm.join(Profile()) for _ in range(3)]
    assert swarm.run_until(lambda: len(swarm.hosts[1].peer.ctx.view.voters) == 4, 30)
    assert bases.latest(swarm.hosts[1].store).seats.voters == {0}
    invite(swarm, lost, swarm.hosts[1])
    swarm.crash(lost)
    outrun(swarm, lost.anchor[0])
    lost.store = MemoryStore(created=True)
    assert not lead_astray(swarm, swarm.hosts[0], lost)
    swarm.heal()
    assert takes_part(swarm, lost)


def test_friends_who_take_turns_to_be_awake_each_return_by_whoever_is_there():
    swarm, _ = left_behind(4)
    first, sleeper, second, other = swarm.hosts
    swarm.leave([other], 30)
    awake = [first, second]
    for host in sleeper, other, first, second:
        outrun(swarm, swarm.view.height)
        swarm.start(host)
        assert takes_part(swarm, host) and swarm.noted("snapshot", host)
        swarm.leave([awake.pop(0)], 60)
        awake.append(host)


def test_a_state_that_everybody_sends_slowly_arrives_in_the_end():
    swarm, sleeper = left_behind(4)
    swarm.stop_running_peers_at(swarm.step + 2)

    def slowly(host, event, feed=swarm.feed):
        given = isinstance(event, fx.Done) and isinstance(event.request.job, core_jobs.ReadBlobs)
        return swarm.at(6, lambda: feed(host, event)) if given else feed(host, event)

    swarm.feed = slowly
    swarm.start(sleeper)
    assert swarm.run_until(lambda: swarm.noted("snapshot", sleeper), 60) and swarm.noted("rejected", sleeper)


def test_a_liar_cannot_speak_for_those_who_joined_while_a_member_slept():
    swarm, sleeper = left_behind(4)
    heir = swarm.join(Profile())
    assert swarm.run_until(lambda: heir.peer.ctx.me in swarm.view.voters, 60)
    for host in swarm.hosts[2:4]:
        swarm.leave([host], 60)
    outrun(swarm, swarm.view.height)
    assert not lead_astray(swarm, swarm.hosts[0], sleeper)
    swarm.heal()
    assert takes_part(swarm, sleeper)


def test_an_offer_far_larger_than_the_roll_explains_is_not_fetched_while_a_smaller_one_comes():
    swarm, sleeper = left_behind(4)
    liar, junk = swarm.hosts[0], [Blob.of(bytes([n]) * MAX_PIECE_BYTES) for n in range(MAX_STATE_PIECES)]
    liar.store.write_pack("initial", 1, junk)
    pieces = tuple((piece.digest, piece.size) for piece in junk)
    answer_with(liar, lambda _, got: structs.replace(got, pieces=pieces) if isinstance(got, Base) else got)
    offers, wants = swarm.sent(Base), swarm.sent(Want)
    swarm.partition([1], [2, 3])
    swarm.start(sleeper)
    assert swarm.run_until(lambda: offers, 30)
    swarm.wait(1)
    swarm.heal()
    assert swarm.run_until(lambda: swarm.noted("snapshot", sleeper), 60)
    assert not any(want.digest in dict(pieces) for _, _, want in wants)


def test_a_true_state_that_is_far_larger_than_the_roll_explains_is_fetched_in_the_end(monkeypatch):
    swarm, sleeper = left_behind(4)
    monkeypatch.setattr(snapshots, "LIKELY_BYTES_PER_MEMBER", 1)
    monkeypatch.setattr(snapshots, "MAX_PIECE_BYTES", len(canonical(swarm.view.state)) // 20)
    swarm.start(sleeper)
    assert swarm.run_until(lambda: swarm.noted("snapshot", sleeper), 30)


@pytest.mark.usefixtures("any_size")
def test_a_liar_that_is_heard_first_cannot_stall_a_return_by_sending_slowly():
    swarm, sleeper = left_behind(4)
    swarm.stop_running_peers_at(swarm.step + 2)
    liar, junk = swarm.hosts[0], [Blob.of(bytes([n]) * MAX_PIECE_BYTES) for n in range(12)]
    liar.store.write_pack("initial", 1, junk)
    pieces = tuple((piece.digest, piece.size) for piece in junk)
    answer_with(liar, lambda _, got: structs.replace(got, pieces=pieces) if isinstance(got, Base) else got)

    def slowly(host, event, feed=swarm.feed):
        given = (
            host is liar and isinstance(event, fx.Done) and isinstance(event.request.job, core_jobs.ReadBlobs)
        )
        return swarm.at(9, lambda: feed(host, event)) if given else feed(host, event)

    swarm.feed, offers = slowly, swarm.sent(Base)
    swarm.partition([1], [2, 3])
    swarm.start(sleeper)
    swarm.run_until(lambda: offers, 30)
    swarm.heal()
    assert swarm.run_until(lambda: swarm.noted("snapshot", sleeper), 60)


def true_offer(liar, height, first=0):
    """The state after a true block, with the true blocks that prove it."""
    view = ledger.genesis(liar.engine.run, liar.peer.ctx.view.domain.run_id, FakeVerifier())
    for commit in islice(commits(liar.store), height):
        view = ledger.apply(view, commit.block)
    liar.store.write_pack("initial", height, [piece := Blob.of(canonical(view.state))])
    return Base(tuple(islice(commits(liar.store, height), 3)), ((piece.digest, piece.size),), first)


def asleep_for(monkeypatch, steps, **rules):
    monkeypatch.setattr(horizon, "RECENT_BLOCKS", 10**6)
    swarm = WatchedSwarm(7, rules=RULES | rules)
    swarm.advance(3, swarm.hosts)
    swarm.leave([sleeper := swarm.hosts[1]], 30)
    swarm.advance(steps)
    return swarm, swarm.hosts[0], sleeper


def wake(swarm, sleeper, pages_come):
    """Host 0 claims to be thousands of blocks ahead, and the next true ones are late, as on a slow line."""
    swarm.start(sleeper)

    def handle(event, now, usual=sleeper.peer.handle):
        match event:
            case fx.Received(0, Status() as said):
                event = fx.Received(0, structs.replace(said, height=said.height + 5000))
            case fx.Received(_, Commits(start)) if start <= sleeper.peer.ctx.view.height and not pages_come():
                event = fx.Tick()
        return usual(event, now)

    sleeper.peer.handle = handle


def test_two_true_blocks_of_one_step_are_not_taken_for_two_ledgers(monkeypatch):
    swarm, liar, sleeper = asleep_for(monkeypatch, 2, checkpoint_steps=1)
    swarm.propose(then="pause")
    assert swarm.run_until(lambda: swarm.view.state.amendments.paused_at, 30)
    swarm.propose()
    swarm.advance(8)
    pairs = pairwise(block for block in swarm.checker.blocks[sleeper.store.height() :] if block.checkpoint)
    twins = next(pair for pair in pairs if pair[0].hashed_step == pair[1].hashed_step)
    offers = [true_offer(liar, block.height) for block in twins]
    answer_with(liar, lambda _, got: offers.pop(0) if isinstance(got, Base) and offers else got)
    wake(swarm, sleeper, lambda: swarm.noted("snapshot"))
    swarm.run_until(lambda: swarm.noted("forked") or swarm.noted("snapshot"), 30)
    assert not offers and not swarm.noted("forked") and takes_part(swarm, sleeper)


def test_a_liar_that_sends_true_states_slowly_keeps_nobody_from_the_blocks(monkeypatch):
    swarm, liar, sleeper = asleep_for(monkeypatch, 60)
    offers = [true_offer(liar, height) for height in bases.heights(liar.store)[:-1]]
    offers = [
        offer for offer in offers if decode_block(offer.commits[0].block).height > sleeper.store.height()
    ]
    answer_with(liar, lambda _, got: offers.pop(0) if isinstance(got, Base) and offers else got)

    def slowly(host, event, feed=swarm.feed):
        given = (
            host is liar and isinstance(event, fx.Done) and isinstance(event.request.job, core_jobs.ReadBlobs)
        )
        return swarm.at(1.5, lambda: feed(host, event)) if given else feed(host, event)

    swarm.feed, requests = slowly, swarm.sent(WantBase)
    missed = swarm.view.height
    wake(swarm, sleeper, lambda: requests)
    assert swarm.run_until(lambda: requests, 30)
    assert swarm.run_until(lambda: sleeper.peer.ctx.view.height >= missed, 1.5)


@pytest.mark.parametrize("seats", [False, True], ids=["an ordinary block", "one that changes the voters"])
def test_the_first_block_of_a_snapshot_needs_a_quorum_too(monkeypatch, seats):
    swarm, liar, sleeper = asleep_for(monkeypatch, 20, checkpoint_steps=1)
    swarm.join(Profile())
    swarm.expect(lambda: 7 in swarm.view.voters)
    swarm.advance(12)
    later = swarm.checker.blocks[sleeper.store.height() + 2 : -8]
    first = next(block for block in reversed(later) if block.work and not block.seal.last_voters)
    if seats:
        first = next(block for block in reversed(later) if block.seal.last_voters)
    base = next(
        block
        for block in swarm.checker.blocks[first.height :]
        if block.checkpoint and block.hashed_step > first.hashed_step
    )
    offer, domain = true_offer(liar, base.height, first.height), liar.peer.ctx.view.domain

    def alone(commit):
        if decode_block(commit.block).height != first.height:
            return commit
        vote = domain.vote(first.height, 0, Phase.PRECOMMIT, digest(commit.block))
        return structs.replace(commit, certificate=Certificate(0, b"\1", liar.identity.bls_sign(vote)))

    def lie(job, got):
        return (
            [*map(alone, got)]
            if isinstance(job, core_jobs.ReadCommits)
            else offer
            if isinstance(got, Base)
            else got
        )

    answer_with(liar, lie)
    wake(swarm, sleeper, lambda: swarm.noted("rejected", sleeper))
    assert swarm.run_until(lambda: swarm.noted("rejected", sleeper) or swarm.noted("snapshot"), 30)
    assert not swarm.noted("snapshot") and "lacks a quorum" in swarm.noted("rejected", sleeper)[0]["reason"]
    assert takes_part(swarm, sleeper)


def wakes_far_behind_an_archive(monkeypatch):
    monkeypatch.setattr(snapshots, "FAR_BLOCKS", 16)
    swarm = WatchedSwarm(3, rules=RULES, archive=True)
    swarm.advance(5, swarm.hosts)
    swarm.leave([sleeper := swarm.hosts[1]], 30)
    swarm.advance(300)
    swarm.archive, held = False, []
    swarm.observers.append(lambda *_: held.append(sleeper.store.height() - sleeper.store.first()))
    swarm.start(sleeper)
    return swarm, sleeper, held


def test_a_sleeper_stores_few_of_the_blocks_that_an_archive_has(monkeypatch):
    swarm, sleeper, held = wakes_far_behind_an_archive(monkeypatch)
    assert takes_part(swarm, sleeper)
    assert max(held) < 300 and not swarm.noted("snapshot")


def test_a_sleeper_that_is_killed_within_a_stretch_goes_on_in_stretches(monkeypatch):
    swarm, sleeper, held = wakes_far_behind_an_archive(monkeypatch)
    assert swarm.run_until(lambda: sleeper.store.height() > 60, 60)
    swarm.crash(sleeper)
    swarm.start(sleeper)
    assert takes_part(swarm, sleeper)
    assert max(held) < 300


def test_a_sleeper_does_not_wait_for_old_models_that_an_archive_lacks(monkeypatch):
    monkeypatch.setattr(snapshots, "FAR_BLOCKS", 16)
    swarm = WatchedSwarm(3, rules=RULES, archive=True)
    swarm.advance(5, swarm.hosts)
    swarm.leave([sleeper := swarm.hosts[1]], 30)
    swarm.advance(400)
    for kind, host in product(["checkpoint", "aggregate"], swarm.hosts[::2]):
        host.store.delete_packs(kind, 380)
    swarm.archive = False
    swarm.start(sleeper)
    assert takes_part(swarm, sleeper)


def test_a_pruned_ledger_knows_its_run():
    outrun(swarm := WatchedSwarm(2, rules=RULES))
    assert not is_of_another_run(swarm.hosts[0].store, swarm.run_id, FakeVerifier())
    assert is_of_another_run(swarm.hosts[0].store, bytes(32), FakeVerifier())


def skips_a_block():
    swarm = WatchedSwarm(7, rules=RULES)
    sleeper = swarm.hosts[6]
    swarm.advance(1, swarm.hosts)
    swarm.crash(sleeper)
    height = sleeper.store.height() + 4
    swarm.expect(lambda: swarm.hosts[0].store.height() >= height)
    true = next(commits(swarm.hosts[0].store, height))
    outrun(swarm, height)
    swarm.start(sleeper)
    swarm.expect(lambda: swarm.noted("snapshot", sleeper) and swarm.contributed(sleeper))
    return swarm, sleeper, true


@pytest.mark.parametrize("senders", [(1, 2), (1, 1)])
def test_a_member_is_told_of_a_rival_among_the_blocks_that_its_snapshot_skipped(senders):
    swarm, sleeper, true = skips_a_block()
    false = structs.replace(true, block=encode(structs.replace(decode_block(true.block), parent=bytes(32))))
    for sender in senders:
        swarm.feed(sleeper, fx.Received(sender, Rival(false)))
        swarm.wait(0.5)
    assert [note["peers"] for note in swarm.noted("rival", sleeper)] == ([[1, 2]] if 2 in senders else [])


@pytest.mark.parametrize("liars", [(), (3,), (3, 3), (3, 4)])
def test_only_more_liars_than_the_run_allows_for_can_pass_a_true_skipped_block_off_as_a_rival(liars):
    swarm, sleeper, true = skips_a_block()
    for sender in 1, 2:
        swarm.feed(sleeper, fx.Received(sender, Rival(true)))
    swarm.wait(2)
    (question,) = sleeper.peer.follower._rivals.skipped._questions
    for liar in liars:
        swarm.feed(sleeper, fx.Received(liar, Give(), Blob.of(b"I dispute: " + question)))
    assert bool(swarm.noted("rival", sleeper)) == (4 in liars)
