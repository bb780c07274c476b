"""The measured durations from which a peer derives its timeouts.

A timeout that followed others' slowness alone would let a liar buy a longer one with each late answer. So no
estimate exceeds a few times what enough witnesses have shown: two of my own samples, or so many sources that
one of them is honest.
"""

from collections import deque
from collections.abc import Callable, Collection
from statistics import median

from swarmgrad.protocol.types.run import PeerId

SAMPLES = 9
SLOW_SECONDS_PER_BYTE = 1e-6
"""The guess for a line that I have not timed."""
SPREAD = 4
"""An estimate is at most so many times what its witnesses have shown, or else so many times the guess."""


def bounded(estimate: float, guess: float, voices: Collection[float], hostile: int) -> float:
    """`voices` has a time for each witness, of which so many may be `hostile`."""
    if estimate <= guess:
        return estimate
    if len(voices) <= hostile:
        return min(estimate, SPREAD * guess)
    return min(estimate, max(guess, SPREAD * sorted(voices)[-1 - hostile]))


class Pace:
    """How long things have lately taken here. Every timeout is a multiple of one of these."""

    def __init__(self, hostile: Callable[[], int]) -> None:
        """So many of the sources that I time may be `hostile`."""
        self._hostile = hostile
        self._samples: dict[str, deque[float]] = {}
        self._voices: dict[str, dict[int, float]] = {}
        """The last sample of each source."""
        self._estimates: dict[str, dict[float, float]] = {}
        """By name and guess."""

    def record(self, name: str, seconds: float, source: PeerId | None = None) -> None:
        """Name the `source` if one peer can make this take as long as it likes."""
        self._samples.setdefault(name, deque(maxlen=SAMPLES)).append(seconds)
        if source is not None:
            # Strangers are free, so all of them have one voice.
            self._voices.setdefault(name, {})[max(source, -1)] = seconds
        self._estimates.pop(name, None)

    def adopt(self, name: str, seconds: float) -> None:
        """Take a figure that has had its witnesses already."""
        for _ in range(2):
            self.record(name, seconds)

    def last(self, name: str) -> float:
        return self._samples.get(name, (0.0,))[-1]

    def worst(self, name: str) -> float:
        """Only for samples that have had their witnesses, since one of them sets this."""
        return max(self._samples.get(name, (0.0,)))

    def typical(self, name: str, guess: float, fewest_samples: int = 1) -> float:
        samples = self._samples.get(name, ())
        if len(samples) < fewest_samples:
            return guess
        if (estimate := self._estimates.get(name, {}).get(guess)) is None:
            estimate = self.bound(name, median(samples), guess)
            self._estimates[name] = {guess: estimate}
        return estimate

    def bound(self, name: str, estimate: float, guess: float) -> float:
        """Lower an estimate to what the witnesses of that name allow."""
        if name in self._voices:
            return bounded(estimate, guess, self._voices[name].values(), self._hostile())
        return bounded(estimate, guess, self._samples.get(name, ()), 1)

    def excess(self, name: str, guess: float, source: PeerId) -> float:
        """How much longer than usual this source has last taken."""
        seconds = self._voices.get(name, {}).get(source, 0)
        return seconds and max(0, seconds - self.typical(name, guess))
