"""Checking the blocks of a pruned ledger that no stored state comes before, and the bans among them."""

from bisect import bisect_left
from collections.abc import Iterator
from contextlib import suppress
from itertools import islice

from swarmgrad.crypto.hashing import digest
from swarmgrad.errors import Invalid
from swarmgrad.node.compute import bases, handovers
from swarmgrad.node.compute.history import commits, sound_blocks
from swarmgrad.node.storage.store import Store
from swarmgrad.protocol.quorums import quorum
from swarmgrad.protocol.rules import evidence, snapshots
from swarmgrad.protocol.rules.view import View
from swarmgrad.protocol.types import bitmap
from swarmgrad.protocol.types.blocks import Block, decode_block
from swarmgrad.protocol.types.commits import Commit, Phase
from swarmgrad.protocol.types.records import require
from swarmgrad.protocol.types.run import PeerId
from swarmgrad.protocol.types.sync_messages import MAX_COMMITS, Base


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
    """Members keep their keys, so the `latest` view has them. Only a `parent` proves who could vote."""
    block, certificate = decode_block(commit.block), commit.certificate
    signers = bitmap.unpack(certificate.signers)
    require(block.height == height, "a block out of order")
    require(signers and signers[-1] < len(latest.state.roll.members), "a stranger's vote")
    vote = latest.domain.vote(height, certificate.round, Phase.PRECOMMIT, digest(commit.block))
    latest.certificates.check_bls(signers, vote, certificate.signature)
    if parent:
        require(block.parent == digest(parent.block), "the wrong parent")
        require(
            block.certifiers == decode_block(parent.block).seal.voters, "other voters than its parent names"
        )
    voters = set(bitmap.unpack(block.certifiers))
    require(len(voters.intersection(signers)) >= quorum(len(voters)), "too few votes")
    return block


def descends_from_founders(store: Store, genesis: View) -> bool:
    """Whether signatures lead from the run file's members to the unbroken ledger, as for a returning member.

    A stored state names its own members, and its block names its own voters, so they prove nothing alone.
    """
    trust, links = snapshots.trust_in(genesis), handovers.read(store)
    for height in bases.heights(store):
        with suppress(Invalid):
            page = tuple(islice(commits(store, height), MAX_COMMITS))
            require(page, "a state without its block")
            view = snapshots.proved(
                genesis, trust, Base(page, handovers=links), bases.unchecked(store, height)
            )
            if height >= store.first():
                return True
            trust = snapshots.trust_in(view)
    return False


def check_old_ban(store: Store, latest: View, peer: PeerId, height: int) -> bool:
    """Checks the member's signature on the wrong result. Returns whether the ban's block is stored."""
    for block in sound_blocks(store, height, height):
        tally = evidence.behind_ban(latest.state, peer, block)
        if tally is None or not bitmap.contains(block.seal.banned, peer):
            raise Invalid(f"block {height} lacks the ban of peer {peer}")
        share = latest.domain.share(tally.try_number, tally.job, tally.result)
        latest.certificates.check_bls(tally.signed.signers, share, tally.signed.signature)
        return True
    return False
