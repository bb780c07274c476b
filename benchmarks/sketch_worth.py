"""How many machines is a swarm worth at 1.3B parameters, with sketches, dense steps or rounds?

    python benchmarks/sketch_worth.py [--tokens 26e9] [--free-tiles] [--kinder 1.5]

A cost model with drawn lines. Each design gets its best number of trainers and its best batch. The penalties
come from `sketches.py`, and the exchange is compared with `wide_area.py`.
journal/sketches.md has the results.
"""

import argparse
from dataclasses import dataclass
from functools import cache
from typing import Literal, NamedTuple

import numpy as np
from lie_odds import LIVES, RARE_ODDS, Account, Swarm

FLOATS, MEMBERS = 1.3e9, (16, 28, 100, 300, 1800)
TOKENS_PER_SECOND = 2e13 / (6 * FLOATS)
MUON_SECONDS, SLOWEST = 2.2, 1.2
"""Muon is taken to run on the GPU. A turn lasts as long as its slowest job."""
BITS_PER_SECOND = 35e6
"""What uplinks of 20 to 100 Mbit/s achieve together. It is the one fitted number."""
LOCAL_STEPS, LOCAL_TOKENS, WINDOW = 128, 32_768, 32
SILENT = {"calm": 0.0, "sleepy": 0.1, "attacked": 0.15}
"""Seats that neither train nor check. Attackers have also spent all their lies."""
BATCHES = 0.06, 0.2, 0.8
"""As shares of the critical batch. A penalty is taken to be level beyond them, which flatters sketches."""

Lines = Literal["early", "late", "afterwards"]
"""The last are late lines for a whole window, which is thrown away with the next one if it held a lie."""


class Steps(NamedTuple):
    lines: Lines
    bits: float
    """For each parameter."""
    penalties: tuple[float, float, float]
    """The multiple of dense Muon's steps, at each of `BATCHES`."""


class Rounds(NamedTuple):
    """R trainers need `base` + R / `knee` times one machine's tokens."""

    base: float
    knee: float


DESIGNS = {
    "Rounds, as small models learn": Rounds(1.4, 11),
    "Rounds, as large ones are said to": Rounds(1.0, 35),
    "Dense, 4 bits": Steps("late", 4.25, (1, 1, 1)),
    "Dense, 2 bits": Steps("late", 2.25, (1, 1.1, 1.1)),
    "No state, a quarter": Steps("late", 2.25 / 4, (1.9, 2.1, 2.5)),
    "No state, a ninth": Steps("late", 2.25 / 9, (2.9, 3.2, 3.9)),
    "Windows, a quarter": Steps("early", 2.25 / 4, (1.3, 1.5, 1.7)),
    "Windows, a ninth": Steps("early", 2.25 / 9, (1.5, 1.8, 2.2)),
    "Windows, a 27th": Steps("early", 2.25 / 27, (2.5, 3.2, 4.4)),
    "Windows, checked afterwards": Steps("afterwards", 2.25 / 9, (1.5, 1.8, 2.2)),
}


@cache
def turns(members: int, trainers: int, lead: int, silent: float, *, beside: bool) -> float:
    """Until the unluckiest line has its lead. In each turn, all members spread evenly over the open lines."""
    draws, counts = np.random.default_rng(0), []
    for _ in range(24):
        signs = draws.random((trainers, 80)) >= silent
        enough = ((2 * signs - 1).cumsum(1) >= lead) | (signs.cumsum(1) >= Swarm(members).hostile)
        places, count = enough.argmax(1) + 1.0 + beside, 1 - beside
        while len(places := places[places > 1e-9]):
            places, count = places - members / len(places), count + 1
        counts.append(count)
    return float(np.mean(counts))


@cache
def early_lead(members: int, results: int) -> int:
    """For so many results in a run, of which the liars make their share."""
    swarm = Swarm(members)
    return swarm.lead_for(RARE_ODDS / (results * swarm.hostile / members))


@cache
def late_lead(members: int, failed: int) -> int:
    return Account(Swarm(members)).lead(failed)


@dataclass(frozen=True)
class Run:
    members: int
    weather: str = "calm"
    tokens: float = 26e9
    free_tiles: bool = False
    kinder: float = 1

    @property
    def critical(self) -> float:
        """The batch that doubles the tokens. It is a published fit, taken from memory."""
        return 0.0471 * self.tokens**0.462 * 2048

    def exchange(self, bits: float, trainers: int) -> float:
        """Everybody passes on tiles and slices. Each input goes to an owner, and then to its attesters."""
        attesters = 0 if self.free_tiles else early_lead(self.members, self.members * 20_000)
        return FLOATS * bits * (2 + (1 + attesters) * trainers / self.members) / BITS_PER_SECOND

    def step(
        self, computing: np.ndarray, bits: float, trainers: int, lead: int, *, beside: bool
    ) -> np.ndarray:
        count = turns(self.members, trainers, lead, SILENT[self.weather], beside=beside)
        return np.maximum(SLOWEST * computing + self.exchange(bits, trainers), SLOWEST * computing * count)

    def _in_rounds(self, design: Rounds, trainers: int) -> float:
        awake, lead = trainers * (1 - SILENT[self.weather]), early_lead(self.members, trainers * 1000)
        batch, computing = (
            awake * LOCAL_TOKENS,
            LOCAL_STEPS * (LOCAL_TOKENS / TOKENS_PER_SECOND + MUON_SECONDS),
        )
        rounds = (
            self.tokens * (design.base + awake / design.knee + batch / self.critical) / (batch * LOCAL_STEPS)
        )
        return rounds * self.step(np.array(computing), 2.25, trainers, lead, beside=True)

    def _in_steps(self, design: Steps, trainers: int) -> float:
        computing, liars = (
            np.geomspace(0.5, 2000, 200),
            Swarm(self.members).hostile * (self.weather == "attacked"),
        )
        batch = trainers * (1 - SILENT[self.weather]) * TOKENS_PER_SECOND * computing
        penalty = np.interp(np.log(batch / self.critical), np.log(BATCHES), design.penalties)
        steps = np.maximum(penalty / self.kinder, 1) * self.tokens * (1 / self.critical + 1 / batch)
        if design.lines == "afterwards":  # A liar that has been caught once trains no more.
            steps, lead = steps + 2 * WINDOW * liars, late_lead(self.members, liars)
        elif design.lines == "late":
            lead = late_lead(self.members, LIVES * liars)
        else:
            lead = early_lead(self.members, trainers * 1000)
        seconds = self.step(computing, design.bits, trainers, lead, beside=design.lines != "late")
        return (steps * (seconds + MUON_SECONDS)).min()

    def best(self, design: Steps | Rounds) -> tuple[float, int]:
        """Its worth in machines, and the trainers that give it."""
        seconds = self._in_rounds if isinstance(design, Rounds) else self._in_steps
        choices = {max(1, self.members // copies) for copies in range(1, 60)}
        return max((self.tokens / TOKENS_PER_SECOND / seconds(design, count), count) for count in choices)


def print_steps() -> None:
    """What the model expects of the simulator's runs in the journal."""
    for members, trainers in (16, 5), (28, 5), (100, 11), (300, 27):
        lead, bits = early_lead(members, trainers * 1000), 2.25 * 180e6 / FLOATS
        few = [
            Run(members, weather).step(np.array(50), bits, trainers, lead, beside=True) for weather in SILENT
        ]
        everybody = Run(members).exchange(4.25 * 90e6 / FLOATS, members)
        print(f"{members} members: a step of all takes {everybody:.0f} s, and of {trainers} {np.round(few)}")


def print_odds() -> None:
    print("Liars hold some trainer's line in 1,000 windows, by its lead:")
    for swarm in map(Swarm, MEMBERS):
        trainers = Run(swarm.members).best(DESIGNS["Windows, a ninth"])[1]
        tries, safe = (
            1000 * trainers * swarm.hostile / swarm.members,
            early_lead(swarm.members, 1000 * trainers),
        )
        odds = {lead: f"{1 - (1 - swarm.capture(lead)) ** tries:.3%}" for lead in (3, 5, 7, safe)}
        print(f"{swarm} members, {trainers} trainers: {odds}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--tokens", type=float, default=Run.tokens)
    parser.add_argument("--free-tiles", action="store_true", help="as if tiles needed no attesters")
    parser.add_argument("--kinder", type=float, default=1, help="divide all penalties of steps by this")
    given = vars(parser.parse_args())
    print(f"| {', '.join(SILENT)} (trainers) | {' | '.join(map(str, MEMBERS))} |")
    print("|---" * (1 + len(MEMBERS)) + "|")
    for name, design in DESIGNS.items():
        cells = []
        for members in MEMBERS:
            found = [Run(members, weather, **given).best(design) for weather in SILENT]
            cells.append(", ".join(f"{worth:.1f}" for worth, _ in found) + f" ({found[0][1]})")
        print(f"| {name} | {' | '.join(cells)} |")
    print_steps()
    print_odds()


if __name__ == "__main__":
    main()
