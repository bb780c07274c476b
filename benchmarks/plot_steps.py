"""Plot the time of each step from reports: python benchmarks/plot_steps.py OUT.png LABEL=report.json ..."""

import json
import sys
from pathlib import Path

from matplotlib.figure import Figure


def main(output: str, *runs: str) -> None:
    figure = Figure(figsize=(8, 3), layout="constrained")
    axes = figure.subplots()
    for run in runs:
        label, _, path = run.partition("=")
        seconds = json.loads(Path(path).read_text())["step_seconds"]
        axes.plot(range(2, len(seconds) + 2), seconds, label=label, linewidth=1.2)
    axes.set(xlabel="step", ylabel="seconds", ylim=(0, None))
    axes.legend(frameon=False, ncols=len(runs))
    figure.savefig(output, dpi=120)


if __name__ == "__main__":
    main(*sys.argv[1:])
