"""What hostile members can do within format 7's rules, apart from its network."""

from swarmgrad.format7.types.entries import Announcement, Draw, Presence, Result, Step, Tally

from .bench import true_result, wrong_result
from .swarm import Attack


class Silent(Attack):
    """They keep saying that they are ready, and never sign anything for a try or a call."""

    def results(self, swarm, member, work):
        return []

    def signs_slices(self, swarm, member):
        return False

    def draws(self, swarm, member):
        return False


class Abstain(Silent):
    def votes(self, swarm, member):
        return False

    def proposes(self, swarm, is_due):
        return False


class InTurn(Silent):
    """One ally breaks each crew and each call, the one with the lowest score, to stay off the bench."""

    def _is_chosen(self, swarm, member, group):
        scores = swarm.state.workers.scores
        return member == min(swarm.hostile.intersection(group), key=lambda m: (scores.get(m, 0), m))

    def results(self, swarm, member, work):
        return [] if self._is_chosen(swarm, member, work.crew) else [true_result(work.name)]

    def draws(self, swarm, member):
        return not self._is_chosen(swarm, member, swarm.state.rings.call.drawers)


class LastMoment(Attack):
    def results(self, swarm, member, work):
        return [true_result(work.name)] if swarm.current.closing else []

    def draws(self, swarm, member):
        return bool(swarm.state.rings.call.closing)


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


class NoneInMajority(Attack):
    """Where allies are most of a crew they say that its batches fail, so that the honest get the miss."""

    def results(self, swarm, member, work):
        is_majority = 2 * len(swarm.hostile.intersection(work.crew)) > len(work.crew)
        return [Result("failed", b"\1") if is_majority else true_result(work.name)]


class RefuseCalls(InTurn):
    results = Attack.results
    signs_slices = Attack.signs_slices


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
                case Announcement(member=member) | Draw(drawer=member):
                    return member in swarm.honest
                case Tally():
                    return not swarm.hostile.issuperset(entry.signed.signers)
            return isinstance(entry, Step | Presence)

        return [*(entry for entry in entries if not is_honest(entry)), swarm.presence(swarm.hostile)]


class Everything(Censor, InTurn):
    def results(self, swarm, member, work):
        return InTurn.results(self, swarm, member, work) if swarm.current.closing else []


ATTACKS = [
    Silent,
    Abstain,
    InTurn,
    LastMoment,
    QuickAndIdle,
    Years,
    Fickle,
    NoneInMajority,
    RefuseCalls,
    Lie,
    TwoRoots,
    Censor,
    Everything,
]
