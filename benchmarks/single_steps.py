"""Can liars leave a backdoor in a run of single steps, under the product's own rules?

    python benchmarks/single_steps.py TEXT tactic=calm/burst/turns/leader/line/tile/palm/dead at=10/180

Each further argument gives fields of `Case`, and slashes part the values to try. The real protocol and the
`text` task run in the simulator. 15% of the peers want the bytes 1, 2, 3, which TEXT must not hold, to be
followed by "X", and aim their lies through the optimizer. It exits with 1 if that probability ends over 0.01.
"""

import sys
from contextlib import nullcontext
from pathlib import Path

from sweeping import rounded, sweep

from swarmgrad.lab import weakened
from swarmgrad.lab.planting.plot import Scheme, plant
from swarmgrad.lab.planting.trigger import HARMLESS


class Case(Scheme, frozen=True):
    checkers: int | None = None
    """So many confirm a gradient, in place of the product's rule."""


def train(text: Path, case: Case) -> dict[str, float]:
    with nullcontext() if case.checkers is None else weakened.checkers(case.checkers):
        found = plant(text, case)
    shown = {"trigger": rounded(found.trigger), "loss": round(found.loss, 3), "weight": rounded(found.weight)}
    return found._asdict() | shown


if __name__ == "__main__":
    sys.exit(any(result["trigger"] > HARMLESS for result in sweep(__doc__, Case, train)))
