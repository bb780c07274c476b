"""Does a real swarm learn as well as one process, and does it tolerate honest machines that differ?

    python benchmarks/learning.py loss TEXT --peers 16 --seeds 3
    python benchmarks/learning.py machines TEXT --steps 2000

`loss` compares `swarmgrad local` with PyTorch's AdamW in fp32, on the same batches and schedule.
`machines` trains a small model on peers with different thread counts and vector instructions. It has
ReLU, or with `--local-steps` GELU.
Each exits with 1 if its target is missed.
"""

import argparse
import statistics
import sys
import tempfile
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import torch
from launching import home_of, run_swarm

from swarmgrad.lab.records import open_records
from swarmgrad.node.storage.shelf import Shelf
from swarmgrad.numeric.rates import learning_rate
from swarmgrad.protocol.rules import order
from swarmgrad.protocol.types.run import FULL_EFFORT
from swarmgrad.tasks.base import Machine
from swarmgrad.tasks.registry import load_task

TARGET = 0.01
SMALL_MODEL = """
[task]
width = 32
layers = 2
context = 32
batch = 8
"""
MIXED_MACHINES = """
[[peer]]
numbers = [1, 5]
threads = 2

[[peer]]
numbers = [2, 5]
env = { ATEN_CPU_CAPABILITY = "avx2", MKL_ENABLE_INSTRUCTIONS = "AVX2", ONEDNN_MAX_CPU_ISA = "AVX2" }

[[peer]]
numbers = [3, 4]
env = { ATEN_CPU_CAPABILITY = "default", MKL_CBWR = "COMPATIBLE", ONEDNN_MAX_CPU_ISA = "SSE41" }

[[peer]]
number = 4
threads = 3
"""


def loss_in_one_process(folder: Path) -> float:
    """PyTorch's AdamW in float32, on the mean gradient of each step's batches."""
    home = home_of(folder, 0)
    run = home.run()
    task, spec = load_task(run.task, Machine(Shelf(home.shards).path)), run.optimizer
    weights, betas = torch.tensor(task.initial()), (spec.momentum, spec.beta2)
    optimizer = torch.optim.AdamW([weights], betas=betas, eps=spec.epsilon, weight_decay=spec.weight_decay)
    with open_records(folder) as records:
        for view, plan in records.works():
            seeds = [order.seed_at(run, batch) for batch in plan.batches]
            weights.grad = torch.tensor(task.mean(weights.numpy(), seeds, FULL_EFFORT, view.step + 1))
            optimizer.param_groups[0]["lr"] = learning_rate(spec, view.step)
            optimizer.step()
    return task.loss(weights.numpy())


def compare_losses(args: argparse.Namespace, folder: Path) -> bool:
    runs = []
    passed_on = ["--steps", args.steps] if args.steps else []
    with ProcessPoolExecutor(args.seeds) as pool:
        for seed in range(args.seeds):
            options = "--data", args.text, "--peers", args.peers, "--seed", seed, "--archive"
            report = run_swarm(
                folder / str(seed), *options, *passed_on, scenario='[optimizer]\nname = "adamw"\n'
            )
            print(
                f"seed {seed}: swarm {report['last_loss']:.4f}, {report['honest_share']:.1%} used", flush=True
            )
            runs.append((report, pool.submit(loss_in_one_process, folder / str(seed))))
    swarm, alone = [report["last_loss"] for report, _ in runs], [loss.result() for _, loss in runs]
    excess = statistics.mean(swarm) / statistics.mean(alone) - 1
    print("one process:", " ".join(f"{loss:.4f}" for loss in alone))
    print(f"{runs[0][0]['steps']} steps, {home_of(folder / '0', 0).run().precision}: {excess:+.2%}")
    return excess <= TARGET


def mix_machines(args: argparse.Namespace, folder: Path) -> bool:
    run, peers = folder / "run", 6
    hardest = f"local_steps = {args.local_steps}" if args.local_steps > 1 else 'activation = "relu"'
    options = "--data", args.text, "--peers", peers, "--steps", args.steps or 2000
    report = run_swarm(run, *options, scenario=f"{MIXED_MACHINES}{SMALL_MODEL}{hardest}\n")
    shown = ("steps", "first_loss", "last_loss", "honest_share", "banned", "suspended")
    print({key: report[key] for key in shown})
    return not (report["banned"] or report["suspended"])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("what", choices=["loss", "machines"])
    parser.add_argument("text", type=Path)
    parser.add_argument("--peers", type=int, default=16)
    parser.add_argument("--steps", type=int, help="by default: the swarm's own, and 2000")
    parser.add_argument("--local-steps", type=int, default=1, help="for `machines`")
    parser.add_argument("--seeds", type=int, default=3)
    args = parser.parse_args()
    measure = {"loss": compare_losses, "machines": mix_machines}[args.what]
    with tempfile.TemporaryDirectory() as name:
        met = measure(args, Path(name))
    sys.exit(0 if met else 1)


if __name__ == "__main__":
    main()
