"""Knowing that a base is on the run's ledger, without the blocks before it.

An honest voter precommits only a block whose parent is committed. So a base is true once its descendants have
more signers from a known roll than can be faulty. Its own certificate proves nothing, as the block may lose.
It takes half as many again, which leaves a true certificate a quarter of its signers for newcomers.
In a roll too small for a liar that would be any one key, so it also takes three, or voters that had the say.
"""

from collections.abc import Callable, Iterable, Sequence
from itertools import pairwise
from math import inf

from msgspec.structs import replace

from swarmgrad.crypto.hashing import digest
from swarmgrad.protocol.quorums import fewest_voters, quorum, tolerated
from swarmgrad.protocol.rules import roll
from swarmgrad.protocol.rules.view import View
from swarmgrad.protocol.types import bitmap
from swarmgrad.protocol.types.blocks import Block, decode_block
from swarmgrad.protocol.types.commits import Commit, Phase
from swarmgrad.protocol.types.records import require
from swarmgrad.protocol.types.run import Member, PeerId
from swarmgrad.protocol.types.sync_messages import Base, Roll, Trust

TRUST_DAYS = 30
"""For so long a roll vouches for later states. Those who have left it may since have sold their keys."""
FEWEST_SIGNERS, FEW_VOTERS = tolerated(1) + 1, fewest_voters(1)
"""Both are those of the least roll that allows for a liar."""


def digest_of(members: Iterable[Member]) -> bytes:
    return digest(b"".join(member.key + member.bls_key for member in members))


def signers_needed(known: Roll) -> int:
    """Every certificate has twice the faulty and one, but not all of those can be known."""
    return known.faulty + known.faulty // 2 + 1


def lists(known: Roll, members: Sequence[Member]) -> bool:
    """Whether these begin with the known members, as those of every later state do."""
    return digest_of(members[: known.members]) == known.keys


def _signers(commit: Commit) -> list[PeerId]:
    return bitmap.unpack(commit.certificate.signers)


def checkable(commits: Iterable[Commit], members: float) -> list[Commit]:
    """By the keys of so many members."""
    return [commit for commit in commits if max(_signers(commit), default=members) < members]


def names_keys(block: Block, members: Sequence[Member]) -> bool:
    """Whether the block's seal shows that the members that it seats have these keys."""
    return roll.chain_of(members[: block.seal.members]) == block.seal.keys


def _roll_for(trust: Trust, base: Commit) -> Roll:
    return trust.later if trust.later and decode_block(base.block).height >= trust.later.height else trust


def seated_by(commit: Commit) -> list[PeerId]:
    return bitmap.unpack(decode_block(commit.block).seats)


def witnesses(trust: Trust, offer: Base, members: float = inf) -> list[Commit]:
    """The first descendants that together prove the base, or none. It lists so many `members`."""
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


def check_base(
    view: View, trust: Trust, offer: Base, members_at: Callable[[Block], Sequence[Member]]
) -> None:
    """Raise `Invalid` unless the offer's later blocks prove its first.

    `members_at` checks that the block seals the offered state, and reads the members from that state.
    """
    commits, known = offer.commits, _roll_for(trust, offer.commits[0])
    base, verifier = decode_block(commits[0].block), view.verifier
    require(base.height >= known.height and are_linked(commits), "its blocks are out of order")
    members = members_at(base)
    require(lists(known, members), "it has other members")
    fitting = tuple(commit for commit in offer.handovers if names_keys(decode_block(commit.block), members))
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


def check_certificates(view: View, commits: Iterable[Commit], voters: bytes) -> None:
    """Check the proofs of true blocks up to `view`, since no digest covers those.

    The `voters` are those of the first block.
    """
    for commit in commits:
        block = decode_block(commit.block)
        proof, signers = commit.certificate, _signers(commit)
        enough = len(signers) == len(bitmap.among(voters, signers)) >= quorum(bitmap.count(voters))
        require(enough and signers[-1] < len(view.membership.members), "a block lacks a quorum of its voters")
        vote = view.domain.vote(block.height, proof.round, Phase.PRECOMMIT, digest(commit.block))
        view.certificates.check_bls(signers, vote, proof.signature)
        voters = bitmap.pack(seated_by(commit))
