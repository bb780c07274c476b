"""How much of this machine's recent work the swarm used, and what to do if that is little."""

from collections import deque
from statistics import fmean, median

from swarmgrad.node.events import Event
from swarmgrad.node.overview.report import Contribution, Shares
from swarmgrad.node.settings import Settings
from swarmgrad.protocol.types.run import FULL_EFFORT

STEPS = 20
TIMED_STEPS = 100
"""Where few train, a member is drawn only now and then."""
LEAST_STEPS = 5
"""An audit or a restart costs anybody a step or two, so fewer say nothing."""
LOW_SHARE = 0.5
SLOW_SHARE = 0.7
"""A gradient that takes this share of a step leaves too little time to send it."""


class OwnWork:
    """Counts the steps since this process began to take part, except those in which it audited instead."""

    def __init__(self) -> None:
        self._shares: deque[float] = deque(maxlen=STEPS)
        self._seconds: deque[float] = deque(maxlen=STEPS)
        self._excused: deque[int] = deque(maxlen=STEPS)
        self._spent: deque[tuple[float, float, float]] = deque(maxlen=TIMED_STEPS + 1)
        """At each step: the time, and the seconds so far of training and of checking."""
        self._since: int | None = None
        self._outdated = False
        """The shares are an earlier process's, and stand until this one has any."""
        self._obstacle = ""
        """Why it has computed no gradient since its last one, if it has said."""

    def observe(self, event: Event) -> None:
        match event["event"]:
            case "started":
                self._since = None
                self._spent.clear()
            case "resumed":
                self._since = int(event["step"])
                self._outdated = True
            case "abstained":
                self._excused.append(event["step"])
            case "skipped" | "unfit":
                self._obstacle = str(event["reason"])
            case "computed":
                self._obstacle = ""
                # A slow peer computes only a part of its batch, and the advice is about a whole one.
                self._seconds.append(
                    float(event["seconds"]) * FULL_EFFORT / (event.get("effort") or FULL_EFFORT)
                )
            case "applied" | "replayed" if self._since is not None and event["step"] > self._since:
                if "training_seconds" in event:
                    spent = float(event["training_seconds"]), float(event["checking_seconds"])
                    self._spent.append((float(event["time"]), *spent))
                if event.get("share") is not None and event["step"] not in self._excused:
                    if self._outdated:
                        self._shares.clear()
                    self._outdated = False
                    self._shares.append(float(event["share"]))

    def time_shares(self) -> Shares | None:
        if not self._spent or self._spent[-1][0] <= self._spent[0][0]:
            return None
        whole, training, checking = (b - a for a, b in zip(self._spent[0], self._spent[-1], strict=True))
        whole = max(whole, training + checking)
        return Shares(training / whole, checking / whole, 1 - (training + checking) / whole)

    def summary(
        self, step_seconds: float | None, settings: Settings, *, benched: bool
    ) -> Contribution | None:
        if not self._shares:
            return None
        used, seconds = fmean(self._shares), median(self._seconds) if self._seconds else None
        if used >= LOW_SHARE or len(self._shares) < LEAST_STEPS:
            advice = ""
        elif self._obstacle:
            advice = self._obstacle
        elif benched:
            advice = (
                "its checkers got another result, or its batch too late: if that recurs, make sure that "
                "others can reach the data, and test this machine's hardware"
            )
        elif seconds is None or seconds > SLOW_SHARE * (step_seconds or 0):
            faster = (
                "more --threads, or a GPU with --device cuda" if settings.device == "cpu" else "a faster GPU"
            )
            advice = f"its gradients take too long to compute: close other programs, or use {faster}"
        elif settings.upload_mbit:
            advice = f"its gradients arrive too late: raise --upload-mbit from {settings.upload_mbit:g}"
        else:
            advice = "its gradients arrive too late: stop other uploads, or use a faster connection"
        return Contribution(used, len(self._shares), seconds, advice)
