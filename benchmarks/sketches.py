"""What held-out loss do single steps reach with a sketch of each gradient, against their rivals?

    python benchmarks/sketches.py TEXT --jobs 4 rate=1/2 form=power,window=1/16 local_steps=16,steps=20,bits=2

Each further argument gives fields of `Case`, and slashes part the values to try. One process stands for the
swarm, with the product's model, codec and optimizers. Gradients are in bfloat16, and nothing is clipped but
the aggregate's length. journal/sketches.md has the results.
"""

from functools import cache
from pathlib import Path
from typing import Literal

import numpy as np
import torch
from msgspec.structs import replace
from sketch_forms import FORMS, Form, Whole
from sweeping import sweep
from torch import Tensor
from torch.nn import functional
from torch.nn.attention import SDPBackend, sdpa_kernel

from swarmgrad.crypto.hashing import Buffer, derive
from swarmgrad.lab.planting.plot import Training
from swarmgrad.numeric import model as shared
from swarmgrad.numeric.codec import GROUP_FLOATS, Codec
from swarmgrad.numeric.rates import with_spans
from swarmgrad.numeric.specs import OptimizerSpec, Precision, TensorSpec
from swarmgrad.tasks.builtin.text_model import ByteTransformer
from swarmgrad.tasks.rounds.local_optimizer import LocalOptimizer, places_of
from swarmgrad.tasks.rounds.rounds import OUTER
from swarmgrad.tasks.workspace import Workspace

HELD_OUT_WINDOWS, PASS_WINDOWS = 2048, 64
UNCLIPPED = 1e9


class Case(Training, frozen=True):
    peers: int = 4
    batch: int = 8
    optimizer: Literal["adamw", "muon"] = "muon"
    momentum: float = 0.8
    muon_gain: float = 1.0
    form: Form = "whole"
    fewer: float = 16
    """A sketch has one value for so many of a hidden matrix."""
    tables: float = 2
    """An embedding or the head sends so many times a hidden matrix's share of its values."""
    window: int = 1
    """Steps after which a trainer forgets what it has not sent. With 1 it has no state. 0 is never."""
    bits: int = 4
    """The codec's. It has no format of 1 bit, which `signs` stands for."""
    late: int = 0
    """1 computes each gradient during the exchange of the one before."""
    local_steps: int = 1

    @property
    def optimizer_spec(self) -> OptimizerSpec:
        return replace(
            super().optimizer_spec, momentum=self.momentum, muon_gain=self.muon_gain, clip_norm=1.0,
            warmup_steps=self.steps // 20, schedule="wsd", cooldown_steps=self.steps * 2 // 3,
            final_rate_share=0.0,
        )  # fmt: skip


class Quick(Workspace):
    """PyTorch's own rounding, for its tensors or NumPy's arrays. Exact products would take most of a run."""

    def __init__(self) -> None:
        pass

    def sqrt(self, x: Tensor) -> Tensor:
        return x**0.5

    def mean(self, x: Tensor, axes: tuple[int, ...]) -> Tensor:
        return x.mean(axes, keepdims=True)

    def product(self, left: Tensor, right: Tensor) -> Tensor:
        result = (torch.as_tensor(left).bfloat16() @ torch.as_tensor(right).bfloat16()).float()
        return result if isinstance(left, Tensor) else result.numpy()


def signs(values: Tensor) -> Tensor:
    """One bit for each value after a random rotation of its group, at the scale that leaves no bias."""
    rotation = torch.linalg.qr(torch.randn(GROUP_FLOATS, GROUP_FLOATS)).Q
    groups = functional.pad(values, (0, -len(values) % GROUP_FLOATS)).view(-1, GROUP_FLOATS) @ rotation
    scale = groups.square().sum(1, True) / groups.abs().sum(1, True).clamp(min=1e-30)
    return (groups.sign() * scale @ rotation.T).flatten()[: len(values)]


class Grid:
    """A square one. It rounds inputs, their tiles and the slice."""

    def __init__(self, floats: int, case: Case) -> None:
        self._codec = Codec(floats, 1, Precision(*[case.bits] * 3)) if case.bits > 1 else None
        self._rows = np.array_split(np.arange(case.peers), round(case.peers**0.5))
        self._keeps = case.form == "whole"
        """A sketch's rounding error cannot be carried, since the next step has other bases."""
        self._carries: list[Buffer | None] = [None] * (len(self._rows) + 1)

    def mean(self, inputs: Tensor, step: int) -> Tensor:
        codec, rows, carries, keep = self._codec, self._rows, self._carries, self._keeps
        if codec is None:
            return signs(sum(signs(sum(map(signs, inputs[row]))) for row in rows)) / len(inputs)
        packed = [codec.encode(x.numpy(), derive("input", step, peer))[0] for peer, x in enumerate(inputs)]
        tiles = [
            codec.tile(0, [packed[p] for p in row], UNCLIPPED, derive("tile", step, n), carries[n], keep=keep)
            for n, row in enumerate(rows)
        ]
        parts = [tile.data for tile in tiles], list(map(len, rows))
        final = codec.slice(0, *parts, UNCLIPPED, derive("slice", step), carries[-1], keep=keep)
        self._carries = [made.residue for made in (*tiles, final)]
        return torch.from_numpy(codec.aggregate([final.data], UNCLIPPED))


@cache
def windows_of(text: Path, context: int) -> tuple[Tensor, Tensor]:
    """For training, and held out from the text's last tenth."""
    windows = torch.frombuffer(bytearray(text.read_bytes()), dtype=torch.uint8).unfold(
        0, context + 1, context
    )
    training, rest = windows.tensor_split([len(windows) * 9 // 10])
    return training, rest[:: max(1, len(rest) // HELD_OUT_WINDOWS)][:HELD_OUT_WINDOWS]


class Swarm:
    def __init__(self, text: Path, case: Case) -> None:
        shared.Arithmetic = Quick
        torch.set_flush_denormal(True)
        torch.manual_seed(case.seed)
        self.text, self.case, self._network = text, case, ByteTransformer(case.options, case.seed)
        self.table = [
            TensorSpec(name, tuple(weight.shape), "trained", hidden=weight.dim() == 2 and "blocks" in name)
            for name, weight in self._network.named_parameters()
        ]
        self._places, self._draws = list(places_of(self.table)), np.random.default_rng(case.seed)
        initial = torch.nn.utils.parameters_to_vector(self._network.parameters()).detach()
        spec = OUTER if case.local_steps > 1 else case.optimizer_spec
        self.model = shared.Model(with_spans(spec, self.table), len(initial), initial.numpy())
        self._fine = Codec(len(initial), 1, Precision(8, 8, 8))
        self.forms = []
        for number, (tensor, matrix) in enumerate(zip(self.table, self._matrices(initial), strict=True)):
            fewer = case.fewer / (1 if tensor.hidden else case.tables)
            form = FORMS[case.form] if len(tensor.shape) > 1 and fewer > 1 else Whole
            self.forms.append(form(*matrix.shape, fewer, number))
        self.sizes = [len(part) for part in self._parts(initial)]
        self._grid = Grid(sum(self.sizes), case)
        self._unsent, self._earlier = torch.zeros(case.peers, len(initial)), initial.clone()

    def _matrices(self, vector: Tensor) -> list[Tensor]:
        """Views. A table's rows are its tokens, and any other matrix is tall."""
        views = [(place.matrix(vector), place.tensor.hidden) for place in self._places]
        return [x.mT if hidden and x.shape[-2] < x.shape[-1] else x for x, hidden in views]

    def _parts(self, vector: Tensor) -> list[Tensor]:
        return [form.send(matrix) for form, matrix in zip(self.forms, self._matrices(vector), strict=True)]

    def sketch(self, vector: Tensor) -> Tensor:
        return torch.cat(self._parts(vector), -1)

    def rebuild(self, sketch: Tensor) -> Tensor:
        vector = torch.empty(*sketch.shape[:-1], self.model.trainable)
        for form, matrix, part in zip(
            self.forms, self._matrices(vector), sketch.split(self.sizes, -1), strict=True
        ):
            matrix.copy_(form.rebuild(part))
        return vector

    def _loss(self, point: Tensor, windows: Tensor) -> Tensor:
        torch.nn.utils.vector_to_parameters(point, self._network.parameters())
        with torch.autocast("cpu", torch.bfloat16), sdpa_kernel(SDPBackend.MATH):
            scores = self._network(windows[:, :-1].long())
            return functional.cross_entropy(scores.flatten(0, 1), windows[:, 1:].long().flatten())

    def _gradient(self, point: Tensor) -> Tensor:
        training, total = windows_of(self.text, self.case.context)[0], 0
        for piece in training[self._draws.integers(len(training), size=self.case.batch)].split(PASS_WINDOWS):
            loss = self._loss(point, piece) * (len(piece) / self.case.batch)
            total += torch.cat(
                [x.flatten() for x in torch.autograd.grad(loss, [*self._network.parameters()])]
            )
        return total

    def _round(self, start: Tensor) -> Tensor:
        point, stride = start.clone(), 1 / self.case.local_steps
        optimizer = LocalOptimizer(self.case.optimizer_spec, self._places, Quick(), point)
        for number in range(self.case.local_steps):
            optimizer.step(self._gradient(point), self.model.step + number * stride, stride)
        return start - point

    def inputs(self) -> Tensor:
        """What each trainer sends in the coming step."""
        case, point = self.case, torch.tensor(self.model.parameters)
        if case.late:
            point, self._earlier = self._earlier, point
        work = self._round if case.local_steps > 1 else self._gradient
        owed = torch.stack([work(point) for _ in range(case.peers)])
        if case.window == 1:
            return self.sketch(owed)
        if not case.window or self.model.step % case.window:
            owed += self._unsent
        sent = self.sketch(owed)
        self._unsent = owed - self.rebuild(sent)
        return sent

    def apply(self, inputs: Tensor) -> None:
        mean = self._grid.mean(inputs, self.model.step)
        packed = self._fine.encode(self.rebuild(mean).numpy(), derive("rebuilt", self.model.step))
        self.model.apply(self._fine, packed, UNCLIPPED)
        for form, part in zip(self.forms, mean.split(self.sizes), strict=True):
            form.advance(part)

    def train_until(self, step: int) -> None:
        while self.model.step < step:
            self.apply(self.inputs())

    @torch.no_grad()
    def loss(self) -> float:
        point, held_out = torch.tensor(self.model.parameters), windows_of(self.text, self.case.context)[1]
        return round(float(np.mean([self._loss(point, piece) for piece in held_out.split(PASS_WINDOWS)])), 3)


def train(text: Path, case: Case) -> dict[str, float]:
    swarm = Swarm(text, case)
    swarm.train_until(case.steps)
    return {"loss": swarm.loss(), "fewer": round(swarm.model.trainable / sum(swarm.sizes), 1)}


if __name__ == "__main__":
    sweep(__doc__, Case, train)
