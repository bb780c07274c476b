"""Days of random admissions, for `record_ledgers`. The release's own tests shorten the days by patches."""

import random

import pytest
from msgspec.structs import replace

from swarmgrad.crypto.hashing import derive
from swarmgrad.errors import Invalid
from swarmgrad.lab.simulator import simulation
from swarmgrad.lab.simulator.fakes import FakeIdentity
from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.protocol.rules import ledger
from swarmgrad.protocol.types import bitmap
from swarmgrad.protocol.types.blocks import Block
from swarmgrad.protocol.types.commits import Certificate, Phase
from swarmgrad.protocol.types.joining import Delegation, Invitations, Presence
from swarmgrad.protocol.types.run import Origin, Passes
from swarmgrad.protocol.types.signing import Domain

KEYS = [FakeIdentity(derive("pass", number)) for number in range(24)]
EARLIER = Passes(derive("earlier run"), (KEYS[3].key,), 1, 4, 2, ((KEYS[0].key, 1),))


def _application(chance, view, organizer, guest):
    domain, ticket = (
        chance.choice([view.domain, view.domain, Domain(EARLIER.run_id)]),
        chance.choice(KEYS[2:]),
    )
    signer, terms, issued = organizer, None, chance.randrange(view.state.membership.issued_invitations + 6)
    if chance.random() < 0.3:
        terms = Delegation((signer := chance.choice(KEYS[:2])).key, 2, 4, issued, b"")
        terms = replace(terms, grant=organizer.sign(domain.delegation(terms)))
    shown = view.domain.apply(
        guest, "", (ticket, signer.sign(domain.grant(ticket.key, issued))), issued, terms
    )
    return view.domain.application_with(guest, "", shown.invitation, view.height)


def _entry(chance, view, people, guest):
    roll, kind = view.state.membership, chance.randrange(4)
    if kind == 0:
        withdrawn, revoked = (
            tuple(key.key for key in chance.sample(KEYS, chance.randrange(2))) for _ in "wr"
        )
        issued = roll.issued_invitations + chance.randrange(3)
        said = Invitations(view.height, issued, withdrawn, issued * (chance.random() < 0.1), revoked)
        return view.domain.sign(people[0], 0, bytes(8), said)
    if kind == 1:
        peer, leaving = chance.randrange(len(people)), chance.random() < 0.5
        said = Presence(view.height, "", leaving, leaving and chance.random() < 0.4)
        return view.domain.sign(people[peer], peer, bytes(8), said)
    return _application(chance, view, people[0], guest)


@pytest.mark.parametrize("seed", range(60))
def test_days_of_admissions(monkeypatch, seed):
    def found(*given, usual=simulation.found):
        run, blobs = usual(*given)
        origin = Origin(EARLIER.run_id, 0, (), (), passes=(EARLIER,), state={"lost_turns": {0: 2}})
        return replace(run, origin=origin if seed % 2 else None), blobs

    monkeypatch.setattr(simulation, "found", found)
    chance = random.Random(seed)
    swarm = WatchedSwarm(chance.choice([1, 3, 4 if seed % 2 else 6]), rules={"expiry_days": 1})
    swarm.advance(1)
    view, people = swarm.checker.view, [host.identity for host in swarm.hosts]
    voters = view.grid.voters
    for hour in range(90):
        state, guest = view.state, FakeIdentity(derive("guest", hour))
        vote = view.domain.vote(state.height, 0, Phase.PRECOMMIT, state.tip)
        votes = view.verifier.bls_combine([people[peer].bls_sign(vote) for peer in voters])
        beacon = people[view.leader(0)].bls_sign(view.domain.beacon(view.height, state.beacon))
        entries = () if 20 < hour < 70 else (_entry(chance, view, people, guest),)
        head = view.height, 0, state.tip, Certificate(0, bitmap.pack(voters), votes), beacon
        block = Block(*head, state.training.step, bytes(32), None, None, False, entries, seconds=3600)
        try:
            view, voters = ledger.extend(view, ledger.sealed(view, block)), view.grid.voters
        except Invalid:
            continue
        people += [guest] * (len(view.state.membership.members) - len(people))
    assert view.state.clock > 2 * 86_400
