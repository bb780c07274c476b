"""Telling the leader which of my column's owners fail, and as leader making lapses of what is told."""

from collections import Counter
from collections.abc import Iterable
from functools import partial

from swarmgrad.protocol.consensus.stage import Stage
from swarmgrad.protocol.consensus.tally import Tally
from swarmgrad.protocol.detector import Duty
from swarmgrad.protocol.rules.membership import resting
from swarmgrad.protocol.step.column import Column
from swarmgrad.protocol.step.gather import MOST, stragglers
from swarmgrad.protocol.types import bitmap
from swarmgrad.protocol.types.blocks import MAX_ENTRIES, Lapse, Signed
from swarmgrad.protocol.types.run import PeerId
from swarmgrad.protocol.types.statements import Complaint, Plan

SHORT_STEPS, SLOW_STEPS = (2, 4), (5, 7)
"""So many failures in so many heights draw a complaint. Hostile leaders can feign only a few slow steps."""


class Deliveries:
    """How one column's owners do. An owner fails if its tiles hold under half of its senders' inputs.

    I complain at once if that leaves my column too little for a step. Otherwise it must concern over a
    third of the rows, since nobody waits for fewer, and have happened before or outlasted a round. A tile
    of any size then does, since hostile relays can keep any of the inputs from an honest owner.

    Where few can own tiles, the hostile may be most of a column's owners, and so set its pace. There any
    share of the rows counts, and so does an owner that keeps being far slower than another owner or column.
    """

    def __init__(self, stage: Stage, column: Column) -> None:
        self._stage, self._column = stage, column
        self._by_row = stage.grid.owners(column.index)
        self._owners = stage.grid.voters.intersection(self._by_row)
        self._scarce = stage.view.owners_are_scarce
        self._inputs = Counter[PeerId]()
        self._counted = 0
        """How many of the column's tiles are in `_inputs`."""
        self._took: dict[PeerId, float] = {}
        """When each owner's latest tile came."""
        self._failing: set[PeerId] = set()
        # The proposal follows the plan too closely for a complaint, so I go by earlier heights.
        self._slow = {
            owner for owner in self._owners if self._scarce and self._keeps(self._speed(owner), SLOW_STEPS)
        }
        self._setbacks = -1

    @property
    def failing(self) -> set[PeerId]:
        return self._failing | self._slow

    def _delivery(self, owner: PeerId) -> Duty:
        return Duty(owner, ("delivery", self._column.index), telling=False)

    def _speed(self, owner: PeerId) -> Duty:
        """One that has to serve on after a lapse starts a new count."""
        return Duty(owner, ("speed", self._stage.view.state.training.lapses.get(owner)), telling=False)

    def _keeps(self, failing: Duty, often: tuple[int, int]) -> bool:
        return self._stage.ctx.detector.count(failing, self._stage.ctx.exchanges - often[1]) >= often[0]

    def review(self) -> None:
        column = self._column
        fresh = list(column.ready.values())[self._counted :] if len(column.ready) > self._counted else []
        self._counted += len(fresh)
        for held in map(column.tiles.__getitem__, fresh):
            self._inputs[held.signed.signer] += len(held.tile.inputs)
            self._took[held.signed.signer] = self._stage.elapsed
        if column.ripe and (fresh or self._setbacks != self._stage.setbacks):
            self._setbacks, self._failing = self._stage.setbacks, self._judge_deliveries()

    def _falling_short(self, excused: frozenset[PeerId]) -> set[PeerId]:
        senders = Counter[PeerId]()
        for row, owner in enumerate(self._by_row):
            senders[owner] += len(self._stage.view.dues.senders(row, self._column.index) - excused)
        return {owner for owner in self._owners if 2 * self._inputs[owner] < senders[owner]}

    def _judge_deliveries(self) -> set[PeerId]:
        stage, ctx, view, grid = self._stage, self._stage.ctx, self._stage.view, self._stage.grid
        viable = self._inputs.total() >= view.min_contributors
        excused = view.benched.union(view.quiet, ctx.down)
        short = self._falling_short(excused if viable else view.benched)
        if viable and not self._scarce:
            short -= self._took.keys()
        for owner in self._owners:
            (ctx.detector.blame if owner in short else ctx.detector.clear)(
                self._delivery(owner), ctx.exchanges
            )
        if not viable:
            # Thin tiles can make me report before the last of the others has had its time.
            hasty = len(self._column.ready) >= MOST * grid.rows
            # On a slow uplink my own may be on their way, and my word could make the leader give them up.
            sending = set() if stage.setbacks or ctx.me in self._took else {ctx.me}
            return short & self._took.keys() if hasty else short - sending
        many = self._scarce or 3 * sum(owner in short for owner in self._by_row) > grid.rows
        return {
            owner
            for owner in short
            if many and (stage.setbacks or self._keeps(self._delivery(owner), SHORT_STEPS))
        }

    def on_plan(self, plan: Plan) -> None:
        stage, ctx = self._stage, self._stage.ctx
        if not self._scarce:
            return
        # A thin tile is quickly made, and my own does not travel.
        timed = self._took.keys() - self._falling_short(stage.view.benched) - {ctx.me}
        late = set(stragglers({owner: self._took[owner] for owner in timed}))
        if not late and bitmap.contains(plan.slow, self._column.index) and self._heeds(plan):
            late = timed
        for owner in late:
            ctx.detector.blame(self._speed(owner), ctx.exchanges)

    def _heeds(self, plan: Plan) -> bool:
        """I cannot check its word. So a complaint takes over f leaders, or another for each of its steps."""
        ctx, view = self._stage.ctx, self._stage.view
        word = Duty(view.leader(plan.round), ("called slow", self._column.index), telling=False)
        steps, heights = SLOW_STEPS
        if self._keeps(word, (max((steps - 1) // view.hostile, 1), heights)):
            return False
        ctx.detector.blame(word, ctx.exchanges)
        return True


class Complainant:
    def __init__(self, stage: Stage, columns: Iterable[Column]) -> None:
        self._stage, self._deliveries = stage, [Deliveries(stage, column) for column in columns]
        self._named: set[PeerId] = set()
        self._version = 0

    def review(self) -> None:
        for deliveries in self._deliveries:
            deliveries.review()
        self._complain()

    def on_plan(self, plan: Plan) -> None:
        for deliveries in self._deliveries:
            deliveries.on_plan(plan)
        self._complain()

    def _complain(self) -> None:
        stage, owners = self._stage, {owner for column in self._deliveries for owner in column.failing}
        if owners != self._named and stage.ctx.me in stage.grid.voters:
            self._named, self._version = owners, self._version + 1
            sign, message = (
                stage.ctx.options.identity.bls_sign,
                partial(stage.view.domain.lapse, stage.height),
            )
            votes = tuple((owner, sign(message(owner))) for owner in sorted(owners)[:MAX_ENTRIES])
            stage.outbox.tell_leader(Complaint(stage.height, self._version, votes))


class Complaints:
    """A leader's count."""

    def __init__(self, stage: Stage) -> None:
        self._stage = stage
        self._tallies: dict[PeerId, Tally] = {}
        self._versions = Counter[PeerId]()
        self._named: dict[PeerId, set[PeerId]] = {}
        self.lapses: dict[Lapse, bool] = {}
        """Each that is certified, with whether a majority of its column still stands by it."""

    def hear(self, signed: Signed, complaint: Complaint) -> None:
        stage, grid, voter = self._stage, self._stage.grid, signed.signer
        if complaint.version <= self._versions[voter]:
            return
        stage.signatures.verify(signed, complaint)
        column = grid.column_voters[grid.place[voter][1]]
        votes = {owner: signature for owner, signature in complaint.owners if owner in column}
        self._versions[voter], self._named[voter] = complaint.version, set(votes)
        for owner, signature in votes.items():
            if owner not in self._tallies and grid.tiles_owned(owner):
                message = stage.view.domain.lapse(stage.height, owner)
                self._tallies[owner] = Tally(stage.ctx, message, 0, partial(resting.certifies, grid, owner))
            if owner in self._tallies:
                self._tallies[owner].add(voter, signature)
        self.lapses |= {
            Lapse(owner, tally.certificate): resting.certifies(
                grid, owner, {peer for peer in column if owner in self._named.get(peer, ())}
            )
            for owner, tally in self._tallies.items()
            if tally.certificate and owner in column
        }
