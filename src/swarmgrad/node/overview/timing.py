"""Where a step's time goes, from the marks of "committed" events."""

from math import inf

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

    def __init__(self, *, watching: bool = False) -> None:
        """A watcher fetches every block. It times a step if it had applied the one before."""
        self._watching, self._applied = watching, -1
        self._step: int | None = None
        self._since: float | None = None
        self._excused = 0
        self._paused = False
        self._computed = inf
        """The seconds that this peer's last gradient took."""

    def observe(self, event: Event) -> Step | None:
        if event["event"] == "started":
            self._step = self._since = None
        elif event["event"] == "abstained":
            self._excused = event["step"]
        elif event["event"] in ("applied", "replayed"):
            self._applied = event["step"]
        elif event["event"] in ("paused", "amended"):  # An amendment may hold the run up for a while.
            self._paused = True
        elif event["event"] == "computed":
            self._computed = float(event["seconds"])
        elif event["event"] == "resumed":
            self._step, self._since, self._paused = event["step"], event["time"], False
        elif event["event"] == "committed" and (event["step"] != self._step or event["step"] == 0):
            since, self._step, self._since = self._since, event["step"], event["time"]
            paused, self._paused = self._paused, False
            abreast = event["marks"] or (self._watching and self._applied == event["step"] - 1)
            if since is not None and abreast and event["step"]:
                seconds = max(0.0, event["time"] - since)
                if event["step"] == 1 and max(seconds, 1) < self._computed < inf:
                    return None  # It began before the last beat, which looks like one of waiting for peers.
                return Step(event["step"], seconds, self._phases(event, seconds), paused)
        return None

    def _phases(self, event: Event, seconds: float) -> dict[str, float]:
        # Without a mark, the gradient was not ready by the commit, or the link was still busy with the last.
        unmarked = {} if event["step"] == self._excused else {"gradient": min(seconds, self._computed)}
        return split(seconds, unmarked | event["marks"])
