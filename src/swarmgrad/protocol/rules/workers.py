"""Which members are free to train, and what it costs them to let a crew down.

Being late is never taken for lying. It only adds to a score, by which the least reliable members sit out.
"""

from collections.abc import Iterable

from msgspec import UNSET

from swarmgrad.protocol.rules import roll, standing
from swarmgrad.protocol.rules.state import Lapse, State
from swarmgrad.protocol.types.run import PeerId, Rules

BENCH_SCORE = 2
FIRST_TERM_STEPS = 8
"""That many misses bench a member for so long after the last. Each further one doubles the term."""
FORGIVING_JOBS = 8
"""So many delivered jobs in a row wear off a miss."""
FORGIVING_STEPS = 128
"""Everybody loses a miss so often, also those who get no job."""


def _may_train(state: State, member: PeerId) -> bool:
    is_suspended = standing.is_on_notice(state, member, state.training.tries + 1)
    return member in state.roll.census.members and not is_suspended


def _able(state: State) -> set[PeerId]:
    return {member for member in state.workers.ready if _may_train(state, member)}


def steps_to_sit(state: State, member: PeerId) -> int:
    """What is left of the member's term. At revision 1 that lasts until enough misses are forgiven."""
    workers, step = state.workers, state.training.step
    if (excess := workers.scores.get(member, 0) - BENCH_SCORE) < 0:
        return 0
    if state.revision < 2:
        return workers.forgiven_step + (excess + 1) * FORGIVING_STEPS - step
    lapse = (workers.lapses or {}).get(member)
    return max(0, lapse.step + (FIRST_TERM_STEPS << excess) - step) if lapse else 0


def benched(rules: Rules, state: State) -> list[PeerId]:
    """The bench has room for all the hostile, but always leaves more honest members free than hostile."""
    able, scores, hostile = _able(state), state.workers.scores, roll.hostile(rules, state.roll.census)
    room = max(0, min(hostile, len(able) - max(2 * hostile + 1, rules.least_signers)))
    unreliable = (member for member in able if steps_to_sit(state, member))
    return sorted(unreliable, key=lambda member: (scores[member], member), reverse=True)[:room]


def free(rules: Rules, state: State) -> dict[PeerId, int]:
    """The members that can be in the next try's crews, with their milliseconds for a batch."""
    return {member: state.workers.ready[member] for member in _able(state).difference(benched(rules, state))}


def least_signers(rules: Rules, state: State) -> int:
    """The run's setting, unless fewer honest members may want to train.

    Only a run's sole member goes without a second signer. Others also state no time while they restart.
    """
    listed = state.roll
    willing = sum(
        roll.is_here(state, member) and _may_train(state, member)
        for member in listed.census.members
        if listed.profiles[member].batch_ms or not listed.announced[member]
    )
    fewest = 2 if len(listed.census.members & roll.members(state)) > 1 else 1
    return min(rules.least_signers, max(fewest, willing - roll.hostile(rules, listed.census)))


def fewest_for_a_crew(rules: Rules, state: State) -> int:
    return max(least_signers(rules, state), roll.hostile(rules, state.roll.census) + 1)


def lack_only_the_suspended(rules: Rules, state: State) -> bool:
    """Whether too few are free for a crew, and the suspended would make up for that."""
    ready = state.roll.census.members.intersection(state.workers.ready)
    return len(_able(state)) < fewest_for_a_crew(rules, state) <= len(ready)


def add_to_scores(state: State, members: Iterable[PeerId], change: int) -> None:
    scores = state.workers.scores
    for member in members:
        if (score := scores.pop(member, 0) + change) > 0:
            scores[member] = score


def give_miss(state: State, member: PeerId, root: bytes = b"") -> None:
    """A try costs a member one miss at most. Only a `root` that it has signed by now can take that back."""
    attempt = state.training.current
    misses = attempt.misses if attempt and attempt.misses is not UNSET else {}
    if member in misses:
        misses[member] = b""
    else:
        misses[member] = root
        add_to_scores(state, [member], 1)
        if state.revision >= 2:
            _lapses(state)[member] = Lapse(state.training.step)


def _lapses(state: State) -> dict[PeerId, Lapse]:
    if state.workers.lapses is UNSET:
        state.workers.lapses = {}
    return state.workers.lapses


def note_deliveries(state: State, members: Iterable[PeerId]) -> None:
    """These members have signed the certified results of their own jobs."""
    for member in state.workers.scores.keys() & members:
        step, delivered = _lapses(state).get(member, Lapse(0))
        _lapses(state)[member] = Lapse(step, (delivered + 1) % FORGIVING_JOBS)
        if delivered + 1 == FORGIVING_JOBS:
            add_to_scores(state, [member], -1)


def forgive_if_common(state: State, trainers: frozenset[PeerId], hostile: int) -> None:
    """A miss that most trainers have shows a slow swarm, and tells nothing about any one of them.

    Attackers can give a miss to no more honest mates than they are, so they gain scores faster than this.
    After a slowdown only a few may be left to train. They are forgiven if all of them have a miss.
    """
    scored = trainers & state.workers.scores.keys()
    if scored == trainers or len(scored) > max(len(trainers) // 2, 2 * hostile):
        add_to_scores(state, trainers, -1)


def stand_down(state: State, members: Iterable[PeerId]) -> None:
    """These members were silent. They train again once they have announced themselves after this block."""
    for member in members:
        state.workers.ready.pop(member, None)
        state.roll.announced[member] = state.height


def review(state: State) -> None:
    """Drop those who are no longer there, and now and then forgive everybody one miss."""
    workers, step = state.workers, state.training.step
    workers.ready = {member: ms for member, ms in workers.ready.items() if roll.is_here(state, member)}
    if step >= workers.forgiven_step + FORGIVING_STEPS:
        workers.forgiven_step = step
        add_to_scores(state, list(workers.scores), -1)
    if workers.lapses:
        workers.lapses = {
            member: lapse for member, lapse in workers.lapses.items() if member in workers.scores
        }
