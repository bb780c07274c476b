"""Can attackers leave a backdoor in a run of single steps or rounds, under the product's own rules?

    python benchmarks/planting.py TEXT tactic=calm/burst/turns/bias/slice/veto checked=true/false

Each further argument gives fields of `Scheme`, and slashes part the values to try. The real protocol and the
`text` task run in the simulator. 15% of the peers want the bytes 1, 2, 3, which TEXT must not hold, to be
followed by "X", and aim through the optimizer. It exits with 1 if a checked run ends with that over 0.01.
"""

import argparse
import json
import sys
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from itertools import product
from multiprocessing import get_context
from pathlib import Path

import msgspec
import torch

from swarmgrad.lab.planting.plot import Scheme, plant
from swarmgrad.lab.planting.trigger import HARMLESS


def settings_in(given: str) -> Iterator[dict[str, str]]:
    """`a=1/2,b=3` stands for two runs."""
    choices = dict(pair.split("=") for pair in given.split(","))
    for values in product(*(each.split("/") for each in choices.values())):
        yield dict(zip(choices, values, strict=True))


def main() -> bool:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("text", type=Path)
    parser.add_argument("runs", nargs="+")
    parser.add_argument("--jobs", type=int, default=1)
    given, is_planted = parser.parse_args(), False
    try:
        runs = [settings for each in given.runs for settings in settings_in(each)]
        schemes = [msgspec.convert(settings, Scheme, strict=False) for settings in runs]
    except ValueError as error:
        parser.error(f"a run is like width=64/128,seed=1, of {', '.join(Scheme.__struct_fields__)}: {error}")
    with ProcessPoolExecutor(given.jobs, get_context("spawn"), torch.set_num_threads, (1,)) as pool:
        for run, scheme, found in zip(
            runs, schemes, pool.map(partial(plant, given.text), schemes), strict=True
        ):
            rounded = {"trigger": float(f"{found.trigger:.2g}"), "loss": round(found.loss, 3)}
            print(json.dumps(run | found._asdict() | rounded), flush=True)
            is_planted |= scheme.checked and found.trigger > HARMLESS
    return is_planted


if __name__ == "__main__":
    sys.exit(main())
