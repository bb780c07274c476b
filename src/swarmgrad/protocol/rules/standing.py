"""What a member's convictions cost it, and how they end. `evidence` says what convicts.

A conviction suspends, and stands until the member has done enough certified work. With two that stand, the
member is at its last chance: another wrong root bans it. Honest code then signs none until its owner says so.
"""

from swarmgrad.protocol.rules.state import Notice, State
from swarmgrad.protocol.types.records import MAX_COUNT
from swarmgrad.protocol.types.run import PeerId

NOTICE_TRIES = 8, 32
"""For the first and the second conviction."""
NOTICE_TRIES_OF_REVISION_1 = 32, 128, MAX_COUNT
MOST_STANDING = 2
"""The conviction after so many bans."""
LAPSE_JOBS = 256
"""A conviction lapses once steps have counted so many of the member's jobs."""


def is_on_notice(state: State, member: PeerId, try_number: int) -> bool:
    notice = state.workers.notices.get(member)
    return notice is not None and notice.first <= try_number <= notice.last


def last_chance(state: State, member: PeerId) -> int:
    """The first try in which a wrong root would be the member's third standing conviction, or else 0."""
    notice = state.workers.notices.get(member)
    return notice.first if notice and notice.convictions >= MOST_STANDING and state.revision >= 2 else 0


def only_votes(state: State, member: PeerId) -> bool:
    """Whether the ledger shows a member that leaves its last chance to its owner."""
    return last_chance(state, member) > 0 and not state.roll.profiles[member].batch_ms


def computes_twice(state: State, member: PeerId) -> bool:
    """For as long again as its notice has lasted, honest code signs only what it has got twice.

    That halves its speed, which would keep it out of most crews for good if it never ended.
    """
    if (notice := state.workers.notices.get(member)) is None:
        return False
    served = min(notice.last + 1 - notice.first, _term(state, notice.convictions))
    return state.training.tries - notice.last <= served


def _term(state: State, convictions: int) -> int:
    terms = NOTICE_TRIES if state.revision >= 2 else NOTICE_TRIES_OF_REVISION_1
    return terms[min(convictions, len(terms)) - 1]


def suspend(state: State, member: PeerId) -> None:
    """The member has been convicted. The notice begins with the next try, so it knows before it signs."""
    workers, tries = state.workers, state.training.tries
    convictions = 1 + (workers.notices[member].convictions if member in workers.notices else 0)
    workers.notices[member] = Notice(tries + 1, tries + _term(state, convictions), convictions)
    if workers.amends:
        workers.amends.pop(member, None)


def count_job(state: State, member: PeerId) -> None:
    """A step has counted a job that the member has signed. Only those after its notice make amends."""
    workers, notice = state.workers, state.workers.notices.get(member)
    if state.revision < 2 or notice is None or notice.last >= state.training.tries:
        return
    amends = workers.amends = workers.amends or {}
    amends[member] = amends.get(member, 0) + 1
    if amends[member] >= LAPSE_JOBS:
        del amends[member], workers.notices[member]
        if standing := min(notice.convictions, MOST_STANDING) - 1:
            workers.notices[member] = notice._replace(convictions=standing)


def review(state: State, *, is_served: bool) -> None:
    """Call this as the next try opens. One that is not served lengthens each notice that it falls into.

    No notice of revision 1 lasts longer from now than a new one could.
    """
    notices, number = state.workers.notices, state.training.tries + 1
    for member, notice in notices.items() if state.revision >= 2 else ():
        if notice.last >= number and member not in state.roll.banned:
            last = min(notice.last, number + NOTICE_TRIES[-1] - 1)
            notices[member] = notice._replace(last=last if is_served else last + 1)
