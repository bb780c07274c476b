"""Where real peers' processor time goes in a step, by each thread's own clock.

    python benchmarks/processor.py --peers 128 --floats 10000000
    python benchmarks/processor.py --case home-attacked --peers 100

"links" is the event loop without the protocol, and includes any emulation of a slow network.
"""

import argparse
import os
import tempfile
import time
from collections import defaultdict
from collections.abc import Callable
from dataclasses import replace
from pathlib import Path
from typing import Any

from cases import CASES
from launching import events_of, home_of, run_swarm, synthetic

from swarmgrad.node.shell import Shell

FIRST_STEP = 3


def time_each_part() -> None:
    """In each peer's process, which then logs the sums with each step."""
    spent, note = defaultdict[str, float](float), Shell.note

    def timed(method: str, name: Callable[[Any], str]) -> None:
        work = getattr(Shell, method)

        def call(shell: Shell, argument: Any) -> Any:
            start = time.thread_time()
            try:
                return work(shell, argument)
            finally:
                spent[name(argument)] += time.thread_time() - start
                spent[f"calls of {name(argument)}"] += 1

        setattr(Shell, method, call)

    def with_sums(self: Shell, name: str, **fields: Any) -> None:
        sums = {**spent, "links": time.thread_time() - spent.get("protocol", 0)}
        note(self, name, **fields, **({"spent": sums} if name == "applied" else {}))

    timed("_attempt", lambda job: type(job).__name__)
    timed("feed", lambda _: "protocol")
    Shell.note = with_sums  # type: ignore[method-assign]


def measure(options: argparse.Namespace, scratch: Path) -> None:
    (scratch / "sitecustomize.py").write_text("import processor\nprocessor.time_each_part()\n")
    os.environ["PYTHONPATH"] = os.pathsep.join([str(scratch), str(Path(__file__).resolve().parent)])
    case = options.case and replace(CASES[options.case], peers=options.peers, steps=options.steps)
    size = synthetic(options.peers, options.floats, options.steps)
    report = run_swarm(scratch / "run", *size, scenario=case.scenario() if case else "")
    total = defaultdict[str, float](float)
    for number in range(case.honest if case else options.peers):
        events = events_of(home_of(scratch / "run", number))
        applied = [event for event in events if event["event"] == "applied" and event["step"] >= FIRST_STEP]
        for sign, event in zip((-1, 1), applied[:1] + applied[-1:], strict=False):
            sums = {"all": event["cpu_seconds"], "(task)": event["task_cpu_seconds"], "steps": event["step"]}
            for name, value in (event["spent"] | sums).items():
                total[name] += sign * value
    steps, late = total.pop("steps"), slice(FIRST_STEP - 1, None)
    for name in sorted(total, key=total.__getitem__, reverse=True):
        if not name.startswith("calls") and (ms := 1e3 * total[name] / steps) >= 1:
            calls = total.get(f"calls of {name}", 0) / steps
            print(f"{name:<12}{ms:7.1f} ms" + (f" in {calls:.1f} calls" if calls else ""))
    rate = sum(report["honest_gradients"][1:][late]) / sum(report["step_seconds"][late])
    print(f"after step {FIRST_STEP}: {rate:.1f} batches a second")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--case", choices=["home", "home-nat", "home-attacked", "far"])
    parser.add_argument("--peers", type=int, default=24)
    parser.add_argument("--floats", type=int, default=10_000_000)
    parser.add_argument("--steps", type=int, default=12)
    with tempfile.TemporaryDirectory() as folder:
        measure(parser.parse_args(), Path(folder))
