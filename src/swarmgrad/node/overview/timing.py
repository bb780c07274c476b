"""Where a step's time goes, from the marks of "committed" events."""

from swarmgrad.node.events import Event
from swarmgrad.node.overview.report import Step

_ENDING_MARKS = {
    "gradient": "gradient",
    "tiles": "plan",
    "slices": "proposal",
    "audit": "prepared",
    "agreement": "commit",
}
PHASES = ("apply", *_ENDING_MARKS)


def split(seconds: float, marks: dict[str, float]) -> dict[str, float]:
    """Parts that add up to `seconds`.

    A peer may skip a mark, or reach it late, as when its gradient misses the step. So the phases are cut from
    the end, each no later than the next, and one without a mark passes its time on to the next.
    """
    ends: dict[str, float] = {}
    end = seconds
    for phase, mark in reversed(_ENDING_MARKS.items()):
        if mark in marks:
            ends[phase] = end = min(end, marks[mark])
    phases, start = {}, 0.0
    for phase in _ENDING_MARKS:
        end = ends.get(phase, start)
        phases[phase], start = end - start, end
    return {"apply": seconds - start} | phases


class Stopwatch:
    """Times the steps that the peer took part in. Blocks that it fetched later carry no marks."""

    def __init__(self) -> None:
        self._step: int | None = None
        self._since: float | None = None
        self._excused = 0

    def observe(self, event: Event) -> Step | None:
        if event["event"] == "started":
            self._step = self._since = None
        elif event["event"] == "abstained":
            self._excused = event["step"]
        elif event["event"] == "resumed":
            self._step, self._since = event["step"], event["time"]
        elif event["event"] == "committed" and (event["step"] != self._step or event["step"] == 0):
            since, self._step, self._since = self._since, event["step"], event["time"]
            if since is not None and event["marks"] and event["step"]:
                seconds = max(0.0, event["time"] - since)
                # A gradient that is not ready by the commit has no mark, and has run all along.
                unfinished = {} if event["step"] == self._excused else {"gradient": seconds}
                return Step(event["step"], seconds, split(seconds, unfinished | event["marks"]))
        return None
