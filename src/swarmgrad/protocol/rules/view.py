"""The swarm as it stands for one height: who votes, who leads, and which signatures count."""

from collections.abc import Collection, Sequence
from dataclasses import dataclass, field
from functools import cached_property
from itertools import islice

from swarmgrad.crypto import draws
from swarmgrad.crypto.hashing import derive, digest
from swarmgrad.crypto.keys import Verifier
from swarmgrad.errors import Invalid
from swarmgrad.numeric.aggregation import rule_named
from swarmgrad.numeric.codec import Codec
from swarmgrad.protocol.rules import batches, forfeits, radius, roll
from swarmgrad.protocol.rules.debts import Dues
from swarmgrad.protocol.rules.grid import Grid, Layout, grid_of, majority, quorum, tolerated
from swarmgrad.protocol.rules.rounds import Lineup
from swarmgrad.protocol.rules.state import News, State
from swarmgrad.protocol.types import bitmap
from swarmgrad.protocol.types.blocks import Certificate, Confirmed, Phase, Signed, require
from swarmgrad.protocol.types.run import FULL_EFFORT, PeerId, Run
from swarmgrad.protocol.types.signing import NO_SUBJECT, Domain
from swarmgrad.protocol.types.statements import AuditNote, Certified, Charge, read_as

MIN_EXPECTED_AUDITS = 4
MAX_REQUIRED_AUDITS = 4
SAFE_DUTY = 6
"""With so many auditors on duty, the chance that all are hostile is negligible."""
COVERT_SHARE = 0.02
"""A hostile leader can keep its plan from those on duty. So this share of a mesh joins them in secret."""
WATCH_FACTOR = 1.75
"""A cheat rarely comes alone, so this many times as many are drawn once one has been convicted."""
MAX_STEP_GAIN = 1.25
"""When a swarm grows at once, its steps are at most this many times the mean of their inputs."""
FAVOURED_ROUNDS = 4
SPARE_TURNS = 1
"""A voter that has lost more turns than this, beyond the usual allowance, is not among the first leaders."""
LIVELY_BLOCKS = 12
"""Peers seen this lately lead first. To bar honest ones, the hostile must lead as many blocks in a row."""
BRIEF_BENCH_BLOCKS = 4
"""Even a wary swarm does without the accused for as long as a sound case takes."""


def ticket_lot(ticket: bytes) -> float:
    """A voter is drawn to audit if this is under the round's audit share."""
    return draws.fraction(digest(ticket))


class Forged(Invalid):
    """Found false by a costly check. Honest peers pass on nothing that they have not put to it."""


@dataclass(eq=False)
class View:
    """Read-only, so worker threads and simulated peers may share one."""

    run: Run
    domain: Domain
    verifier: Verifier
    state: State
    news: tuple[News, ...] = ()
    """What the last block did."""
    successors: dict[bytes, "View"] = field(default_factory=dict)
    """Blocks that have passed `ledger.extend`, by digest."""
    coming: dict[bool, list[frozenset[PeerId]]] = field(default_factory=dict)
    """Results of `membership.coming_voters`, which a starting peer needs at every answer that it hears."""
    proven: set[tuple[Phase, bytes, Certificate]] = field(default_factory=set)
    parent_proofs: set[tuple[Phase, bytes, Certificate]] = field(default_factory=set)
    """The previous view's `proven`, which spares a second check of the parent's certificate."""
    proven_rounds: set[Confirmed] = field(default_factory=set)

    @property
    def height(self) -> int:
        """The height that is being decided."""
        return self.state.height + 1

    @cached_property
    def grid(self) -> Grid:
        return self.grid_for(self.state.layout)

    @cached_property
    def dialable(self) -> frozenset[PeerId]:
        return frozenset(PeerId(peer) for peer, member in enumerate(self.state.members) if member.address)

    @cached_property
    def willing(self) -> frozenset[PeerId]:
        """Members that offer to own tiles. An offer earns an equal share, and owners that fail rest."""
        return frozenset(filter(self.state.is_willing, map(PeerId, range(len(self.state.members)))))

    @property
    def owners_are_scarce(self) -> bool:
        """The hostile may be over a third of those who can own tiles, so owners' word counts for little."""
        return len(self.willing) < 3 * self.hostile

    def grid_for(self, layout: Layout) -> Grid:
        """A committee's tiles go to its fittest voters, even if all have some fault."""
        state, lapsed = self.state, self.state.lapsed()
        doubted = state.suspended("owner") | state.resting.keys() | self._upheld(Charge.TILE)

        def faults(peer: PeerId) -> tuple[bool, bool, int, bool]:
            return peer not in self.willing, peer in state.away, lapsed.get(peer, 0), peer in doubted

        unfit: set[PeerId] = set()
        for first in range(layout.committees):
            seated = layout.seats[first :: layout.committees]
            voters = {peer: faults(peer) for peer in seated if peer not in state.banned}
            fewest = min(voters.values(), default=None)
            unfit.update(peer for peer, found in voters.items() if found != fewest)
        # Members that cannot punch a link depend on the dialable, which leaves those less to spare.
        burden = 1 + sum(peer not in self.willing for peer in layout.seats) / max(len(self.dialable), 1)
        speeds = tuple(int(state.speeds.of(p) / (burden if p in self.dialable else 1)) for p in layout.seats)
        return grid_of(layout, frozenset(state.banned), frozenset(unfit), speeds)

    @property
    def quorum(self) -> int:
        return quorum(len(self.grid.voters))

    @property
    def hostile(self) -> int:
        """The most hostile voters: the hostile share of the whole roll, however few of it are seated."""
        return self.state.layout.hostile

    @property
    def tolerated(self) -> int:
        """The most faulty voters, hostile ones included."""
        return tolerated(self.hostile)

    @cached_property
    def voters_to_begin(self) -> int:
        """The first step waits for so many voters. It is 0 once that step has been taken."""
        rules, begun = self.run.rules, self.state.step > self.run.start
        return 0 if begun else max(rules.min_peers, roll.planned_voters(rules, self.state))

    @property
    def handing_over(self) -> bool:
        """Steps wait until a layout without the leavers has begun."""
        return self.state.height < self.state.handover_until

    @property
    def meshed(self) -> bool:
        return len(self.grid.place) <= self.run.rules.mesh_peers

    def awaits_seat(self, peer: PeerId) -> bool:
        state = self.state
        member = 0 <= peer < len(state.members) and peer not in state.away and peer not in state.banned
        return member and peer not in self.grid.place

    def codec(self, columns: int | None = None) -> Codec:
        rule = rule_named(self.run.rules.aggregation, self.run.rules.aggregation_digest)
        return Codec(self.run.calibration.floats, columns or self.grid.columns, self.run.precision, rule)

    @cached_property
    def gauges(self) -> radius.Radii:
        return radius.for_layout(self.state.radii, self.grid.columns, self.state.layout_since)

    @cached_property
    def radii(self) -> tuple[float, ...]:
        """The published radius of each slice, which bounds its shift."""
        return tuple(gauge.radius for gauge in self.gauges.gauges)

    @cached_property
    def reaches(self) -> tuple[float, ...]:
        """The distance at which each slice's inputs are clipped. It is the radius, unless tails are heavy."""
        return tuple(gauge.reach for gauge in self.gauges.gauges)

    @cached_property
    def sampled(self) -> list[PeerId]:
        """The members whose inputs the radii follow."""
        return radius.sample(self.gauges, self.lineup.trainers if self.lineup else self.grid.place)

    @property
    def settled(self) -> bool:
        """Nothing is left for an empty block to do."""
        return self.state.hashed_step == self.state.step and not self.state.cases

    @property
    def trusting(self) -> bool:
        """Accusations act before their trial, unless one has lately proved empty."""
        return self.state.height >= self.state.wary_until

    @property
    def redoing(self) -> bool:
        """A veto has dropped this step, so most of its gradients are ready and it will be quick."""
        return self.state.vetoes > 0 and not self.state.redraws

    @cached_property
    def benched(self) -> frozenset[PeerId]:
        """Seated peers whose gradients are not wanted."""
        presumed = {
            case.accused[0]
            for case in self.state.cases.values()
            if case.benches
            and ((case.heeded and self.trusting) or self.height <= case.opened + BRIEF_BENCH_BLOCKS)
        }
        suspended = self.state.suspended("contributor") | self.state.suspended("trainer")
        return frozenset(presumed | self._upheld(Charge.GRADIENT) | suspended | self.state.unfit)

    def _upheld(self, charge: Charge) -> set[PeerId]:
        """Those whom examiners have found against. They lose the role until their trial."""
        return {
            case.accused[0] for case in self.state.cases.values() if case.upheld and case.charge is charge
        }

    @cached_property
    def lineup(self) -> Lineup | None:
        """Who trains and who checks, in a run of rounds."""
        run, state = self.run, self.state
        if not run.task.has_rounds:
            return None
        return Lineup(
            state.layout,
            state.draw,
            limit=run.rules.trainers,
            steps=max(run.steps, state.step + 1) - run.start,
            unable=state.banned | state.unfit,
            benched=self.benched,
            away=state.away,
        )

    @cached_property
    def picks(self) -> dict[PeerId, batches.Pick]:
        return batches.draw(self.run, self.state)

    @cached_property
    def dues(self) -> Dues:
        numbers = {peer: pick.number for peer, pick in self.picks.items()}
        idle = frozenset(self.grid.place.keys() - self.lineup.trainers if self.lineup else ())
        return Dues(self.state.lanes[0], self.state.step + 1, self.state.draw, self.grid, numbers, idle)

    @cached_property
    def later_dues(self) -> Dues:
        """Those of the step after, as far as they are known: its new batches are not drawn yet."""
        return Dues(self.state.lanes[1], self.state.step + 2, b"", self.grid)

    def usual_inputs(self, inputs: int) -> float:
        """What a slice's inputs count as. A plain mean would favour what attackers put in thin steps."""
        most = self.lineup.size if self.lineup else len(self.grid.place)
        return float(min(max(self.state.turnout or most, inputs / MAX_STEP_GAIN), most))

    def divisor(self, inputs: int) -> float:
        """Of a slice's sum. A shorter round is scaled by its share of the tokens, and counts as that."""
        trainers = self.lineup.trainers if self.lineup else ()
        share = sum(map(self.effort, trainers)) / (FULL_EFFORT * len(trainers)) if trainers else 1
        return self.usual_inputs(inputs) * share

    def effort(self, peer: PeerId) -> int:
        return self.state.effort_of(peer)[0]

    @cached_property
    def min_contributors(self) -> int:
        """More than twice the hostile share, so that fast attackers are never most of a slice."""
        voters = len(self.grid.voters)
        return (min(voters, self.lineup.size) if self.lineup else voters) // 3 + 1

    @cached_property
    def _leaders(self) -> tuple[list[PeerId], list[PeerId]]:
        state, voters = self.state, self.grid.voters
        able = sorted(voters - state.away or voters)
        # The last leader knew the beacon as it chose its block. So each peer has a rank of its own, which
        # no change to the list can move, and being left out of a few certificates costs it no turn.
        seed = derive("leaders", state.beacon)
        able.sort(key=lambda peer: digest(seed + peer.to_bytes(8)))
        oldest = max(0, state.height - LIVELY_BLOCKS)
        # A leader knows its beacon first, and could give up each turn whose beacon it dislikes.
        failing = forfeits.excess(state.lost_turns, voters)
        unreliable = {peer for peer, turns in failing.items() if turns > SPARE_TURNS}
        # A rest counts from its second block, since the last leader may have chosen to cause it.
        unreliable.update(state.resting.keys() - state.missed.keys(), state.lapsed())
        unreliable.update(() if self.owners_are_scarce else state.speeds.laggards)
        alive = (peer for peer in able if state.seen[peer] > oldest and peer not in unreliable)
        return list(islice(alive, FAVOURED_ROUNDS)) or able[:FAVOURED_ROUNDS], able

    def leader(self, round: int) -> PeerId:
        """Recent and reliable voters lead first. Later rounds go through everybody."""
        favoured, able = self._leaders
        if round < len(favoured):
            return favoured[round]
        return able[round % len(able)]

    @property
    def alert(self) -> bool:
        """Every voter audits, for a few blocks after a heeded accusation or a conviction."""
        return self.state.height < self.state.alert_until

    @property
    def watching(self) -> bool:
        """More voters audit than usual, for a long time after a conviction."""
        return self.state.height < self.state.watch_until

    @property
    def allows_self_audit(self) -> bool:
        """With so few contributors, an auditor may find no input but its own."""
        return len(self.grid.place) - len(self.benched) < 3

    @property
    def _audit_rate(self) -> float:
        return min(1.0, self.run.rules.audit_rate * (WATCH_FACTOR if self.watching else 1))

    @cached_property
    def quiet(self) -> frozenset[PeerId]:
        """Voters that have left, or have signed no certificate lately."""
        state, oldest = self.state, self.state.height - LIVELY_BLOCKS
        return frozenset(p for p in self.grid.voters if p in state.away or state.seen[p] <= oldest)

    @cached_property
    def on_duty(self) -> frozenset[PeerId]:
        """Auditors that a mesh draws in public, since secret draws among so few give too many or none.

        They outnumber the hostile, or are so many that all of them being hostile is out of reach.
        """
        if self.lineup or not self.meshed:
            return frozenset()
        voters, seed = self.grid.voters, derive("duty", self.state.beacon)

        def rank(peer: PeerId) -> tuple[bool, int, bytes]:
            slow = peer in self.state.speeds.laggards or self.effort(peer) < FULL_EFFORT
            unable = slow or peer in self.quiet or peer in self.state.unfit
            # A lone auditor has no substitute. Leaders choose who is seen, but here none can be hostile.
            unseen = 0 if self.hostile else self.state.height - self.state.seen[peer]
            return unable, unseen, digest(seed + peer.to_bytes(8))

        enough = min(self.hostile + 1, SAFE_DUTY)
        wanted = round((self._audit_rate - COVERT_SHARE) * len(voters))
        return frozenset(sorted(voters, key=rank)[: max(enough, wanted)])

    def audit_share(self, round: int) -> float:
        """The share of voters drawn to audit a gradient. Each failed round doubles it."""
        calm = max(self._audit_rate, MIN_EXPECTED_AUDITS / len(self.grid.voters))
        return 1.0 if self.alert else min(1.0, calm * (1 << min(round, 32)))

    @property
    def min_audits(self) -> int:
        """The notes of sampled audits that a step needs. A step of rounds has stronger proofs."""
        if self.lineup:
            return 0
        return max(1, min(MAX_REQUIRED_AUDITS, int(self.audit_share(0) * len(self.grid.voters)) // 4))

    @property
    def ticket_message(self) -> bytes:
        return self.domain.ticket(self.height, self.state.beacon)

    def is_drawn(self, peer: PeerId, ticket: bytes, round: int) -> bool:
        return peer in self.on_duty or ticket_lot(ticket) < self.audit_share(round)

    def check_audits(self, audits: Sequence[Signed], round: int) -> list[AuditNote]:
        notes, voters = [read_as(signed, AuditNote) for signed in audits], self.grid.voters
        for signed, note in zip(audits, notes, strict=True):
            require(note.height == self.height and signed.signer in voters, "an audit from elsewhere")
            require(note.target != signed.signer or self.allows_self_audit, "a self-audit")
            require(self.is_drawn(signed.signer, note.ticket, round), "an audit by a peer that was not drawn")
            self.check_signed(signed)
        keys = [self.state.members[signed.signer].bls_key for signed in audits]
        tickets = [note.ticket for note in notes]
        if keys and not self.verifier.bls_verify_each(keys, self.ticket_message, tickets):
            raise Forged("a bad BLS signature")
        return notes

    def check_signed(self, signed: Signed) -> None:
        require(signed.signer < len(self.state.members), "an unknown signer")
        key = self.state.members[signed.signer].key
        require(self.verifier.verify(key, self.domain.statement(signed), signed.signature), "a bad signature")

    def verify_bls(self, signers: Collection[PeerId], message: bytes, signature: bytes) -> bool:
        return self.verifier.bls_verify(
            [self.state.members[peer].bls_key for peer in signers], message, signature
        )

    def check_bls(self, signers: Collection[PeerId], message: bytes, signature: bytes) -> None:
        if not self.verify_bls(signers, message, signature):
            raise Forged("a bad BLS signature")

    def suffices(self, phase: Phase, signers: set[PeerId]) -> bool:
        """A quorum. To prove an audit, it must also hold a majority of each column."""
        if len(signers) < self.quorum:
            return False
        return phase is not Phase.AUDITED or all(
            len(signers.intersection(column)) >= majority(len(column)) for column in self.grid.committees
        )

    def check_certificate(self, phase: Phase, subject: bytes, certificate: Certificate | None) -> None:
        if certificate is None:
            return require(False, f"a missing {phase.name} certificate")
        if (phase, subject, certificate) not in self.proven:
            signers = set(bitmap.unpack(certificate.signers))
            require(signers <= self.grid.voters, "a certificate signed by a non-voter")
            require(self.suffices(phase, signers), f"too few signers for a {phase.name} certificate")
            message = self.domain.vote(self.height, certificate.round, phase, subject)
            self.check_bls(signers, message, certificate.signature)
            self.proven.add((phase, subject, certificate))
        return None

    def check_certified(self, certified: Certified) -> None:
        require(certified.height == self.height, "a certificate for another height")
        require(
            certified.phase is not Phase.TIMEOUT or certified.subject == NO_SUBJECT, "a timeout with a block"
        )
        self.check_certificate(certified.phase, certified.subject, certified.certificate)
        # No signature covers `audit`, so a relay could have put anything there.
        if certified.phase is Phase.REPEATED or (certified.phase is Phase.PRECOMMIT and certified.audit):
            self.check_certificate(Phase.AUDITED, certified.subject, certified.audit)
        else:
            require(certified.audit is None, "a needless proof of audit")
