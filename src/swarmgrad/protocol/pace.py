"""The measured durations from which a peer derives its timeouts."""

from collections import deque
from statistics import median


class Pace:
    """How long things have lately taken here. Every timeout is a multiple of one of these."""

    def __init__(self) -> None:
        self._samples: dict[str, deque[float]] = {}
        self._medians: dict[str, float] = {}

    def record(self, name: str, seconds: float) -> None:
        self._samples.setdefault(name, deque(maxlen=9)).append(seconds)
        self._medians.pop(name, None)

    def last(self, name: str) -> float:
        return self._samples.get(name, (0.0,))[-1]

    def typical(self, name: str, default: float, fewest_samples: int = 1) -> float:
        samples = self._samples.get(name, ())
        if len(samples) < fewest_samples:
            return default
        if name not in self._medians:
            self._medians[name] = median(samples)
        return self._medians[name]
