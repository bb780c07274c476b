"""Computing the parameters that a proposal would give, so that the next height can begin during the votes."""

from collections.abc import Callable

from swarmgrad.protocol.consensus.agreement import Candidate
from swarmgrad.protocol.consensus.stage import Stage
from swarmgrad.protocol.jobs import ModelState, Preview


class Speculation:
    def __init__(self, stage: Stage, then: Callable[[Candidate, ModelState], None]) -> None:
        """`then` gets the first proposed step that I can compute, and the model after it."""
        self._stage, self._then = stage, then
        self._previewed: tuple[bytes, ...] = ()

    def consider(self, candidate: Candidate) -> None:
        """Call whenever a slice may have arrived."""
        stage, work = self._stage, candidate.block.work
        if work is None or work.digests == self._previewed or not stage.model_matches(candidate.block):
            return
        # Nobody has vouched for these digests yet, and the leader may have named any blob that I hold.
        held, size = map(stage.ctx.blobs.held, work.digests), stage.codec.size("slice")
        slices = [blob for blob in held if blob and blob.size == size]
        if len(slices) < len(work.slices):
            return
        # To come back to a parent that I had given up would be to sign a second tile on top of it.
        first, self._previewed = not self._previewed, work.digests

        def previewed(state_hash: bytes | None) -> None:
            if state_hash and first and self._previewed == work.digests:
                self._then(candidate, ModelState(stage.step, state_hash, None))

        stage.scope.run(Preview(stage.step, work, slices), previewed)
