"""Where a step's time goes, from the times of a peer's events."""

from swarmgrad.node.events import Event
from swarmgrad.node.overview.report import Step

_ENDED_BY = {"apply": "applied", "compute": "computed", "wait": "planned"}
PHASES = (*_ENDED_BY, "exchange")


def split(seconds: float, marks: dict[str, float]) -> dict[str, float]:
    """Parts that add up to `seconds`. `marks` has the seconds from the last step's block to each event.

    A peer may skip an event, or reach it late, as when its gradient misses the step. So the phases are cut
    from the end, each no later than the next, and one without a mark passes its time on to the next.
    A job may begin during the votes. What its time, the mark "job", has beyond its phase comes off the last.
    """
    ends, end = {"exchange": seconds}, seconds
    for phase, mark in reversed(_ENDED_BY.items()):
        if mark in marks:
            ends[phase] = end = max(0.0, min(end, marks[mark]))
    phases, start = {}, 0.0
    for phase in PHASES:
        end = ends.get(phase, start)
        phases[phase], start = end - start, end
    early = min(max(0.0, marks.get("job", 0) - phases["compute"]), phases["exchange"])
    return phases | {"compute": phases["compute"] + early, "exchange": phases["exchange"] - early}


class Stopwatch:
    """Times a step if the peer had applied the one before, since old blocks arrive all at once."""

    def __init__(self) -> None:
        self._step, self._since = -1, 0.0
        """The last step in this process's ledger, and when its block came."""
        self._marks: dict[str, float] = {}
        self._paused = False

    def observe(self, event: Event) -> Step | None:
        match event["event"]:
            case "started":
                self._step = -1
            case "paused" | "amended":  # An amendment may hold the run up for a while.
                self._paused = True
            case "applied" | "replayed" if event["step"] == self._step:
                self._marks["applied"] = event["time"] - self._since
            case "computed" | "planned" if event["step"] == self._step + 1:
                self._marks[event["event"]] = event["time"] - self._since
                if "seconds" in event:
                    self._marks["job"] = float(event["seconds"])
            case "committed" if event["step"] != self._step:
                return self._end_step(event["step"], event["time"])
        return None

    def _end_step(self, step: int, time: float) -> Step | None:
        is_timed = step == self._step + 1 and "applied" in self._marks
        seconds = max(0.0, time - self._since)
        timed = Step(step, seconds, split(seconds, self._marks), self._paused) if is_timed else None
        self._step, self._since, self._marks, self._paused = step, time, {}, False
        return timed
