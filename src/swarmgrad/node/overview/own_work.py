"""How much this machine trains, and what to do if that is little."""

from collections import deque

from swarmgrad.node.events import Event
from swarmgrad.node.overview.idleness import TOO_SLOW, why_idle
from swarmgrad.node.overview.report import Contribution, PeerRow, Shares
from swarmgrad.node.settings import Settings
from swarmgrad.protocol.rules.view import View
from swarmgrad.protocol.types.run import PeerId

TIMED_STEPS = 100
LEAST_JOBS = 5
"""A restart costs anybody a job or two, so fewer say nothing."""
LOW_SHARE = 0.5


class OwnWork:
    """What the log says of it, since this process began to take part."""

    def __init__(self) -> None:
        self._spent: deque[tuple[float, float]] = deque(maxlen=TIMED_STEPS + 1)
        """At each step: the time, and the seconds of training so far."""
        self._since: int | None = None
        self._obstacle = ""
        """Why this process has stopped training, if it has."""

    def observe(self, event: Event) -> None:
        match event["event"]:
            case "started":
                self._since, self._obstacle = None, ""
                self._spent.clear()
            case "resumed":
                self._since = int(event["step"])
            case "unfit":
                self._obstacle = str(event["reason"])
            case "applied" | "replayed" if self._since is not None and event["step"] > self._since:
                if "training_seconds" in event:
                    self._spent.append((float(event["time"]), float(event["training_seconds"])))

    def time_shares(self) -> Shares | None:
        if not self._spent or self._spent[-1][0] <= self._spent[0][0]:
            return None
        whole, training = (b - a for a, b in zip(self._spent[0], self._spent[-1], strict=True))
        share = min(1, training / whole)
        return Shares(share, 1 - share)

    def idleness(self, view: View, me: PeerId, settings: Settings) -> str:
        """Why this peer does not train, and what its owner can do. It is empty if it trains."""
        reason = self._obstacle or why_idle(view, me)
        return f"{reason}. To keep up, {_remedy(settings)}" if reason.startswith(TOO_SLOW) else reason


def contribution(row: PeerRow, settings: Settings) -> Contribution | None:
    if row.used is None:
        return None
    is_low = row.used < LOW_SHARE and row.jobs >= LEAST_JOBS and row.standing != "banned"
    advice = f"its results, or its crew's, come too late. To keep up, {_remedy(settings)}" if is_low else ""
    return Contribution(row.used, row.jobs, row.batch_seconds, advice)


def _remedy(settings: Settings) -> str:
    machine = "more --threads or a GPU with --device cuda" if settings.device == "cpu" else "a faster GPU"
    line = (
        f"raise --upload-mbit from {settings.upload_mbit:g}" if settings.upload_mbit else "stop other uploads"
    )
    return f"close other programs, use {machine}, or {line}"
