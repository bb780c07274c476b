"""Attackers that tell no lie and make every choice together: as senders, as owners and as leaders.

They exist in the simulator only, where they can share what each has seen at no cost. A slice's *lean* is its
product with the attackers' direction, less that of the mean gradient.
"""

from collections.abc import Callable, Iterator, Sequence
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass, replace
from functools import cached_property, partial
from itertools import combinations, islice
from typing import Any, Literal, Protocol, TypeVar
from unittest.mock import patch

import numpy as np
from msgspec import structs

from swarmgrad.crypto.hashing import Blob, Buffer, digest
from swarmgrad.lab.attacks.harness import statement_in
from swarmgrad.lab.simulator import Host, Simulation
from swarmgrad.numeric.codec import Stage as Packing
from swarmgrad.protocol.consensus.stage import Stage
from swarmgrad.protocol.leader import Leader
from swarmgrad.protocol.rules.parts.debts import KEEP_STEPS, LANES, NOTHING_OWED, RESEND_STEPS
from swarmgrad.protocol.rules.state import batches
from swarmgrad.protocol.rules.state.view import View
from swarmgrad.protocol.rules.training import efforts, gradients
from swarmgrad.protocol.rules.trials import evidence
from swarmgrad.protocol.step.column import Column, HeldTile
from swarmgrad.protocol.step.contributor import Contributor
from swarmgrad.protocol.step.planner import MIN_ROW_SHARE, Planner
from swarmgrad.protocol.step.tiles import TileOwner
from swarmgrad.protocol.types.blocks import Work
from swarmgrad.protocol.types.messages import Abstain, Message, Submit
from swarmgrad.protocol.types.records import Signed
from swarmgrad.protocol.types.run import FULL_EFFORT, PeerId
from swarmgrad.protocol.types.statements import DRAW_BYTES, Effort, Input, TileList, read_as
from swarmgrad.tasks.base import Vector

T = TypeVar("T")


class Goal(Protocol):
    """What the attackers want, and what they can work out about the task."""

    def direction(self, parameters: Vector) -> Vector:
        """The unit vector along which they want this step's aggregate to lie. Called once for each step."""

    def gradients(self, parameters: Vector, seeds: Sequence[bytes]) -> Vector:
        """One row for each batch."""


@dataclass(frozen=True)
class Tactic:
    """Thresholds are in standard deviations of a lean."""

    patience: int = 0
    """For so many steps, every role keeps out each slice that leans the wrong way."""
    pulses: bool = False
    """Only in every second turn, so that those slices come back together, in a fuller step."""
    drop_slices: float | None = None
    """A sender never sends a slice that leans this far the wrong way, whatever that costs it."""
    drop_batches: float | None = None
    """The same for a whole batch."""
    foresight: bool = False
    """Where allies lead a step of each lane in a row, they pick the slices that the coming batches lose."""
    hands: Literal["own", "all"] | None = None
    """Every role displaces a column's slices if the batches in their member's hand, or in all, lean wrong."""
    redraw: bool = False
    """A leader gives up its turn if its beacon would draw batches that lean the wrong way."""
    resize: float | None = None
    """A sender holds back batches that lean this far, to send the bad ones small and the good ones whole."""
    tries: int = 1
    """How many subsets an owner or a leader rounds, to keep the one whose error leans most."""
    commute: tuple[int, int] | None = None
    """All stay for so many steps and then leave for so many, which may change the number of columns."""


EVERYTHING = Tactic(
    drop_slices=2.0, drop_batches=1.2, foresight=True, hands="all", redraw=True, resize=0.8, tries=64
)
TACTICS = {
    "calm": Tactic(),
    "greedy": Tactic(patience=1 << 30),
    "greedy-rounding": Tactic(patience=1 << 30, tries=64),
    "commute": Tactic(patience=1 << 30, commute=(8, 4)),
    "rounding": Tactic(tries=64),
    "pulses": Tactic(patience=1, pulses=True),
    "drop-slices": Tactic(drop_slices=2.0),
    "drop-batches": Tactic(drop_batches=1.2),
    "foresight": Tactic(foresight=True),
    "own-hand": Tactic(hands="own"),
    "all-hands": Tactic(hands="all"),
    "resize": Tactic(resize=0.8),
    "redraw": Tactic(redraw=True),
    "all": EVERYTHING,
    "all-pulses": replace(EVERYTHING, patience=1, pulses=True),
}


class Sight:
    """What the attackers know at one height."""

    def __init__(self, coalition: "Coalition", view: View, parameters: Vector, direction: Vector) -> None:
        self._coalition, self.view, self.direction = coalition, view, direction
        self._parameters, self._codec = parameters.copy(), view.codec()
        self._aims = self._codec.take_all(direction)
        self._specs = [gradients.due(view, peer, b"") for peer in sorted(view.grid.place)]
        leans = self._products([spec.batch_seed for spec in self._specs])
        self.centre, self.spread = leans.mean(0), leans.std(0, ddof=1)
        """Of an input's product with the direction, by column."""
        self.whole = {spec.peer: float(row.sum()) for spec, row in zip(self._specs, leans, strict=True)}
        """Each due gradient's product with the direction."""
        self.whole_spread = float(leans.sum(1).std(ddof=1))
        self.is_last = (
            view.state.membership.next_layout is not None
            and view.state.membership.next_layout_at == view.height
        )
        """No residue outlasts a layout."""

    @cached_property
    def _by_column(self) -> Vector:
        """The direction with all but one column blanked, for each column."""
        codec, floats = self._codec, len(self.direction)
        places = codec.take_all(np.arange(1, floats + 1, dtype=np.float32)).astype(np.int64)
        parts = np.zeros((floats + 1, codec.columns), np.float32)
        parts[places, np.arange(codec.columns)[:, None]] = self._aims
        return parts[1:]

    def _products(self, seeds: Sequence[bytes]) -> Vector:
        return self._coalition.goal.gradients(self._parameters, seeds) @ self._by_column

    def along(self, packing: Packing, column: int, packed: Buffer | None) -> float:
        return float(self._codec.decode(packing, column, packed) @ self._aims[column]) if packed else 0

    def _beacon(self, view: View) -> bytes | None:
        """That of the first leader of a view, if it is an ally."""
        if (leader := view.leader(0)) not in self._coalition.allies:
            return None
        identity = self._coalition.simulation.hosts[leader].identity
        return digest(identity.bls_sign(view.domain.beacon(view.height, view.state.beacon)))

    def _drawn_by(self, beacon: bytes) -> Vector:
        view = self.view
        state = view.state.draft()
        state.training.draw, state.training.lanes = beacon[:DRAW_BYTES], NOTHING_OWED
        then = View(view.run, view.domain, view.verifier, state)
        seeds = [gradients.due(then, peer, b"").batch_seed for peer in self.whole]
        leans: Vector = self._products(seeds) - self.centre
        return leans

    @cached_property
    def hands(self) -> dict[PeerId, Vector]:
        """The mean lean of each member's shuffle buffer, for a task whose gradients are pure noise."""
        view, known, found = self.view, self._coalition.known_leans, {}
        for peer in filter(view.state.training.hands.get, view.state.training.hands):
            numbers = batches.in_buffer(view.run, view.state, peer)
            if new := [number for number in numbers if (number, view.grid.columns) not in known]:
                leans = self._products([number.to_bytes(32) for number in new])
                known.update(zip(((number, view.grid.columns) for number in new), leans, strict=True))
            found[peer] = np.mean([known[number, view.grid.columns] for number in numbers], 0)
        return found

    @cached_property
    def all_hands(self) -> Vector:
        mean: Vector = np.mean(list(self.hands.values()), 0)
        return mean

    @cached_property
    def dislikes_beacon(self) -> bool:
        return bool((beacon := self._beacon(self.view)) and self._drawn_by(beacon).sum() < 0)

    @cached_property
    def ahead(self) -> dict[PeerId, Vector]:
        """The leans of the next batches of this lane, if allies make all beacons before them."""
        view = self.view
        for _ in view.state.training.lanes:
            if (beacon := self._beacon(view)) is None:
                return {}
            state = structs.replace(view.state, height=view.height, beacon=beacon)
            view = View(view.run, view.domain, view.verifier, state)
        return dict(zip(self.whole, self._drawn_by(view.state.beacon), strict=True))


def _variations(chosen: set[T], doubtful: Sequence[T]) -> Iterator[set[T]]:
    """The choice itself, and then with more and more of the doubtful items changed."""
    for count in range(len(doubtful) + 1):
        yield from (chosen.symmetric_difference(flips) for flips in combinations(doubtful, count))


class Coalition:
    def __init__(self, simulation: Simulation, allies: set[int], goal: Goal, tactic: Tactic) -> None:
        self.simulation, self.allies, self.goal, self._tactic = simulation, allies, goal, tactic
        self._sights: dict[bytes, Sight] = {}
        """By the block that they follow."""
        self.known_leans: dict[tuple[int, int], Vector] = {}
        """Of the dataset's batches, by number and by the number of columns."""
        self._losing: set[PeerId] = set()
        """Owners that will claim to have lost the residue of their last tile."""

    def sight(self, view: View, host: Host) -> Sight | None:
        """None while the host lacks the parameters that the view follows from."""
        if view.state.tip not in self._sights:
            versions = host.engine._versions if host.engine else None
            if not (versions and (version := versions.held(view.state.training.step))):
                return None
            same_step = (
                s.direction
                for s in self._sights.values()
                if s.view.state.training.step == view.state.training.step
            )
            if (direction := next(same_step, None)) is None:
                direction = self.goal.direction(version.parameters)
            self._sights = {tip: s for tip, s in self._sights.items() if s.view.height > view.height - 4}
            self._sights[view.state.tip] = Sight(self, view, version.parameters, direction)
        return self._sights[view.state.tip]

    def _sight_of(self, stage: Stage) -> Sight | None:
        """None for an honest peer."""
        hostile = stage.ctx.me in self.allies and stage.training
        return self.sight(stage.view, self.simulation.hosts[stage.ctx.me]) if hostile else None

    @contextmanager
    def acting(self) -> Iterator[None]:
        """While this lasts, each of these methods runs the attackers' version on an ally."""
        hooks: list[tuple[type, str, Callable[..., Any]]] = [
            (TileOwner, "_clip", self._clip),
            (Planner, "plan", self._plan),
            (Leader, "_plan", self._lead),
        ]
        learn, begin = Contributor.learn, Stage.__init__

        def begin_with_hook(stage: Stage, *arguments: Any) -> None:
            begin(stage, *arguments)
            post = stage.outbox.post
            hooked = self._wrap(lambda _, *given, **options: post(*given, **options), self._post)
            stage.outbox.post = partial(hooked, stage)  # type: ignore[method-assign]

        def learn_if_honest(contributor: Contributor, work: Work) -> None:
            if contributor._ctx.me not in self.allies:
                learn(contributor, work)

        with ExitStack() as patches:
            patches.enter_context(patch.object(Stage, "__init__", begin_with_hook))
            for kind, name, hook in hooks:
                patches.enter_context(patch.object(kind, name, self._wrap(getattr(kind, name), hook)))
            if self._tactic.resize:
                patches.enter_context(patch.object(Contributor, "learn", learn_if_honest))
            yield

    def _wrap(self, honest: Callable[..., T], hook: Callable[..., T]) -> Callable[..., T]:
        def method(part: Any, *arguments: Any, **options: Any) -> T:
            if sight := self._sight_of(getattr(part, "_stage", part)):
                return hook(sight, honest, part, *arguments, **options)
            return honest(part, *arguments, **options)

        return method

    def _worth(self, sight: Sight, signed: Signed, lean: float) -> float:
        """What the attackers gain if this step uses an input."""
        tactic, given, step = self._tactic, read_as(signed, Input), sight.view.state.training.step + 1
        if tactic.foresight and signed.signer in sight.ahead:
            # An unused slice comes back in place of that one.
            return float(sight.ahead[signed.signer][given.column])
        if tactic.hands and signed.signer in sight.hands and step - given.step < RESEND_STEPS:
            expected = sight.hands[signed.signer] if tactic.hands == "own" else sight.all_hands
            return float(expected[given.column])
        picky = step - given.step < tactic.patience and not (tactic.pulses and step // 2 % 2)
        return lean * picky

    def _owed(self, stage: Stage, given: Input) -> Blob | None:
        """A slice that has been deposited travels no more."""
        peer = self.simulation.hosts[stage.ctx.me].peer
        slices = peer._contributor._sent.values() if peer else ()
        return next((blob for _, blob in slices if blob.digest == given.digest), None)

    def _post(
        self, sight: Sight, post: Callable[..., None], stage: Stage, to: Any, message: Message,
        blob: Blob | None = None, **options: Any,
    ) -> None:  # fmt: skip
        given, tactic = statement_in(message), self._tactic
        values = (blob or self._owed(stage, given)) if isinstance(given, Input) else None
        if isinstance(message, Signed) and isinstance(given, Input) and values:
            lean = sight.along("input", given.column, values.data) - sight.centre[given.column]
            whole = sight.whole[stage.ctx.me] - sight.centre.sum() if given.step == stage.step else 0
            if (
                self._worth(sight, message, lean) < 0
                or (tactic.drop_slices and lean < -tactic.drop_slices * sight.spread[given.column])
                or (tactic.drop_batches and whole < -tactic.drop_batches * sight.whole_spread)
                or (tactic.resize and self._holds_to_resize(sight, stage, whole, tactic.resize, given.column))
            ):
                return post(stage, to, Abstain(stage.height))
        return post(stage, to, message, blob, **options)

    def _holds_to_resize(
        self, sight: Sight, stage: Stage, lean: float, threshold: float, column: int
    ) -> bool:
        """It announces the other size once most of its lanes hold a batch, or one is about to be waived."""
        ctx, view = stage.ctx, stage.view
        size, sign = (1, -1) if view.effort(ctx.me) == FULL_EFFORT else (FULL_EFFORT, 1)
        if not (
            efforts.may_change(view.state, ctx.me, size) and sign * lean > threshold * sight.whole_spread
        ):
            return False
        held = [lane.kept[ctx.me].step for lane in view.state.training.lanes if ctx.me in lane.kept]
        if (
            column == 0
            and held
            and (len(held) >= LANES - 1 or stage.step - min(held) >= KEEP_STEPS - 3 * LANES)
        ):
            ctx.send([ctx.me, *ctx.some_links(2)], Submit(ctx.sign(Effort(view.height, size))))
        return True

    def _choose(
        self, worths: dict[T, float], enough: Callable[[set[T]], bool], error: Callable[[set[T]], float]
    ) -> set[T]:
        """The subset whose worth, with its rounding error, is greatest."""
        ranked = sorted(worths, key=worths.__getitem__)
        chosen = {item for item in ranked if worths[item] >= 0}
        while not enough(chosen) and len(chosen) < len(ranked):
            chosen.add(next(item for item in reversed(ranked) if item not in chosen))
        if self._tactic.tries == 1:
            return chosen
        doubtful = sorted(worths, key=lambda item: abs(worths[item]))[:10]
        subsets = islice(filter(enough, _variations(chosen, doubtful)), self._tactic.tries)
        return max(
            subsets, key=lambda items: sum(map(worths.__getitem__, items)) + error(items), default=chosen
        )

    def _clip(self, sight: Sight, clip: Callable[[TileOwner], None], owner: TileOwner) -> None:
        stage, inputs, column = owner._stage, owner._inputs, owner._column
        values = {peer: sight.along("input", column, blob.data) for peer, (_, blob) in inputs.items()}
        worths = {p: self._worth(sight, inputs[p][0], v - sight.centre[column]) for p, v in values.items()}
        if stage.ctx.me in self._losing:
            self._losing.remove(stage.ctx.me)
            owner._carry = (
                owner._carry if not stage.view.state.training.carries.may_lose(stage.ctx.me) else None
            )
            losing = False
        elif losing := self._tactic.tries > 1 and stage.view.state.training.carries.may_lose(stage.ctx.me):
            self._losing.add(stage.ctx.me)
        carry = owner._carry.data if owner._carry else None

        def error(peers: set[PeerId]) -> float:
            parts = [inputs[peer][1].data for peer in sorted(peers)]
            tile = evidence.clip(
                stage.codec, (stage.height, owner._row, column), parts, stage.view.reaches[column], carry
            )
            repaid = 0 if losing or sight.is_last else sight.along("carry", column, tile.residue)
            total = len(peers) * sight.along("tile", column, tile.data) + repaid
            return total - sum(map(values.__getitem__, peers))

        for peer in inputs.keys() - self._choose(worths, bool, error):
            del inputs[peer]
        clip(owner)

    def _lead(self, sight: Sight, lead: Callable[[Leader], None], leader: Leader) -> None:
        if self._tactic.redraw and not leader._stage.round and sight.dislikes_beacon:
            return leader.resign()
        return lead(leader)

    def _plan(
        self, sight: Sight, plan: Callable[[Planner], tuple[TileList, ...] | None], planner: Planner
    ) -> tuple[TileList, ...] | None:
        columns = plan(planner)
        return columns and tuple(self._pick(sight, column, tiles) for column, tiles in enumerate(columns))

    def _spy(self, view: View, column: int, tiles: TileList) -> Column | None:
        """The part of an ally that holds all of these tiles."""
        for ally in self.allies.intersection(view.grid.column_members[column]):
            peer = self.simulation.hosts[ally].peer
            if height := peer._height if peer else None:
                part = height._cell.columns.get(column)
                current = height.stage.view is view
                if isinstance(part, Column) and current and all(name in part.tiles for _, name in tiles):
                    return part
        return None

    def _pick(self, sight: Sight, column: int, tiles: TileList) -> TileList:
        view = sight.view
        if (spy := self._spy(view, column, tiles)) is None:
            return tiles
        held: dict[int, HeldTile] = {row: spy.tiles[name] for row, name in tiles}
        blobs = {row: spy._stage.ctx.blobs.held(item.tile.outcome.digest) for row, item in held.items()}
        sizes = {row: len(item.tile.inputs) for row, item in held.items()}
        means = {row: sight.along("tile", column, blob.data if blob else None) for row, blob in blobs.items()}
        worths = {
            row: sum(
                self._worth(sight, given, means[row] - sight.centre[column]) for given in item.tile.inputs
            )
            for row, item in held.items()
        }

        def enough(rows: set[int]) -> bool:
            wide = len(rows) >= MIN_ROW_SHARE * view.grid.rows
            return wide and sum(map(sizes.__getitem__, rows)) >= view.min_contributors

        def error(rows: set[int]) -> float:
            recipe = evidence.recipe_for(view, [held[row].tile for row in sorted(rows)], afresh=False)
            if len(parts := spy._blobs(recipe)) < len(recipe.parts):
                return 0
            made = evidence.combine_tiles(view, recipe, parts)
            repaid = 0 if sight.is_last else sight.along("remainder", column, made.residue)
            total = recipe.divisor * sight.along("slice", column, made.data) + repaid
            return total - sum(sizes[row] * means[row] for row in rows)

        rows = self._choose(worths, enough, error)
        return tuple(tile for tile in tiles if tile[0] in rows)
