"""Checks the certificates of a ledger of format 6 with none of the ledger's rules.

The seal of each block names the voters of the next, and the run file names those of the first.
"""

from collections.abc import Iterable
from typing import NamedTuple

from msgspec import Raw, msgpack

from swarmgrad.crypto.hashing import derive, digest
from swarmgrad.crypto.keys import Verifier
from swarmgrad.errors import Invalid
from swarmgrad.node.formats.format6.records import Application, Block, Run
from swarmgrad.node.formats.records import Commit, Member, decode, marked, require

AUDITED, PRECOMMIT = 0, 3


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
        fields, tip = decode(snapshot, dict[str, Raw]), Raw(msgpack.encode(self.tip))
        own = {name: None for name in ("tip", "first_step") if fields.get(name) == tip}
        return "tip" in own and digest(msgpack.encode(fields | own)) == self.state


def fewest_voters(run: Run, members: int) -> int:
    """The fewest seats among which the faulty of so many members are under a third."""
    hostile = members * run.rules.hostile_percent // 100
    return 3 * (hostile + (hostile + 5) // 6) + 1


def is_quorum(peers: Iterable[int], voters: frozenset[int]) -> bool:
    return 3 * len(voters.intersection(peers)) > 2 * len(voters)


def first_link(run: Run, run_id: bytes) -> Link:
    """Founders who are absent sit too, the first listed first, as far as the roll needs more seats."""
    origin, founders = run.source, frozenset(range(len(run.founders)))
    roll = founders.difference(origin.banned, origin.former)
    present = roll.difference(origin.absent)
    lacking = max(0, fewest_voters(run, len(roll)) - len(present))
    voters = present.union([peer for peer in origin.absent if peer in roll][:lacking])
    counted = founders.intersection(marked(origin.state.census.members)).difference(origin.banned)
    reserves = tuple(peer for peer in (*origin.absent, *sorted(origin.former)) if peer in counted)
    return Link(0, run_id, origin.step, voters, frozenset(origin.banned), b"", reserves)


def unchecked(record: bytes) -> tuple[Block, Link]:
    """Reads a record of the ledger without looking at its certificates."""
    data = decode(record, Commit).block
    block: Block = decode(data, Block)
    voters, banned = frozenset(marked(block.seal.voters)), frozenset(marked(block.seal.banned))
    return block, Link(block.height, digest(data), block.step, voters, banned, block.seal.state)


class Chain:
    """Takes a ledger's records in the order of their heights. It raises `Invalid` at the first wrong one."""

    def __init__(self, run: Run, run_id: bytes, verifier: Verifier, members: Iterable[Member] = ()) -> None:
        """A ledger that lacks blocks also lacks applications, and needs the `members` of a stored state."""
        self.link, self._run_id, self._verifier = first_link(run, run_id), run_id, verifier
        self._keys = [self._voting_key(member) for member in members or run.founders]
        require(len(set(self._keys)) == len(self._keys), "two members share a key")
        founders = [founder.bls_key for founder in run.founders]
        require(self._keys[: len(founders)] == founders, "the stored state has other founders than the run")

    def take(self, height: int, record: bytes) -> Block:
        """After a gap nobody knows who could vote, so only the signatures of that one block are checked."""
        commit, (block, link), before = decode(record, Commit), unchecked(record), self.link
        follows = height == before.height + 1
        placed = block.height == height and (block.parent == before.tip or not follows)
        require(placed, f"block {height} is misplaced")
        for phase, proof in [(PRECOMMIT, commit.certificate), *[(AUDITED, commit.audit)] * bool(block.work)]:
            signers = frozenset(marked(proof.signers if proof else b""))
            seats = before.seats(signers) if follows else signers.intersection(range(len(self._keys)))
            if proof is None or not (signers <= seats and is_quorum(signers, seats)):
                raise Invalid(f"block {height} lacks a quorum of its voters")
            vote = derive("vote", self._run_id, height, proof.round, phase, link.tip)
            signed = self._verifier.bls_verify([self._keys[peer] for peer in signers], vote, proof.signature)
            require(signed, f"block {height} has a forged certificate")
        require(not follows or block.step == before.step + bool(block.work), f"block {height} skips a step")
        for entry in block.entries:
            if isinstance(entry, Application) and entry.member.bls_key not in self._keys:
                self._keys.append(self._voting_key(entry.member))
        known = max(link.voters, default=0) < len(self._keys)
        require(known, f"block {height} names a voter that is no member")
        self.link = link
        return block

    def _voting_key(self, member: Member) -> bytes:
        proved = self._verifier.verify_possession(member.key, member.bls_key, member.bls_proof)
        require(proved, "a member has no proof of its key")
        return member.bls_key
