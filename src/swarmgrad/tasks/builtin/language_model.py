"""Next-token prediction on a corpus, whichever model does the predicting."""

from abc import abstractmethod
from collections.abc import Callable, Iterator
from typing import Protocol

import numpy as np
import torch
from torch import Tensor
from torch.nn import functional

from swarmgrad.tasks.base import Vector
from swarmgrad.tasks.data.corpus import Corpus, Windows
from swarmgrad.tasks.data.labels import UNPREDICTED
from swarmgrad.tasks.exact import is_exact
from swarmgrad.tasks.exact.mode import QuickMode
from swarmgrad.tasks.factory import Setup
from swarmgrad.tasks.pytorch.torch_task import Batch, Model, TorchTask
from swarmgrad.terminal import inert

TEMPERATURE = 0.6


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
        if sizes.products == "quick":
            self._exact_mode = QuickMode
        super().__init__(setup, build, self._loss_on_batch, self._loss_on_held_out)

    @abstractmethod
    def logits(self, model: Model, tokens: Tensor) -> Tensor:
        """Scores for the token after each of `tokens`."""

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

    def _loss_on_batch(self, model: Model, batch: Batch) -> Iterator[Tensor]:
        return self._shares_of_loss(model, self._corpus.batch(batch.seed, batch.size(self._sizes.batch)))

    def _loss_on_held_out(self, model: Model) -> Tensor:
        windows = self._corpus.measured(self._sizes.validation_batches * self._sizes.batch)
        return torch.stack(list(self._shares_of_loss(model, windows))).sum()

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


def read_and_predicted(windows: Tensor) -> tuple[Tensor, Tensor]:
    """The tokens that a model reads, and the target that follows each."""
    masked = windows < 0
    return torch.where(masked, ~windows, windows)[:, :-1], windows.masked_fill(masked, UNPREDICTED)[:, 1:]


def cross_entropy(scores: Tensor, targets: Tensor) -> Tensor:
    if is_exact():
        return functional.cross_entropy(scores.flatten(0, 1), targets.flatten())
    # Torch's own adds up a large vocabulary so carelessly that processors disagree by 5e-4.
    scores = scores - scores.detach().amax(2, keepdim=True)
    losses = scores.logsumexp(2) - scores.gather(2, targets.clamp(min=0)[..., None])[..., 0]
    counted = targets != UNPREDICTED
    return (losses * counted).sum(1).sum() / counted.sum()


def printable(text: str) -> str:
    """Strangers shaped the model, so what it writes must not be able to drive a terminal."""
    return "\n".join(map(inert, text.split("\n")))
