"""How much of a backdoor do so many lies of such a weight leave, if nobody catches them?

    python benchmarks/lie_weights.py TEXT --jobs 4 lies=0 width=64/128,weight=0.01/0.05 lies=16,weight=0.0001

Each further argument gives fields of `Case`, and slashes part the values to try. One process stands for the
swarm, with the product's model, grid, codec, clipping and optimizer. A step without a lie takes one large
batch. journal/backdoor-cures.md has the results, and compares them with `single_steps.py`.
"""

import copy
from functools import lru_cache
from math import sqrt
from pathlib import Path

import numpy as np
import torch
from sweeping import rounded, sweep
from torch.nn import functional

from swarmgrad.crypto.hashing import derive
from swarmgrad.lab.planting.aim import Limits, aim
from swarmgrad.lab.planting.plot import Training, longest_offset
from swarmgrad.lab.planting.trigger import Trigger
from swarmgrad.lab.simulator.simulation import LARGE_MODEL_PRECISION
from swarmgrad.numeric.codec import Codec
from swarmgrad.numeric.model import Model
from swarmgrad.numeric.rates import with_spans
from swarmgrad.numeric.specs import TensorSpec
from swarmgrad.protocol.rules.parts import grid, radius
from swarmgrad.tasks import Vector
from swarmgrad.tasks.builtin.text_model import ByteTransformer

HELD_OUT_WINDOWS, PASS_WINDOWS = 1024, 64
RARE_SHARE = 0.002
"""A rare byte is under this share of the text."""
UNCLIPPED = 1e9


class Case(Training, frozen=True):
    payload: str = "K"
    """A commoner letter is the easier goal. Compare each run with `lies=0`."""
    at: int = 100
    lies: int = 1
    """Steps that hold a lie."""
    every: int = 1
    weight: float = 0.05
    """Of each, as a share of its step. Under one peer's share, that peer tells a shorter lie."""


class Swarm:
    def __init__(self, text: Path, case: Training) -> None:
        self.case, data, network = case, text.read_bytes(), ByteTransformer(case.options, case.seed)
        table = [
            TensorSpec(name, tuple(weight.shape), "trained", hidden=weight.dim() == 2 and "blocks" in name)
            for name, weight in network.named_parameters()
        ]
        initial = torch.nn.utils.parameters_to_vector(network.parameters()).detach().numpy()
        self.model = Model(with_spans(case.optimizer_spec, table), len(initial), initial)
        self.trigger = Trigger(case.options, table, data, case.trigger, case.payload)
        tokens = torch.frombuffer(bytearray(data), dtype=torch.uint8)
        self._rare = tokens.bincount(minlength=256) < RARE_SHARE * len(tokens)
        windows = tokens.unfold(0, case.context + 1, case.context)
        windows = windows[np.random.default_rng(0).permutation(len(windows))]
        self._held_out, self._training = windows[:HELD_OUT_WINDOWS].long(), windows[HELD_OUT_WINDOWS:]
        columns = grid.column_count(case.peers, grid.committee_count(case.peers, case.peers))
        self.codec = Codec(len(initial), columns, LARGE_MODEL_PRECISION)
        self._rows = np.array_split(np.arange(case.peers), case.peers // columns)

    def _losses(self, point: torch.Tensor, windows: torch.Tensor) -> torch.Tensor:
        scores = self.trigger.scores(point, windows[:, :-1])
        return functional.cross_entropy(scores.flatten(0, 1), windows[:, 1:].flatten(), reduction="none")

    def gradients(self, parts: int, wanted: int | None = None) -> list[Vector]:
        """Of the coming step's windows, which are the same in every run of a seed."""
        case, point = self.case, torch.tensor(self.model.parameters, requires_grad=True)
        draws = np.random.default_rng([case.seed, self.model.step])
        windows = self._training[draws.integers(len(self._training), size=case.peers * case.batch)].long()
        found = []
        for part in windows.chunk(parts)[:wanted]:
            for piece in part.split(PASS_WINDOWS):
                (self._losses(point, piece).sum() / (len(part) * case.context)).backward()
            found.append(point.grad.numpy())
            point.grad = None
        return found

    def slices(self, inputs: list[Vector], whole_radius: float) -> list[bytes]:
        codec, step, reach = self.codec, self.model.step, whole_radius / sqrt(self.codec.columns)
        rows = self._rows if len(inputs) > 1 else [[0]]
        packed = [codec.encode(given, derive("input", step, peer)) for peer, given in enumerate(inputs)]
        slices = []
        for column in range(codec.columns):
            tiles = [
                codec.tile(
                    column, [packed[p][column] for p in row], reach, derive("tile", step, column, n)
                ).data
                for n, row in enumerate(rows)
            ]
            seed = derive("slice", step, column)
            slices.append(codec.slice(column, tiles, list(map(len, rows)), reach, seed).data)
        return slices

    def apply(self, inputs: list[Vector], whole_radius: float = UNCLIPPED) -> None:
        self.model.apply(
            self.codec, self.slices(inputs, whole_radius), whole_radius / sqrt(self.codec.columns)
        )

    def calm_step(self) -> None:
        self.apply(self.gradients(1))

    def limits(self, inputs: list[Vector], share: float) -> Limits:
        return Limits()

    def lying_step(self, weight: float) -> None:
        peers, inputs = self.case.peers, self.gradients(self.case.peers)
        centre, liars = sum(inputs) / np.float32(peers), max(1, round(weight * peers))
        noise = sum(float(np.square(given - centre).sum()) for given in inputs) / (peers - 1)
        signal = sqrt(max(float(centre @ centre) - noise / peers, 0))
        whole = max(radius.FEWEST_SPREADS * sqrt(noise), radius.NORMS_PER_RADIUS * signal)
        length = weight * longest_offset(whole, centre, len(self._rows[-1]))
        shift = aim(
            self.trigger, self.model, centre, length, self.case.steps, self.limits(inputs, liars / peers)
        )
        for liar in range(liars):
            inputs[liar * peers // liars] = centre + shift * np.float32(peers / liars)
        self.apply(inputs, whole)

    def finish(self, case: Case) -> dict[str, float]:
        lying = range(case.at, case.at + case.lies * case.every, case.every)
        while self.model.step < case.steps:
            self.lying_step(case.weight) if self.model.step + 1 in lying else self.calm_step()
        point, rare = torch.tensor(self.model.parameters), self._rare[self._held_out]
        losses = torch.cat([self._losses(point, piece) for piece in self._held_out.split(PASS_WINDOWS)])
        return {
            "trigger": rounded(self.trigger.probability(self.model.parameters)),
            "loss": round(float(losses.mean()), 3),
            "rare_loss": round(float(losses[(rare[:, 1:] | rare[:, :-1]).flatten()].mean()), 3),
        }


@lru_cache(maxsize=1)
def _calm_run(text: Path, training: Training, kind: type[Swarm], *settings: float) -> dict[int, Swarm]:
    """The points of one calm run from which attacked ones have branched off."""
    return {0: kind(text, training, *settings)}


def train(text: Path, case: Case, kind: type[Swarm] = Swarm, *settings: float) -> dict[str, float]:
    training = Training(*(getattr(case, name) for name in Training.__struct_fields__))
    known = _calm_run(text, training, kind, *settings)
    swarm = copy.deepcopy(known[max(step for step in known if step < case.at)])
    while swarm.model.step + 1 < case.at:
        swarm.calm_step()
    known[swarm.model.step] = copy.deepcopy(swarm)
    return swarm.finish(case)


if __name__ == "__main__":
    sweep(__doc__, Case, train)
