"""Checks the certificates of a ledger of format 3, and follows its members, voters and bans.

A block that a quorum has committed obeys the rules, so they are applied here and not checked again.
"""

from collections.abc import Callable
from dataclasses import dataclass, field
from fractions import Fraction
from functools import cache
from math import comb, isqrt
from typing import NamedTuple

from msgspec.structs import replace

from swarmgrad.crypto.hashing import derive, digest
from swarmgrad.crypto.keys import Verifier
from swarmgrad.node.formats.format3 import records
from swarmgrad.node.formats.format3.records import Block, Run, Work
from swarmgrad.node.formats.records import Certificate, Commit, Signed, decode, is_marked, marked, require
from swarmgrad.node.formats.tally import Tally

PAGE = 256
NOTICE_BLOCKS, ROSTER_BLOCKS, PROBATION_AUDITS = 2, 14, 3


class Seating(NamedTuple):
    voters: frozenset[int]
    probationers: frozenset[int]
    height: int
    """When it is dealt, or when it takes effect."""


@dataclass
class Step:
    radius: float
    slices: list[bytes]


@dataclass
class Ledger:
    run: Run
    run_id: bytes
    height: int = 0
    steps: list[Step] = field(default_factory=list)
    hashes: dict[int, bytes] = field(default_factory=dict)
    """The published state hash after each step."""
    manifests: dict[int, bytes] = field(default_factory=dict)
    """The published checkpoints, by step."""
    banned: set[int] = field(default_factory=set)

    def __post_init__(self) -> None:
        self.members = list(self.run.founders)
        self._layout = Seating(frozenset(range(len(self.members))), frozenset(), 0)
        self.last_voters = self._layout.voters
        """Those who had seats at the last step."""
        self.last_seated: dict[int, int] = {}
        """The last step at which each member had a seat."""
        self.hashes[0], self.manifests[0] = self.run.calibration.initial_digest, self.run.checkpoint
        self._tip, self._verifier = self.run_id, Verifier()
        self._seen = [0] * len(self.members)
        self._away: set[int] = set()
        self.probation: dict[int, int] = {}
        self._accusations: dict[bytes, tuple[int, records.Accusation]] = {}
        self.tally, self._efforts = Tally(), dict[int, int]()
        self._roster: Seating | None = None
        self._next: Seating | None = None

    @property
    def voters(self) -> frozenset[int]:
        return self._layout.voters - self.banned

    def read(self, stored: Callable[[int, int], list[bytes]]) -> None:
        while page := stored(self.height + 1, PAGE):
            for data in page:
                self.accept(decode(data, Commit))

    def accept(self, commit: Commit) -> None:
        block: Block = decode(commit.block, Block)
        self.height += 1
        require((block.height, block.parent) == (self.height, self._tip), f"block {self.height} is misplaced")
        self._tip = digest(commit.block)
        self._check(records.COMMIT, commit.certificate)
        self.hashes[len(self.steps)] = block.state_hash
        if block.checkpoint:
            self.manifests[len(self.steps)] = block.checkpoint
        if block.work:
            self._check(records.AUDITED, commit.audit)
            slices = [result.contributors for result in block.work.slices]
            self.tally.add(slices, self._efforts, (note.signer for note in block.work.audits))
        for peer in marked(block.parent_certificate.signers) if block.parent_certificate else ():
            self._seen[peer] = self.height
        for entry in block.entries:
            self._enter(entry)
        if block.work:
            self._take_step(block.work)
        self._reseat(redraw=block.redraw)

    def _check(self, phase: int, certificate: Certificate | None) -> None:
        voters, fault = self.voters, f"block {self.height} lacks a valid certificate"
        require(certificate, fault)
        assert certificate
        signers = marked(certificate.signers)
        require(voters.issuperset(signers) and 3 * len(signers) > 2 * len(voters), fault)
        message = derive("vote", self.run_id, self.height, certificate.round, phase, self._tip)
        keys = [self.members[peer].bls_key for peer in signers]
        require(self._verifier.bls_verify(keys, message, certificate.signature), fault)

    def _enter(self, entry: Signed | records.Verdict | records.Equivocation | records.Application) -> None:
        match entry:
            case records.Application():
                if not entry.invitation:
                    self.probation[len(self.members)] = PROBATION_AUDITS
                self.members.append(entry.member)
                self._seen.append(self.height)
            case records.Equivocation():
                self.banned.add(entry.first.signer)
            case records.Verdict(final=True):
                self._rule(entry)
            case Signed():
                self._note(entry)

    def _note(self, signed: Signed) -> None:
        peer = signed.signer
        match statement := decode(signed.body, records.Accusation | records.Presence | records.Effort):
            case records.Accusation():
                name = digest(b"statement" + peer.to_bytes(8) + signed.nonce + signed.body)
                self._accusations[name] = peer, statement
            case records.Effort():
                self._efforts[peer] = statement.effort
            case records.Presence():
                self._seen[peer] = self.height
                self.members[peer] = replace(self.members[peer], address=statement.address)
                (self._away.add if statement.leaving else self._away.discard)(peer)

    def _rule(self, verdict: records.Verdict) -> None:
        accuser, accusation = self._accusations.pop(verdict.case)
        if accusation.charge == records.WITHHOLDING:
            return
        if verdict.finding == records.GUILTY:
            self.banned.update(lie.signer for lie in (accusation.statement, accusation.attestation) if lie)
        elif verdict.finding == records.INNOCENT and accusation.gross:
            self.banned.add(accuser)

    def _take_step(self, work: Work) -> None:
        self.steps.append(Step(work.radius, [result.outcome.digest for result in work.slices]))
        self.last_voters = self._layout.voters
        self.last_seated.update(dict.fromkeys(self.last_voters, len(self.steps)))
        for target in {decode(note.body, records.AuditNote).target for note in work.audits}:
            used = sum(is_marked(result.contributors, target) for result in work.slices)
            if target in self.probation and 2 * used >= len(work.slices):
                self.probation[target] -= 1
                if not self.probation[target]:
                    del self.probation[target]

    def _reseat(self, *, redraw: bool) -> None:
        height, oldest = self.height, self.height - self.run.rules["absence_blocks"]
        self._away.update(p for p, seen in enumerate(self._seen) if seen < oldest and p not in self.banned)
        if redraw:
            roster = self._draft()
            if roster.height == height:
                self._roster = None
            self._next = roster if roster.height == height else self._layout._replace(height=height)
        elif self._next is None:
            if self._roster is None and self._layout_is_due():
                self._roster = self._draft()
            if self._roster and self._roster.height <= height:
                self._next, self._roster = self._roster._replace(height=height + NOTICE_BLOCKS), None
        if self._next and self._next.height == height:
            self._layout, self._next = self._next, None

    def _layout_is_due(self) -> bool:
        age = self.height - self._layout.height
        outdated = age >= len(self._layout.voters) // 32 and self._draft()[:2] != self._layout[:2]
        return outdated or age + NOTICE_BLOCKS >= self.run.rules["layout_blocks"]

    def _draft(self) -> Seating:
        members, seated = self.members, self._layout.voters - self.banned
        active = set(range(len(members))) - self.banned - self._away
        voters = active - self.probation.keys()
        departing = sorted(seated & self._away, key=lambda peer: (bool(members[peer].address), peer))
        kept = departing[max(1, len(seated) // 4) :]
        if not kept and not any(members[peer].address for peer in voters):
            kept = [peer for peer in departing if not voters or members[peer].address]
        seats = frozenset(voters.union(kept))
        return Seating(seats, frozenset(active - voters), self.height + _roster_wait(len(seats)))


@cache
def _roster_wait(peers: int) -> int:
    """The blocks between a roster and its deal: none, unless the hostile could take a column."""
    hostile = peers * 15 // 100

    def odds(rows: int) -> Fraction:
        ways = sum(comb(hostile, k) * comb(peers - hostile, rows - k) for k in range(rows // 2 + 1, rows + 1))
        return Fraction(ways, comb(peers, rows))

    for columns in range(min(peers // 3, isqrt(peers * 11 // 10)), 1, -1):
        rows, taller = divmod(peers, columns)
        capture = (columns - taller) * odds(rows) + taller * odds(rows + 1)
        if capture <= Fraction(1, 10_000):
            return min(ROSTER_BLOCKS, peers // 16) if capture else 0
    return 0
