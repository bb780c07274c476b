"""Ledger rules that keep the slow and the silent out of lines, where a stand-in can double a step.

Only a leader can tell who was silent, and it may lie. So few are out at once, and a line's lead allows for
all the hostile among the rest. journal/one-turn.md has the reasons.
"""

from collections.abc import Iterable
from heapq import nlargest
from itertools import filterfalse, islice

from msgspec import UNSET

from swarmgrad.protocol.rules.parts import forfeits
from swarmgrad.protocol.rules.parts.lines import SLOW_ONE_IN
from swarmgrad.protocol.rules.state.state import Silence, State
from swarmgrad.protocol.rules.state.view import View
from swarmgrad.protocol.types import bitmap
from swarmgrad.protocol.types.blocks import Work, require
from swarmgrad.protocol.types.run import FULL_EFFORT, PeerId

STRIKE = 3
"""A miss counts so much, and each duty that is done takes off one. So the lies of 15% of leaders fade."""
FIRST_STEPS, GROWTH, LONGEST_STEPS = 8, 16, 1024
"""The time out grows with each miss in a row."""
TURNOVER_STEPS = 4
"""Departures are averaged over about so many steps, and one step adds at most one to the average."""
MEMORY_TURNS = 32
"""Counts of unused gradients halve once each member has led so often, or the oldest would stand out."""
NOTICE_BLOCKS = 12
"""An honest leader comes within so many. Until then the hostile may know the draw, and could pick a line."""


def _slow(view: View, state: State) -> set[PeerId]:
    """Nobody counts on their checks."""
    return {p for p in view.lines.checkers if state.effort_of(p)[0] < FULL_EFFORT or p in state.trials.marks}


def timed_out(state: State) -> set[PeerId]:
    return {peer for peer, record in state.training.silences.items() if state.training.step < record.until}


def owing(view: View, confirmed: Iterable[PeerId]) -> set[PeerId]:
    """The trainers and the fronts of confirmed gradients' lines, or else the rings of late lines."""
    if not view.few_train:
        lots = view.state.training.pledges.lots
        return {peer for lot in lots for peer in bitmap.among(lot.checkers, view.grid.voters)}
    lines, authors = view.lines, view.authors
    fronts = (islice(lines.line(author), lines.standard(author).lead) for author in confirmed)
    return set(authors.union(*fronts) & lines.regulars) - _slow(view, view.state)


def _is_at_fault(view: View, state: State, trainer: PeerId, leader: PeerId) -> bool:
    """Record who has left it out. Whatever f leaders have done may be their own choice."""
    if (words := state.training.left_out_by) is UNSET:
        return True
    words[trainer], leaders = forfeits.heard(words.get(trainer, ()), leader)
    return leaders > view.hostile or trainer == leader


def count_unused(view: View, state: State, work: Work, leader: PeerId) -> list[PeerId]:
    """The trainers that a step lacks. Others round their batches afresh, so each miss may be a choice."""
    training = state.training
    unused = sorted(filterfalse(work.share_of, view.authors)) if view.few_train else []
    forfeits.count(training.unused, [peer for peer in unused if _is_at_fault(view, state, peer, leader)])
    forfeits.count(training.omissions, [leader] * len(unused))
    if not training.step % (MEMORY_TURNS << len(view.grid.voters).bit_length()):
        training.unused, training.omissions = map(forfeits.halved, (training.unused, training.omissions))
        training.left_out_by = UNSET if training.left_out_by is UNSET else {}
    return unused


def _shorten_terms(view: View, state: State, work: Work) -> None:
    """Each check of a member that is out takes off a strike, until it stands as after a first miss.

    An attacker gains nothing by that, since it could as well do those duties between its misses.
    """
    records, step = state.training.silences, state.training.step
    punctual = {peer for checks in work.checks for peer in bitmap.among(checks.checkers, view.retakes)}
    for peer in punctual.intersection(records).difference(view.withholders):
        strikes, until, since = records[peer]
        strikes = max(strikes - 1, STRIKE)
        records[peer] = Silence(strikes, until if strikes > STRIKE else min(until, step + FIRST_STEPS), since)


def note(
    view: View, state: State, work: Work, confirmed: Iterable[PeerId], unused: Iterable[PeerId] = ()
) -> None:
    """Call once the step is counted."""
    training, owed, named = state.training, owing(view, confirmed), set(bitmap.unpack(work.silent))
    require(named <= owed and not work.silent.endswith(b"\0"), "a silent member that owed nothing")
    _shorten_terms(view, state, work)
    if not (view.few_train or owed):
        return
    records, step = training.silences, training.step
    for peer in records.keys() - view.grid.voters:
        del records[peer]
    for peer in records.keys() - state.membership.away:
        # Whoever has not voted since its miss stays out, or one long pause would count as several.
        if (record := records[peer]).until == step and state.membership.seen[peer] <= record.since:
            records[peer] = record._replace(until=step + 1)
    room = view.hostile - len(timed_out(state))
    # The worst need no room, which their allies could fill by naming the honest.
    worst = nlargest(view.hostile, sorted(view.withholders), key=view.withholders.__getitem__)
    withheld = view.lines.regulars.intersection(unused, worst)
    named |= withheld
    for peer in sorted(owed | withheld, key=view.lines.place.__getitem__):
        strikes, until, since = records.pop(peer, Silence(0, 0, 0))
        if step >= until and peer not in named:
            strikes -= 1
        elif step >= until and (room > 0 or peer in withheld):
            # A miss counts only with a time out, or one long pause would add up to many.
            steps, strikes = FIRST_STEPS * GROWTH ** min(strikes // STRIKE, 8), strikes + STRIKE
            steps = max(steps, FIRST_STEPS << view.withholders.get(peer, 0))
            room, until, since = room - 1, step + min(steps, LONGEST_STEPS), state.height
        if strikes > 0:
            records[peer] = Silence(strikes, until, since)
    if not view.few_train:
        return
    gone = len(view.lines.regulars - (view.grid.voters - state.membership.away) - state.membership.banned)
    training.turnover += (min(gone, TURNOVER_STEPS) - training.turnover) / TURNOVER_STEPS
    known = state.height - (0 if view.lines.overruling.is_certain else NOTICE_BLOCKS)
    slow = _slow(view, state)
    training.slow = slow if SLOW_ONE_IN * len(slow) <= len(view.lines.checkers) else set()
    out = {p: record for p, record in records.items() if step < record.until and p not in training.slow}
    training.excluded = {peer for peer, record in out.items() if record.since <= known}
    for peer in out.keys() - training.excluded:
        records[peer] = out[peer]._replace(until=out[peer].until + 1)
