"""How much sooner than one tuned core does a swarm of real peers reach a held-out loss?

    python benchmarks/sooner.py DIR --losses journal/one-core.jsonl calm attacked friends lora text:16:2

Each run is one of `RACES`, or MODEL:PEERS and perhaps :ATTACKERS. The peers have one thread each, and
whatever `init` would choose for their links. They read PyTorch's Python sources.
The rival is `one_core.py`. It trains each of the model's recipes for a few lengths.
Its time to the swarm's loss is the least that lies between two such runs.
Its losses are kept in `--losses` and used again, but its steps are timed before and after each race.
The quicker time counts.

*Training* counts from when the peers are up. The *whole* adds the data's preparation and the imports on both
sides, and the swarm's founding.
"""

import argparse
import json
import math
import shutil
import subprocess
import time
from collections.abc import Sequence
from concurrent.futures import ProcessPoolExecutor
from functools import cache
from itertools import product
from multiprocessing import get_context
from pathlib import Path
from statistics import fmean
from typing import Any, NamedTuple

from cases import DELAY_MS, RATE_MBIT, Case, Range
from launching import events_of, home_of, local, report_of, table
from one_core import Kernels, Recipe, final_loss, quickest

from swarmgrad.node.setup.forecast import Expectation, Forecast
from swarmgrad.node.storage.shelf import Shelf
from swarmgrad.protocol.types.run import Run, TaskSpec
from swarmgrad.tasks import Machine, Task
from swarmgrad.tasks.founding.stopwatch import Stopwatch
from swarmgrad.tasks.registry import load_task, prepare_task

VOCABULARY, HELD_OUT_BATCHES = 2048, 32
LLAMA = {"hidden_size": 256, "intermediate_size": 704, "num_hidden_layers": 4, "num_attention_heads": 4}


class Model(NamedTuple):
    task: str
    options: dict[str, Any]
    steps: int
    lengths: tuple[int, ...]
    """Of the rival's runs, in batches."""
    recipes: tuple[Recipe, ...]
    mbit: Range = RATE_MBIT
    delay_ms: Range = DELAY_MS


MODELS = {
    "text": Model(
        "text", {}, 3600, (6000, 12_000),
        tuple(Recipe("muon", *pair, 0.9, 0.03) for pair in ((0.009, 2), (0.013, 4), (0.018, 8))),
    ),
    "llama": Model(
        "hf", {"batch": 8, "config": LLAMA | {"model_type": "llama"}}, 1000, (1800, 2400, 3600),
        (Recipe("muon", 0.04, 4, 0.9, 0.03, 0.13),),
    ),
    "lora": Model(
        "hf", {"batch": 2, "model": "distilbert/distilgpt2", "lora": {}}, 120, (100, 200, 400),
        (Recipe("adamw", 0.004, 1, 0.9, 0.01), Recipe("muon", 0.005, 1, 0.9, 0.01)),
        mbit=(1000, 1000), delay_ms=(1, 1),
    ),
}  # fmt: skip
"""The recipes are the best of the wider searches in journal/one-core.jsonl."""
LORA_RATE = "optimizer.learning_rate = 0.004"
"""The rival's rate is tuned too, and `init` has only a cautious one for any adapter."""
RACES = {
    "calm": ("llama:16",),
    "attacked": ("llama:28:4",),
    "friends": ("llama:4", "rules.least_signers = 1"),
    "lora": ("lora:8", LORA_RATE),
}
"""Each is a run, and any lines for its scenario."""


class Trial(NamedTuple):
    """A whole run of the rival."""

    model: str
    data: str
    recipe: Recipe
    batches: int


def corpus(folder: Path) -> Path:
    if not (path := folder / "python.txt").exists():
        from python_corpus import TORCH, sources, write_llama

        folder.mkdir(parents=True, exist_ok=True)
        write_llama(folder / "tokenizer", texts := sources(10**9, TORCH), VOCABULARY, 64, 1)
        path.write_text("".join(texts))
    return path


def options_of(folder: Path, name: str) -> dict[str, Any]:
    tokenizer = (
        {"tokenizer": str(folder.absolute() / "tokenizer")} if "config" in MODELS[name].options else {}
    )
    return MODELS[name].options | tokenizer | {"validation_batches": HELD_OUT_BATCHES}


def loaded(shards: Path, spec: TaskSpec) -> Task:
    return load_task(spec, Machine(lambda digest: shards / digest.hex()))


def prepared(folder: Path, name: str) -> TaskSpec:
    spec = prepare_task(MODELS[name].task, options_of(folder, name), [corpus(folder)], folder / name, 0)
    loaded(folder / name, spec)
    return spec


def train(shards: Path, spec: TaskSpec, trial: Trial, kernels: Kernels) -> float:
    return final_loss(loaded(shards, spec), trial.recipe, kernels, trial.batches // trial.recipe.batches)


class Rival:
    def __init__(self, folder: Path, name: str, losses: Path) -> None:
        self._shards, self._name, self._losses = folder / name, name, losses
        corpus(folder)
        began = time.monotonic()
        with ProcessPoolExecutor(1, get_context("spawn")) as pool:
            self._spec = pool.submit(prepared, folder, name).result()
            self.startup_seconds = time.monotonic() - began
        self._data, self._task = self._spec.dataset.root.hex()[:12], loaded(self._shards, self._spec)
        self._times: dict[tuple[str, int], tuple[float, Kernels]] = {}
        """The least time of a step, by its optimizer and its batches."""
        self.time_steps()

    def time_steps(self) -> None:
        recipes = *MODELS[self._name].recipes, *(trial.recipe for trial in self._known())
        for key in sorted({(recipe.optimizer, recipe.batches) for recipe in recipes}):
            chosen = (kernels for (name, _), (_, kernels) in self._times.items() if name == key[0])
            found = quickest(self._task, Recipe(key[0], 1e-3, key[1], 0.9, 0.1), next(chosen, None))
            self._times[key] = min(found, self._times.get(key, found))

    def _timed(self, optimizer: str, batches: int) -> tuple[float, Kernels]:
        return self._times[optimizer, batches]

    def _known(self) -> dict[Trial, float]:
        rows = map(json.loads, self._losses.read_text().splitlines() if self._losses.exists() else ())
        known = {
            Trial(name, data, Recipe(*recipe), batches): loss for name, data, recipe, batches, loss in rows
        }
        return {trial: loss for trial, loss in known.items() if trial[:2] == (self._name, self._data)}

    def tune(self, jobs: int, lengths: Sequence[int]) -> None:
        """At each length that has no run yet."""
        model, done = MODELS[self._name], {trial.batches for trial in self._known()}
        lengths = sorted(set(lengths) - done, reverse=True)
        trials = [
            Trial(self._name, self._data, recipe, length) for length in lengths for recipe in model.recipes
        ]
        kernels = [self._timed(trial.recipe.optimizer, trial.recipe.batches)[1] for trial in trials]
        with ProcessPoolExecutor(jobs, get_context("spawn")) as pool, self._losses.open("a") as file:
            work = [
                pool.submit(train, self._shards, self._spec, *pair)
                for pair in zip(trials, kernels, strict=True)
            ]
            for trial, loss in zip(trials, work, strict=True):
                print(json.dumps([*trial, round(loss.result(), 4)]), file=file, flush=True)

    def seconds_for_batch(self) -> float:
        recipe = MODELS[self._name].recipes[-1]
        return self._timed(recipe.optimizer, recipe.batches)[0] / recipe.batches

    def seconds_to(self, loss: float) -> float:
        """NaN if no two of its runs lie on both sides of that loss."""
        curve = [
            (self._timed(recipe.optimizer, recipe.batches)[0] * batches / recipe.batches, reached)
            for (_, _, recipe, batches), reached in self._known().items()
        ]
        return min(
            (
                early * (late / early) ** ((high - loss) / (high - low))
                for (early, high), (late, low) in product(curve, curve)
                if high > loss >= low
            ),
            default=math.nan,
        )


def toml(values: dict[str, Any], prefix: str) -> str:
    return "".join(
        toml(value, f"{prefix}.{key}")
        if value and isinstance(value, dict)
        else f"{prefix}.{key} = {json.dumps(value)}\n"
        for key, value in values.items()
    )


def foretold(run: Run, shards: Path, expected: Expectation) -> dict[str, float]:
    """What `init` would say on this machine."""
    task, stopwatch = load_task(run.task, Machine(Shelf(shards).path)), Stopwatch()
    stopwatch.time(task, task.initial(), 0)
    expected = expected.measured(stopwatch)
    forecast = Forecast.of(run, expected, "internet")
    plan = run.task.local_steps, run.steps, run.precision
    return {
        "forecast": forecast.run_seconds(*plan),
        "worth": forecast.worth(*plan),
        "timed gradient": stopwatch.seconds,
        "plain share": stopwatch.plain_share,
    }


def race(given: argparse.Namespace, run: str, lines: list[str], rival: Rival) -> dict[str, object]:
    name, peers, attackers = (*run.split(":"), "0")[:3]
    model = MODELS[name]
    expect = {"upload_mbit": fmean(model.mbit), "round_trip_ms": sum(model.delay_ms)}
    scenario = toml(options_of(given.folder, name), "task") + toml(expect, "expect") + "\n".join(lines)
    scenario += "\n" + Case(int(peers), mbit=model.mbit, delay_ms=model.delay_ms, seed=given.seed).scenario()
    if int(attackers):
        scenario += table("attack", name=given.attack, count=int(attackers), first_step=2)
    shutil.rmtree(folder := given.folder / run.replace(":", "-"), ignore_errors=True)
    options = (
        "--task",
        model.task,
        "--peers",
        peers,
        "--seed",
        given.seed,
        "--steps",
        given.steps or model.steps,
    )
    began = time.time()
    command = local(folder, *options, "--data", corpus(given.folder), scenario=scenario)
    subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
    report, events, founded = report_of(folder), events_of(home_of(folder, 0)), home_of(folder, 0).run()
    up = next(event["time"] for event in events if event["event"] == "resumed")
    end = max(event["time"] for event in events if event["event"] == "applied")
    rival.time_steps()
    alone = rival.seconds_to(report["last_loss"])
    figures = {
        "loss": report["last_loss"],
        "training": end - up,
        "one core": alone,
        "sooner": alone / (end - up),
        "whole": end - began,
        "sooner in all": (alone + rival.startup_seconds) / (end - began),
        "counted": fmean(report["honest_gradients"]),
        "median step": report["median_step_seconds"],
        "task CPU": report["task_cpu_seconds_per_peer_step"],
        "one core's batch": rival.seconds_for_batch(),
    } | foretold(founded, home_of(folder, 0).shards, Expectation(int(peers), **expect))
    sizes = founded.steps, founded.rules.workload.step_batches, founded.task.local_steps
    plan = {"run": run, "seed": given.seed, "steps": " x ".join(map(str, sizes))}
    plan |= {key: report[key] for key in ("suspended", "banned")}
    return plan | {key: float(f"{value:.4g}") for key, value in figures.items()}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("folder", type=Path)
    parser.add_argument("runs", nargs="+", help="MODEL: only trains its rival")
    parser.add_argument("--losses", type=Path, help="by default, a file in the folder")
    parser.add_argument("--jobs", type=int, default=1, help="runs of the rival at a time, or 0 for none")
    parser.add_argument("--lengths", type=int, nargs="+", help="of the rival's runs, in place of the model's")
    parser.add_argument("--attack", default="shirk")
    parser.add_argument("--steps", type=int, help="in place of the model's")
    parser.add_argument("--seed", type=int, default=0, help="of the swarm and its links")
    parser.add_argument(
        "--set", action="append", default=[], help="a line of the scenario: task.local_steps=8"
    )
    given = parser.parse_args()
    rival = cache(lambda name: Rival(given.folder, name, given.losses or given.folder / "losses.jsonl"))
    for run, *lines in (RACES.get(word, (word,)) for word in given.runs):
        name = run.partition(":")[0]
        if given.jobs:
            rival(name).tune(given.jobs, given.lengths or MODELS[name].lengths)
        if run != f"{name}:":
            print(json.dumps(race(given, run, lines + given.set, rival(name))), flush=True)


if __name__ == "__main__":
    main()
