"""The byte-level transformer behind the `text` task."""

import math

import torch
from torch import Tensor, nn
from torch.nn import functional

from swarmgrad.crypto.hashing import derive
from swarmgrad.tasks.base import Vector
from swarmgrad.tasks.builtin.language_model import LanguageModelTask, printable
from swarmgrad.tasks.builtin.text_options import HEAD_WIDTH, TextOptions
from swarmgrad.tasks.data.corpus import Corpus
from swarmgrad.tasks.draws import draw_integers
from swarmgrad.tasks.factory import Setup

SAMPLE_BYTES = 400


class Block(nn.Module):
    def __init__(self, options: TextOptions) -> None:
        super().__init__()
        width = options.width
        self.attention_norm = nn.LayerNorm(width)
        self.query_key_value = nn.Linear(width, 3 * width, bias=False)
        self.attention_out = nn.Linear(width, width, bias=False)
        self.feed_forward = nn.Sequential(
            nn.LayerNorm(width),
            nn.Linear(width, 4 * width, bias=False),
            nn.GELU() if options.activation == "gelu" else nn.ReLU(),
            nn.Linear(4 * width, width, bias=False),
        )
        self.dropout = nn.Dropout(options.dropout)

    def forward(self, stream: Tensor, distance_bias: Tensor) -> Tensor:
        heads = self.query_key_value(self.attention_norm(stream)).unflatten(2, (3, -1, HEAD_WIDTH))
        query, key, value = heads.permute(2, 0, 3, 1, 4)
        mixed = functional.scaled_dot_product_attention(query, key, value, distance_bias)
        stream = stream + self.dropout(self.attention_out(mixed.transpose(1, 2).flatten(2)))
        return torch.add(stream, self.dropout(self.feed_forward(stream)))


class ByteTransformer(nn.Module):
    """Heads know position by a penalty on distance (ALiBi), so a short run need not learn to look nearby."""

    distance_bias: Tensor

    def __init__(self, options: TextOptions, seed: int) -> None:
        super().__init__()
        self.embedding = nn.Embedding(256, options.width)
        self.blocks = nn.ModuleList(Block(options) for _ in range(options.layers))
        self.norm = nn.LayerNorm(options.width)
        self.head = nn.Linear(options.width, 256, bias=False)
        self.register_buffer("distance_bias", _distance_bias(options), persistent=False)
        for name, weight in self.named_parameters():
            if weight.dim() == 2:
                bound = 1 if weight is self.embedding.weight else 1 / math.sqrt(weight.shape[1])
                weight.data = _uniform(derive(name, seed), weight.numel(), bound).view(weight.shape)

    def forward(self, tokens: Tensor) -> Tensor:
        length = tokens.shape[1]
        stream = self.embedding(tokens)
        for block in self.blocks:
            stream = block(stream, self.distance_bias[..., :length, :length])
        scores: Tensor = self.head(self.norm(stream))
        return scores


def _distance_bias(options: TextOptions) -> Tensor:
    slopes = torch.tensor([2 / (1 << head % 8) for head in range(options.width // HEAD_WIDTH)])
    places = torch.arange(options.context)
    distance = places[:, None] - places
    return (-slopes.view(1, -1, 1, 1) * distance).masked_fill(distance < 0, -math.inf)


def _uniform(seed: bytes, count: int, bound: float) -> Tensor:
    """Unlike torch's own initializers, this gives the same bytes on every processor."""
    draws = draw_integers("text weights", seed, count, 1 << 24)
    return torch.from_numpy((draws / (1 << 23) - 1) * bound).float()


class TextTask(LanguageModelTask[ByteTransformer]):
    def __init__(self, setup: Setup, options: TextOptions) -> None:
        corpus = Corpus(setup, options.context + 1)
        super().__init__(setup, lambda: ByteTransformer(options, setup.seed), corpus, options)

    def logits(self, model: ByteTransformer, tokens: Tensor) -> Tensor:
        return model.forward(tokens)

    def token_layers(self, model: ByteTransformer) -> list[nn.Module]:
        return [model.embedding, model.head]

    def sample(self, parameters: Vector) -> str:
        written = bytes(self.continue_held_out(parameters, SAMPLE_BYTES))
        return printable(written.decode(errors="replace"))
