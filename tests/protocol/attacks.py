"""What hostile members can do within format 7's rules, apart from its network."""

from swarmgrad.protocol.types.entries import Announcement, Presence, Result, Step, Tally

from .bench import true_result, wrong_result
from .swarm import Attack


class Silent(Attack):
    """They keep saying that they are ready, and never sign anything for a try."""

    def results(self, swarm, member, work):
        return []

    def signs_slices(self, swarm, member):
        return False


class Abstain(Silent):
    def votes(self, swarm, member):
        return False

    def proposes(self, swarm, is_due):
        return False


class InTurn(Silent):
    """One ally breaks each crew, the one with the lowest score, to stay off the bench."""

    def _is_chosen(self, swarm, member, group):
        scores = swarm.state.workers.scores
        return member == min(swarm.hostile.intersection(group), key=lambda m: (scores.get(m, 0), m))

    def results(self, swarm, member, work):
        return [] if self._is_chosen(swarm, member, work.crew) else [true_result(work.name)]


class LastMoment(Attack):
    def results(self, swarm, member, work):
        return [true_result(work.name)] if swarm.current.closing else []


class QuickAndIdle(Attack):
    """They claim the quickest machines, sign true updates, and sign no slice."""

    def batch_ms(self, swarm, member):
        return 1

    def signs_slices(self, swarm, member):
        return False


class Years(Silent):
    def batch_ms(self, swarm, member):
        return 1 << 32


class Fickle(Attack):
    """They come and go to force calls."""

    def batch_ms(self, swarm, member):
        return (0, 1, swarm.speeds[member])[swarm.now // 20 % 3]


class Deserters(Attack):
    """Those who would make gaps in the newest ring rest, and the others offer themselves for the next."""

    def batch_ms(self, swarm, member):
        rings = swarm.state.rings
        ring = rings.call.ring if rings.call else rings.ring
        if ring is None or not ring.allowance:
            return swarm.speeds[member] if member % 2 else 0
        return 0 if member in ring.places and member not in (ring.guests or ()) else swarm.speeds[member]


class NoneInMajority(Attack):
    """Where allies are most of a crew they say that its batches fail, so that the honest get the miss."""

    def results(self, swarm, member, work):
        is_majority = 2 * len(swarm.hostile.intersection(work.crew)) > len(work.crew)
        return [Result("failed", b"\1") if is_majority else true_result(work.name)]


class Outvote(InTurn):
    """Where allies are most of a crew they all say that its data is missing. Elsewhere one of them does."""

    def results(self, swarm, member, work):
        is_majority = 2 * len(swarm.hostile.intersection(work.crew)) > len(work.crew)
        vetoes = is_majority or self._is_chosen(swarm, member, work.crew)
        return [Result("missing", b"\1") if vetoes else true_result(work.name)]


class RefuseCalls(InTurn):
    signs_slices = Attack.signs_slices

    def results(self, swarm, member, work):
        return (InTurn if swarm.state.rings.call else Attack).results(self, swarm, member, work)


class Lie(Attack):
    def results(self, swarm, member, work):
        return [wrong_result(work.name)]


class TwoRoots(Attack):
    def results(self, swarm, member, work):
        return [wrong_result(work.name, member), true_result(work.name)]


class Censor(Attack):
    """Their leaders propose at once, and leave out all that honest members have sent."""

    def proposes(self, swarm, is_due):
        return True

    def choose(self, swarm, entries):
        def is_honest(entry):
            match entry:
                case Announcement(member=member):
                    return member in swarm.honest
                case Tally():
                    return not swarm.hostile.issuperset(entry.signed.signers)
            return isinstance(entry, Step | Presence)

        return [*(entry for entry in entries if not is_honest(entry)), swarm.presence(swarm.hostile)]


class Everything(Censor, InTurn):
    def results(self, swarm, member, work):
        return InTurn.results(self, swarm, member, work) if swarm.current.closing else []


class Ambush(Attack):
    """When four allies are due to lead in a row, they hold the try up and then close it by themselves."""

    def _is_their_turn(self, swarm):
        return all(swarm.view.leader(round) in swarm.hostile for round in range(4))

    def results(self, swarm, member, work):
        return [] if self._is_their_turn(swarm) else [true_result(work.name)]

    def choose(self, swarm, entries):
        works = swarm.current.works if swarm.current and swarm.current.closing else ()
        own = [swarm.tally(w.name, allies) for w in works if (allies := swarm.hostile.intersection(w.crew))]
        return [*(entry for entry in entries if not isinstance(entry, Tally)), *own]


class Erratic(Attack):
    """Each of them takes up another attack now and then, and may leave the roll for a while."""

    def __init__(self):
        self._roles = {}

    def entries(self, swarm):
        entries = []
        for member in sorted(swarm.hostile):
            if member not in self._roles or swarm.random.random() < 0.02:
                attendance = swarm.random.choice(["here"] * 6 + ["away", "gone"])
                self._roles[member] = swarm.random.choice(ATTACKS)(), attendance
            if swarm.state.roll.profiles[member].attendance != (attendance := self._roles[member][1]):
                entries.append(swarm.announcement(member, attendance=attendance))
        return entries

    def _role(self, member):
        return self._roles.get(member, (Attack(), "here"))

    def batch_ms(self, swarm, member):
        attack, attendance = self._role(member)
        return attack.batch_ms(swarm, member) if attendance == "here" else 0

    def results(self, swarm, member, work):
        return self._role(member)[0].results(swarm, member, work)

    def signs_slices(self, swarm, member):
        return self._role(member)[0].signs_slices(swarm, member)

    def votes(self, swarm, member):
        return self._role(member)[0].votes(swarm, member)

    def proposes(self, swarm, is_due):
        return self._role(swarm.view.leader(swarm.round))[0].proposes(swarm, is_due)

    def choose(self, swarm, entries):
        return self._role(swarm.view.leader(swarm.round))[0].choose(swarm, entries)


ATTACKS = [
    Silent,
    Abstain,
    InTurn,
    LastMoment,
    QuickAndIdle,
    Years,
    Fickle,
    NoneInMajority,
    Outvote,
    RefuseCalls,
    Lie,
    TwoRoots,
    Censor,
    Everything,
]
