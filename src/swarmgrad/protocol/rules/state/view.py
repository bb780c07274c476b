"""What the ledger implies for one height: the grid, the radii, and what each member owes."""

from collections.abc import Collection, Iterable
from dataclasses import dataclass, field
from fractions import Fraction
from functools import cached_property, lru_cache
from itertools import compress, count, islice
from operator import attrgetter
from typing import cast

from msgspec.structs import replace

from swarmgrad.crypto.keys import Verifier
from swarmgrad.numeric.aggregation import rule_named
from swarmgrad.numeric.braking import widening
from swarmgrad.numeric.codec import Codec
from swarmgrad.protocol.rules.parts import forfeits, radius
from swarmgrad.protocol.rules.parts.certificates import Certificates
from swarmgrad.protocol.rules.parts.debts import Dues
from swarmgrad.protocol.rules.parts.exchange import Terms
from swarmgrad.protocol.rules.parts.grid import (
    Grid,
    Layout,
    fewest_voters,
    grid_of,
    most_hostile,
    quorum,
    tolerated,
)
from swarmgrad.protocol.rules.parts.lines import (
    SILENT_ONE_IN,
    SPARE_MISSES,
    SPARES_AT,
    Lines,
    Standard,
    choose_trainers,
    draw_ring,
    standards,
    step_odds,
)
from swarmgrad.protocol.rules.parts.pledges import MAX_LOTS, SIDE_SHARE, LateLines, root_in
from swarmgrad.protocol.rules.parts.ways import Crews, Way
from swarmgrad.protocol.rules.state import batches, clock, roll
from swarmgrad.protocol.rules.state.batches import Picks
from swarmgrad.protocol.rules.state.leaders import LIVELY_BLOCKS, LeaderOrder, leader_order
from swarmgrad.protocol.rules.state.state import LedgerEvent, Membership, State
from swarmgrad.protocol.types import bitmap
from swarmgrad.protocol.types.amendments import amended
from swarmgrad.protocol.types.blocks import Certificate, Phase, Signed, require
from swarmgrad.protocol.types.run import FULL_EFFORT, PeerId, Run
from swarmgrad.protocol.types.signing import Domain
from swarmgrad.protocol.types.statements import Charge

MAX_STEP_GAIN = 1.25
"""When a swarm grows at once, its steps are at most this many times the mean of their inputs."""

_codec_of = lru_cache(maxsize=8)(Codec)


@dataclass(eq=False)
class View:
    """Its state never changes and the rest is cached, so worker threads and simulated peers may share one."""

    run: Run
    """With the settings of the step being decided, whichever of its versions was given."""
    domain: Domain
    verifier: Verifier
    state: State
    news: tuple[LedgerEvent, ...] = ()
    """What the last block did."""
    children: dict[bytes, "View"] = field(default_factory=dict)
    """Blocks that have passed `ledger.extend`, by digest."""
    coming: dict[bool, list[frozenset[PeerId]]] = field(default_factory=dict)
    """Results of `membership.coming_voters`, which a starting peer needs at every answer that it hears."""
    late: dict[tuple[int, bytes], tuple[Lines, Standard]] = field(default_factory=dict)
    """Results of `late_lines`."""
    parent_proofs: set[tuple[Phase, bytes, Certificate]] = field(default_factory=set)
    """What the previous view has proved, which spares a second check of the parent's certificate."""

    def __post_init__(self) -> None:
        self.run = amended(self.run, self.state.amendments.editions)

    @cached_property
    def height(self) -> int:
        """The height that is being decided."""
        return self.state.height + 1

    @property
    def last_height(self) -> int:
        return self.state.height

    @property
    def tip(self) -> bytes:
        return self.state.tip

    @property
    def step(self) -> int:
        return self.state.training.step

    @property
    def checkpoint(self) -> tuple[int, bytes]:
        return self.state.training.checkpoint

    @property
    def revision(self) -> int:
        return self.state.revision.number

    @property
    def paused(self) -> bool:
        return self.state.amendments.paused_at > 0

    @property
    def membership(self) -> Membership:
        return self.state.membership

    @property
    def voters(self) -> frozenset[PeerId]:
        return self.grid.voters

    @property
    def voters_since(self) -> int:
        return self.state.membership.layout_since

    @property
    def seated(self) -> Collection[PeerId]:
        return self.grid.place

    def has_left(self, peer: PeerId) -> bool:
        return roll.has_left(self.state, peer)

    @cached_property
    def opened(self) -> int:
        """The height at which the present exchange was opened. Only interludes have come since."""
        terms = self.state.training.terms
        return terms.opened if terms else self.height

    @property
    def first_beacon(self) -> bytes:
        """That of the block which began this step. No later one gives anybody a second draw."""
        return self.state.training.cast.beacon if self.state.training.cast else self.state.beacon

    @cached_property
    def terms(self) -> Terms:
        state = self.state
        if state.training.terms:
            return state.training.terms
        away, unfit = frozenset(state.membership.away), frozenset(state.trials.unfit)
        return Terms(self.height, *self._owning(state.membership.layout), self.benched, away, unfit)

    @cached_property
    def has_old_terms(self) -> bool:
        """An exchange that opened now would have other owners, or want other gradients."""
        state = replace(self.state, training=replace(self.state.training, terms=None))
        old, new = self.terms, View(self.run, self.domain, self.verifier, state).terms
        return (old.ownerless, old.benched) != (new.ownerless, new.benched)

    @cached_property
    def grid(self) -> Grid:
        membership, terms = self.state.membership, self.terms
        return grid_of(membership.layout, frozenset(membership.banned), terms.ownerless, terms.speeds)

    @cached_property
    def dialable(self) -> frozenset[PeerId]:
        return frozenset(
            compress(
                cast(Iterable[PeerId], count()), map(attrgetter("address"), self.state.membership.members)
            )
        )

    @cached_property
    def willing(self) -> frozenset[PeerId]:
        """Members that offer to own tiles. An offer earns an equal share, and owners that fail rest."""
        return self.dialable | self.state.membership.offering

    @property
    def owners_are_scarce(self) -> bool:
        """The hostile may be over a third of those who can own tiles, so owners' word counts for little."""
        return len(self.willing) < 3 * self.hostile

    def grid_for(self, layout: Layout) -> Grid:
        """That of an exchange which opened now."""
        return grid_of(layout, frozenset(self.state.membership.banned), *self._owning(layout))

    def _owning(self, layout: Layout) -> tuple[frozenset[PeerId], tuple[int, ...]]:
        """A committee's tiles go to its fittest voters, even if all have some fault."""
        state, lapsed = self.state, self.state.lapsed()
        doubted = state.training.resting.keys() | self._upheld(Charge.TILE)

        def faults(peer: PeerId) -> tuple[bool, bool, int, bool]:
            return (
                peer not in self.willing,
                peer in state.membership.away,
                lapsed.get(peer, 0),
                peer in doubted,
            )

        unwilling = set(layout.seats) - self.willing
        flawed, unfit = unwilling.union(state.membership.away, lapsed, doubted), set[PeerId]()
        for first in range(layout.committees):
            voters = set(layout.seats[first :: layout.committees]) - state.membership.banned
            if voters <= flawed:
                fewest = min(map(faults, voters), default=None)
                unfit.update(peer for peer in voters if faults(peer) != fewest)
            else:
                unfit |= voters & flawed
        speeds = tuple(map(state.training.speeds.of, layout.seats))
        if unwilling:
            # Members that cannot punch a link depend on the dialable, which leaves those less to spare.
            dialable, burden = self.dialable, 1 + len(unwilling) / max(len(self.dialable), 1)
            pairs = zip(layout.seats, speeds, strict=True)
            speeds = tuple(int(speed / burden) if peer in dialable else speed for peer, speed in pairs)
        return frozenset(unfit), speeds

    @property
    def quorum(self) -> int:
        return quorum(len(self.grid.voters))

    def is_quorum(self, peers: Iterable[PeerId]) -> bool:
        return len(self.grid.voters.intersection(peers)) >= self.quorum

    @property
    def hostile(self) -> int:
        """The most hostile voters: the hostile share of the whole roll, however few of it are seated."""
        return self.state.membership.layout.hostile

    @property
    def tolerated(self) -> int:
        """The most faulty voters, hostile ones included."""
        return tolerated(self.hostile)

    @property
    def joined(self) -> int:
        """The members on the roll, and those who wait to be."""
        return roll.planned_size(self.state) - roll.expected(self.state)

    @property
    def members_to_begin(self) -> int:
        """The first step waits for so many, however few of the invited come. They need not have votes."""
        rules = self.run.rules
        return max(rules.min_peers, fewest_voters(most_hostile(rules.planned_peers, rules.hostile_percent)))

    @cached_property
    def voters_to_begin(self) -> int:
        """The first step waits for so many voters. It is 0 once that step has been taken."""
        run, membership = self.run, self.state.membership
        if self.state.training.step > run.start:
            return 0
        if membership.waiting and roll.has_gathered(self.state) and self.joined >= self.members_to_begin:
            return 1
        # A successor goes on without those whom its earlier run has trained without.
        inherited = any(membership.inherited_invitations.values()) or membership.delegates
        if run.start and inherited and run.rules.planned_peers <= len(run.founders):
            voteless = len(membership.waiting) if self.state.follows(2) else 0
            return max(1, run.rules.min_peers - voteless * (self.joined >= run.rules.min_peers))
        planned = roll.planned_size(self.state) - len(membership.awaited or ())
        return max(run.rules.min_peers, roll.floor_of(run.rules, planned))

    @property
    def meshed(self) -> bool:
        return len(self.grid.place) <= self.run.rules.mesh_peers

    def awaits_seat(self, peer: PeerId) -> bool:
        state = self.state
        member = (
            0 <= peer < len(state.membership.members)
            and peer not in state.membership.away
            and peer not in state.membership.banned
        )
        return member and peer not in self.grid.place

    def codec(self, columns: int | None = None) -> Codec:
        rule = rule_named(self.run.rules.aggregation, self.run.rules.aggregation_digest)
        return _codec_of(self.run.calibration.floats, columns or self.grid.columns, self.run.precision, rule)

    @cached_property
    def gauges(self) -> radius.Radii:
        return radius.for_layout(
            self.state.training.radii, self.grid.columns, self.state.membership.layout_since
        )

    @cached_property
    def radii(self) -> tuple[float, ...]:
        """The published radius of each slice, which bounds its shift."""
        return tuple(widening(self.run.optimizer) * gauge.radius for gauge in self.gauges.gauges)

    @cached_property
    def reaches(self) -> tuple[float, ...]:
        """The distance at which each slice's inputs are clipped. It is the radius, unless tails are heavy."""
        return tuple(gauge.reach for gauge in self.gauges.gauges)

    @cached_property
    def sampled(self) -> list[PeerId]:
        """The members whose inputs the radii follow."""
        return radius.sample(self.gauges, self.authors if self.few_train else self.grid.place)

    @property
    def settled(self) -> bool:
        """Nothing is left for an empty block to do."""
        state, record = self.state, self.state.amendments
        decided = (record.pending and record.pending.passed) or self.is_quorum(record.lifting)
        if record.paused_at and (decided or self.is_quorum(record.agreed)):
            return False
        return state.training.hashed_step == state.training.step and not state.trials.cases

    @cached_property
    def benched(self) -> frozenset[PeerId]:
        """Seated peers whose gradients are not wanted."""
        if terms := self.state.training.terms:
            return terms.benched
        suspended = self.state.suspended("contributor") | self.state.suspended("author")
        suspended |= self.state.training.pledges.outdated
        suspended.update(self.state.training.cast.benched if self.state.training.cast else ())
        if not (self.state.membership.redraws or self.state.trials.idle_blocks):
            # Vetoes use up a suspension, and a second lie in the step of a mark would cost nothing.
            suspended |= {
                p for p, mark in self.state.trials.marks.items() if mark.step > self.state.training.step
            }
        return frozenset(self._upheld(Charge.GRADIENT) | suspended | self.state.trials.unfit)

    def _upheld(self, charge: Charge) -> set[PeerId]:
        """Those whom examiners have found against. They lose the role until their trial."""
        return {
            case.accused[0]
            for case in self.state.trials.cases.values()
            if case.upheld and case.charge is charge
        }

    @cached_property
    def odds(self) -> Fraction:
        """The chance that this step may take of a wrong gradient, and again of a wrong tile.

        It goes by the length that the run was founded with, so the sum stays bounded however that changes.
        """
        run, training = self.run.founded, self.state.training
        return step_odds(run.steps - run.start, training.step + 1 - run.start) / training.choices

    @cached_property
    def few_train(self) -> bool:
        """Whether this step draws trainers, whose lines do not meet. Otherwise everybody is an author."""
        if cast := self.state.training.cast:
            return cast.batches > 0
        present = self.grid.voters - self.terms.unfit - self.terms.away
        return self._way.draws_trainers(len(present), self.hostile, self.odds)

    @property
    def _way(self) -> Way:
        return Way.of(self.run.task, self.run.rules)

    @cached_property
    def _crews(self) -> Crews:
        present, way = len(self.grid.voters - self.terms.unfit - self._reserves), self._way
        spares = sum(self.state.training.turnover >= least for least in SPARES_AT)
        reserves = len(self.grid.voters - self.terms.unfit - self.terms.away) - present
        count, each = way.crews(present, self.hostile, self.odds, spares, reserves)
        if way.most_rounds and count >= present:
            # So few all train, and newcomers need work to pass their probation.
            count = min(count + len(self.grid.place) - len(self.grid.voters), way.most_rounds)
        return Crews(count, each)

    @cached_property
    def batches(self) -> int:
        """In each new gradient. A draw may have been renewed since each trainer had a batch that fails."""
        if cast := self.state.training.cast:
            return max(cast.batches, 1)
        return self._crews.batches if self.few_train and not self.state.membership.redraws else 1

    @property
    def places(self) -> int:
        """How many compute a gradient for this step, if as many can."""
        return self._crews.trainers if self.few_train else len(self.grid.place)

    @cached_property
    def _reserves(self) -> frozenset[PeerId]:
        return self.terms.away | self.state.training.excluded | self.state.training.slow

    @cached_property
    def lines(self) -> Lines:
        """Who checks whose gradient, unless a coin draws a late line for it.

        Whoever has gone since the draw stays in line, and counts as missing. Otherwise hostile leaders, who
        know the draw by then, could clear a line by evicting its members. Its word counts no more, since
        `hostile` need not allow for it.
        """
        earlier = self.state.training.cast.checkers if self.state.training.cast else frozenset()
        away, checkers = self._reserves - earlier, self.grid.voters - self.terms.unfit | earlier
        present = max(len(checkers - away), min(len(checkers), 2))
        ring = draw_ring(earlier.union(self.grid.place, self.pledged), self.state.training.draw)
        needed = standards(present, self.hostile, self.places, self.odds)
        return Lines(ring, checkers, *needed, reserves=away, gone=earlier - self.grid.voters)

    @cached_property
    def pledged(self) -> dict[PeerId, Signed]:
        """The step must wait until these are settled, even if their authors have gone."""
        return {
            author: word for lot in self.state.training.pledges.lots for author, word in lot.words.items()
        }

    @cached_property
    def pledged_roots(self) -> dict[PeerId, bytes]:
        return {author: root_in(word) for author, word in self.pledged.items()}

    @property
    def caught(self) -> frozenset[PeerId]:
        return self.state.training.pledges.caught

    def is_in_play(self, author: PeerId) -> bool:
        """Whether the step may have to settle its gradient."""
        return self.is_checked(author) and author not in self.caught

    @cached_property
    def checks_saved(self) -> int:
        """By a late line. Where few train, checks run beside the training."""
        if self.few_train:
            return 0
        late = self.state.training.pledges.account.lead(len(self.lines.regulars), self.hostile)
        return max(self.lines.confirming.lead - late, 0)

    @cached_property
    def pledging(self) -> bool:
        """Whether the next block may hold pledges."""
        key, pledges = self.state.training.key, self.state.training.pledges
        if not key or pledges.favour <= 0 or len(pledges.lots) >= MAX_LOTS or not self.checks_saved:
            return False
        return len((self.grid.voters - self.quiet).intersection(key.keepers)) >= key.needed

    def late_lines(self, number: int, coin: bytes) -> tuple[Lines, Standard]:
        """With what confirms a pledged root. Any other result needs as much as on an early line."""
        if (number, coin) not in self.late:
            pledges, early = self.state.training.pledges, self.lines
            lot, certain = pledges.lots[number], early.overruling.certain
            odds = self.odds * SIDE_SHARE if self.state.follows(2) else self.odds
            full = Standard(standards(*lot.ring, self.places, odds)[1].lead, certain)
            lines = LateLines(early, lot, coin, full)
            self.late[number, coin] = lines, Standard(pledges.account.lead(*lot.ring), certain)
        return self.late[number, coin]

    @cached_property
    def authors(self) -> frozenset[PeerId]:
        """Those whose new gradients this step accepts."""
        able = self.grid.place.keys() - self.benched
        if not self.few_train:
            return frozenset(able)
        kept = self.state.training.cast.authors & able if self.state.training.cast else frozenset()
        # A substitute begins late, and would only hold up a step that can do without it.
        vacant = self.places - len(kept - self.terms.away)
        if 3 * vacant <= self.places or self.state.training.terms:
            return kept
        training = self.state.training
        absent = self.terms.away.union(training.excluded if training.step % SILENT_ONE_IN else ())
        # Only once `silence` has taken it out of the lines, or the trainers would be unevenly spaced.
        passed = {peer for peer, over in self.withholders.items() if training.step % (1 << over)}
        absent |= passed - self.lines.regulars
        # Those who have passed their probation leave the newcomers' places to those who have not.
        if unproven := set(filter(self.state.membership.probation.get, able - absent)):
            absent |= able - self.grid.voters - unproven
        return kept | choose_trainers(self.lines, able - kept, absent, vacant)

    @cached_property
    def withholders(self) -> dict[PeerId, int]:
        """How many more of each member's gradients went unused than chance explains."""
        uncounted = self.state.follows(2) and self.hostile > 0  # The first may always be its leader's choice.
        return forfeits.excess(self.state.training.unused, self.grid.voters, SPARE_MISSES - uncounted)

    @cached_property
    def retakes(self) -> dict[PeerId, PeerId]:
        """For each voter that is out for silence, the author whom it checks to show that it is back."""
        training = self.state.training
        out = (peer for peer, record in training.silences.items() if training.step < record.until)
        return {
            peer: author
            for peer in (sorted(self.lines.checkers.intersection(out)) if self.state.follows(2) else ())
            for author in islice(filter(self.authors.__contains__, self.lines.before(peer)), 1)
        }

    @property
    def parts(self) -> int:
        """The most that go into a slice: a tile for each row, or where few train, each one's input."""
        return len(self.authors) if self.few_train else self.grid.rows

    def is_checked(self, peer: PeerId) -> bool:
        return peer in self.authors or peer in self.pledged

    @cached_property
    def picks(self) -> Picks:
        numbered = self.state.training.hands or self.few_train
        return batches.draw(self.run, self.state, self._dues({}), self.batches) if numbered else {}

    @cached_property
    def dues(self) -> Dues:
        return self._dues({peer: b"".join(p.number for p in each) for peer, each in self.picks.items()})

    def _dues(self, numbers: dict[PeerId, bytes]) -> Dues:
        idle = frozenset(self.grid.place.keys() - self.authors if self.few_train else ())
        lane = self.state.training.lanes[0]
        return Dues(
            lane.recut() if self.few_train else lane,
            self.state.training.step + 1,
            self.state.training.draw,
            self.grid,
            numbers,
            idle,
        )

    @cached_property
    def later_dues(self) -> Dues:
        """Those of the step after, as far as they are known: its new batches are not drawn yet."""
        return Dues(self.state.training.lanes[1], self.state.training.step + 2, b"", self.grid)

    def usual_inputs(self, inputs: int) -> float:
        """What a slice's inputs count as. A plain mean would favour what attackers put in thin steps."""
        most = self.places
        return float(min(max(self.state.training.turnout or most, inputs / MAX_STEP_GAIN), most))

    def divisor(self, inputs: int) -> float:
        """Of a slice's sum. A short local round is scaled by its share of the tokens, and counts as that."""
        return self.usual_inputs(inputs) * self.share_of_effort

    @property
    def share_of_effort(self) -> float:
        """How much of a whole local round the trainers compute, on average."""
        trainers = self.authors if self.few_train else ()
        return sum(map(self.effort, trainers)) / (FULL_EFFORT * len(trainers)) if trainers else 1

    def effort(self, peer: PeerId) -> int:
        cast = self.state.training.cast
        return cast.efforts.get(peer, FULL_EFFORT) if cast else self.state.effort_of(peer)[0]

    @cached_property
    def min_contributors(self) -> int:
        """More than twice the hostile, so that fast attackers are never most of a slice.

        Where few train, they are too few for that.
        """
        voters = len(self.grid.voters)
        if self.few_train:
            return min(voters, self.places) // 3 + 1
        # A quorum is the smaller only once bans have thinned the hostile of this layout.
        return max(voters // 3 + 1, min(2 * self.hostile + 1, self.quorum))

    @cached_property
    def likely_contributors(self) -> frozenset[PeerId]:
        return frozenset(self.grid.place.keys() - self.benched - self.quiet)

    @property
    def share_of_inputs(self) -> float:
        """How many of the likely contributors a slice needs."""
        return self.min_contributors / max(len(self.likely_contributors), 1)

    @cached_property
    def inputs_are_scarce(self) -> bool:
        """A third of each row would not make a slice, as at the floor of seats."""
        return not self.few_train and self.min_contributors > len(self.grid.voters) // 3 + 1

    @cached_property
    def quiet(self) -> frozenset[PeerId]:
        """Voters that have left, or have signed no certificate lately."""
        state, oldest = self.state, self.state.height - LIVELY_BLOCKS
        return frozenset(
            p for p in self.grid.voters if p in state.membership.away or state.membership.seen[p] <= oldest
        )

    @cached_property
    def missing(self) -> frozenset[PeerId]:
        """Voters that have left, or that the last few blocks should have shown."""
        return self.unseen | self.grid.voters & self.state.membership.away

    @cached_property
    def silent(self) -> frozenset[PeerId]:
        """Voters that are away, and have not stayed on to vote."""
        return self.unseen & self.state.membership.away

    @cached_property
    def unseen(self) -> frozenset[PeerId]:
        horizon = clock.missing_before(self.state)
        return frozenset(peer for peer in self.grid.voters if self.state.membership.seen[peer] < horizon)

    @cached_property
    def _leaders(self) -> LeaderOrder:
        at_odds = {
            leader
            for trainer, words in (self.state.training.left_out_by or {}).items()
            if len(words) > 1 and self.hostile and trainer in self.authors
            for leader in bitmap.unpack(words[1])
        }
        return leader_order(self.state, self.grid.voters, at_odds, owners_are_scarce=self.owners_are_scarce)

    def leader(self, round: int) -> PeerId:
        return self._leaders.leader(round)

    @cached_property
    def certificates(self) -> Certificates:
        members = self.state.membership.members
        return Certificates(self.domain, self.verifier, members, self.voters, self.height, grid=self.grid)

    def check_signed(self, signed: Signed) -> None:
        require(signed.signer < len(self.state.membership.members), "an unknown signer")
        key = self.state.membership.members[signed.signer].key
        require(self.verifier.verify(key, self.domain.statement(signed), signed.signature), "a bad signature")
