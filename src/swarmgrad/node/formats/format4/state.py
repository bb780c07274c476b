"""As much of the state of an old ledger as its members, voters, bans and unused batches depend on."""

from dataclasses import dataclass, field, replace
from functools import cached_property
from typing import NamedTuple, Self

from swarmgrad.node.formats.format4 import grid
from swarmgrad.node.formats.format4.grid import Layout, Roster
from swarmgrad.node.formats.format4.lanes import NOTHING_OWED, Lane
from swarmgrad.node.formats.format4.records import GRADIENT, GUILTY, UNCOMPUTABLE, Round, Run
from swarmgrad.node.formats.records import Member

NO_LAYOUT = Layout((), (), 1, 0, 0, 0)


class Case(NamedTuple):
    accuser: int
    accused: tuple[int, ...]
    charge: int
    gross: bool
    dated: int
    """The height of the accused work."""
    step: int
    charged: int
    """The height that the accusation names."""
    opened: int
    credible: bool = False
    vetoes: bool = False
    acted_on: bool = False
    refuted: bool = False
    hearing: int | None = None
    panels: int = 0
    panel_size: int = 0
    sitting: int = 0
    age: int = 0

    @property
    def benches(self) -> bool:
        return self.charge == GRADIENT and self.credible and self.hearing is None

    @property
    def upheld(self) -> bool:
        return self.hearing in (UNCOMPUTABLE, GUILTY)


class Term(NamedTuple):
    until: int = 0
    times: int = 0


@dataclass
class State:
    run: Run
    tip: bytes
    beacon: bytes
    draw: bytes
    step: int
    members: list[Member]
    seen: list[int]
    height: int = 0
    clock: int = 0
    recent_ticks: list[int] = field(default_factory=list)

    offering: set[int] = field(default_factory=set)
    away: set[int] = field(default_factory=set)
    away_since: dict[int, int] = field(default_factory=dict)
    """Those of them that are still on the roll."""
    waiting: set[int] = field(default_factory=set)
    uncounted: set[int] = field(default_factory=set)
    counted_next: set[int] = field(default_factory=set)
    founding_members: int = 0
    newcomers: dict[int, int] = field(default_factory=dict)
    probation: dict[int, int] = field(default_factory=dict)
    unproven_steps: dict[int, int] = field(default_factory=dict)
    invitations: set[bytes] = field(default_factory=set)
    withdrawn: set[bytes] = field(default_factory=set)
    void_below: int = 0
    issued_invitations: int = 0
    invited_at: int = 0
    unused_invitations: int = 0
    counted_invitations: int = 0

    layout: Layout = NO_LAYOUT
    layout_since: int = 0
    roster: Roster | None = None
    next_layout: Layout | None = None
    next_layout_at: int = 0
    unanswered: set[int] = field(default_factory=set)
    answered_at: int = 0
    handover_until: int = 0
    redraws: int = 0
    lapses: dict[int, Term] = field(default_factory=dict)

    efforts: dict[int, int] = field(default_factory=dict)
    lanes: tuple[Lane, ...] = NOTHING_OWED
    waivers: dict[int, int] = field(default_factory=dict)
    rounds: dict[Round, bytes] = field(default_factory=dict)
    hands: dict[int, bytes] = field(default_factory=dict)
    dealt: int = 0
    returned: bytes = b""

    banned: set[int] = field(default_factory=set)
    suspended: dict[int, Term] = field(default_factory=dict)
    """As contributors."""
    discredited: set[int] = field(default_factory=set)
    """Those that have ever been suspended as accusers."""
    cases: dict[bytes, Case] = field(default_factory=dict)
    near_misses: dict[int, frozenset[int]] = field(default_factory=dict)
    convicted: dict[int, tuple[int, int]] = field(default_factory=dict)
    unfit: set[int] = field(default_factory=set)
    reported: dict[int, int] = field(default_factory=dict)
    halted_at: int = 0
    juror_debt: int = 0
    watch_until: int = 0
    distrust_until: int = 0
    vetoes: int = 0

    def draft(self) -> Self:
        """A copy that the next block may change. Only a finished state is asked for what is cached."""
        twin = replace(self)
        for name, value in vars(twin).items():
            if isinstance(value, list | dict | set):
                setattr(twin, name, value.copy())
        return twin

    @property
    def off_roll(self) -> set[int]:
        return self.banned.union(self.away - self.away_since.keys(), self.waiting, self.probation)

    @property
    def roll_size(self) -> int:
        return len(self.members) - len(self.off_roll)

    @property
    def handing_over(self) -> bool:
        return self.height < self.handover_until

    def is_suspended(self, peer: int) -> bool:
        return self.suspended.get(peer, Term()).until > self.height

    @cached_property
    def voters(self) -> frozenset[int]:
        return frozenset(self.layout.seats) - self.banned

    @cached_property
    def placed(self) -> frozenset[int]:
        return frozenset(self.layout.places) - self.banned

    @cached_property
    def benched(self) -> set[int]:
        trusting = self.height >= self.distrust_until
        accused = {
            case.accused[0]
            for case in self.cases.values()
            if (case.upheld and case.charge == GRADIENT)
            or (case.benches and ((case.acted_on and trusting) or self.height < case.opened + 4))
        }
        return accused.union(filter(self.is_suspended, self.suspended), self.unfit)

    @cached_property
    def trainers(self) -> frozenset[int]:
        if not self.run.draws_trainers:
            return self.placed
        size = self.layout.lineup_size(self.run.rules.trainers)
        return grid.trainers(self.layout, size, self.draw, self.banned | self.benched, self.away)

    @cached_property
    def checks_are_certain(self) -> bool:
        steps = max(self.run.steps, self.step + 1) - self.run.start
        rounds = steps * self.layout.lineup_size(self.run.rules.trainers)
        checkers = len(self.voters - self.unfit)
        return self.run.draws_trainers and grid.checks_are_certain(checkers, self.layout.hostile, rounds)
