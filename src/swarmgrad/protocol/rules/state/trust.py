"""Knowing that a base is on the run's ledger, without the blocks before it.

An honest voter precommits only a block whose parent is committed. So a base is true once its descendants have
more signers from a known roll than can be faulty. Its own certificate proves nothing, as the block may lose.
"""

from collections.abc import Iterable, Sequence
from itertools import pairwise

import msgspec
from msgspec import Struct

from swarmgrad.crypto.hashing import digest
from swarmgrad.protocol.rules.parts.grid import quorum, tolerated
from swarmgrad.protocol.rules.state import roll
from swarmgrad.protocol.rules.state.seals import seal_of
from swarmgrad.protocol.rules.state.state import State
from swarmgrad.protocol.rules.state.view import View
from swarmgrad.protocol.types import bitmap
from swarmgrad.protocol.types.blocks import Commit, Phase, decode_block, encode, parse, require
from swarmgrad.protocol.types.messages import Trust
from swarmgrad.protocol.types.run import Member, Rules

TRUST_DAYS = 30
"""For so long a roll vouches for later states. Those who have left it may since have sold their keys."""


class _Members(Struct):
    members: list[Member]


class _Keys(Struct):
    """All that is decoded of a state until it is proved, since small bytes can stand for huge sets."""

    membership: _Members


_KEYS, _STATE = msgspec.msgpack.Decoder(_Keys), msgspec.msgpack.Decoder(State)


def _digest_of(members: Iterable[Member]) -> bytes:
    return digest(b"".join(member.key + member.bls_key for member in members))


def trust_in(rules: Rules, state: State) -> Trust:
    members, layout = state.membership.members, state.membership.layout
    signers = roll.members(state).union(layout.seats) - state.membership.banned
    faulty = tolerated(max(roll.hostile(rules, state), layout.hostile))
    return Trust(state.height, len(members), _digest_of(members), bitmap.pack(signers), faulty)


def lists(trust: Trust, members: Sequence[Member]) -> bool:
    """Whether these begin with the known members, as those of every later state do."""
    return _digest_of(members[: trust.members]) == trust.keys


def witnesses(trust: Trust, descendants: Iterable[Commit], members: int | None = None) -> list[Commit]:
    """The first that together prove their base, or none. The base has the keys of so many `members`."""
    signed, found = set[int](), []
    for commit in descendants:
        signers = bitmap.unpack(commit.certificate.signers)
        known = {peer for peer in bitmap.among(trust.signers, signers) if peer < trust.members}
        if known - signed and (members is None or signers[-1] < members):
            signed |= known
            found.append(commit)
            if len(signed) > trust.faulty:
                return found
    return []


def are_linked(commits: Iterable[Commit]) -> bool:
    return all(decode_block(child.block).parent == digest(one.block) for one, child in pairwise(commits))


def proved(view: View, trust: Trust, commits: Sequence[Commit], data: bytes) -> State:
    """The state in `data`, if it is that after the first of `commits`, and the others prove that block."""
    base, tip, verifier = decode_block(commits[0].block), digest(commits[0].block), view.verifier
    require(base.height >= trust.height and are_linked(commits), "its blocks are out of order")
    hashed = digest(data.replace(encode(tip), encode(None)))
    require(base.seal and base.seal.state == hashed, "its block names another state")
    members = parse(_KEYS, data).membership.members
    require(lists(trust, members), "it has other members")
    proofs = witnesses(trust, commits[1:], len(members))
    require(proofs, "too few known members have signed it")
    # One made-up key could cancel the known ones in a sum.
    for peer in {peer for commit in proofs for peer in bitmap.unpack(commit.certificate.signers)}:
        new = members[peer]
        owned = peer < trust.members or verifier.verify_possession(new.key, new.bls_key, new.bls_proof)
        require(owned, "a signer has no proof of its key")
    for commit in proofs:
        proof, height = commit.certificate, decode_block(commit.block).height
        vote = view.domain.vote(height, proof.round, Phase.PRECOMMIT, digest(commit.block))
        keys = [members[peer].bls_key for peer in bitmap.unpack(proof.signers)]
        require(verifier.bls_verify(keys, vote, proof.signature), "a certificate is forged")
    state = parse(_STATE, data)
    require(state.tip == tip and seal_of(state) == base.seal, "its block names another state")
    return state


def could_follow(old: State, new: State) -> bool:
    """A ledger that parted before the old state lacks what members have done on it since."""
    before, after = old.membership, new.membership
    return (
        old.first_step in (b"", new.first_step)
        and _digest_of(before.members) == _digest_of(after.members[: len(before.members)])
        and before.banned <= after.banned
        and all(then <= now for then, now in zip(before.seen, after.seen, strict=False))
    )


def check_certificates(view: View, commits: Iterable[Commit]) -> None:
    """Of true blocks up to `view`, whose digests do not cover them. Nothing names the first one's voters."""
    voters = None
    for commit in commits:
        block = decode_block(commit.block)
        require((commit.audit is None) == (block.work is None), "a misplaced proof of audit")
        for phase, proof in (Phase.PRECOMMIT, commit.certificate), (Phase.AUDITED, commit.audit):
            if proof:
                signers, named = bitmap.unpack(proof.signers), voters or proof.signers
                enough = len(signers) == len(bitmap.among(named, signers)) >= quorum(bitmap.count(named))
                require(
                    enough and signers[-1] < len(view.state.membership.members),
                    "a block lacks a quorum of its voters",
                )
                vote = view.domain.vote(block.height, proof.round, phase, digest(commit.block))
                view.certificates.check_bls(signers, vote, proof.signature)
        voters = block.seal.voters if block.seal else None
