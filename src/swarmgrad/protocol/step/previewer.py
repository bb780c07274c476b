"""Running the optimizer on a proposed step during the votes, so that its commit is quick to apply.

Nothing is computed or signed on the result until the block is committed.
"""

from swarmgrad.protocol.consensus.agreement import Candidate
from swarmgrad.protocol.consensus.stage import Stage
from swarmgrad.protocol.jobs import Preview
from swarmgrad.protocol.rules.state.view import View
from swarmgrad.protocol.types.blocks import Block


class Previewer:
    def __init__(self, stage: Stage) -> None:
        self._stage = stage
        self._previewed: tuple[bytes, ...] = ()

    def consider(self, candidate: Candidate[Block, View]) -> None:
        """Call whenever a slice may have arrived."""
        stage, work = self._stage, candidate.block.work
        if work is None or work.digests == self._previewed or not stage.model_matches(candidate.block):
            return
        # Nobody has vouched for these digests yet, and the leader may have named any blob that I hold.
        held, size = map(stage.ctx.blobs.held, work.digests), stage.codec.size("slice")
        slices = [blob for blob in held if blob and blob.size == size]
        if len(slices) == len(work.slices):
            self._previewed = work.digests
            stage.scope.run(Preview(stage.step, work, slices))
