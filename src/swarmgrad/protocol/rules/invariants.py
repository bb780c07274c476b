"""What the rules take for granted in a state. Without any of it, one of them would raise an error.

A state that comes from a run file or a snapshot is checked. Blocks keep these claims, which the tests check.
"""

from collections.abc import Iterator
from itertools import chain

from swarmgrad.protocol.rules.evidence import open_tries
from swarmgrad.protocol.rules.state import State
from swarmgrad.protocol.types.records import require

Claims = Iterator[tuple[str, bool]]


def require_sound(state: State) -> None:
    for claim, holds in claims(state):
        require(holds, f"a state in which it is not so that {claim}")


def claims(state: State) -> Claims:
    roll, workers, queue, count = state.roll, state.workers, state.training.queue, len(state.roll.members)
    yield "the clock has a time", bool(state.ticks)
    yield "each block has a voter", bool(state.seats.voters and state.next_seats.voters)
    records = roll.profiles, roll.announced, roll.heard, roll.voted
    yield "each member has one record", all(len(record) == count for record in records)
    rings = [state.rings.ring, state.rings.reserve, *(attempt.ring for attempt in open_tries(state))]
    named = chain(
        *(roll.former, roll.banned, roll.census.members),
        *(state.last_voters, state.seats.voters, state.next_seats.voters),
        *(workers.ready, workers.scores, workers.notices, workers.amends or (), workers.credit),
        workers.lapses or (),
        *(tally.signed.signers for tally in (roll.exhibits or {}).values()),
        *(ring.members for ring in rings if ring),
    )
    yield "only members have a standing", all(0 <= member < count for member in named)
    yield "each notice has a conviction", all(notice.convictions > 0 for notice in workers.notices.values())
    yield "each try has a job", all(attempt.works for attempt in open_tries(state))
    yield "each failing batch has a count", queue.spell.intersection(queue.postponed) <= queue.failures.keys()
