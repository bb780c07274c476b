"""The leader's reading of the columns' reports: which tiles to plan, and which slices to propose."""

from collections import Counter, defaultdict

from swarmgrad.protocol.consensus.stage import Stage
from swarmgrad.protocol.rules.ledger import REDRAW_ROUND
from swarmgrad.protocol.rules.parts.carries import COLUMNS
from swarmgrad.protocol.rules.parts.grid import majority
from swarmgrad.protocol.step.gather import MOST, stragglers
from swarmgrad.protocol.types import bitmap
from swarmgrad.protocol.types.blocks import Signed, SliceResult
from swarmgrad.protocol.types.run import PeerId
from swarmgrad.protocol.types.statements import Claim, Holdings, Plan, TileList, plan_digest

MIN_ROW_SHARE = 0.45
"""The share of each column's tiles that a plan needs, until a round has failed."""
SPARE_CLAIMS = 16
"""A member claims a slice for each further tile that it holds, and for each plan. I keep as many more."""


class Planner:
    def __init__(self, stage: Stage) -> None:
        self._stage = stage
        columns = range(stage.grid.columns)
        self._holdings: dict[tuple[PeerId, int], frozenset[tuple[int, bytes]]] = {}
        """By member and column."""
        self._holders: list[Counter[tuple[int, bytes]]] = [Counter() for _ in columns]
        self._reports = [0 for _ in columns]
        self._alike: list[Counter[TileList]] = [Counter() for _ in columns]
        """How many members have reported each list of most of the tiles, and have the residue."""
        self._reporters: set[tuple[PeerId, int]] = set()
        """Also those whose reports I have not checked."""
        self._lacking: defaultdict[int, set[PeerId]] = defaultdict(set)
        """By column, the members that have reported that they lack its residue."""
        self._reported_at: dict[int, float] = {}
        """When a majority of each column had reported, earliest first."""
        self._claims: defaultdict[tuple[PeerId, int], dict[bytes, tuple[Signed, Claim]]] = defaultdict(dict)
        """By member, column and plan. If only the last one counted, a replay could take its place."""
        self._backers: list[defaultdict[Claim, set[PeerId]]] = [defaultdict(set) for _ in columns]
        self._settled: list[dict[bytes, SliceResult]] = [{} for _ in columns]
        self._stuck = 0
        """The column that last stood in the way of a plan."""

    def _needed(self, column: int) -> int:
        return majority(len(self._stage.grid.column_voters[column]))

    def on_holdings(self, signed: Signed, holdings: Holdings) -> bool:
        """Whether the leader should look again. It gets each report of the swarm, most of them twice."""
        stage, peer, column = self._stage, signed.signer, holdings.column
        known = self._holdings.get((peer, column))
        if column not in stage.grid.columns_of(peer) or len(holdings.tiles) > stage.view.parts:
            return False
        if known is not None and len(holdings.tiles) <= len(known):
            return False
        if known is None and self._alike[column][holdings.tiles] >= self._needed(column):
            # It repeats a majority, so to forge it could only hasten the plan of that majority.
            fresh = (peer, column) not in self._reporters
            self._reporters.add((peer, column))
            return fresh and self._has_quorum
        if len(tiles := frozenset(holdings.tiles)) < len(holdings.tiles):
            return False
        stage.signatures.verify(signed, holdings)
        self._holdings[peer, column] = tiles
        self._reporters.add((peer, column))
        if len(tiles) >= MOST * stage.view.parts and not holdings.lacks_residue:
            self._alike[column][holdings.tiles] += 1
        self._reports[column] += known is None
        if holdings.lacks_residue:
            self._lacking[column].add(peer)
        if self._reports[column] >= self._needed(column):
            self._reported_at.setdefault(column, stage.elapsed)
        self._holders[column].subtract(known or ())
        self._holders[column].update(tiles)
        return self._has_quorum or self.has_heard_each_column or self._has_heard_all(column)

    @property
    def _has_quorum(self) -> bool:
        return len(self._reporters) >= self._stage.view.quorum * len(self._stage.columns)

    @property
    def has_heard_each_column(self) -> bool:
        return len(self._reported_at) == self._stage.grid.columns

    @property
    def slow_columns(self) -> bytes:
        return bitmap.pack(stragglers(self._reported_at))

    def _tiles(self, column: int) -> TileList:
        """Those that most of the column's reports name, and more than a third of the whole column."""
        voters = len(self._stage.grid.column_voters[column])
        needed = max(majority(self._reports[column]), voters // 3 + 1)
        view = self._stage.view
        spoilt = {view.dues.row(peer, column) for peer in view.caught if peer in view.grid.place}
        common = dict(tile for tile, held in self._holders[column].items() if held >= needed)
        return tuple(sorted(tile for tile in common.items() if tile[0] not in spoilt))

    def plan(self) -> tuple[TileList, ...] | None:
        """Each member reports only after its own wait for stragglers, so the leader adds none."""
        grid = self._stage.grid
        if not self._has_quorum or not self._viable(self._stuck):
            return None
        for column in range(grid.columns):
            if not self._viable(column):
                self._stuck = column
                return None
        columns = tuple(self._tiles(column) for column in range(grid.columns))
        return self._whole(columns) if self._stage.view.few_train else columns

    def may_keep(self, kept: Plan, columns: tuple[TileList, ...]) -> bool:
        """Whether an earlier plan will do in place of these columns.

        A hostile leader may have named a tile that nobody holds, or too few for a step.
        """
        for settled, old, new in zip(self._settled, kept.columns, columns, strict=True):
            if result := settled.get(plan_digest(old, afresh=kept.afresh)):
                enough = bitmap.count(result.contributors) >= self._stage.view.min_contributors
            else:
                enough = len(old) >= MOST * len(new)
            if not enough or list(old) != sorted(set(old).intersection(new)):
                return False
        return not kept.afresh or self._stage.view.state.training.carries.may_lose(COLUMNS)

    def _whole(self, columns: tuple[TileList, ...]) -> tuple[TileList, ...] | None:
        """The gradients that every column holds. So that a few liars drop none, a majority must lack it."""
        stage, named = self._stage, Counter(part for parts in columns for part in parts)
        whole = tuple(part for part in columns[0] if named[part] == len(columns))
        for part in named.keys() - whole:
            for column, holders in enumerate(self._holders):
                lacked = self._reports[column] - holders[part] >= self._needed(column)
                if not (part in columns[column] or lacked or self._has_heard_all(column)):
                    return None
        early = len(whole) < stage.view.min_contributors and not all(
            map(self._has_heard_all, range(len(columns)))
        )
        return (whole,) * len(columns) if whole and not early else None

    @property
    def doubts_residues(self) -> bool:
        """Half of some column's reports lack its residue, as after a general crash."""
        lost = any(2 * len(peers) >= self._reports[column] for column, peers in self._lacking.items())
        return lost and self._stage.view.state.training.carries.may_lose(COLUMNS)

    def _row_share(self, column: int) -> float:
        """Scarce inputs take more tiles, for as long as more may be reported."""
        view = self._stage.view
        if view.inputs_are_scarce and not self._has_heard_all(column):
            return min(max(MIN_ROW_SHARE, view.share_of_inputs), MOST)
        return MIN_ROW_SHARE

    def _viable(self, column: int) -> bool:
        covered, rows = len(self._tiles(column)), self._stage.view.parts
        # Once a round has failed, no more tiles are likely, and a third may have enough contributors.
        failed = self._stage.setbacks > 0
        enough_rows = 3 * covered > rows if failed else covered >= self._row_share(column) * rows
        return enough_rows and self._reports[column] >= self._needed(column)

    def on_claim(self, signed: Signed, claim: Claim) -> bool:
        """Whether it settles a slice. A claim that agrees with a settled one is not even checked."""
        stage, peer, column = self._stage, signed.signer, claim.column
        if column not in stage.grid.columns_of(peer):
            return False
        claims = self._claims[peer, column]
        known = claims.get(claim.plan)
        if (known and known[1] == claim) or self._settled[column].get(claim.plan) == claim.result:
            return False
        stage.signatures.verify(signed, claim)
        backers = self._backers[column]
        if not known and len(claims) >= stage.grid.rows + SPARE_CLAIMS:
            known = claims.pop(next(iter(claims)))
        if known and known[1] in backers:
            backers[known[1]].discard(peer)
            if not backers[known[1]]:
                del backers[known[1]]
        claims[claim.plan] = signed, claim
        backers[claim].add(peer)
        if settles := len(backers[claim]) >= self._needed(column):
            self._settled[column][claim.plan] = claim.result
        if len(backers) > 1 and (agreed := self._settled[column].get(claim.plan)):
            self._refer_dissent(column, Claim(claim.height, column, claim.plan, agreed))
        return settles

    def _refer_dissent(self, column: int, agreed: Claim) -> None:
        """I lack the column's tiles, so a member that holds them gets the chance to accuse."""
        stage, backers = self._stage, self._backers[column]
        for claim in [claim for claim in backers if claim.plan == agreed.plan and claim != agreed]:
            for peer in backers.pop(claim) if agreed in backers else ():
                witness = stage.ctx.random.choice(sorted(backers[agreed]))
                stage.router.to(witness, self._claims[peer, column][claim.plan][0])

    def _has_heard_all(self, column: int) -> bool:
        """A member that holds too few tiles reports only once no more are likely.

        The silent never report, so after a failed round a majority stands for all.
        """
        stage = self._stage
        if stage.setbacks and self._reports[column] >= self._needed(column):
            return True
        voters = stage.grid.column_voters[column]
        return all((peer, column) in self._holdings or peer in stage.ctx.down for peer in voters)

    @property
    def is_bare(self) -> bool:
        """Some column will not get the tiles for a plan, even if each that any member holds reaches all."""
        column = self._stuck
        if not self._has_heard_all(column):
            return False
        return 3 * len({row for row, _ in +self._holders[column]}) <= self._stage.view.parts

    def is_thin(self, keys: list[bytes]) -> bool:
        """A slice has too few contributors, and few tiles can still come. Tiles are made only once.

        Where inputs are scarce, a plan often just comes too early, and the next leader can make a fuller one.
        """
        stage = self._stage
        early = stage.view.inputs_are_scarce and stage.round < REDRAW_ROUND
        return any(
            (result := settled.get(key))
            and bitmap.count(result.contributors) < stage.view.min_contributors
            and (
                early
                or bitmap.count(result.rows) >= MOST * self._stage.view.parts
                or self._has_heard_all(column)
            )
            for column, (settled, key) in enumerate(zip(self._settled, keys, strict=True))
        )

    def slices(self, keys: list[bytes]) -> tuple[SliceResult, ...] | None:
        """Each column's result, once a majority of each agrees. `keys` are the plan's digests."""
        results = [settled[key] for settled, key in zip(self._settled, keys, strict=True) if key in settled]
        enough = len(results) == len(keys) and all(
            bitmap.count(result.contributors) >= self._stage.view.min_contributors for result in results
        )
        return tuple(results) if enough else None
