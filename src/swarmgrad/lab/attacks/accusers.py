"""Abuse of the courts."""

from collections import defaultdict, deque
from collections.abc import Iterable
from typing import Annotated, ClassVar

from msgspec import Meta, structs

from swarmgrad.crypto.hashing import Blob
from swarmgrad.lab.attacks.base import Attack
from swarmgrad.lab.attacks.harness import statement_in
from swarmgrad.protocol.effects import Received, Send
from swarmgrad.protocol.rules.training import gradients
from swarmgrad.protocol.rules.trials import cases
from swarmgrad.protocol.types import bitmap
from swarmgrad.protocol.types.blocks import Entry, Equivocation, Finding, Outcome, Verdict
from swarmgrad.protocol.types.commits import Certificate, Certified, Phase, Proposal, Vote
from swarmgrad.protocol.types.messages import Submit
from swarmgrad.protocol.types.net_messages import Routed
from swarmgrad.protocol.types.records import Signed, encode
from swarmgrad.protocol.types.run import PeerId
from swarmgrad.protocol.types.statements import (
    Accusation,
    AnyStatement,
    Charge,
    EntryBatch,
    Input,
    Plan,
    Tile,
    read_as,
)

KEPT_BLOCKS = 2 * cases.LIMITATION_BLOCKS


class _Petitioner(Attack):
    """Watches what honest peers sign, and takes its entries straight to the leaders."""

    def start(self) -> None:
        self._petitioned_at = 0
        self._petition = EntryBatch(0, (), ())

    def hears(self, received: Received) -> bool:
        signed, statement = received.message, statement_in(received.message)
        if self._petitioned_at == self.ctx.view.opened and self._petition.height < self.ctx.view.height:
            self.petition(*self._petition.entries)  # A beat takes no accusation of this step's gradients.
        current = statement and statement.height == self.ctx.view.opened != self._petitioned_at
        if statement and current and isinstance(signed, Signed) and signed.signer not in self.allies:
            self.witnessed(signed, statement, received.blob)
        return True

    def witnessed(self, signed: Signed, statement: AnyStatement, blob: Blob | None) -> None:
        """An honest peer has sent me this, at a height at which I have not yet petitioned."""

    def petition(self, *entries: Entry) -> None:
        self._petitioned_at = self.ctx.view.opened
        self._petition = EntryBatch(self.ctx.view.height, entries, ())
        self.tell_leaders(self._petition)

    def accusation(self, charge: Charge, signed: Signed, *, gross: bool = True) -> Signed:
        return self.ctx.sign(Accusation(self.ctx.view.height, charge, signed, gross))


class CryWolf(_Petitioner):
    """Accuses an honest peer's gradient at every chance, since that charge costs a jury most."""

    gross: bool = True
    """A gross charge can veto a step, and costs a ban. A lesser one only costs the right to accuse."""
    age: Annotated[int, Meta(ge=0, le=cases.LIMITATION_BLOCKS)] = 0
    """How many blocks it waits. Jurors must replay steps to judge an old statement."""
    exhibits: bool = True
    """Whether it hands jurors the input. Without it, they must find it elsewhere or hang."""

    def start(self) -> None:
        super().start()
        self._hoard: deque[tuple[int, Signed]] = deque(maxlen=self.age + 1)

    def on_height(self) -> None:
        """An accusation that no leader takes up leaves no proof."""
        self.lied = any(
            case.gross and case.accuser == self.ctx.me for case in self.ctx.view.state.trials.cases.values()
        )

    def witnessed(self, signed: Signed, statement: AnyStatement, blob: Blob | None) -> None:
        if self.exhibits and isinstance(statement, Input):
            self._choose(signed, blob)
        elif isinstance(statement, Tile):
            honest = [given for given in statement.inputs if given.signer not in self.allies]
            if honest and not (self.exhibits and self.ctx.view.grid.tiles_owned(self.ctx.me)):
                self._choose(self.ctx.random.choice(honest), None)

    def _choose(self, signed: Signed, blob: Blob | None) -> None:
        height = self.ctx.view.height
        if self._hoard and self._hoard[-1][0] == height:
            return
        if blob:
            self.ctx.blobs.hold(blob, height + self.age + KEPT_BLOCKS)
        self._hoard.append((height, signed))
        if height - self._hoard[0][0] >= self.age:
            self.petition(self.accusation(Charge.GRADIENT, self._hoard[0][1], gross=self.gross))


class Purge(CryWolf):
    """Tries to make honest voters look absent until its allies can convict, and then accuses.

    As leader it leaves out all honest entries and as many votes as a quorum can spare. As relay it passes on
    nothing that an honest peer has signed.
    """

    punishable: ClassVar[bool] = False

    def _spared_votes(self) -> list[PeerId]:
        view = self.ctx.view
        honest = sorted(view.grid.voters - self.allies, key=lambda peer: (peer not in view.dialable, peer))
        return honest[: len(view.grid.voters) - view.quorum]

    def hears(self, received: Received) -> bool:
        message, statement = received.message, statement_in(received.message)
        if isinstance(message, Submit | Routed):
            return received.sender in self.allies
        if isinstance(message, Signed) and message.signer not in self.allies:
            committing = isinstance(statement, Vote) and statement.phase is Phase.PRECOMMIT
            if isinstance(statement, EntryBatch) or (committing and message.signer in self._spared_votes()):
                return False
        can_convict = 3 * len(self.allies) > len(self.ctx.view.grid.voters)
        return super().hears(received) if can_convict else True

    def sends(self, send: Send) -> Iterable[Send]:
        message, me = send.message, self.ctx.me
        author = message.origin if isinstance(message, Certified) else getattr(message, "signer", me)
        broadcast = isinstance(message, Certified) or isinstance(statement_in(message), Plan | Proposal)
        return [] if broadcast and author not in self.allies else [send]


def phantom(attack: Attack) -> Signed:
    """Work whose exhibit nobody has. A gradient needs none, so it is a tile."""
    view, blank, state_hash = attack.ctx.view, bytes(32), attack.state_hash
    spec, columns = gradients.due(view, attack.ctx.me, state_hash), view.grid.columns
    given = attack.sign_as_twin(spec.statement(view.opened, 0, columns, blank))
    outcome = Outcome(blank, b"", 0.0)
    return attack.sign_as_twin(
        Tile(view.opened, spec.step, 0, 0, columns, view.reaches[0], state_hash, (given,), blank, outcome)
    )


def sham_charge(statement: AnyStatement | None) -> Charge | None:
    """The charge that suits a `phantom`, if this is one."""
    return Charge.TILE if isinstance(statement, Tile) and statement.bundle == bytes(32) else None


class Sham(_Petitioner):
    """Accuses an ally of work whose bytes nobody has, so the jury hangs and neither is banned.

    It hopes to keep real cases out of court. The ally obliges by signing such work.
    """

    punishable: ClassVar[bool] = False

    def on_height(self) -> None:
        others = sorted(self.allies & self.ctx.links)
        self.send(self.ctx.random.sample(others, min(2, len(others))), phantom(self))

    def hears(self, received: Received) -> bool:
        signed, given = received.message, statement_in(received.message)
        if isinstance(signed, Signed) and (charge := sham_charge(given)) is not None:
            self.petition(self.accusation(charge, signed))
        return True


class Forger(_Petitioner):
    """Offers evidence that is altered, misattributed, replayed or harmless, and verdicts without a jury."""

    punishable: ClassVar[bool] = False

    def start(self) -> None:
        super().start()
        self._earlier: defaultdict[int, Signed | None] = defaultdict(lambda: None)

    def witnessed(self, signed: Signed, statement: AnyStatement, blob: Blob | None) -> None:
        if not isinstance(statement, Tile):
            return
        ctx, given = self.ctx, statement.inputs[0]
        altered = structs.replace(
            given, body=encode(structs.replace(read_as(given, Input), digest=bytes(32)))
        )
        earlier, self._earlier[signed.signer] = self._earlier[signed.signer], signed
        mine = self.accusation(Charge.TILE, signed)
        entries: list[Entry] = [
            self.accusation(Charge.GRADIENT, altered),
            structs.replace(mine, signer=given.signer if given.signer != ctx.me else signed.signer),
            Equivocation(given, altered),
            Equivocation(signed, signed),
            Equivocation(signed, earlier or given),
        ]
        for key, case in list(ctx.view.state.trials.cases.items())[:3]:
            signature = ctx.options.identity.bls_sign(ctx.view.domain.ballot(key, Finding.GUILTY))
            jury = bitmap.pack(case.panels[-1] if case.panels else [ctx.me])
            entries.append(Verdict(key, Finding.GUILTY, Certificate(0, jury, signature)))
        self.petition(*entries)
