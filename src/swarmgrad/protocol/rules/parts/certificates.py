"""The certificates of format 6, where a proof of audit also needs a majority of each committee."""

from dataclasses import dataclass, field

from swarmgrad.protocol.certificates import CertificateChecks
from swarmgrad.protocol.quorums import majority
from swarmgrad.protocol.rules.parts.grid import Grid
from swarmgrad.protocol.types.commits import Phase
from swarmgrad.protocol.types.run import PeerId


@dataclass(eq=False)
class Certificates(CertificateChecks):
    grid: Grid = field(kw_only=True)

    def suffices(self, phase: Phase, signers: set[PeerId]) -> bool:
        if not super().suffices(phase, signers):
            return False
        return phase is not Phase.AUDITED or all(
            len(signers.intersection(column)) >= majority(len(column)) for column in self.grid.committees
        )
