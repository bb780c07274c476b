"""The whole check of a release: loads, a migration, random schedules, and every trial.

    python tests/promises/everything.py DIR --seed 1

It needs root, a clone with the project's history, and about 20 cores. Each part's verdicts go to a file in
DIR, and only a part that fails keeps its folder. The exit status is 1 if any part fails.
"""

import argparse
import shutil
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

HERE = Path(__file__).absolute().parent
LAST_OF_FORMAT_6 = "8c65cc67"
LANES = (
    {
        "load-steps": "load.py {dir} --counted --peers 14 --seed {seed}"
        " --attacks unpunishable sign-flip cry-wolf bad-slice fuzz",
    },
    {
        "load-rounds": "load.py {dir} --counted --peers 10 --way rounds --seed {seed}"
        " --attacks sign-flip cry-wolf false-history",
    },
    {
        "migration": "load.py {dir} --migrate-from {earlier} --peers 8 --seed {seed}"
        " --attacks drift two-blocks --occasions mixture amendment seats pruning snapshot sign_up"
        " partition blackout",
    },
    {
        "steps-2": "schedule.py {dir} --peers 2 --seed {seed}",
        "rounds-3": "schedule.py {dir} --peers 3 --way rounds --seed {seed}",
        "steps-7": "schedule.py {dir} --peers 7 --seed {seed}",
        "rounds-20": "schedule.py {dir} --peers 20 --way rounds --seed {seed}",
    },
    {
        "steps-100": "schedule.py {dir} --peers 100 --steps 50 --seed {seed}",
        "trials": "-m pytest test_promises.py -q -n 4 --dist worksteal --basetemp {dir}",
    },
)  # fmt: skip
"""The lanes run side by side, and the parts of each lane in turn."""
PARTS = [name for lane in LANES for name in lane]


def build_earlier(folder: Path) -> None:
    folder.mkdir()
    archive = subprocess.check_output(["git", "archive", LAST_OF_FORMAT_6], cwd=HERE.parents[1])
    subprocess.run(["tar", "-x"], input=archive, cwd=folder, check=True)
    subprocess.run([sys.executable, "setup.py", "-q", "build_ext", "--inplace"], cwd=folder, check=True)


def run_lane(options: argparse.Namespace, lane: dict[str, str]) -> bool:
    """Whether every part passed."""
    passed = True
    for name in (name for name in lane if name in options.parts):
        folder, began = options.dir / name, time.monotonic()
        if name == "migration":
            build_earlier(options.dir / "earlier")
        seed = options.seed * 100 + PARTS.index(name)
        given = {"dir": folder, "seed": seed, "earlier": options.dir / "earlier/src"}
        words = [word.format(**given) for word in lane[name].split()]
        with folder.with_suffix(".txt").open("w") as output:
            code = subprocess.call([sys.executable, *words], cwd=HERE, stdout=output, stderr=output)
        word = "FAILED" if code else "passed"
        print(f"{word} {name}, with seed {seed}, in {time.monotonic() - began:.0f} s", flush=True)
        if not code:
            shutil.rmtree(folder)
        passed &= not code
    return passed


def main() -> bool:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("dir", type=lambda text: Path(text).absolute())
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--parts", nargs="+", choices=PARTS, default=PARTS, help="run only these")
    options = parser.parse_args()
    options.dir.mkdir(parents=True, exist_ok=True)
    with ThreadPoolExecutor(len(LANES)) as pool:
        return not all(list(pool.map(partial(run_lane, options), LANES)))


if __name__ == "__main__":
    sys.exit(main())
