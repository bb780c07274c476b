"""Asking other members about a block at a height that my snapshot has skipped.

No block vouches for the digests of those before it, so only the word of more members than can be hostile
counts. The question is a request for a blob, which a release that does not know it says that it lacks.
"""

from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial
from math import inf

from swarmgrad.crypto.hashing import Blob, digest
from swarmgrad.protocol.core import Core
from swarmgrad.protocol.core_jobs import ReadCommits, ReadFingerprint
from swarmgrad.protocol.net.errands import Errands
from swarmgrad.protocol.rules import roll
from swarmgrad.protocol.rules.view import View
from swarmgrad.protocol.types.commits import Commit
from swarmgrad.protocol.types.net_messages import Give, Want
from swarmgrad.protocol.types.run import PeerId

QUESTION_SECONDS, MEMBER_SECONDS = 1.0, 60.0
"""The least time between two of my questions, and between two that one member causes."""
_QUESTION, _OBJECTION = b"do you dispute: ", b"I dispute: "


def most_hostile(view: View) -> int:
    """Among the present census."""
    return max(view.hostile, roll.hostile(view.rules, view.state.roll.census))


@dataclass
class _Question:
    height: int
    objectors: set[PeerId] = field(default_factory=set)


class Skipped:
    def __init__(self, ctx: Core, errands: Errands, on_dissent: Callable[[PeerId, int], None]) -> None:
        """`on_dissent` gets a member whose block has turned out not to be mine, and that block's height."""
        self._ctx, self._errands, self._on_dissent = ctx, errands, on_dissent
        self._shown: dict[PeerId, tuple[float, bytes]] = {}
        """When each member last caused a question, and which."""
        self._questions: dict[bytes, _Question] = {}
        self._asked_at = -inf

    def judge(self, peer: PeerId, height: int, block: bytes) -> None:
        ctx, name = self._ctx, _QUESTION + height.to_bytes(8) + digest(block)[:8]
        if ctx.now < self._shown.get(peer, (-inf,))[0] + MEMBER_SECONDS:
            return
        self._shown[peer] = ctx.now, name
        known = self._questions
        self._questions = {each: known.get(each) or _Question(height) for _, each in self._shown.values()}
        self._asked_at = max(ctx.now, self._asked_at + QUESTION_SECONDS)
        ctx.forever.at(self._asked_at, partial(self._ask, name))
        self._decide(name)

    def _ask(self, name: bytes) -> None:
        if question := self._questions.get(name):
            self._ctx.send(sorted(self._witnesses(question) & self._ctx.links), Want(name))

    def _witnesses(self, question: _Question) -> set[PeerId]:
        """An honest member whose later vote is on my ledger has my block at that height."""
        listed = self._ctx.view.state.roll
        return {member for member in listed.census.members if listed.voted[member] > question.height}

    def on_blob(self, peer: PeerId, blob: Blob) -> None:
        name = bytes(blob.data[len(_OBJECTION) :]) if blob.data[: len(_OBJECTION)] == _OBJECTION else b""
        if question := self._questions.get(name):
            question.objectors.add(peer)
            self._decide(name)

    def _decide(self, name: bytes) -> None:
        question = self._questions[name]
        if len(question.objectors & self._witnesses(question)) > most_hostile(self._ctx.view):
            for peer in sorted(peer for peer, (_, shown) in self._shown.items() if shown == name):
                self._on_dissent(peer, question.height)

    def on_request(self, peer: PeerId, name: bytes) -> None:
        """I object only if I know my own block at that height, and it is another."""
        ctx, height = self._ctx, int.from_bytes(name[len(_QUESTION) : -8])

        def compare(mine: bytes) -> None:
            if not name[-8:].startswith(mine[:8]):
                ctx.send([peer], Give(), Blob.of(_OBJECTION + name))

        def read(own: list[Commit]) -> None:
            return compare(digest(own[0].block)) if own else ctx.forever.run(ReadFingerprint(height), compare)

        if name.startswith(_QUESTION) and ctx.serves(peer) and 1 <= height < ctx.view.height:
            self._errands.run(peer, "dispute", 0, ReadCommits(height, 1), read)
