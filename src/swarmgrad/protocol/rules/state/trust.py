"""Knowing that a base is on the run's ledger, without the blocks before it.

An honest voter precommits only a block whose parent is committed. So a base is true once its descendants have
more signers from a known roll than can be faulty. Its own certificate proves nothing, as the block may lose.
It takes half as many again, which leaves a true certificate a quarter of its signers for newcomers.
In a roll too small for a liar that would be any one key, so it also takes three, or voters that had the say.
"""

from collections.abc import Iterable, Sequence
from itertools import pairwise
from math import inf

import msgspec
from msgspec import Struct
from msgspec.structs import asdict, replace

from swarmgrad.crypto.hashing import digest
from swarmgrad.protocol.rules.parts.grid import fewest_voters, quorum, tolerated
from swarmgrad.protocol.rules.state import roll
from swarmgrad.protocol.rules.state.seals import digest_of, seal_of
from swarmgrad.protocol.rules.state.state import State
from swarmgrad.protocol.rules.state.view import View
from swarmgrad.protocol.types import bitmap
from swarmgrad.protocol.types.blocks import Block, Commit, Phase, decode_block, encode, parse, require
from swarmgrad.protocol.types.messages import Base, Roll, Trust
from swarmgrad.protocol.types.run import Member, PeerId, Rules

TRUST_DAYS = 30
"""For so long a roll vouches for later states. Those who have left it may since have sold their keys."""
FEWEST_SIGNERS, FEW_VOTERS = tolerated(1) + 1, fewest_voters(1)
"""Both are those of the least roll that allows for a liar."""


class _Members(Struct):
    members: list[Member]


class _Keys(Struct):
    """All that is decoded of a state until it is proved, since small bytes can stand for huge sets."""

    membership: _Members


_KEYS, _STATE = msgspec.msgpack.Decoder(_Keys), msgspec.msgpack.Decoder(State)


def _roll_of(rules: Rules, state: State) -> Roll:
    members, layout, banned = state.membership.members, state.membership.layout, state.membership.banned
    voters = set(layout.seats) - banned
    known, hostile = roll.members(state), max(roll.hostile(rules, state), layout.hostile)
    if hostile > layout.hostile:
        # Until the new floor is awake, only those whom the layout has counted can sign, and they may be few.
        known, hostile = known - state.membership.uncounted, layout.hostile
    signers, faulty = bitmap.pack(known | voters), tolerated(hostile)
    return Roll(state.height, len(members), digest_of(members), signers, faulty, bitmap.pack(voters))


def trust_in(rules: Rules, state: State, base: State | None = None) -> Trust:
    """With the last `base` before the state, that one can be proved too."""
    first, last = _roll_of(rules, base or state), _roll_of(rules, state)
    return Trust(**asdict(first), later=None if replace(last, height=first.height) == first else last)


def signers_needed(known: Roll) -> int:
    """Every certificate has twice the faulty and one, but not all of those can be known."""
    return known.faulty + known.faulty // 2 + 1


def _roll_for(trust: Trust, base: Commit) -> Roll:
    return trust.later if trust.later and decode_block(base.block).height >= trust.later.height else trust


def lists(known: Roll, members: Sequence[Member]) -> bool:
    """Whether these begin with the known members, as those of every later state do."""
    return digest_of(members[: known.members]) == known.keys


def _signers(commit: Commit) -> list[PeerId]:
    return bitmap.unpack(commit.certificate.signers)


def checkable(commits: Iterable[Commit], members: float) -> list[Commit]:
    """By the keys of so many members."""
    return [commit for commit in commits if max(_signers(commit), default=members) < members]


def seated_by(commit: Commit) -> list[PeerId]:
    return bitmap.unpack(seal.voters) if (seal := decode_block(commit.block).seal) else []


def _names_keys(handover: Commit, members: Sequence[Member]) -> bool:
    seal, last = decode_block(handover.block).seal, max(seated_by(handover), default=0)
    return seal is not None and seal.keys == digest_of(members[: last + 1])


def witnesses(trust: Trust, offer: Base, members: float = inf) -> list[Commit]:
    """The first descendants that together prove the base, or none. It has the keys of so many `members`."""
    known = _roll_for(trust, offer.commits[0])
    trusted = {peer for peer in bitmap.unpack(known.signers) if peer < known.members}
    groups, signed, found = [bitmap.unpack(known.voters)], set[PeerId](), []
    rolls = [(frozenset(trusted), signers_needed(known) - 1)]

    def suffice(peers: set[PeerId]) -> bool:
        seated = any(len(peers.intersection(voters)) >= quorum(len(voters)) for voters in groups)
        honest = any(len(peers & listed) >= max(faulty + 1, FEWEST_SIGNERS) for listed, faulty in rolls)
        return honest or (seated and len(peers) > known.faulty)

    for commit in checkable(() if known.faulty else offer.handovers, members):
        voters, later = seated_by(commit), decode_block(commit.block).height > known.height
        if later and max(voters, default=0) < members and suffice(trusted.intersection(_signers(commit))):
            groups.append(voters)
            trusted.update(voters)
            # Those whom it seats may be many, and then nearly a third of them faulty.
            rolls.append((rolls[0][0].union(voters), max(rolls[-1][1], len(voters) - quorum(len(voters)))))
    for commit in checkable(offer.commits[1:], members):
        if new := trusted.intersection(_signers(commit)) - signed:
            signed |= new
            found.append(commit)
            if suffice(signed):
                return found
    return []


def support(trust: Trust, offer: Base) -> int:
    """How many known members are said to have signed, up to twice the faulty and one."""
    known = _roll_for(trust, offer.commits[0])
    signed = {peer for commit in offer.commits[1:] for peer in _signers(commit)}
    return min(len(bitmap.among(known.signers, signed)), 2 * known.faulty + 1)


def are_linked(commits: Iterable[Commit]) -> bool:
    return all(decode_block(child.block).parent == digest(one.block) for one, child in pairwise(commits))


def proved(view: View, trust: Trust, offer: Base, data: bytes) -> State:
    """The state in `data`, if it is that after the offer's first block, and the others prove that block."""
    commits, known = offer.commits, _roll_for(trust, offer.commits[0])
    base, tip, verifier = decode_block(commits[0].block), digest(commits[0].block), view.verifier
    require(base.height >= known.height and are_linked(commits), "its blocks are out of order")
    hashed = digest(data.replace(encode(tip), encode(None)))
    require(base.seal and base.seal.state == hashed, "its block names another state")
    members = parse(_KEYS, data).membership.members
    require(lists(known, members), "it has other members")
    fitting = tuple(commit for commit in offer.handovers if _names_keys(commit, members))
    proofs = witnesses(trust, replace(offer, handovers=fitting), len(members))
    require(proofs, "too few known members have signed it")
    proofs += checkable(offer.handovers, len(members))
    # One made-up key could cancel the known ones in a sum.
    for peer in {peer for commit in proofs for peer in _signers(commit)}:
        new = members[peer]
        owned = peer < known.members or verifier.verify_possession(new.key, new.bls_key, new.bls_proof)
        require(owned, "a signer has no proof of its key")
    for commit in proofs:
        proof, height = commit.certificate, decode_block(commit.block).height
        vote = view.domain.vote(height, proof.round, Phase.PRECOMMIT, digest(commit.block))
        keys = [members[peer].bls_key for peer in bitmap.unpack(proof.signers)]
        require(verifier.bls_verify(keys, vote, proof.signature), "a certificate is forged")
    state = parse(_STATE, data)
    require(
        (state.height, state.tip, seal_of(state)) == (base.height, tip, base.seal),
        "its block names another state",
    )
    return state


def could_follow(old: State, new: State) -> bool:
    """A ledger that parted before the old state lacks what members have done on it since."""
    before, after = old.membership, new.membership
    return (
        old.first_step in (b"", new.first_step)
        and digest_of(before.members) == digest_of(after.members[: len(before.members)])
        and before.banned <= after.banned
        and all(then <= now for then, now in zip(before.seen, after.seen, strict=False))
    )


def names_own_voters(block: Block) -> bool:
    """Its seal has the next block's, and their keys if it has changed them."""
    return block.seal is not None and block.seal.keys is None


def check_certificates(view: View, commits: Iterable[Commit], voters: bytes) -> None:
    """Of true blocks up to `view`, whose digests do not cover them. The `voters` are the first one's."""
    for commit in commits:
        block = decode_block(commit.block)
        require((commit.audit is None) == (block.work is None), "a misplaced proof of audit")
        for phase, proof in (Phase.PRECOMMIT, commit.certificate), (Phase.AUDITED, commit.audit):
            if proof:
                signers = bitmap.unpack(proof.signers)
                enough = len(signers) == len(bitmap.among(voters, signers)) >= quorum(bitmap.count(voters))
                require(
                    enough and signers[-1] < len(view.state.membership.members),
                    "a block lacks a quorum of its voters",
                )
                vote = view.domain.vote(block.height, proof.round, phase, digest(commit.block))
                view.certificates.check_bls(signers, vote, proof.signature)
        voters = bitmap.pack(seated_by(commit))
