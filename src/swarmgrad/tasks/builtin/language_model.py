"""Next-token prediction on a corpus, whichever model does the predicting."""

import math
from abc import abstractmethod
from collections.abc import Callable, Iterator, Sequence
from contextlib import suppress
from contextvars import ContextVar, copy_context
from functools import partial
from typing import Protocol

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor, nn
from torch.nn import functional

from swarmgrad.numeric.specs import Role
from swarmgrad.protocol.types.run import FULL_EFFORT
from swarmgrad.tasks.base import HELD_OUT, Vector
from swarmgrad.tasks.data.corpus import Corpus, Windows
from swarmgrad.tasks.data.labels import UNPREDICTED
from swarmgrad.tasks.exact import is_exact
from swarmgrad.tasks.exact.mode import QuickMode
from swarmgrad.tasks.factory import Setup
from swarmgrad.tasks.pytorch.torch_random import seeded
from swarmgrad.tasks.pytorch.torch_roles import find_roles
from swarmgrad.tasks.pytorch.torch_task import Batch, Model, TorchTask
from swarmgrad.tasks.sketch import vector_digest
from swarmgrad.tasks.table import TRIAL_BATCHES
from swarmgrad.terminal import inert

TEMPERATURE = 0.6
SCORES_AT_ONCE = 1 << 20
"""So many stay in a processor's cache while their losses are worked out."""
TIMED_TOKENS, TIMED_PRODUCTS = 1024, 1e11
"""A part of a batch is timed for the whole if it has so many tokens, and so many tokens times weights."""
_IS_ORDINARY = ContextVar("is_ordinary", default=False)
"""Set while plain PyTorch is timed. Its own loss is quicker than `_losses`."""


class Sizes(Protocol):
    @property
    def batch(self) -> int: ...
    @property
    def micro_batch(self) -> int | None: ...
    @property
    def validation_batches(self) -> int: ...
    @property
    def products(self) -> str | None: ...


class LanguageModelTask(TorchTask[Model]):
    _compared_share = 1 / 8
    _is_built_in = True

    def __init__(self, setup: Setup, build: Callable[[], Model], corpus: Corpus, sizes: Sizes) -> None:
        self._corpus, self._sizes = corpus, sizes
        self._last_measured: tuple[object, dict[str, float]] = None, {}
        if sizes.products == "quick":
            self._exact_mode = QuickMode
        super().__init__(setup, build, self._loss_on_batch, self._loss_on_held_out)

    @abstractmethod
    def logits(self, model: Model, tokens: Tensor) -> Tensor:
        """Scores for the token after each of `tokens`."""

    @abstractmethod
    def token_layers(self, model: Model) -> Sequence[nn.Module | None]:
        """Those whose `weight` has a row for each token."""

    def row_uses(self, seeds: Sequence[bytes]) -> dict[str, NDArray[np.int64]]:
        layers = self.token_layers(self._model)
        names = {f"{name}.weight" for name, layer in self._model.named_modules() if layer in layers}
        windows = np.concatenate([self._corpus.batch(seed, self._sizes.batch) for seed in seeds])
        tokens = np.where(windows < 0, ~windows, windows).ravel()
        tables = (row for row in self._with_role("trained") if row.name in names and len(row.shape) == 2)
        return {row.name: np.bincount(tokens, minlength=row.shape[0])[: row.shape[0]] for row in tables}

    def timed_share(self, seed: bytes) -> float:
        windows = self._corpus.batch(seed, self._sizes.batch)
        tokens = max(TIMED_TOKENS, TIMED_PRODUCTS / sum(tensor.size for tensor in self.table()))
        rows = math.ceil(tokens / (windows.shape[1] - 1))
        if rows >= len(windows) or (windows < 0).any():  # Conversations differ in length.
            return 1.0
        return math.nextafter(rows / len(windows), 0)  # A share's rows are rounded up.

    def ordinary_gradients(self, parameters: Vector, seed: bytes, share: float) -> list[Callable[[], None]]:
        (context := copy_context()).run(_IS_ORDINARY.set, True)
        return [partial(context.run, way) for way in super().ordinary_gradients(parameters, seed, share)]

    def window_loss(self, model: Model, windows: Tensor) -> Tensor:
        """The mean loss on predicting each row of `windows` from its second token on."""
        tokens, targets = read_and_predicted(windows)
        return cross_entropy(self.logits(model, tokens), targets)

    def continue_held_out(self, parameters: Vector, count: int) -> list[int]:
        """`count` tokens that the model writes after a window of held-out text."""
        window = self._corpus.held_out(1)[0]
        prompt = window[1:] if (window >= 0).all() else ~window[: max(1, np.argmax(window >= 0))]
        tokens: list[int] = prompt.tolist()
        context = len(window) - 1
        generator = torch.Generator().manual_seed(0)
        with self.model_at(parameters) as model:
            for _ in range(count):
                scores = self.logits(model, torch.tensor([tokens[-context:]], device=self.device))[0, -1]
                # A model that has diverged should show nonsense, not crash its peer.
                chances = (scores.cpu() / TEMPERATURE).nan_to_num().softmax(0)
                tokens.append(int(torch.multinomial(chances, 1, generator=generator)))
        return tokens[len(prompt) :]

    def loss(self, parameters: Vector) -> float:
        return self.metrics(parameters)["loss"]

    def metrics(self, parameters: Vector) -> dict[str, float]:
        """Founding and exports ask several times about the same parameters."""
        asked = vector_digest(parameters), self._exact, self.in_float64
        if asked != self._last_measured[0]:
            self._last_measured = asked, super().metrics(parameters)
        return dict(self._last_measured[1])

    def _find_roles(self) -> dict[str, Role]:
        """Which tensors a language model writes to depends only on the length of what it reads.

        So of the usual trial batches, it takes a part of the first, the shortest and the longest.
        """
        if all(slot.trainable for slot in self._slots.values()):
            return super()._find_roles()  # It needs no trial, and so no data.
        first = TRIAL_BATCHES[0][0], 1 / FULL_EFFORT
        lengths: dict[tuple[bytes, float], int] = {}
        for seed, share in first, *TRIAL_BATCHES:
            with suppress(Exception):  # A peer that continues a run may lack some batches.
                windows = self._corpus.batch(seed, math.ceil(self._sizes.batch * share))
                lengths[seed, share] = _lengths(windows).max()
        extremes = dict.fromkeys(pick(lengths, key=lengths.__getitem__, default=first) for pick in (min, max))

        def held_out() -> float:
            windows = self._held_out_windows()
            with seeded(HELD_OUT, self.device), torch.no_grad():
                return float(
                    sum(self._shares_of_loss(self._model.eval(), windows[[_lengths(windows).argmax()]]))
                )

        return find_roles(self._slots, self._trial_batch, held_out, [first, *extremes], lenient=self.lenient)

    def _held_out_windows(self) -> Windows:
        return self._corpus.measured(self._sizes.validation_batches * self._sizes.batch)

    def _loss_on_batch(self, model: Model, batch: Batch) -> Iterator[Tensor]:
        return self._shares_of_loss(model, self._corpus.batch(batch.seed, batch.size(self._sizes.batch)))

    def _loss_on_held_out(self, model: Model) -> Tensor:
        return torch.stack(list(self._shares_of_loss(model, self._held_out_windows()))).sum()

    def _shares_of_loss(self, model: Model, windows: Windows) -> Iterator[Tensor]:
        """What each micro-batch adds to the mean loss."""
        predicted, rows = windows[:, 1:] >= 0, self._sizes.micro_batch or self._sizes.batch
        total = int(predicted.sum())
        for start in range(0, len(windows), rows):
            own = predicted[start : start + rows]
            # Whatever follows the last answer is padding, or counts for nothing.
            part = windows[start : start + rows, : np.flatnonzero(own.any(0))[-1] + 2]
            share = int(own.sum()) / total
            yield self.window_loss(model, torch.from_numpy(part).to(self.device)) * share


def _lengths(windows: Windows) -> Windows:
    """Of each row, up to the last token that is predicted."""
    return np.asarray(((windows >= 0) * np.arange(1, windows.shape[1] + 1)).max(1))


def read_and_predicted(windows: Tensor) -> tuple[Tensor, Tensor]:
    """The tokens that a model reads, and the target that follows each."""
    masked = windows < 0
    return torch.where(masked, ~windows, windows)[:, :-1], windows.masked_fill(masked, UNPREDICTED)[:, 1:]


def cross_entropy(scores: Tensor, targets: Tensor) -> Tensor:
    if is_exact() or _IS_ORDINARY.get():
        return functional.cross_entropy(scores.flatten(0, 1), targets.flatten())
    if scores.requires_grad or scores.device.type != "cpu":
        losses = _losses(scores, targets)
    else:
        rows = max(1, SCORES_AT_ONCE // scores.shape[2])
        parts = zip(*(torch.split(x.flatten(0, 1), rows) for x in (scores, targets)), strict=True)
        losses = torch.cat([_losses(*part) for part in parts]).view(targets.shape)
    counted = targets != UNPREDICTED
    return (losses * counted).sum(1).sum() / counted.sum()


def _losses(scores: Tensor, targets: Tensor) -> Tensor:
    """Torch's own adds up a large vocabulary so carelessly that processors disagree by 5e-4."""
    scores = scores - scores.detach().amax(-1, keepdim=True)
    return scores.logsumexp(-1) - scores.gather(-1, targets.clamp(min=0)[..., None])[..., 0]


def printable(text: str) -> str:
    """Strangers shaped the model, so what it writes must not be able to drive a terminal."""
    return "\n".join(map(inert, text.split("\n")))
