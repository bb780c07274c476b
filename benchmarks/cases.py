"""The swarms that the wide-area benchmark runs, and the scenario file that describes each."""

import random
from collections.abc import Iterator
from dataclasses import dataclass, replace

from launching import table

RATE_MBIT = (20, 100)
DELAY_MS = (50, 100)
"""Added to what a peer sends. A round trip pays it at both ends, which makes 100 to 200 ms."""
FIRST_ATTACKED_STEP = 4
STRAGGLER_SLOWDOWN = 10
STRICT_EVERY = 7
"""One in so many peers behind NAT can punch no link."""
STEPS_AWAY = 4
"""How long a peer that was killed or lost its power stays down."""
NIGHT_SHARE = 1 / 3
TURNOVER = 0.02
"""The share of a collective's honest members that goes to sleep each minute."""

Range = tuple[float, float]


@dataclass(frozen=True)
class Case:
    """Ranges are drawn from evenly, for each peer. Shares are of the honest peers."""

    peers: int = 100
    floats: int = 10_000_000
    steps: int = 20
    mbit: Range = RATE_MBIT
    """Uplinks. Zero sets no limit."""
    mbit_sigma: float = 0
    """Each uplink is multiplied by e to the power of a normal draw with this deviation."""
    downlink: float = 5
    """As a multiple of the uplink."""
    delay_ms: Range = DELAY_MS
    gradient_seconds: Range = (0, 0)
    """Of a whole round, if there are `local_steps`."""
    gradient_sigma: float = 0
    """Like `mbit_sigma`."""
    local_steps: int = 1
    nat: float = 0
    punch_odds: float = 0.95
    """Of a peer behind NAT, unless it is one of the strict. A third of the pairs behind NAT then fail."""
    attack: str = "lurk"
    hostile: float = 0
    """The share of all peers that attack. They can always be dialled."""
    stragglers: float = 0
    churn: float = 0
    """The share that is killed and restarted, one after another over the whole run."""
    blackout: float = 0
    """The share that falls silent halfway through the run, as if a machine had lost its power."""
    day_seconds: float = 0
    """Within so long, each honest peer goes to sleep once, half of them without notice."""
    dusk_seconds: float = 0
    """That day begins so long after the first attack."""
    seed: int = 0

    @property
    def honest(self) -> int:
        return self.peers - int(self.hostile * self.peers)

    def scenario(self) -> str:
        """The TOML text, for `swarmgrad local --scenario`."""
        tables = [table("peer", number=number, **traits) for number, traits in enumerate(self._traits())]
        if self.local_steps > 1:
            tables.insert(0, f"[task]\nlocal_steps = {self.local_steps}\n")
        if attackers := self.peers - self.honest:
            tables.append(table("attack", name=self.attack, count=attackers, first_step=FIRST_ATTACKED_STEP))
        churned = self._some("churn", self.churn)
        outages = [
            ("kill", [number], 2 + place * (self.steps - 2 * STEPS_AWAY) // len(churned))
            for place, number in enumerate(churned)
        ]
        if dark := sorted(set(self._some("blackout", self.blackout)) - set(churned)):
            outages.append(("pause", dark, self.steps // 2))
        for action, numbers, step in outages:
            tables.append(table("event", action=action, numbers=numbers, step=step))
            tables.append(table("event", action="restart", numbers=numbers, step=step + STEPS_AWAY))
        return "\n".join([*tables, *self._nights()])

    def _nights(self) -> Iterator[str]:
        sleepers = self._some("nights", bool(self.day_seconds))
        for place, number in enumerate(sleepers):
            for action, later in (("leave", "kill")[place % 2], 0), ("restart", NIGHT_SHARE):
                seconds = round(self.dusk_seconds + (place / len(sleepers) + later) * self.day_seconds, 1)
                yield table("event", action=action, number=number, step=FIRST_ATTACKED_STEP, seconds=seconds)

    def _some(self, purpose: str, share: float) -> list[int]:
        """Peer 0 is spared everything, so that one dialable peer holds the whole ledger."""
        count = min(round(share * self.honest), self.honest - 1)
        return random.Random(f"{self.seed} {purpose}").sample(range(1, self.honest), count)

    def _traits(self) -> list[dict[str, float]]:
        """With one seed, the links of a smaller swarm are the first of a larger one's."""
        links, speeds = random.Random(self.seed), random.Random(f"{self.seed} speeds")
        hidden, slow = set(self._some("nat", self.nat)), set(self._some("stragglers", self.stragglers))
        punching = hidden - set(sorted(hidden)[STRICT_EVERY // 2 :: STRICT_EVERY])
        peers, tails = [], random.Random(f"{self.seed} tails")
        for number in range(self.peers):
            mbit = round(links.uniform(*self.mbit) * tails.lognormvariate(0, self.mbit_sigma), 1)
            seconds = speeds.uniform(*self.gradient_seconds) * tails.lognormvariate(0, self.gradient_sigma)
            traits = {
                "upload_mbit": mbit,
                "download_mbit": round(mbit * self.downlink, 1),
                "delay_ms": round(links.uniform(*self.delay_ms), 1),
                "gradient_seconds": round(seconds, 2),
                "nat": number in hidden,
                "punch_odds": self.punch_odds * (number in punching),
                "slowdown": STRAGGLER_SLOWDOWN * (number in slow),
            }
            peers.append({name: value for name, value in traits.items() if value})
        return peers


_FAR = Case(peers=1000, steps=30, mbit=(0, 0), delay_ms=(40, 40), gradient_seconds=(1.5, 2.5))
_THIN = Case(floats=1_000_000, steps=40, mbit=(2, 10), nat=0.85)
_UNEVEN = Case(
    peers=150, floats=4_000_000, mbit=(20, 20), mbit_sigma=1.2, gradient_seconds=(0.2, 0.2),
    gradient_sigma=0.8, nat=0.85, attack="mixed", hostile=0.15, day_seconds=60 / TURNOVER,
)  # fmt: skip
CASES = {
    "home": Case(),
    "home-nat": Case(nat=0.85),
    "home-attacked": Case(nat=0.85, hostile=0.15),
    "thin": _THIN,
    "thin-attacked": replace(_THIN, attack="unpunishable", hostile=0.15, day_seconds=60 / TURNOVER),
    "uneven": _UNEVEN,
    "uneven-far": replace(_UNEVEN, gradient_seconds=(1, 1), delay_ms=(20, 400)),
    "far": _FAR,
    "far-attacked": replace(_FAR, attack="mixed", hostile=0.15, stragglers=0.1, churn=0.05, blackout=0.02),
    "collective": Case(
        peers=1800, floats=4_000_000, steps=100, gradient_seconds=(0.15, 0.25), nat=0.85, attack="mixed",
        hostile=0.15, dusk_seconds=720, day_seconds=60 / TURNOVER,
    ),
    "small": Case(peers=200, floats=10_000, mbit=(0, 0), delay_ms=(100, 100)),
}  # fmt: skip
