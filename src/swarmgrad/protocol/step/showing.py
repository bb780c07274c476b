"""Where machines differ, a checker needs the author's bytes. This is both sides of showing them."""

from collections import defaultdict
from itertools import islice

from swarmgrad.crypto.hashing import Blob
from swarmgrad.protocol.consensus.stage import Stage
from swarmgrad.protocol.effects import expiry
from swarmgrad.protocol.jobs import Contribution
from swarmgrad.protocol.rules.training import bounds, roots
from swarmgrad.protocol.rules.training.gradients import GradientSpec
from swarmgrad.protocol.step.repeats import Shown
from swarmgrad.protocol.types.blocks import Signed, require
from swarmgrad.protocol.types.messages import Show, WantInputs
from swarmgrad.protocol.types.run import PeerId
from swarmgrad.protocol.types.statements import Input, read_as


class Showing:
    def __init__(self, stage: Stage) -> None:
        self._stage = stage
        self._mine: Shown = ()
        self._askers: list[PeerId] = []
        self._asked: dict[PeerId, GradientSpec] = {}
        self._inputs: defaultdict[PeerId, dict[int, tuple[Signed, Blob]]] = defaultdict(dict)
        """By author and column."""
        self._roots: dict[PeerId, bytes] = {}

    def offer(self, own: Contribution) -> None:
        sign, height = self._stage.ctx.sign, self._stage.height
        self._mine = [(sign(own.statement(height, column)), blob) for column, blob in enumerate(own.inputs)]
        for peer in self._askers:
            self._show(peer)

    def on_want(self, sender: PeerId) -> None:
        if sender in self._stage.view.lines.checkers and sender not in self._askers:
            self._askers.append(sender)
            self._show(sender)

    def _show(self, peer: PeerId) -> None:
        """Any checker may be called on, but none from far back may delay the front of my line."""
        stage, lines = self._stage, self._stage.view.lines
        near = peer in islice(lines.line(stage.ctx.me), lines.reach)
        for signed, blob in self._mine:
            if near:
                stage.outbox.post([peer], Show(stage.height, signed), blob, relay=True)
            else:
                expires = expiry(stage.height, planned=False)
                stage.ctx.send([peer], Show(stage.height, signed), blob, "background", expires, relay=True)

    def get(self, spec: GradientSpec) -> Shown:
        """Nothing until all are here."""
        stage, author = self._stage, spec.peer
        if author not in self._asked:
            self._asked[author] = spec
            stage.outbox.post([author], WantInputs(stage.height), relay=True)
        inputs = self._inputs[author]
        return [inputs[column] for column in sorted(inputs)] if len(inputs) == stage.grid.columns else ()

    def on_show(self, sender: PeerId, signed: Signed, blob: Blob) -> None:
        stage, given = self._stage, read_as(signed, Input)
        if self._asked.get(sender) != GradientSpec.of(signed.signer, given) or given.height != stage.height:
            return
        require(given.column < given.columns == stage.grid.columns, "an input for another grid")
        require(bounds.is_lean_word(signed, given), "a padded input")
        require(
            (blob.digest, blob.size) == (given.digest, stage.codec.size("input")), "not the input's bytes"
        )
        stage.signatures.verify(signed, given)
        require(roots.opens(stage.codec, sender, given, blob.data), "an input that is not under its root")
        if self._roots.setdefault(sender, given.root) == given.root:
            self._inputs[sender][given.column] = signed, blob

    def forget(self, author: PeerId) -> None:
        self._inputs.pop(author, None)

    def close(self) -> None:
        self._mine = ()
        self._inputs.clear()
