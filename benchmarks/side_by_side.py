"""Trains all of a swarm's copies of a language model at once, in bfloat16, for `local_rounds.py`.

The round and its optimizer are the product's. Only their workspace differs: its arrays have a row for each
peer, and its arithmetic is PyTorch's own.
"""

import copy
from collections.abc import Callable, Iterator
from typing import Any

import torch
from torch import Tensor
from torch.nn import functional

from swarmgrad.numeric.rates import learning_rate
from swarmgrad.numeric.specs import OptimizerSpec
from swarmgrad.tasks import Vector
from swarmgrad.tasks.rounds.local_optimizer import LocalOptimizer, Place, places_of
from swarmgrad.tasks.rounds.rounds import seed_of_step
from swarmgrad.tasks.workspace import Workspace

TABLE_RANKS = 4
"""An embedding's sketch gets this many times the rank of a hidden matrix's."""


class SideBySide(Workspace):
    def __init__(self, task: Any, copies: int, batches: int) -> None:
        """Each of the `copies` takes so many `batches` in a step."""
        self._task, self._batches = task, batches
        # On a CPU the fused attention takes twice as long as the rest of a small model.
        torch.backends.cuda.enable_flash_sdp(task.device.type != "cpu")
        self.places = list(places_of(task.table()))
        self._point = torch.zeros(copies, self.places[-1].span.stop, device=task.device)
        self._slope = torch.zeros_like(self._point)
        self._windows = self._read([bytes(32)] * copies * batches).to(task.device)
        self._passes = [_replayable(self._backward(number), task.device) for number in range(copies)]
        self.seeds: list[bytes] = []
        super().__init__(lambda point, seed, share: self.slopes())

    def _read(self, seeds: list[bytes]) -> Tensor:
        rows = [torch.from_numpy(self._task._corpus.batch(seed, self._task._sizes.batch)) for seed in seeds]
        return torch.cat(rows).unflatten(0, (len(self._point), -1))

    def _backward(self, number: int) -> Callable[[], None]:
        model, windows = copy.deepcopy(self._task._model).train(), self._windows[number]
        for place in self.places:
            weight = model.get_parameter(place.tensor.name)
            weight.data = self._point[number, place.span].view(place.tensor.shape)
            weight.grad = self._slope[number, place.span].view(place.tensor.shape)

        def backward() -> None:
            with torch.autocast(windows.device.type, torch.bfloat16, cache_enabled=False):
                tokens = windows[:, :-1]
                scores = model(tokens, use_cache=False).logits if hasattr(model, "config") else model(tokens)
                loss = functional.cross_entropy(scores.flatten(0, 1), windows[:, 1:].flatten())
            loss.backward()

        return backward

    def slopes(self) -> Tensor:
        """At the loaded point, on the next of `seeds`."""
        count = len(self._point) * self._batches
        self._windows.copy_(self._read(self.seeds[:count]))
        del self.seeds[:count]
        self._slope.zero_()
        for finish in [begin() for begin in self._passes]:
            finish()
        return self._slope

    def load(self, vector: Vector) -> Tensor:
        self._point[:] = torch.tensor(vector, device=self._point.device)
        return self._point

    def unload(self, array: Tensor) -> Vector:
        return array.to("cpu", copy=True).numpy()

    def sqrt(self, x: Tensor) -> Tensor:
        return x.sqrt()

    def mean(self, x: Tensor, axes: tuple[int, ...]) -> Tensor:
        return x.mean(axes, keepdim=True)

    def product(self, left: Tensor, right: Tensor) -> Tensor:
        return left.bfloat16() @ right.bfloat16()


def _replayable(work: Callable[[], None], device: torch.device) -> Callable[[], Callable[[], None]]:
    """A function that begins the work, and returns one that waits for it. On a GPU it replays a graph."""
    if device.type != "cuda":
        return lambda: work
    main, stream, graph = torch.cuda.current_stream(), torch.cuda.Stream(), torch.cuda.CUDAGraph()
    stream.wait_stream(main)
    with torch.cuda.stream(stream):
        work()
        work()
    with torch.cuda.graph(graph, stream=stream):
        work()

    def begin() -> Callable[[], None]:
        stream.wait_stream(main)
        with torch.cuda.stream(stream):
            graph.replay()
        return lambda: main.wait_stream(stream)

    return begin


def rounds(task: Any, length: int, peers: int, seeds: Iterator[bytes]) -> Callable[[Vector, int], Any]:
    """What all peers send at a step."""
    space = SideBySide(task.inner, peers, 1)
    task.inner.workspace = lambda: space

    def work(parameters: Vector, step: int) -> Any:
        dealt = [next(seeds) for _ in range(peers)]
        space.seeds = [seed_of_step(seed, number) for number in range(length) for seed in dealt]
        return task.gradient(parameters, bytes(32), 1.0, step or None)

    return work


def descend(
    task: Any, spec: OptimizerSpec, peers: int, seeds: Iterator[bytes], steps: int, rank: int
) -> Vector:
    """One exchange of the plain mean for each step. AdamW is PyTorch's."""
    initial, space = task.initial(), SideBySide(task, 1, peers)
    point = space.load(initial)
    adamw = torch.optim.AdamW([point], 0, (spec.momentum, spec.beta2), spec.epsilon, spec.weight_decay)
    muon = LocalOptimizer(spec, space.places, space, point)
    matrices = [place for place in space.places if place.rows > 1]
    sketches = [Sketch(place, rank, point) for place in matrices] if rank else []
    for step in range(steps):
        space.seeds = [next(seeds) for _ in range(peers)]
        slope = space.slopes()
        for sketch in sketches:
            sketch.compress(slope)
        if spec.name == "muon":
            muon.step(slope, step, 1)
        else:
            point.grad, adamw.param_groups[0]["lr"] = slope, learning_rate(spec, step)
            adamw.step()
    if saved := sum(sketch.saved for sketch in sketches):
        print(f"rank {rank} sends {len(initial) / (len(initial) - saved):.1f} times fewer values")
    return space.unload(point)[0]


class Sketch:
    """The rival of rounds: peers send a matrix's products with two shared bases, and carry the rest over.

    That is linear, so the mean of the peers' gradients can stand for them all.
    """

    def __init__(self, place: Place, rank: int, point: Tensor) -> None:
        self._place, self._unsent = place, torch.zeros_like(place.matrix(point)[0])
        rank *= 1 if place.tensor.hidden else TABLE_RANKS
        self._bases = [_basis(point.new_empty(side, rank).normal_()) for side in self._unsent.shape]
        self.saved = place.tensor.size - rank * sum(self._unsent.shape)

    def compress(self, gradient: Tensor) -> None:
        slope, (left, right) = self._place.matrix(gradient)[0], self._bases
        self._unsent += slope
        columns, rows = self._unsent @ right, left.T @ self._unsent
        slope.copy_(left @ (rows - left.T @ columns @ right.T) + columns @ right.T)
        self._unsent -= slope
        self._bases = [_basis(columns), _basis(rows.T)]


def _basis(columns: Tensor) -> Tensor:
    basis: Tensor = torch.linalg.qr(columns).Q
    return basis
