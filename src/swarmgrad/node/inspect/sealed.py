"""Checks the certificates of a ledger of format 6 with none of the ledger's rules.

Each block names the voters of the next, and the run file those of the first. The records here must stay as
they are, and must not be shared with the protocol: they read folders that later rules could not replay.
"""

from collections.abc import Iterable, Iterator
from typing import NamedTuple, TypeVar

import msgspec
from msgspec import Raw, Struct

from swarmgrad.crypto.hashing import derive, digest
from swarmgrad.crypto.keys import Verifier
from swarmgrad.errors import Invalid

AUDITED, PRECOMMIT = 0, 3
T = TypeVar("T")


class _Row(Struct, frozen=True, array_like=True):
    pass


class _Member(_Row, frozen=True):
    key: bytes
    bls_key: bytes
    bls_proof: bytes


class _Census(Struct, frozen=True):
    members: bytes = b""


class _Inherited(Struct, frozen=True):
    census: _Census = _Census()


class _Origin(Struct, frozen=True):
    step: int = 0
    banned: tuple[int, ...] = ()
    absent: tuple[int, ...] = ()
    former: tuple[int, ...] = ()
    state: _Inherited = _Inherited()


class _Rules(Struct, frozen=True):
    hostile_percent: int


class _Run(Struct, frozen=True):
    rules: _Rules
    founders: list[_Member]
    origin: _Origin | None


class _Certificate(_Row, frozen=True):
    round: int
    signers: bytes
    signature: bytes


class _Commit(_Row, frozen=True):
    block: bytes
    audit: _Certificate | None
    certificate: _Certificate


class _Seal(_Row, frozen=True):
    voters: bytes
    banned: bytes
    state: bytes
    keys: bytes | None


class _Entry(_Row, frozen=True):
    tag: str
    first: Raw


class _Block(_Row, frozen=True):
    height: int
    round: Raw
    parent: bytes
    parent_certificate: Raw
    beacon: Raw
    step: int
    state_hash: Raw
    checkpoint: Raw
    work: Raw
    redraw: Raw
    entries: tuple[_Entry, ...]
    seconds: Raw
    interlude: Raw
    pledges: Raw
    present: Raw
    seal: _Seal


class Link(NamedTuple):
    """What the voters have signed of the ledger after one block."""

    height: int
    tip: bytes
    step: int
    voters: frozenset[int]
    banned: frozenset[int]
    state: bytes
    reserves: tuple[int, ...] = ()
    """Absent founders who fill, in this order, any further seats that an inherited census keeps."""

    def seats(self, signers: frozenset[int]) -> frozenset[int]:
        """The fewest voters that the next block can have had, if these have signed it."""
        taken = max((place for place, peer in enumerate(self.reserves, 1) if peer in signers), default=0)
        return self.voters.union(self.reserves[:taken])

    def names(self, snapshot: bytes) -> bool:
        """Whether these bytes are the state after the block."""
        fields, tip = _decode(snapshot, dict[str, Raw]), Raw(msgspec.msgpack.encode(self.tip))
        own = {name: None for name in ("tip", "first_step") if fields.get(name) == tip}
        return "tip" in own and digest(msgspec.msgpack.encode(fields | own)) == self.state


class _Snapshot(Struct, frozen=True):
    height: int


class _Membership(Struct, frozen=True):
    members: list[_Member]


class _State(Struct, frozen=True):
    membership: _Membership


def height_of(snapshot: bytes) -> int:
    return _decode(snapshot, _Snapshot).height


def links(run_file: bytes, records: Iterable[bytes], verifier: Verifier) -> Iterator[Link]:
    """That of the run's start, and then that of each record once its certificates hold."""
    run, run_id = _decode(run_file, _Run), digest(run_file)
    keys = [_voting_key(member, verifier) for member in run.founders]
    _require(len(set(keys)) == len(keys), "two founders share a key")
    yield (link := _first_link(run, run_id))
    yield from _follow(link, run_id, keys, records, verifier)


def links_from(run_file: bytes, state: bytes, records: Iterator[bytes], verifier: Verifier) -> Iterator[Link]:
    """Those of a pruned ledger, whose first record names the `state`. That has the members' keys."""
    members, founders = _decode(state, _State).membership.members, _decode(run_file, _Run).founders
    keys = [_voting_key(member, verifier) for member in members]
    _require(keys[: len(founders)] == [founder.bls_key for founder in founders], "a state of other founders")
    data = _decode(next(records, b""), _Commit).block
    link = _link(_decode(data, _Block), digest(data))
    _require(link.names(state), f"the stored state is not the one that block {link.height} names")
    yield link
    yield from _follow(link, digest(run_file), keys, records, verifier)


def _link(block: _Block, tip: bytes) -> Link:
    seal = block.seal
    return Link(block.height, tip, block.step, _marked(seal.voters), _marked(seal.banned), seal.state)


def _follow(
    link: Link, run_id: bytes, keys: list[bytes], records: Iterable[bytes], verifier: Verifier
) -> Iterator[Link]:
    for height, record in enumerate(records, link.height + 1):
        commit = _decode(record, _Commit)
        block, tip = _decode(commit.block, _Block), digest(commit.block)
        _require((block.height, block.parent) == (height, link.tip), f"block {height} is misplaced")
        proofs = [(PRECOMMIT, commit.certificate), *[(AUDITED, commit.audit)] * (block.step != link.step)]
        for phase, proof in proofs:
            signers = _marked(proof.signers if proof else b"")
            enough = signers <= (seats := link.seats(signers)) and 3 * len(signers) > 2 * len(seats)
            if proof is None or not enough:
                raise Invalid(f"block {height} lacks a quorum of its voters")
            vote = derive("vote", run_id, height, proof.round, phase, tip)
            signed = verifier.bls_verify([keys[peer] for peer in signers], vote, proof.signature)
            _require(signed, f"block {height} has a forged certificate")
        joined = (_decode(entry.first, _Member) for entry in block.entries if entry.tag == "application")
        keys += (_voting_key(member, verifier) for member in joined)
        link = _link(block, tip)
        _require(max(link.voters, default=0) < len(keys), f"block {height} names a voter that is no member")
        yield link


def _first_link(run: _Run, run_id: bytes) -> Link:
    """Founders who are absent sit too, the first listed first, as far as the roll needs more seats."""
    origin = run.origin or _Origin()
    roll = frozenset(range(len(run.founders))).difference(origin.banned, origin.former)
    present, hostile = roll.difference(origin.absent), len(roll) * run.rules.hostile_percent // 100
    lacking = max(0, 3 * (hostile + (hostile + 5) // 6) + 1 - len(present))
    voters = present.union([peer for peer in origin.absent if peer in roll][:lacking])
    counted = _marked(origin.state.census.members) & frozenset(range(len(run.founders)))
    counted = counted.difference(origin.banned)
    reserves = tuple(peer for peer in (*origin.absent, *sorted(origin.former)) if peer in counted)
    return Link(0, run_id, origin.step, voters, frozenset(origin.banned), b"", reserves)


def _voting_key(member: _Member, verifier: Verifier) -> bytes:
    proved = verifier.verify_possession(member.key, member.bls_key, member.bls_proof)
    _require(proved, "a member has no proof of its key")
    return member.bls_key


def _marked(bitmap: bytes) -> frozenset[int]:
    return frozenset(8 * at + bit for at, byte in enumerate(bitmap) for bit in range(8) if byte >> bit & 1)


def _require(holds: bool, fault: str) -> None:
    if not holds:
        raise Invalid(fault)


def _decode(data: bytes | Raw, kind: type[T]) -> T:
    try:
        return msgspec.msgpack.decode(data, type=kind)
    except msgspec.DecodeError as error:
        raise Invalid(f"a record of the ledger is malformed: {error}") from error
