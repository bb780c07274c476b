"""Checking the blocks of a pruned ledger that no stored state comes before, and the bans among them."""

from bisect import bisect_left
from collections.abc import Iterator

from swarmgrad.crypto.hashing import digest
from swarmgrad.node.compute.history import commits, sound_blocks
from swarmgrad.node.compute.sentences import sentences
from swarmgrad.node.storage.store import Store
from swarmgrad.protocol.quorums import quorum
from swarmgrad.protocol.rules.state.state import Case, LedgerEvent
from swarmgrad.protocol.rules.state.view import View
from swarmgrad.protocol.rules.trials import cases
from swarmgrad.protocol.types import bitmap
from swarmgrad.protocol.types.blocks import Block, Equivocation, decode_block
from swarmgrad.protocol.types.commits import Commit, Phase
from swarmgrad.protocol.types.records import require
from swarmgrad.protocol.types.run import PeerId


def held(store: Store, last: int) -> Iterator[tuple[int, Commit]]:
    """Each stored block up to this one, with its height. It passes over what a running peer prunes."""
    kept, start = store.kept(), 1
    while start <= last:
        place = bisect_left(kept, start)
        start = height = kept[place] if place < len(kept) else max(start, store.first())
        for height, commit in zip(range(start, last + 1), commits(store, start), strict=False):
            yield height, commit
        start = height + 1


def check_signed(latest: View, height: int, commit: Commit, parent: Commit | None) -> Block:
    """Members keep their keys, so the `latest` view has them. Only a `parent` tells who could vote."""
    block, certificate = decode_block(commit.block), commit.certificate
    signers = bitmap.unpack(certificate.signers)
    require(block.height == height, "a block out of order")
    require(signers and signers[-1] < len(latest.state.membership.members), "a stranger's vote")
    vote = latest.domain.vote(height, certificate.round, Phase.PRECOMMIT, digest(commit.block))
    latest.certificates.check_bls(signers, vote, certificate.signature)
    if parent:
        require(block.parent == digest(parent.block), "the wrong parent")
        voters = set(bitmap.unpack(seal.voters if (seal := decode_block(parent.block).seal) else b""))
        require(len(voters.intersection(signers)) >= quorum(len(voters)), "too few votes")
    return block


def old_ban(store: Store, latest: View, peer: PeerId, height: int) -> LedgerEvent | None:
    """As its blocks tell it, if they are stored."""
    for block in sound_blocks(store, height, height):
        require(block.seal and bitmap.contains(block.seal.banned, peer), f"block {height} lacks its ban")
        for entry in block.entries:
            if isinstance(entry, Equivocation) and entry.first.signer == peer:
                latest.check_signed(entry.first)
                latest.check_signed(entry.second)
                return LedgerEvent("banned", peer, cases.EQUIVOCATION)
        for found in sentences(store, block):
            if peer in found.culprits:
                made, accused = found.accusation, (found.accusation.statement.signer,)
                case = Case(found.signed, made.charge, made.gross, accused, block.step, found.opened)
                return LedgerEvent("banned", peer, found.reason, case)
    return None
