"""Every field of every entry is changed in turn, as a forger would, and as a hostile signer would."""

import dataclasses
from contextlib import suppress
from typing import get_args

import pytest
from msgspec import msgpack

from swarmgrad.crypto.hashing import digest
from swarmgrad.crypto.keys import TrustingVerifier
from swarmgrad.errors import Invalid
from swarmgrad.protocol.rules import ledger, snapshots
from swarmgrad.protocol.types.amendments import Change, Motion
from swarmgrad.protocol.types.canonical import canonical
from swarmgrad.protocol.types.entries import Amendment, Entry, Publication, Result
from swarmgrad.protocol.types.joining import Delegation
from swarmgrad.protocol.types.records import MAX_COUNT, encode, parse
from swarmgrad.protocol.types.run import Workload

from .bench import Bench, wrong_result
from .test_seats import news

ENTRY = msgpack.Decoder(Entry)
WORDS = "", "away", "gone", "jobs", "exchange", "root", "failed", "missing", "pause", "end", "x" * 999


def variants(value):
    """Copies of a decoded message in which one value is odd, lacking or repeated."""
    yield None
    match value:
        case bool():
            yield not value
        case int() | float():
            yield from (-1, 0, 1, value - 1, value + 1, 99, 1 << 16, 1 << 32, MAX_COUNT, (1 << 64) - 1)
        case str():
            yield from WORDS
        case bytes():
            yield from (b"", b"\1", b"\xff" * len(value), bytes(len(value)), value[:-1], value + b"\1")
            with suppress(ValueError):
                yield from map(encode, variants(msgpack.decode(value)))
        case list():
            yield from ([], value[:-1], value + value[-1:], value[::-1])
            for at, item in enumerate(value):
                yield from ([*value[:at], other, *value[at + 1 :]] for other in variants(item))
        case dict():
            for key, item in value.items():
                yield from (value | {key: other} for other in variants(item))
        case None:
            yield from (0, 1, MAX_COUNT, bytes(32), float("inf"))


def in_exchange(bench):
    bench.commit(*bench.certify_all())
    return bench


def sign_up(bench):
    key = bench.identity("sign-up")
    terms = Delegation(key.key, 3, 9, 1, bytes(64))
    grant = bench.identities[0].sign(bench.domain.delegation(terms))
    return bench.application(1, Delegation(key.key, 3, 9, 1, grant), key)[1]


def amendment(bench):
    motion = Motion(1, encode(Change(steps=50, workload=Workload(3, 2, 1000))), at=3)
    signature = bench.identities[0].sign(bench.domain.amendment(bench.state.height, motion))
    return Amendment(bench.state.height, motion, signature)


def first_tally(bench, result):
    work = bench.current.works[0]
    return bench.tally(work.name, work.crew, result)


def proof_of_a_lie(bench):
    name = bench.training.previous.works[0].name
    return bench.tally(name, [2, 3], wrong_result(name), bench.training.previous.number)


def publication(bench):
    return Publication(bench.model(), bench.sum(bench.view.voters, bench.domain.publication(bench.model())))


SAMPLES = {
    "application": lambda bench: bench.application(1)[1],
    "sign-up": sign_up,
    "invitations": lambda bench: news(bench, 5, (digest(b"a"),), 2, (digest(b"b"),)),
    "announcement": lambda bench: bench.announcement(3, batch_ms=5, address="host:1", name="a"),
    "presence": lambda bench: bench.presence([1, 2]),
    "root": lambda bench: first_tally(bench, None),
    "failure": lambda bench: first_tally(bench, Result("failed", b"\1")),
    "lie": proof_of_a_lie,
    "step": lambda bench: in_exchange(bench).step(),
    "publication": publication,
    "time up": lambda bench: bench.time_up("jobs"),
    "amendment": amendment,
}
each_sample = pytest.mark.parametrize("name", SAMPLES)


def sample(name):
    bench = Bench(7, checkpoint_steps=1).begin()
    bench.calm_step()
    bench.commit(seconds=10, voters=range(2, 7))
    return bench, SAMPLES[name](bench)


def accepted_changes(view, entry):
    """Any other refusal than `Invalid` fails the test, and so does one that has changed the draft."""
    ledger.enter(view.draft(), entry)
    untouched = view.draft().state
    for variant in variants(msgpack.decode(encode(entry))):
        draft = view.draft()
        try:
            changed = parse(ENTRY, encode(variant))
            ledger.enter(draft, changed)
        except Invalid:
            assert (draft.state, draft.events) == (untouched, [])
        else:
            if changed != entry:
                yield changed


def test_there_is_a_sample_of_each_kind_of_entry():
    assert {type(sample(name)[1]) for name in SAMPLES} == set(get_args(Entry))


@each_sample
def test_no_field_can_be_changed_without_its_signers(name):
    bench, entry = sample(name)
    assert list(accepted_changes(bench.view, entry)) == []


@each_sample
def test_whatever_is_signed_and_accepted_leaves_a_ledger_that_goes_on(name):
    bench, entry = sample(name)
    view, commits = dataclasses.replace(bench.view, verifier=TrustingVerifier()), bench.commits
    before = canonical(view.state)
    bench.identities.append(bench.identity("newcomer", 1))
    for changed in accepted_changes(view, entry):
        bench.view, bench.commits = view, commits.copy()
        bench.commit(changed)
        bench.view = snapshots.view_at(bench.view, bench.commits[-1].block, canonical(bench.state))
        if pending := bench.state.amendments.pending:
            bench.commit(*(bench.announcement(m, batch_ms=9, consent=pending.name) for m in range(7)))
        tries = bench.training.tries
        for _ in "jobs", "overtime":
            bench.commit(bench.time_up(bench.current.deadline), strict=False)
        for _ in range(4):
            bench.commit(seconds=3600)
        if bench.view.plan:
            bench.close("exchange")
        assert bench.training.tries > tries
        assert len(canonical(bench.state)) < 2 * len(before)
    assert canonical(view.state) == before
