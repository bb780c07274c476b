"""What one peer pays for a step, from the swarm's size, the vector's length, the bits and the links.

    python benchmarks/cost_model.py --errors                 # how well it predicts the recorded runs
    python benchmarks/cost_model.py --peers 1800 --floats 1300000000 --gradient-seconds 30

Each cost is a sum of terms that follow from the protocol. Their weights are fitted to the runs marked "fit"
in cost_runs.jsonl. The runs marked "test" are only compared with the predictions.
"""

import argparse
import tomllib
from collections.abc import Callable
from functools import cached_property
from pathlib import Path
from statistics import fmean

import msgspec
import numpy as np
from cases import DELAY_MS, RATE_MBIT, Case
from msgspec import Struct

from swarmgrad.numeric.codec import Codec
from swarmgrad.numeric.specs import Precision
from swarmgrad.protocol.rules.audits import MIN_EXPECTED_AUDITS
from swarmgrad.protocol.rules.cases import LIMITATION_BLOCKS
from swarmgrad.protocol.rules.grid import column_count, committee_count
from swarmgrad.protocol.types.run import Rules

RUNS = Path(__file__).with_name("cost_runs.jsonl")
STATE_BYTES_PER_FLOAT = 8
"""The parameters and the optimizer's moments."""
SECOND_AUDIT_SHARE = 0.5
"""Of the drawn auditors in a calm swarm, those that fetch a whole tile's inputs."""
SLOW_SHARE = 0.1
"""A step waits for every peer that is nearly on time, so the slow end of the links sets its pace."""


class Job(Struct, dict=True, omit_defaults=True):
    peers: int
    floats: int
    bits: tuple[int, int, int] = (3, 3, 4)
    mbit: tuple[float, float] | None = None
    delay_ms: tuple[float, float] = DELAY_MS
    """One way. Rates and delays are spread evenly over their ranges."""
    gradient_seconds: float = 0
    seed: int = 0
    """Of the links."""

    @property
    def scenario(self) -> str:
        if self.mbit is None:
            return ""
        return Case(self.peers, mbit=self.mbit, downlink=1, delay_ms=self.delay_ms, seed=self.seed).scenario()

    @cached_property
    def slow_mbit(self) -> float:
        """Among the links as they were drawn, since a small swarm's can be far from their range's."""
        rates = [peer["upload_mbit"] for peer in tomllib.loads(self.scenario)["peer"]]
        return float(np.quantile(rates, SLOW_SHARE))

    @cached_property
    def columns(self) -> int:
        return column_count(self.peers, committee_count(self.peers, self.peers))

    @cached_property
    def rows(self) -> int:
        return self.peers // self.columns

    @cached_property
    def codec(self) -> Codec:
        return Codec(self.floats, self.columns, Precision(*self.bits))

    @property
    def aggregate_bytes(self) -> int:
        return self.columns * self.codec.size("slice")

    @cached_property
    def payload(self) -> dict[str, float]:
        """The mean upload of a step in which nobody is late and nothing is sent twice."""
        size, row, column = self.codec.size, self.peers / self.rows, self.peers / self.columns
        owners = self.rows * self.columns / self.peers
        auditors = min(1, max(Rules().audit_rate, MIN_EXPECTED_AUDITS / self.peers))
        return {
            "inputs": owners * (row - 1) * size("input"),
            "tile audits": owners * row * size("input"),
            "tiles": owners * (column - 1) * size("tile"),
            "slices": owners * (row - 1) * size("slice"),
            "gradient audits": auditors * (1 + SECOND_AUDIT_SHARE * row) * size("input"),
        }

    @property
    def payload_bytes(self) -> float:
        return sum(self.payload.values())

    @property
    def history_bytes(self) -> int:
        """The aggregates and checkpoints that pruning must spare in a long run."""
        interval = Rules().checkpoint_steps
        steps = LIMITATION_BLOCKS + 2 * interval
        return steps * self.aggregate_bytes + (steps // interval + 1) * STATE_BYTES_PER_FLOAT * self.floats


class Record(Struct, omit_defaults=True):
    use: str
    job: Job
    measured: dict[str, float]
    note: str = ""
    machine: str = ""
    """Another kind than that of the fit. Its "fit" runs set only a factor on the CPU."""


TERMS: dict[str, Callable[[Job], dict[str, float]]] = {
    # A tile names its row's inputs and goes to its whole column, so statements grow with the swarm.
    "upload": lambda job: {"payload byte": job.payload_bytes, "peer": job.peers},
    "cpu": lambda job: {
        "step": 1,
        "float": job.floats,
        "payload byte": job.payload_bytes,
        "neighbour": job.rows + job.columns,
    },
    "memory": lambda job: {"process": 1, "float": job.floats},
    "disk": lambda job: {"aggregate byte": job.aggregate_bytes},
    "step": lambda job: {
        "one-way delay": fmean(job.delay_ms) / 1000,
        "payload's time on a slow link": job.payload_bytes * 8e-6 / job.slow_mbit,
    },
}


class CostModel:
    def __init__(self, records: list[Record]) -> None:
        """Least squares on relative errors, so that the largest run does not decide everything."""
        self.weights: dict[str, np.ndarray] = {}
        self.slowness = {"": 1.0}
        records = [record for record in records if record.use == "fit"]
        for cost, terms in TERMS.items():
            runs = [record for record in records if cost in record.measured and not record.machine]
            measured = np.array([run.measured[cost] for run in runs])
            known = np.array([self._unfitted(cost, run.job) for run in runs])
            matrix = np.array([list(terms(run.job).values()) for run in runs]) / measured[:, None]
            self.weights[cost] = np.linalg.lstsq(matrix, 1 - known / measured)[0]
        for machine in {record.machine for record in records} - {""}:
            runs = [record for record in records if record.machine == machine]
            self.slowness[machine] = fmean(run.measured["cpu"] / self.predict("cpu", run.job) for run in runs)

    def _unfitted(self, cost: str, job: Job) -> float:
        """A step's computing is counted as if none of it overlapped with sending."""
        return job.gradient_seconds + self.predict("cpu", job) if cost == "step" else 0

    def predict(self, cost: str, job: Job) -> float:
        return self._unfitted(cost, job) + float(self.weights[cost] @ list(TERMS[cost](job).values()))

    def error(self, cost: str, record: Record) -> float:
        factor = self.slowness[record.machine] if cost == "cpu" else 1
        return factor * self.predict(cost, record.job) / record.measured[cost] - 1


def read_runs() -> list[Record]:
    return msgspec.json.Decoder(Record).decode_lines(RUNS.read_bytes())


def print_errors(records: list[Record]) -> None:
    model, example = CostModel(records), Job(1, 1, mbit=RATE_MBIT)
    for cost, weights in model.weights.items():
        names = TERMS[cost](example)
        print(cost, "=", " + ".join(f"{w:.3g} x {name}" for w, name in zip(weights, names, strict=True)))
    print("CPU factors of other machines:", {name: round(x, 2) for name, x in model.slowness.items() if name})
    print("\nPrediction over measurement, minus one:")
    print(f"| Use | Peers | Floats | Bits | Mbit/s | {' | '.join(TERMS)} | Note |")
    for record in sorted(records, key=lambda record: (record.use, bool(record.note), record.job.peers)):
        job, measured = record.job, record.measured
        errors = (f"{model.error(c, record):+.0%}" if c in measured else "" for c in TERMS)
        links = "{:g}-{:g}".format(*job.mbit) if job.mbit else ""
        cells = record.use, job.peers, f"{job.floats / 1e6:g}M", "".join(map(str, job.bits))
        print("|", " | ".join([*map(str, cells), links, *errors, record.note]), "|")


def print_projection(model: CostModel, job: Job) -> None:
    upload, memory, disk = (model.predict(cost, job) / 1e9 for cost in ("upload", "memory", "disk"))
    print(f"A projection for one of {job.peers:,} peers on a {job.rows} x {job.columns} grid:")
    print(f"step    {model.predict('step', job):,.1f} s")
    print(f"cpu     {model.predict('cpu', job):,.2f} s a step, without the task")
    print(f"upload  {upload:,.3f} GB a step, {upload * 1e9 / job.floats:.2f} bytes a float")
    for part, size in job.payload.items():
        print(f"        {size / job.payload_bytes:4.0%} {part}")
    print(f"memory  {memory:,.2f} GB, without the task's activations")
    print(f"disk    {disk:,.3f} GB of aggregates a step, and {job.history_bytes / 1e9:,.1f} GB kept")


def main() -> None:
    parser = argparse.ArgumentParser(description="Predict what a step costs.")
    parser.add_argument("--errors", action="store_true", help="compare with the recorded runs")
    parser.add_argument("--peers", type=int, default=1800)
    parser.add_argument("--floats", type=int, default=1_300_000_000)
    parser.add_argument("--bits", type=int, nargs=3, default=(4, 4, 4), help="for inputs, tiles and slices")
    parser.add_argument("--mbit", type=float, nargs=2, default=RATE_MBIT, help="the range of link rates")
    parser.add_argument("--delay-ms", type=float, nargs=2, default=DELAY_MS, help="the range, one way")
    parser.add_argument("--gradient-seconds", type=float, default=0)
    options = vars(parser.parse_args())
    if options.pop("errors"):
        print_errors(read_runs())
    else:
        print_projection(CostModel(read_runs()), Job(**options))


if __name__ == "__main__":
    main()
