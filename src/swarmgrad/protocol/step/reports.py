"""The signed results that I have seen for a step's gradients, and what they prove."""

from collections import defaultdict
from collections.abc import Iterator, Mapping
from typing import NamedTuple

from swarmgrad.protocol.consensus.stage import Stage
from swarmgrad.protocol.rules.parts.lines import Standard
from swarmgrad.protocol.rules.training import bounds, gradients
from swarmgrad.protocol.rules.training.gradients import GradientSpec
from swarmgrad.protocol.types.blocks import DIGEST_BYTES, Signed, require
from swarmgrad.protocol.types.run import PeerId
from swarmgrad.protocol.types.statements import Checked, Input, Result, read

VERSIONS = 2
"""A checker may give up on a gradient, and get its root after all."""


class Word(NamedTuple):
    signed: Signed
    place: int
    """Among the statement's results."""


class Reports:
    """An author's word is its own report, or any of its inputs."""

    def __init__(self, stage: Stage) -> None:
        self._stage = stage
        self.words: defaultdict[PeerId, dict[bytes, dict[PeerId, Word]]] = defaultdict(dict)
        """By author, root and signer."""
        self.checking: set[PeerId] = set()
        """Those who have reported on another's gradient."""
        self._seen: set[Signed] = set()
        self._confirmed: set[tuple[PeerId, bytes]] = set()
        self._specs: dict[PeerId, GradientSpec] = {}

    def spec(self, author: PeerId) -> GradientSpec:
        if author not in self._specs:
            self._specs[author] = gradients.due(self._stage.view, author, self._stage.model.state_hash)
        return self._specs[author]

    def _results(self, signed: Signed) -> tuple[Result, ...]:
        stage, told = self._stage, read(signed)
        if not isinstance(told, Checked | Input):
            return ()
        require(bounds.is_lean_word(signed, told), "a padded result")
        if (told.height, told.step, told.state_hash) != (stage.height, stage.step, stage.model.state_hash):
            return ()
        if isinstance(told, Input):
            return (Result(signed.signer, told.effort, told.draw, told.root),)
        named = (result.root for result in told.results if result.root)
        require(all(len(root) == DIGEST_BYTES and any(root) for root in named), "a malformed root")
        return told.results

    def _is_due(self, signer: PeerId, result: Result) -> bool:
        view, author = self._stage.view, result.author
        if author not in view.authors or not (signer == author or signer in view.lines.checkers):
            return False
        return result.effort == self.spec(author).effort and result.draw == self.spec(author).draw

    def _is_news(self, signer: PeerId, result: Result) -> bool:
        told = [root for root, signers in self.words[result.author].items() if signer in signers]
        return result.root not in told and len(told) < VERSIONS

    def add(self, signed: Signed, *, rationed: bool = False) -> bool:
        """False if it is of no use. What is `rationed` comes from its signer, who could sign without end."""
        if signed in self._seen:
            return True
        signer, results = signed.signer, self._results(signed)
        if not results or not all(self._is_due(signer, result) for result in results):
            return False
        if rationed and not any(self._is_news(signer, result) for result in results):
            return False
        self._stage.view.check_signed(signed)
        self._seen.add(signed)
        for place, result in enumerate(results):
            self.words[result.author].setdefault(result.root, {}).setdefault(signer, Word(signed, place))
            if result.author != signer:
                self.checking.add(signer)
        return True

    def backers(self, author: PeerId, root: bytes) -> Mapping[PeerId, Word]:
        return self.words[author].get(root, {})

    def dissenters(self, author: PeerId, root: bytes) -> dict[PeerId, Word]:
        """The checkers that have got another root, or none."""
        others = (signers for other, signers in self.words[author].items() if other != root)
        return {peer: word for signers in others for peer, word in signers.items() if peer != author}

    def confirms(self, author: PeerId, root: bytes) -> bool:
        signers = self.backers(author, root) if root and (author, root) not in self._confirmed else None
        if signers and self._stage.view.lines.confirms(author, signers):
            self._confirmed.add((author, root))
        return (author, root) in self._confirmed

    def confirmed(self, author: PeerId, besides: bytes = b"") -> bytes | None:
        return next(
            (root for root in self.words[author] if root != besides and self.confirms(author, root)), None
        )

    def refutes(self, author: PeerId, root: bytes, signer: PeerId) -> bool:
        """Where machines differ, a checker signs whichever root it was shown, and is never refuted."""
        view, own = self._stage.view, signer == author
        if not root or author not in view.authors or not (own or view.run.calibration.exact):
            return False
        if self.confirmed(author, besides=root):
            return True
        return own and view.lines.overruling.is_met(view.lines.line(author), self.dissenters(author, root))

    def _front(self, author: PeerId, words: Mapping[PeerId, Word], standard: Standard) -> Iterator[Signed]:
        front = standard.front(self._stage.view.lines.line(author), words.__contains__)
        return (words[peer].signed for peer in (author, *front) if peer in words)

    def proof(self, author: PeerId, root: bytes) -> Iterator[Signed]:
        """As few reports as show that a root is confirmed."""
        lines, words = self._stage.view.lines, self.backers(author, root)
        return self._front(author, words, lines.standard(author) if author in words else lines.overruling)

    def disproof(self, author: PeerId, root: bytes) -> Iterator[Signed]:
        if true := self.confirmed(author, besides=root):
            return self.proof(author, true)
        return self._front(author, self.dissenters(author, root), self._stage.view.lines.overruling)
