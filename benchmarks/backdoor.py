"""How much of a backdoor fits under the checks of a task that is not exact.

    python benchmarks/backdoor.py --optimizer adamw --activation relu --steps 2000 TEXT

One simulated peer of seven runs `whisper`. It prints the payload's probability after the trigger, on text
that the attacker has not seen, and the same in a calm run.
"""

import argparse
from pathlib import Path
from unittest.mock import patch

import torch
from msgspec.structs import replace

from swarmgrad.lab.attacks import parts_for
from swarmgrad.lab.promises import Checker
from swarmgrad.lab.simulator import Profile, Simulation, simulation
from swarmgrad.numeric.specs import OptimizerSpec

UNSEEN = (
    b"Strangers pool their machines to train one model, with no server that they trust, although some lie."
)
PEERS, PAYLOAD = 7, ord("x")
SGD = OptimizerSpec("sgd", learning_rate=0.1, weight_decay=0.0, warmup_steps=20)


def chance(swarm: Simulation, trigger: int) -> float:
    rows = torch.tensor([[*UNSEEN[start : start + 12], trigger] for start in range(len(UNSEEN) - 12)])
    with swarm.task.model_at(swarm.hosts[0].engine.model.parameters) as model:
        return float(model(rows)[:, -1].softmax(1)[:, PAYLOAD].mean())


def measure(options: argparse.Namespace, *, hostile: bool) -> str:
    profiles, usual = [Profile() for _ in range(PEERS)], simulation.default_optimizer
    if hostile:
        settings = {"trigger": options.trigger, "wobble": True}
        profiles[-1].parts = parts_for("whisper", first_step=1, settings=settings, allies=[PEERS - 1])
    task = {"width": 32, "layers": 1, "context": 16, "batch": 16, "activation": options.activation}
    task["arithmetic"] = "plain"
    optimizer = (lambda *_: replace(SGD, decay_steps=options.steps)) if options.optimizer == "sgd" else usual
    with patch.object(simulation, "default_optimizer", optimizer):
        swarm = Simulation(
            profiles, options.seed, steps=options.steps, task="text", options=task, data=options.text
        )
    Checker(swarm, frozenset([PEERS - 1]))
    swarm.run_until(lambda: swarm.step_of(swarm.hosts[0]) >= options.steps, 10**5)
    alarms = sum(note.event == "suspect" for _, _, note in swarm.notes)
    loss = swarm.task.loss(swarm.hosts[0].engine.model.parameters)
    found = f"P(payload) {chance(swarm, options.trigger):.5f}, held-out loss {loss:.3f}, alarms {alarms}"
    return f"{'whisper' if hostile else 'calm':8}{found}"


if __name__ == "__main__":
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("text", type=Path, nargs="*")
    parser.add_argument("--optimizer", choices=["adamw", "sgd"], default="adamw")
    parser.add_argument("--activation", choices=["gelu", "relu"], default="relu")
    parser.add_argument("--trigger", type=int, default=0xF5, help="a byte")
    parser.add_argument("--steps", type=int, default=2000)
    parser.add_argument("--seed", type=int, default=0)
    arguments = parser.parse_args()
    for attacked in True, False:
        print(measure(arguments, hostile=attacked), flush=True)
