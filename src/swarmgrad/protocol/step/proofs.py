"""Showing voters the checks behind a proposal. Each committee answers for its own arc of the ring.

A step's certificate needs a majority of every committee, so it proves that each of its roots was confirmed.
Refutations are rare, and every voter reads them all.
"""

from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator, Mapping
from itertools import islice

from swarmgrad.crypto import draws
from swarmgrad.crypto.hashing import derive
from swarmgrad.protocol.consensus.stage import Stage
from swarmgrad.protocol.net.quota import Quota
from swarmgrad.protocol.rules.training import confirmations, credit, gradients, pledging
from swarmgrad.protocol.step.reports import Reports
from swarmgrad.protocol.types.blocks import Block, Checks, Refuted, Signed, Work
from swarmgrad.protocol.types.run import PeerId
from swarmgrad.protocol.types.statements import Accusation, Proof, read_as

PART_BYTES = 96 << 10
"""Reports travel in parts of about this size, which a relay's quota has room for."""
BYTES_PER_AUTHOR = 16 << 10
"""What I take from a leader for one committee, for each member of the swarm."""
HERALDS = 4
"""Beyond a star, so many members of a committee pass its proofs on. A leader that must remind draws more."""


def _refuted(block: Block) -> Iterator[Accusation]:
    for entry in block.entries:
        for signed in entry.accusations if isinstance(entry, Refuted) else ():
            yield read_as(signed, Accusation)


def _is_needless_veto(block: Block) -> bool:
    """A false check spoils no slice, and its signer is pardoned too soon to pay for an exchange."""
    return not (block.work or block.interlude or pledging.refuted(block.entries)) and any(_refuted(block))


def _credited(work: Work, committee: int) -> dict[PeerId, int]:
    return credit.unpack_checks(work.checks[committee]) if committee < len(work.checks) else {}


def _in_parts(reports: Iterable[Signed]) -> Iterator[tuple[Signed, ...]]:
    part, size = list[Signed](), 0
    for signed in dict.fromkeys(reports):
        if part and size + len(signed.body) > PART_BYTES:
            yield tuple(part)
            part, size = [], 0
        part.append(signed)
        size += len(signed.body)
    yield tuple(part)


class Proofs:
    def __init__(self, stage: Stage, reports: Reports) -> None:
        self._stage, self._reports = stage, reports
        self._kept: dict[Signed, Proof] = {}
        self._relied_on: dict[tuple[PeerId, bytes], list[Signed]] = {}
        """The reports that my last proposal credits. Later ones may make a shorter proof."""
        self._upheld: Block | None = None
        self._shown = False
        self._room = Quota(PART_BYTES + BYTES_PER_AUTHOR * len(stage.grid.place))

    def _committee_of(self, peer: PeerId) -> int:
        return self._stage.grid.columns_of(peer)[0]

    def _claims(self, block: Block, only: int | None = None) -> Iterator[tuple[int, PeerId, bytes]]:
        """Each author and root that a step uses or finds pledged, after the committee that answers for it."""
        lines, count = self._stage.view.lines, len(self._stage.grid.committees)
        if block.work:
            roots = confirmations.of_step(self._stage.view, block.work)
            for author in sorted(roots.keys() | self._stage.view.pledged.keys()):
                if only in (None, committee := lines.committee(author, count)):
                    for root in dict.fromkeys(
                        filter(None, (roots.get(author), self._reports.pledge(author)))
                    ):
                        yield committee, author, root

    def _earned(self, author: PeerId, root: bytes, signers: Iterable[PeerId]) -> dict[PeerId, int]:
        """Only near the front of a line, or allies could all sign for one computation."""
        ways = self._reports.ways(author, root)
        drawn = {peer for way in ways for peer in islice(way.lines.line(author), way.lines.reach)}
        checkers = drawn.union(self._retaking(author)).intersection(signers, self._stage.grid.voters)
        return dict.fromkeys(checkers, self._reports.spec(author).eighths)

    def _retaking(self, author: PeerId) -> list[PeerId]:
        return [peer for peer, checked in self._stage.view.retakes.items() if checked == author]

    def checks(self, roots: Mapping[PeerId, bytes]) -> tuple[Checks, ...]:
        """For my proposal: those on which its roots rest."""
        lines, earned = self._stage.view.lines, [Counter[PeerId]() for _ in self._stage.grid.committees]
        for author, root in roots.items():
            self._relied_on[author, root] = proof = self._reports.proof(author, root)
            backers = self._reports.backers(author, root)
            proof += (backers[peer].signed for peer in self._retaking(author) if peer in backers)
            signers = (report.signer for report in proof)
            earned[lines.committee(author, len(earned))].update(self._earned(author, root, signers))
        return tuple(map(credit.pack_checks, earned))

    def _backs_credit(self, work: Work, committee: int) -> bool:
        lines, count, seen = self._stage.view.lines, len(self._stage.grid.committees), Counter[PeerId]()
        for author, root in confirmations.of_step(self._stage.view, work).items():
            if lines.committee(author, count) == committee:
                seen.update(self._earned(author, root, self._reports.backers(author, root)))
        return all(eighths <= seen[checker] for checker, eighths in _credited(work, committee).items())

    def _refutes(self, accusation: Accusation) -> bool:
        """The checks are of the gradient that is due, and say nothing of a root for any other."""
        reports, (spec, given) = self._reports, gradients.disputed(accusation)
        author, root = spec.peer, given.root
        if not reports.refutes(author, root, accusation.statement.signer) or spec != reports.spec(author):
            return False
        if accusation.root == gradients.NO_ROOT:
            return reports.is_given_up(author, root)
        return reports.is_contradicted(author, root) or not self._stage.view.state.follows(2)

    def uphold(self, block: Block) -> bool:
        """Whether I have seen the checks behind all that I must vouch for in a valid block."""
        reports, mine = self._reports, self._committee_of(self._stage.ctx.me)
        if block is not self._upheld and not _is_needless_veto(block):
            own = ((author, root) for _, author, root in self._claims(block, mine))
            if (
                all(reports.confirms(*claim) for claim in own)
                and all(map(self._refutes, _refuted(block)))
                and (not block.work or self._backs_credit(block.work, mine))
            ):
                self._upheld = block
        return block is self._upheld

    def show_an_author(self, block: Block) -> None:
        """Call for a block that I uphold. Only who has computed a gradient can tell a copied check.

        A copier knows who leads and who reads its report, but not what each reader passes on.
        """
        stage, mine = self._stage, self._committee_of(self._stage.ctx.me)
        if self._shown or not block.work:
            return
        self._shown, readers = True, stage.grid.committees[mine]
        unread = [
            (author, word.signed)
            for _, author, root in self._claims(block, mine)
            for checker, word in self._reports.backers(author, root).items()
            if author not in readers and checker not in (author, stage.ctx.me)
        ]
        if unread:
            lot = derive("shown check", stage.ctx.options.secret, stage.height)
            stage.router.to(*unread[draws.below(len(unread), lot)])

    def send(self, block: Block) -> None:
        """Call before I propose it, and again if the votes are overdue."""
        stage, ctx, reports = self._stage, self._stage.ctx, self._reports
        needed = defaultdict[int | None, list[Signed]](list)
        for committee, author, root in self._claims(block):
            needed[committee] += self._relied_on.get((author, root)) or reports.proof(author, root)
        for spec, given in map(gradients.disputed, _refuted(block)):
            needed[None] += reports.disproof(spec.peer, given.root)
        for audience, signed in needed.items():
            heralds = self._heralds(audience)
            for part in _in_parts(signed):
                ctx.send([ctx.me], ctx.sign(Proof(stage.view.height, stage.round, audience, heralds, part)))

    def _heralds(self, committee: int | None) -> tuple[PeerId, ...]:
        stage, view = self._stage, self._stage.view
        if committee is None or stage.router.routes.star:
            return ()
        able = view.dialable.intersection(stage.grid.committees[committee])
        likely = sorted(able - view.quiet - stage.ctx.down or able)
        return tuple(
            stage.ctx.random.sample(likely, min(len(likely), max(HERALDS, 2 * stage.router.routes.width)))
        )

    def on_proof(self, signed: Signed, proof: Proof) -> None:
        stage, leader, committee = self._stage, signed.signer, proof.committee
        if signed in self._kept or not stage.is_leading(leader, proof.round):
            return
        stage.signatures.verify(signed, proof)
        known = committee is None or committee < len(stage.grid.committees)
        if not (known and self._room.spend((proof.height, proof.round, committee), len(signed.body))):
            return
        self._kept[signed] = proof
        if committee is None:
            stage.router.spread(leader, signed)
        else:
            stage.router.spread_among(leader, signed, stage.grid.committees[committee], proof.heralds)
        for report in proof.reports if committee in (None, self._committee_of(stage.ctx.me)) else ():
            self._reports.add(report)

    def for_voter(self, peer: PeerId) -> list[Signed]:
        """What it needs for the proposal of this round."""
        if peer not in self._stage.grid.voters:
            return []
        now, mine = (self._stage.view.height, self._stage.round), (None, self._committee_of(peer))
        return [
            s
            for s, proof in self._kept.items()
            if (proof.height, proof.round) == now and proof.committee in mine
        ]
