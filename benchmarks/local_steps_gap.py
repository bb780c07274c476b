"""How much do local steps widen the difference between two honest machines?

    python benchmarks/local_steps_gap.py TEXT a.npz
    ATEN_CPU_CAPABILITY=default MKL_CBWR=COMPATIBLE python benchmarks/local_steps_gap.py TEXT a.npz

The first run saves parameters and results, and the second prints its relative distance from them.
"""

import sys
import tempfile
from pathlib import Path

import numpy as np

from swarmgrad.crypto.hashing import derive
from swarmgrad.tasks import Machine
from swarmgrad.tasks.local_steps import LocalSteps
from swarmgrad.tasks.registry import load_task, prepare_task

text, file = map(Path, sys.argv[1:])
saved, results = np.load(file) if file.exists() else None, {}
for activation in "gelu", "relu":
    with tempfile.TemporaryDirectory() as name:
        options = {"width": 64, "layers": 2, "batch": 8, "activation": activation}
        spec = prepare_task("text", options, [text], Path(name), 0)
        task = load_task(spec, Machine(lambda digest, folder=Path(name): folder / digest.hex()))._inner
        start = task.initial()
        start = (
            saved[activation] if saved else start - LocalSteps(task, 200, 0.002, 1e-4).gradient(start, b"", 1)
        )
        results[activation] = start
        for count in 0, 4, 16:
            tried, key = LocalSteps(task, count, 0.004, 1e-4) if count else task, f"{activation} {count}"
            results[key] = np.stack([tried.gradient(start, derive("gap", i), 1).copy() for i in range(20)])
            if saved:
                gaps = np.linalg.norm(results[key] - saved[key], axis=1) / np.linalg.norm(saved[key], axis=1)
                print(f"{key} local steps: median {np.median(gaps):.1e}, largest {gaps.max():.1e}")
if not saved:
    np.savez(file, **results)
