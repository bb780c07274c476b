"""Starting on the next step while this one is saved and voted on, when the processor would be idle.

The proposal may yet fail, so nothing that is computed here is stored, signed or sent.
"""

from swarmgrad.protocol.consensus.agreement import Candidate
from swarmgrad.protocol.consensus.stage import Stage
from swarmgrad.protocol.jobs import Preview
from swarmgrad.protocol.step.contributor import Contributor


class Foresight:
    def __init__(self, stage: Stage, contributor: Contributor) -> None:
        self._stage, self._contributor = stage, contributor
        self._previewed: tuple[bytes, ...] = ()

    def consider(self, candidate: Candidate) -> None:
        """Call whenever a slice may have arrived."""
        stage, work = self._stage, candidate.block.work
        if work is None or work.digests == self._previewed or not stage.model_matches(candidate.block):
            return
        # Nobody has vouched for these digests yet, and the leader may have named any blob that I hold.
        held, size = map(stage.ctx.held, work.digests), stage.codec.size("slice")
        slices = [blob for blob in held if blob and blob.size == size]
        if len(slices) == len(work.slices):
            self._previewed = work.digests
            stage.scope.run(
                Preview(stage.step, work, slices), lambda _: self._contributor.prepare(stage, candidate.after)
            )
