"""What the ledger's rules keep true, beside what they rely on. The simulator asserts both."""

from swarmgrad.protocol.rules import invariants
from swarmgrad.protocol.rules.invariants import Claims
from swarmgrad.protocol.rules.state import State, Training
from swarmgrad.protocol.rules.view import View


def broken(before: View, after: View) -> list[str]:
    new = after.state
    claims = *_of_members(new), *_of_try(new), *_of_queue(new.training), *_of_block(before.state, new)
    return [claim for claim, holds in (*invariants.claims(new), *claims) if not holds]


def _of_members(state: State) -> Claims:
    roll, count = state.roll, len(state.roll.members)
    yield "each key is one member", len({member.key for member in roll.members}) == count
    yield "nobody was heard in the future", max(roll.heard) <= state.clock
    yield "no count of invitations is negative", state.admission.unused >= 0
    yield "the odds are not overspent", state.rings.odds_left >= 0


def _of_try(state: State) -> Claims:
    if (attempt := state.training.current) is None:
        return
    placed = [member for crew in attempt.crews for member in crew]
    yield "nobody is in two crews", len(set(placed)) == len(placed)
    yield "each crew is enough", all(attempt.ring.is_enough(crew, attempt.least) for crew in attempt.crews)
    yield "a crew has one job at most", len({work.crew for work in attempt.works}) == len(attempt.works)
    notices = [state.workers.notices[member] for member in placed if member in state.workers.notices]
    yield "nobody works while on notice", not any(n.first <= attempt.number <= n.last for n in notices)


def _of_queue(training: Training) -> Claims:
    queue, works = training.queue, training.current.works if training.current else ()
    dealt = [batch for work in works if not work.is_trial for batch in work.job.batches]
    waiting = [*dealt, *queue.returned, *queue.postponed]
    yield "no batch waits twice", len(set(waiting)) == len(waiting)
    yield "no batch is lost", queue.counted + queue.left_out + len(waiting) == queue.next


def _of_block(old: State, new: State) -> Claims:
    yield "a block takes at most one step", new.training.step - old.training.step in (0, 1)
    yield "the clock never goes back", new.clock >= old.clock
    yield "the voters are known two blocks ahead", new.seats == old.next_seats
    yield "a ban is for good", new.roll.banned.items() >= old.roll.banned.items()
    yield "a used invitation stays used", new.admission.used >= old.admission.used
    yield "a number keeps its key", new.roll.members[: len(old.roll.members)] == old.roll.members
    had, has = old.workers.credit, new.workers.credit
    adds = new.training.step > old.training.step and all(has.get(member, 0) >= had[member] for member in had)
    yield "only steps change credit, and they add to it", adds or has == had
