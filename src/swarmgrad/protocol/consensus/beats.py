"""When a block without a step is due, so that seats follow the clock however long a step takes.

A *beat* publishes no state hash, and so waits for nobody's model. Most beats are interludes. One that is not
*regroups*: it may begin a layout, and the exchange starts again from the same gradients. All this is policy.
"""

from collections.abc import Callable
from math import inf

from swarmgrad.protocol.consensus.departures import GRACE_SECONDS, Departures
from swarmgrad.protocol.consensus.pacemaker import IDLE_SECONDS
from swarmgrad.protocol.consensus.stage import Stage
from swarmgrad.protocol.rules.membership import shortage
from swarmgrad.protocol.rules.membership.membership import layout_is_ready
from swarmgrad.protocol.rules.state import clock, roll
from swarmgrad.protocol.rules.state.clock import MIN_TICK_SECONDS, SLACK_SECONDS
from swarmgrad.protocol.rules.state.view import View
from swarmgrad.protocol.types.blocks import Block

BEAT_SECONDS = MIN_TICK_SECONDS + 0.01
"""How long a leader waits for a step. Each such beat advances the ledger's clock."""
VOTERS_PER_SECOND = 40
"""An exchange's first leader has time to read reports at this pace. After a beat they all come again."""
LEADER_SECONDS = 4.0
"""A leader that has not proposed a due beat in this time loses its round."""
PROPOSAL_SECONDS = 2 * BEAT_SECONDS
"""A proposed step holds up the beats for so long. It then comes again after one, and its slices travel on."""
CALL_ROUNDS = 8
"""After so many rounds of one height, leaders get that time once more, and no beat overtakes a step."""


class Beats:
    def __init__(self, stage: Stage, departures: Departures, under_way: Callable[[], bool]) -> None:
        """`under_way` tells whether a new exchange would have to send anything again."""
        self._stage, self._ctx, self._departures = stage, stage.ctx, departures
        self._under_way, self._seats_a_layout = under_way, layout_is_ready(stage.view)

    def due_at(self, began: float) -> float:
        """When the leader of a round that `began` then owes a beat. Entries need a moment to reach it."""
        view = self._stage.view
        reading = len(view.grid.voters) / VOTERS_PER_SECOND if view.height == view.opened else 0
        usual = inf if self._are_needless else self._ctx.committed_at + max(BEAT_SECONDS, reading)
        return max(min(usual, self._hurried_at), began + IDLE_SECONDS)

    @property
    def _are_needless(self) -> bool:
        """The organizer's pause has beats only to free seats, and only if they expire nobody."""
        state = self._stage.view.state
        if not self._stage.settled or roll.awaits_clock(state):
            return False
        return not (clock.stands(state) and self._departures.has_silent_seats)

    @property
    def _is_last(self) -> bool:
        return self._seats_a_layout and not self._departures.evicts

    @property
    def _hurried_at(self) -> float:
        """A handover's interludes come at once. Its last beat would end the exchange."""
        spared = self._spared_until if self._is_last else -inf
        if self._departures.steps_are_quick and not self._departures.at_stake:
            spared = max(spared, self._stage.started + 2 * self._ctx.step_seconds)
        return max(self._departures.hurried_since + GRACE_SECONDS, spared)

    @property
    def _spared_until(self) -> float:
        """For how long a handover gives way to a step that is near, whose block would seat the layout too."""
        stage, ctx = self._stage, self._ctx
        if not self._departures.hurried:
            return inf
        if not (stage.training and self._under_way()) or stage.waits.failures > 1:
            return -inf
        limit = self._departures.can_wait_until
        return limit if stage.started + ctx.step_seconds <= limit else -inf

    @property
    def _are_urgent(self) -> bool:
        return self._ctx.now >= self._spared_until

    def reports_due_at(self, began: float) -> float:
        """They would only delay a hurried interlude's votes. But its leader may know of no hurry."""
        if self._is_last or self._hurried_at > began + IDLE_SECONDS:
            return -inf
        return began + IDLE_SECONDS + GRACE_SECONDS + 2 * self._ctx.round_trip_seconds

    def overdue_at(self, began: float) -> float:
        patience = LEADER_SECONDS + 2 * self._ctx.round_trip_seconds
        return self.due_at(began) + patience * (1 + self._stage.round // CALL_ROUNDS)

    @property
    def overtake_steps(self) -> bool:
        """Leavers cannot wait for the slices of a step that has been proposed."""
        return self._are_urgent and self._stage.round < CALL_ROUNDS

    @property
    def are_held_up(self) -> bool:
        return self._ctx.now >= self._ctx.committed_at + PROPOSAL_SECONDS

    @property
    def are_hurried(self) -> bool:
        return self._ctx.now >= self._hurried_at

    def may_regroup(self, *, under_way: bool) -> bool:
        """As leader. An exchange that is `under_way` gives way only if the quorum or the step is at stake."""
        view = self._stage.view
        urgent = self._seats_a_layout and self._are_urgent
        return not under_way or urgent or shortage.rules_out_a_step(view)

    def accepts(self, beat: Block, after: View) -> bool:
        """On the terms on which I would propose it, so that hostile leaders cannot crowd steps out."""
        ctx, patient = self._ctx, self._ctx.committed_at + MIN_TICK_SECONDS - SLACK_SECONDS
        # I cannot tell how long the others have waited at the height at which I resume.
        retried = self._stage.round > 0 and 0 < ctx.resumed_height == self._stage.view.state.height
        timely = bool(beat.seconds) or ctx.now >= patient or retried
        harmless = beat.interlude or self.may_regroup(under_way=self._under_way())
        if timely and harmless:
            return True
        free = not self._departures.passes_turns(self._stage.leader)
        return self._departures.allows_hurry(
            after, harmless=free and (beat.interlude or not self._under_way())
        )
