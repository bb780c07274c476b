"""The signed results that I have seen for a step's gradients, and what they prove."""

from collections import defaultdict
from collections.abc import Collection, Mapping
from typing import NamedTuple

from swarmgrad.protocol.consensus.stage import Stage
from swarmgrad.protocol.rules.parts.lines import Lines, Standard
from swarmgrad.protocol.rules.training import bounds, gradients, pledging
from swarmgrad.protocol.rules.training.gradients import GradientSpec
from swarmgrad.protocol.step.coin import Coin, Way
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

    def __init__(self, stage: Stage, coin: Coin) -> None:
        self._stage, self.coin = stage, coin
        self.unpledged: dict[PeerId, Signed] = {}
        """A word of each author that has no pledge in the ledger."""
        self._pledges: dict[PeerId, bytes] = {}
        self.words: defaultdict[PeerId, dict[bytes, dict[PeerId, Word]]] = defaultdict(dict)
        """By author, root and signer."""
        self.checking: set[PeerId] = set()
        """Those who have reported on another's gradient."""
        self.called: dict[PeerId, set[PeerId]] = {}
        """By author, the stand-ins of the last call. Otherwise a new leader would ask refusers again."""
        self.busy_since: dict[PeerId, float] = {}
        """When each of them was last given an author, or finished one."""
        self.seen: dict[Signed, None] = {}
        self._confirmed: set[tuple[PeerId, bytes, int]] = set()
        """With the number of failed pledges, since each may raise the lead."""
        self._specs: dict[PeerId, GradientSpec] = {}

    def follow(self) -> None:
        """Call after an interlude."""
        self.unpledged = {a: word for a, word in self.unpledged.items() if self._may_pledge(a)}

    def _may_pledge(self, author: PeerId) -> bool:
        return not (author in self._stage.view.pledged or author in self._stage.view.caught)

    def note_call(self, wanted: Mapping[PeerId, Collection[PeerId]]) -> None:
        known, self.called = self.called, {author: set(peers) for author, peers in wanted.items()}
        for author, peers in self.called.items():
            self.busy_since |= dict.fromkeys(peers - known.get(author, set()), self._stage.ctx.now)

    def pledge(self, author: PeerId) -> bytes:
        """The root of its open pledge, if it has one. A voter needs few, so each is read when asked for."""
        if author not in self._pledges and (word := self._stage.view.pledged.get(author)):
            self._specs[author], self._pledges[author] = pledging.content(word)
            signers = self.words[author].get(root := self._pledges[author], {})
            self.words[author] = self.words[author] | {root: signers | {author: Word(word, 0)}}
        return self._pledges[author] if author in self._stage.view.pledged else b""

    def spec(self, author: PeerId) -> GradientSpec:
        if author not in self._specs and not self.pledge(author):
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
            require(told.column < told.columns == stage.grid.columns, "an input for another grid")
            return (Result(signed.signer, told.effort, told.draw, told.root),)
        named = (result.root for result in told.results if result.root)
        require(all(len(root) == DIGEST_BYTES and any(root) for root in named), "a malformed root")
        if any(result.author == signed.signer for result in told.results):
            require(pledging.shorten(stage.view, signed), "a word that could not be pledged")
        return told.results

    def _is_due(self, signer: PeerId, result: Result) -> bool:
        view, author = self._stage.view, result.author
        if not view.is_checked(author) or not (signer == author or signer in view.lines.checkers):
            return False
        return result.effort == self.spec(author).effort and result.draw == self.spec(author).draw

    def _is_news(self, signer: PeerId, result: Result) -> bool:
        told = [root for root, signers in self.words[result.author].items() if signer in signers]
        return result.root not in told and len(told) < VERSIONS

    def add(self, signed: Signed, *, rationed: bool = False) -> bool:
        """False if it is of no use. What is `rationed` comes from its signer, who could sign without end."""
        if signed in self.seen:
            return True
        signer, results = signed.signer, self._results(signed)
        if not results or not all(self._is_due(signer, result) for result in results):
            return False
        if rationed and not any(self._is_news(signer, result) for result in results):
            return False
        self._stage.view.check_signed(signed)
        self.seen[signed] = None
        for place, result in enumerate(results):
            called = self.called.get(result.author, ())
            if signer in called and not any(signer in each for each in self.words[result.author].values()):
                self.busy_since[signer] = self._stage.ctx.now
            self.words[result.author].setdefault(result.root, {}).setdefault(signer, Word(signed, place))
            if result.author != signer:
                self.checking.add(signer)
            elif result.root and self._may_pledge(signer):
                self.unpledged[signer] = signed
        return True

    def backers(self, author: PeerId, root: bytes) -> Mapping[PeerId, Word]:
        self.pledge(author)
        return self.words[author].get(root, {})

    def dissenters(self, author: PeerId, root: bytes) -> dict[PeerId, Word]:
        """The checkers that have got another root, or none."""
        others = (signers for other, signers in self.words[author].items() if other != root)
        return {peer: word for signers in others for peer, word in signers.items() if peer != author}

    def is_doubted(self, author: PeerId, root: bytes) -> bool:
        return len(self.dissenters(author, root)) > len(self.backers(author, root).keys() - {author})

    def rival(self, author: PeerId, root: bytes) -> bytes:
        """The other root that has the most signers, if there is one."""
        others = {other: len(signers) for other, signers in self.words[author].items() if other != root}
        return max(filter(None, others), key=others.__getitem__, default=b"")

    def ways(self, author: PeerId, root: bytes, *, sure: bool = False) -> list[Way]:
        """In which a root may be confirmed, the quickest first. A pledge's short lead is not `sure`."""
        early, late = self._stage.view.lines, self.coin.way(author)
        ways = [
            Way(early, early.standard(author) if author in self.backers(author, root) else early.overruling)
        ]
        if late:
            short = root == self.pledge(author) and not sure
            ways.insert(0, late if short else Way(late.lines, late.lines.overruling))
        return ways

    def _met(self, author: PeerId, ways: list[Way], words: Mapping[PeerId, Word]) -> Way | None:
        signers = words.keys() - {author}
        return next((way for way in ways if way.standard.is_met(way.lines.line(author), signers)), None)

    def _confirming(self, author: PeerId, root: bytes, *, sure: bool = False) -> Way | None:
        words = self.backers(author, root)
        return self._met(author, self.ways(author, root, sure=sure), words) if root and words else None

    def confirms(self, author: PeerId, root: bytes) -> bool:
        key = author, root, self._stage.view.state.training.pledges.account.failed
        if key not in self._confirmed and self._confirming(author, root):
            self._confirmed.add(key)
        return key in self._confirmed

    def confirmed(self, author: PeerId) -> bytes | None:
        return next((root for root in self.words[author] if self.confirms(author, root)), None)

    def doubting(self, lines: Lines) -> Standard:
        """What dissent takes. An honest checker whose machine fails signs no root, just as a liar may."""
        needed = lines.overruling
        return needed._replace(certain=max(needed.certain, self._stage.view.tolerated + 1))

    def _against(self, author: PeerId, root: bytes, *, own: bool) -> tuple[Way, Mapping[PeerId, Word]] | None:
        """Liars fill one short line in 200, so none of those may refute an honest checker."""
        for other in self.words[author]:
            if other != root and (way := self._confirming(author, other, sure=True)):
                return way, self.backers(author, other)
        dissenters = self.dissenters(author, root) if own else {}
        ways = [Way(way.lines, self.doubting(way.lines)) for way in self.ways(author, root)]
        return (way, dissenters) if dissenters and (way := self._met(author, ways, dissenters)) else None

    def refutes(self, author: PeerId, root: bytes, signer: PeerId) -> bool:
        if not root or not self._stage.view.is_checked(author):
            return False
        return self._against(author, root, own=signer == author) is not None

    def _front(self, author: PeerId, way: Way, words: Mapping[PeerId, Word]) -> list[Signed]:
        """Every voter has the pledges."""
        front = way.standard.front(way.lines.line(author), words.__contains__)
        told = (words[peer].signed for peer in (author, *front) if peer in words)
        return [signed for signed in told if signed != self._stage.view.pledged.get(author)]

    def proof(self, author: PeerId, root: bytes) -> list[Signed]:
        """As few reports as show that a root is confirmed."""
        way = self._confirming(author, root)
        return self._front(author, way, self.backers(author, root)) if way else []

    def disproof(self, author: PeerId, root: bytes) -> list[Signed]:
        found = self._against(author, root, own=True)
        return self._front(author, *found) if found else []
