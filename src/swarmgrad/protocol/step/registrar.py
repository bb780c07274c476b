"""A leader's choice of when to put authors' words into a block of pledges, and when to do without a coin."""

from collections.abc import Callable, Set
from math import inf

from swarmgrad.protocol.consensus.stage import Stage
from swarmgrad.protocol.rules.parts.pledges import MAX_LOTS
from swarmgrad.protocol.rules.training import pledging
from swarmgrad.protocol.step.coin import PLEDGE_ROUND_TRIPS
from swarmgrad.protocol.step.gather import JITTER_SECONDS, TIMER_SLACK_SECONDS
from swarmgrad.protocol.step.reports import Reports
from swarmgrad.protocol.types.blocks import MAX_BLOCK_BYTES, Signed, encode
from swarmgrad.protocol.types.run import PeerId

FEW = 4
"""A block that spares under one member in so many a check is worth it only if it is quicker than a check."""
LAG = 0.75
"""How long I wait for the last words, as a share of the time that the first half took."""


class Registrar:
    def __init__(self, stage: Stage, reports: Reports, on_change: Callable[[], None]) -> None:
        self._stage, self._reports, self._on_change = stage, reports, on_change
        self._deadlines: dict[tuple[str, int, int], float] = {}
        self.tiled: set[PeerId] = set()
        """Authors whose inputs an owner has used before they were pledged."""

    @property
    def saves_time(self) -> bool:
        """My opinion for the ledger. With quick gradients on slow links, longer lines beat one more block."""
        return self._stage.view.checks_saved * self._stage.ctx.gradient_seconds > self._block_seconds

    @property
    def _block_seconds(self) -> float:
        return JITTER_SECONDS + PLEDGE_ROUND_TRIPS * self._stage.ctx.round_trip_seconds

    def _has_waited(self, what: str, seconds: float) -> bool:
        stage, now = self._stage, self._stage.ctx.now
        if (key := (what, stage.view.height, stage.round)) not in self._deadlines:
            self._deadlines[key] = now + JITTER_SECONDS + seconds
            stage.voting.after(JITTER_SECONDS + seconds, self._on_change)
        return now + TIMER_SLACK_SECONDS >= self._deadlines[key]

    def pledges(self, used: Set[PeerId] | None) -> tuple[Signed, ...]:
        """Those that I should propose now. `used` are the authors in my slices, once I know them all.

        A further block takes those who have held back or been left out.
        """
        stage, ctx, words = self._stage, self._stage.ctx, self._reports.unpledged
        view, count = stage.view, len(words) + len(stage.view.pledged)
        if not (self._reports.coin.expected and view.pledging):
            return ()
        if used is None and view.pledged and stage.started + stage.marks.get("slice", inf) < ctx.committed_at:
            return ()  # I am about to inherit the slices.
        if used is not None and view.pledged:
            # The step would wait for any other, so a word at the last moment could hold it up.
            words = {author: word for author, word in words.items() if author in used}
        foreseen = len(view.state.training.pledges.lots) < MAX_LOTS - 1 and not self.tiled.isdisjoint(words)
        cheap = (used is not None or foreseen) and ctx.gradient_seconds > self._block_seconds
        if not cheap and FEW * len(words) * view.checks_saved < len(stage.grid.voters):
            return ()
        if used is None and count < (hoped := len(view.likely_contributors - ctx.down)):
            usual = 0 if view.pledged else min(stage.elapsed, 2 * ctx.gradient_seconds)
            if stage.is_inherited:
                usual = min(usual, stage.marks.get("gradient", usual))
            lag = max(
                usual + LAG * usual - stage.elapsed, ctx.round_trip_seconds * (2 if view.pledged else 0.5)
            )
            if 2 * count < hoped or not self._has_waited("words", lag):
                return ()
        chosen, room = [], MAX_BLOCK_BYTES // 3
        for _, word in sorted(words.items()):
            if (pledge := pledging.shorten(view, word)) and (room := room - len(encode(pledge))) > 0:
                chosen.append(pledge)
        return tuple(chosen)

    def expects_lines(self, *, awaited: bool) -> bool:
        """Whether late lines may yet come, so that a call along early ones would waste many gradients."""
        stage, ctx, coin = self._stage, self._stage.ctx, self._reports.coin
        if coin.is_lacking:
            left = max(coin.pledged_at.values(), default=0) + ctx.gradient_seconds - stage.elapsed
            return not self._has_waited("coin", PLEDGE_ROUND_TRIPS * ctx.round_trip_seconds + max(left, 0))
        return coin.expected and stage.view.pledging and not (coin.drawn or awaited)
