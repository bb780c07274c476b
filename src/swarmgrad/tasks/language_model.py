"""Next-token prediction on a corpus, whichever model does the predicting."""

from abc import abstractmethod
from collections.abc import Callable, Iterator

import torch
from torch import Tensor
from torch.nn import functional

from swarmgrad.tasks.base import Vector
from swarmgrad.tasks.corpus import Corpus, Windows
from swarmgrad.tasks.exact import is_exact
from swarmgrad.tasks.factory import Setup
from swarmgrad.tasks.torch_task import Batch, Model, TorchTask
from swarmgrad.terminal import inert

HELD_OUT_BATCHES = 8
TEMPERATURE = 0.6


class LanguageModelTask(TorchTask[Model]):
    def __init__(
        self, setup: Setup, build: Callable[[], Model], corpus: Corpus, rows: int, micro_batch: int | None
    ) -> None:
        self._corpus = corpus
        self._rows = rows
        self._micro_batch = micro_batch or rows
        super().__init__(setup, build, self._loss_on_batch, self._loss_on_held_out)

    @abstractmethod
    def logits(self, model: Model, tokens: Tensor) -> Tensor:
        """Scores for the token after each of `tokens`."""

    def window_loss(self, model: Model, windows: Tensor) -> Tensor:
        """The mean loss on predicting each row of `windows` from its second token on."""
        return cross_entropy(self.logits(model, windows[:, :-1]), windows[:, 1:])

    def continue_held_out(self, parameters: Vector, count: int) -> list[int]:
        """`count` tokens that the model writes after a window of held-out text."""
        tokens: list[int] = self._corpus.held_out(1)[0, 1:].tolist()
        context = len(tokens)
        generator = torch.Generator().manual_seed(0)
        with self.model_at(parameters) as model:
            for _ in range(count):
                scores = self.logits(model, torch.tensor([tokens[-context:]], device=self.device))[0, -1]
                # A model that has diverged should show nonsense, not crash its peer.
                chances = (scores.cpu() / TEMPERATURE).nan_to_num().softmax(0)
                tokens.append(int(torch.multinomial(chances, 1, generator=generator)))
        return tokens[context:]

    def _loss_on_batch(self, model: Model, batch: Batch) -> Iterator[Tensor]:
        return self._shares_of_loss(model, self._corpus.batch(batch.seed, batch.size(self._rows)))

    def _loss_on_held_out(self, model: Model) -> Tensor:
        windows = self._corpus.held_out(HELD_OUT_BATCHES * self._rows)
        return torch.stack(list(self._shares_of_loss(model, windows))).sum()

    def _shares_of_loss(self, model: Model, windows: Windows) -> Iterator[Tensor]:
        """What each micro-batch adds to the mean loss."""
        for part in torch.split(torch.from_numpy(windows).to(self.device), self._micro_batch):
            yield self.window_loss(model, part) * (len(part) / len(windows))


def cross_entropy(scores: Tensor, targets: Tensor) -> Tensor:
    if is_exact():
        return functional.cross_entropy(scores.flatten(0, 1), targets.flatten())
    # Torch's own adds up a large vocabulary so carelessly that processors disagree by 5e-4.
    scores = scores - scores.detach().amax(2, keepdim=True)
    return (scores.logsumexp(2) - scores.gather(2, targets[..., None])[..., 0]).mean(1).mean()


def printable(text: str) -> str:
    """Strangers shaped the model, so what it writes must not be able to drive a terminal."""
    return "\n".join(map(inert, text.split("\n")))
