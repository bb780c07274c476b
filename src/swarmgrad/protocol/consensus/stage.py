"""What the parts that work on one height have in common."""

from collections import Counter, defaultdict
from collections.abc import Callable, Iterable
from typing import Literal

from swarmgrad.crypto.hashing import Blob
from swarmgrad.protocol.context import Context
from swarmgrad.protocol.effects import Expire, expiry
from swarmgrad.protocol.jobs import ModelState
from swarmgrad.protocol.net.routing import Router
from swarmgrad.protocol.rules import gradients
from swarmgrad.protocol.types.blocks import Block, Entry, Equivocation, Signed, encode
from swarmgrad.protocol.types.messages import Message
from swarmgrad.protocol.types.run import FULL_EFFORT, PeerId
from swarmgrad.protocol.types.statements import Statement

REMEMBERED_PER_SIGNER = 64

Mark = Literal["gradient", "inputs", "tiles", "plan", "slice", "proposal", "prevote", "prepared", "precommit"]


class Stage:
    def __init__(
        self,
        ctx: Context,
        router: Router,
        model: ModelState,
        submit: Callable[[Entry], None],
    ) -> None:
        self.ctx, self.router, self.model, self._submit = ctx, router, model, submit
        self.view = view = ctx.ahead or ctx.view
        self.tentative = ctx.ahead is not None
        """It began on a proposal. Until that is committed and saved, nothing is proposed or voted on."""
        self._on_confirmation: list[Callable[[], None]] = []
        self.grid, self.height, self.step = view.grid, view.height, view.state.step + 1
        self.row, self.column = self.grid.place[ctx.me]
        self.columns = self.grid.columns_of(ctx.me)
        """Those whose slices I recompute."""
        self.codec = view.codec()
        self.expiry = expiry(self.height, planned=True)
        self.scope = ctx.forever.child()
        self.started = ctx.now
        self.marks: dict[str, float] = {}
        """When each part of the step ended, in seconds from the start.

        All are logged, and three also steer waits: "gradient" a round's timeout (`Cell.worked`), "inputs" the
        waits for audits and messages, and "proposal" the estimate of how long agreement takes.
        """
        self.round = self.setbacks = 0
        """`setbacks` counts the rounds that have failed although their leaders were there."""
        few = len(self.grid.voters) < view.voters_to_begin or self._has_yet_to_declare_invitations()
        finished = view.state.step >= ctx.options.stop_at
        self.training = not (few or view.handing_over or view.state.halted_at or finished)
        alone = few and len(self.grid.voters) == 1 and not (view.state.roster or view.state.next_layout)
        self.settled = (finished or alone) and view.settled
        """Only an entry calls for a block: the run is over, or its founder may wait days for the invited."""
        self._outbox: defaultdict[PeerId, list[tuple[Message, Blob | None, int]]] = defaultdict(list)
        self._for_leader: dict[tuple[type[Statement], int], Signed] = {}
        self._signed: dict[tuple[object, ...], tuple[Signed, Statement]] = {}
        self._input_heads: dict[tuple[int, PeerId | None], bytes | None] = {}
        self._remembered: Counter[PeerId] = Counter()

    def _has_yet_to_declare_invitations(self) -> bool:
        """A lone organizer first says how many it has invited, since the first step may wait for them."""
        state, alone = self.view.state, self.grid.voters == {self.ctx.me}
        return alone and not state.first_step and self.ctx.issued.count > state.issued_invitations

    @property
    def leader(self) -> PeerId:
        return self.view.leader(self.round)

    @property
    def elapsed(self) -> float:
        return self.ctx.now - self.started

    @property
    def exchanging(self) -> float:
        """The part of `elapsed` that went on messages, and so says how long another one may take."""
        computing = FULL_EFFORT * self.ctx.pace.typical("gradient", 0)
        return self.elapsed - min(computing, self.marks.get("inputs", 0))

    @property
    def doomed(self) -> bool:
        """Only a new layout can help: too much of a column is known to be gone."""
        return bool(self.ctx.down) and self.lacks_a_column(self.ctx.down)

    def lacks_a_column(self, absent: set[PeerId]) -> bool:
        """Whether some column has no majority left without these peers, so that no step can be audited."""
        columns = self.grid.committees
        return self.training and any(
            2 * len(absent.intersection(column)) >= len(column)
            for column in columns
            if 2 * len(absent) >= len(column)
        )

    def once_confirmed(self, action: Callable[[], None]) -> None:
        self._on_confirmation.append(action) if self.tentative else action()

    def confirm(self, model: ModelState) -> None:
        """`model` has the hash that was foreseen, and names a checkpoint if one is due."""
        self.model, self.tentative = model, False
        while self._on_confirmation:
            self._on_confirmation.pop(0)()

    def model_matches(self, block: Block) -> bool:
        return (block.state_hash, block.checkpoint) == (self.model.state_hash, self.model.checkpoint)

    def admits(self, inputs: Iterable[Signed], column: int) -> bool:
        """Whether each of these is the input that its signer owes to a column at this step.

        Only the digest at an input's end is the signer's to choose, so it needs no decoding.
        """
        efforts, unusual = self.view.state.efforts, self.view.dues.unusual
        for given in inputs:
            peer = given.signer
            key = column, peer if peer in unusual or peer in efforts or self.view.state.hands else None
            if key not in self._input_heads:
                spec = gradients.owed(self.view, peer, column, self.model.state_hash)
                blank = spec and spec.statement(self.height, column, self.grid.columns, bytes(32))
                self._input_heads[key] = encode(blank)[:-32] if blank else None
            if given.body[:-32] != self._input_heads[key]:
                return False
        return True

    def mark(self, name: Mark) -> None:
        """Only the first time counts, so a later round does not move a mark."""
        self.marks.setdefault(name, self.elapsed)

    def post(
        self, to: Iterable[PeerId], message: Message, blob: Blob | None = None, *, relay: bool = False
    ) -> None:
        """Send now, and again to any of these peers that reconnects within the height."""
        peers, expires = list(to), expiry(self.height, planned=False)
        self.ctx.send(peers, message, blob, expires=expires if blob else None, relay=relay)
        for peer in peers:
            self._outbox[peer].append((message, blob, expires))

    def repost(self, peer: PeerId) -> None:
        for message, blob, expires in self._outbox.get(peer, ()):
            self.ctx.send([peer], message, blob, expires=expires)

    def stop_uploading_tiles(self) -> None:
        self.ctx.effects.append(Expire(self.expiry))

    def tell_leader(self, statement: Statement, column: int = 0) -> Signed:
        """The latest statement of each type and column is repeated to a leader that is slow or new."""
        signed = self._for_leader[type(statement), column] = self.ctx.sign(statement)
        self._report(signed, detour=False)
        return signed

    def retell_leader(self, *, detour: bool) -> None:
        for signed in self._for_leader.values():
            self._report(signed, detour=detour)

    def _report(self, signed: Signed, *, detour: bool) -> None:
        ctx, leader = self.ctx, self.leader
        if self.training and not self.view.meshed and leader != ctx.me and leader not in ctx.links:
            detour = detour or not any(map(ctx.has_spoken, self.router.relays(leader)))
        self.router.to(leader, signed, detour=detour)

    def verify(self, signed: Signed, statement: Statement) -> None:
        """Check a signature, and report a second version of anything that may be signed only once."""
        if statement.slot is None:
            return self.view.check_signed(signed)
        key = signed.signer, signed.nonce, signed.parent, type(statement), statement.slot
        first = self._signed.get(key)
        if first is None or first[0] != signed:
            self.view.check_signed(signed)
            if first and first[1] != statement:
                self._submit(Equivocation(first[0], signed))
            if first is None and self._remembered[signed.signer] < REMEMBERED_PER_SIGNER:
                self._remembered[signed.signer] += 1
                self._signed[key] = signed, statement
        return None

    def close(self) -> None:
        self.scope.close()
        self._outbox.clear()
        self._signed.clear()
