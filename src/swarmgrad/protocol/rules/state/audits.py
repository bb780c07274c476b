"""Who is drawn to audit a gradient at one height, and which audits a block must show."""

from collections.abc import Sequence
from functools import cached_property
from typing import TYPE_CHECKING

from swarmgrad.crypto import draws
from swarmgrad.crypto.hashing import derive, digest
from swarmgrad.protocol.rules.parts.certificates import Forged
from swarmgrad.protocol.types.blocks import Signed, require
from swarmgrad.protocol.types.run import FULL_EFFORT, PeerId
from swarmgrad.protocol.types.statements import AuditNote, read_as

if TYPE_CHECKING:
    from swarmgrad.protocol.rules.state.view import View

MIN_EXPECTED_AUDITS = 4
"""The fewest auditors that are drawn for a step, on average."""
MAX_REQUIRED_AUDITS = 4
"""The most audit notes that a block needs, and the most of voters' gradients that it may hold."""
SAFE_DUTY = 6
"""With so many auditors on duty, the chance that all are hostile is negligible."""
COVERT_SHARE = 0.02
"""A hostile leader can keep its plan from those on duty. So this share of a mesh joins them in secret."""
WATCH_FACTOR = 1.75
"""A cheat rarely comes alone, so this many times as many are drawn once one has been convicted."""


def ticket_lot(ticket: bytes) -> float:
    """A voter is drawn to audit if this is under the round's audit share."""
    return draws.fraction(digest(ticket))


class AuditRules:
    def __init__(self, view: "View") -> None:
        self._view = view

    @property
    def alert(self) -> bool:
        """Every voter audits, for a few blocks after a heeded accusation or a conviction."""
        return self._view.state.height < self._view.state.trials.alert_until

    @property
    def watching(self) -> bool:
        """More voters audit than usual, for a long time after a conviction."""
        return self._view.state.height < self._view.state.trials.watch_until

    @property
    def allows_self_audit(self) -> bool:
        """With so few contributors, an auditor may find no input but its own. Only voters must come."""
        grid, benched = self._view.grid, self._view.benched
        return len(grid.place) - len(benched) < 3 or len(grid.voters) == 1

    @property
    def _audit_rate(self) -> float:
        return min(1.0, self._view.run.rules.audit_rate * (WATCH_FACTOR if self.watching else 1))

    @property
    def _places(self) -> int:
        enough = min(self._view.hostile + 1, SAFE_DUTY)
        return max(enough, round((self._audit_rate - COVERT_SHARE) * len(self._view.grid.voters)))

    @cached_property
    def _able(self) -> frozenset[PeerId]:
        view = self._view
        return view.grid.voters.difference(
            view.state.training.speeds.laggards, view.quiet, view.state.trials.unfit
        )

    @cached_property
    def most_are_slow(self) -> bool:
        """So few have whole batches that duty would fall on them at most steps. It then falls on anybody."""
        shrunk = {peer for peer in self._able if self._view.effort(peer) < FULL_EFFORT}
        return bool(shrunk) and len(self._able - shrunk) < 2 * self._places

    @cached_property
    def on_duty(self) -> frozenset[PeerId]:
        """Auditors that a mesh draws in public, since secret draws among so few give too many or none.

        They outnumber the hostile, or are so many that all of them being hostile is out of reach.
        """
        if self._view.lineup or not self._view.meshed:
            return frozenset()
        voters, seed = self._view.grid.voters, derive("duty", self._view.first_beacon)

        def rank(peer: PeerId) -> tuple[bool, int, bytes]:
            slow = self._view.effort(peer) < FULL_EFFORT and not self.most_are_slow
            unable = slow or peer not in self._able
            # A lone auditor has no substitute. Leaders choose who is seen, but here none can be hostile.
            unseen = (
                0 if self._view.hostile else self._view.state.height - self._view.state.membership.seen[peer]
            )
            return unable, unseen, digest(seed + peer.to_bytes(8))

        return frozenset(sorted(voters, key=rank)[: self._places])

    def audit_share(self, round: int) -> float:
        """The share of voters drawn to audit a gradient. Each failed round doubles it."""
        calm = max(self._audit_rate, MIN_EXPECTED_AUDITS / len(self._view.grid.voters))
        return 1.0 if self.alert else min(1.0, calm * (1 << min(round, 32)))

    @property
    def min_audits(self) -> int:
        """The notes of sampled audits that a step needs. A step of rounds has stronger proofs."""
        if self._view.lineup:
            return 0
        return max(1, min(MAX_REQUIRED_AUDITS, int(self.audit_share(0) * len(self._view.grid.voters)) // 4))

    @property
    def ticket_message(self) -> bytes:
        return self._view.domain.ticket(self._view.opened, self._view.first_beacon)

    def is_drawn(self, peer: PeerId, ticket: bytes, round: int) -> bool:
        return peer in self.on_duty or ticket_lot(ticket) < self.audit_share(round)

    def check_audits(self, audits: Sequence[Signed], round: int) -> list[AuditNote]:
        notes, voters = [read_as(signed, AuditNote) for signed in audits], self._view.grid.voters
        for signed, note in zip(audits, notes, strict=True):
            require(note.height == self._view.opened and signed.signer in voters, "an audit from elsewhere")
            require(note.target != signed.signer or self.allows_self_audit, "a self-audit")
            require(self.is_drawn(signed.signer, note.ticket, round), "an audit by a peer that was not drawn")
            self._view.check_signed(signed)
        keys = [self._view.state.membership.members[signed.signer].bls_key for signed in audits]
        tickets = [note.ticket for note in notes]
        if keys and not self._view.verifier.bls_verify_each(keys, self.ticket_message, tickets):
            raise Forged("a bad BLS signature")
        return notes
