"""Unlike learning problems in plain PyTorch. Each has its own data, of which the last fifth is held out."""

import math
import random

import numpy as np
import torch
from torch import nn
from torch.nn import functional as F

from swarmgrad.tasks import task_factory
from swarmgrad.tasks.torch_task import TorchTask


class Problem:
    batch, steps, rate = 32, 150, 0.01

    def __init__(self):
        with torch.random.fork_rng():
            torch.manual_seed(0)
            self._columns = self.data()
        self._split = len(self._columns[0]) * 4 // 5

    def batch_loss(self, model, batch):
        rows = batch.indices(self.batch, self._split)
        return self.loss(model, *(column[rows] for column in self._columns))

    def held_out_loss(self, model):
        return self.loss(model, *(column[self._split :] for column in self._columns))

    def loss(self, model, x, y):
        return F.mse_loss(model(x)[:, 0], y) if y.is_floating_point() else F.cross_entropy(model(x), y)


def mlp(inputs, outputs=1, activation=nn.GELU):
    return nn.Sequential(nn.Linear(inputs, 32), activation(), nn.Linear(32, outputs))


def noisy_sum(z):
    return z.sum(1) / math.sqrt(z.shape[1]) + 0.2 * torch.randn(len(z))


def zipf(count, size):
    return torch.multinomial(1 / torch.arange(1.0, size + 1), count, replacement=True)


def bars(count, side):
    """Noisy images of a bar that lies flat or stands upright, and is bright or dark."""
    labels, places = torch.randint(4, (count,)), torch.randint(side - 2, (count, 1))
    line = ((torch.arange(side) >= places) & (torch.arange(side) < places + side // 8)).float()
    images = torch.where(labels[:, None, None] % 2 == 0, line[:, None, :], line[:, :, None])
    images = images * (labels // 2 * 2 - 1)[:, None, None] + torch.randn(count, side, side)
    return images[:, None], labels


class SparseEmbeddings(Problem):
    """Most rows get no gradient in most steps."""

    def data(self):
        words = zipf(20_000 * 3, 5000).view(-1, 3)
        return words, noisy_sum(torch.randn(5000)[words])

    def build(self):
        bag = nn.EmbeddingBag(5000, 8, mode="sum")
        nn.init.normal_(bag.weight, std=0.05)
        return nn.Sequential(bag, nn.Linear(8, 1))


class RareClass(Problem):
    """One example in a hundred is positive, so most batches have none."""

    batch, steps, rate = 16, 300, 0.05

    def data(self):
        y = (torch.rand(100_000) < 0.01).long()
        return torch.randn(100_000, 8) + 0.5 * y[:, None], y

    def build(self):
        return nn.Linear(8, 2)


class HeavyTails(Problem):
    """The target is skewed, so its mean lies far from its median."""

    batch = 8

    def data(self):
        x = torch.randn(50_000, 8)
        return x, noisy_sum(x) + 0.3 * torch.randn(50_000).mul(1.3).exp()

    def build(self):
        return mlp(8)


class MixedScales(Problem):
    """Two heads whose losses, and so whose gradients, differ by a factor of a million."""

    def data(self):
        x = torch.randn(10_000, 8)
        return x, noisy_sum(x), noisy_sum(x.abs())

    def build(self):
        return nn.ModuleList([mlp(8), mlp(8)])

    def loss(self, model, x, loud, quiet):
        errors = F.mse_loss(model[0](x)[:, 0], loud), F.mse_loss(model[1](x)[:, 0], quiet)
        return 1000 * errors[0] + errors[1] / 1000 if model.training else sum(errors)


class RunningStatistics(Problem):
    """Columns in different units, which BatchNorm standardises."""

    batch = 128

    def data(self):
        z = torch.randn(20_000, 8)
        return z * torch.tensor([1000, 0.01, 1, 1, 1, 1, 1, 1]), noisy_sum(z)

    def build(self):
        return nn.Sequential(nn.BatchNorm1d(8), mlp(8))


class StatisticsInALargerModel(Problem):
    """Columns whose units span eight orders of magnitude, in a model too large to count as tiny."""

    batch, steps, rate = 128, 120, 0.003

    def data(self):
        z = torch.randn(20_000, 8)
        return z * torch.tensor([1e6, 1000, 0.01, 1, 1, 1, 1, 1]), noisy_sum(z)

    def build(self):
        return nn.Sequential(nn.BatchNorm1d(8, momentum=0.3), nn.Linear(8, 512), nn.GELU(), mlp(512))


class TwoSources(Problem):
    """Each source has its own BatchNorm, and a training batch passes through only one."""

    batch, steps = 128, 200

    def data(self):
        z = torch.randn(20_000, 8)
        return z, noisy_sum(z)

    def build(self):
        return nn.ModuleList([nn.BatchNorm1d(8), nn.BatchNorm1d(8), mlp(8)])

    def loss(self, model, z, y):
        sources = [random.randrange(2)] if model.training else [0, 1]
        errors = [F.mse_loss(model[2](model[n](2 * z + (3, -3)[n]))[:, 0], y) for n in sources]
        return sum(errors) / len(errors)


class MovingAverage(Problem):
    """It answers with a frozen copy of its weights, which each batch moves towards them."""

    def data(self):
        x = torch.randn(10_000, 16)
        return x, (x[:, :6] + 0.5 * torch.randn(10_000, 6)).argmax(1)

    def build(self):
        return nn.ModuleList([mlp(16, 6), mlp(16, 6).requires_grad_(False)])

    def loss(self, model, x, y):
        if model.training:
            for weight, average in zip(model[0].parameters(), model[1].parameters(), strict=True):
                average.lerp_(weight.detach(), 0.1)
        return F.cross_entropy(model[0 if model.training else 1](x), y)


class Augmentation(Problem):
    """A convolutional network with ReLU and dropout, whose batches are changed by three generators."""

    batch, steps = 16, 120

    def data(self):
        return bars(4000, 8)

    def build(self):
        layers = nn.Conv2d(1, 8, 3), nn.BatchNorm2d(8), nn.ReLU(), nn.MaxPool2d(2), nn.Flatten()
        return nn.Sequential(*layers, nn.Dropout(0.1), nn.Linear(72, 4))

    def loss(self, model, x, y):
        y = F.one_hot(y, 4).float()
        if model.training:
            x = x.flip(3) if np.random.rand() < 0.5 else x
            x = x + 0.1 * torch.randn_like(x)
            if random.random() < 0.1:
                share = random.betavariate(1, 1)
                x, y = x.lerp(x.flip(0), share), y.lerp(y.flip(0), share)
        return F.cross_entropy(model(x), y)


class Recurrent(Problem):
    """An LSTM adds up the marked members of a sequence."""

    rate = 0.02

    def data(self):
        values, marks = torch.randn(10_000, 8), (torch.rand(10_000, 8) < 0.4).float()
        return torch.stack([values, marks], 2), noisy_sum(values * marks)

    def build(self):
        return nn.ModuleList([nn.LSTM(2, 16, batch_first=True), nn.Linear(16, 1)])

    def loss(self, model, x, y):
        return F.mse_loss(model[1](model[0](x)[0][:, -1])[:, 0], y)


class Contrastive(Problem):
    """Two towers with a tied layer, and a single learnt temperature."""

    def data(self):
        z = torch.randn(2560, 6)
        return tuple(z @ torch.randn(6, 12) + torch.randn(2560, 12) for _ in range(2))

    def build(self):
        model = nn.ModuleList([mlp(12, 8), mlp(12, 8)])
        model[1][2].weight, model.sharpness = model[0][2].weight, nn.Parameter(torch.ones(()))
        return model

    def loss(self, model, one, other):
        scores = F.normalize(model[0](one)) @ F.normalize(model[1](other)).T * model.sharpness.exp()
        return F.cross_entropy(scores, torch.arange(len(scores)))


class SpectralNorm(Problem):
    """Each batch takes a step of power iteration, in buffers."""

    def data(self):
        x = torch.randn(10_000, 8)
        return x, noisy_sum(x.tanh())

    def build(self):
        model = mlp(8, activation=nn.Tanh)
        nn.utils.parametrizations.spectral_norm(model[0])
        return model


class MixtureOfExperts(Problem):
    """A tiny Mixtral with its balancing loss, on a Markov chain."""

    batch, steps = 8, 80

    def data(self):
        chances, tokens = (3 * torch.randn(32, 32)).softmax(1), [torch.randint(32, (2000, 1))]
        for _ in range(15):
            tokens.append(torch.multinomial(chances[tokens[-1][:, 0]], 1))
        return (torch.cat(tokens, 1),)

    def build(self):
        from transformers import MixtralConfig, MixtralForCausalLM

        sizes = {"vocab_size": 32, "hidden_size": 32, "intermediate_size": 32, "num_hidden_layers": 1}
        heads = {"num_attention_heads": 2, "num_key_value_heads": 2, "num_local_experts": 4}
        return MixtralForCausalLM(
            MixtralConfig(**sizes, **heads, output_router_logits=True, router_aux_loss_coef=0.02)
        )

    def loss(self, model, tokens):
        return model(tokens, labels=tokens).loss


class PretrainedImageModel(Problem):
    """The first two stages of ResNet-18 with their statistics, under a new head."""

    batch, steps, rate = 16, 40, 0.001

    def data(self):
        images, labels = bars(2500, 32)
        labels = torch.where(torch.rand(2500) < 0.2, torch.randint(4, (2500,)), labels)
        return images.expand(-1, 3, -1, -1), labels

    def build(self):
        from transformers import ResNetModel

        resnet = ResNetModel.from_pretrained("microsoft/resnet-18")
        stages = resnet.embedder, *resnet.encoder.stages[:2]
        return nn.Sequential(*stages, nn.AdaptiveAvgPool2d(1), nn.Flatten(), nn.Linear(128, 4))


class PretrainedTextEncoder(Problem):
    """The first two layers of MiniLM tell a sentence's topic. The lower one and the embeddings are frozen."""

    batch, steps, rate = 8, 30, 0.0005
    NAME = "sentence-transformers/all-MiniLM-L6-v2"
    TOPICS = (
        "dog cat horse wolf sheep tiger mouse bear eagle whale",
        "bread rice cheese soup apple butter cake onion honey tea",
        "train bus truck ship car bicycle plane taxi ferry tram",
    )

    def data(self):
        from transformers import AutoTokenizer

        words = [topic.split() for topic in self.TOPICS]
        labels, picks = torch.randint(3, (1000,)), torch.randint(10, (1000,))
        texts = [f"we saw the {words[label][pick]}" for label, pick in zip(labels, picks, strict=True)]
        labels = torch.where(torch.rand(1000) < 0.2, torch.randint(3, (1000,)), labels)
        return AutoTokenizer.from_pretrained(self.NAME)(
            texts, padding=True, return_tensors="pt"
        ).input_ids, labels

    def build(self):
        from transformers import AutoModel

        options = {"num_hidden_layers": 2, "add_pooling_layer": False, "attn_implementation": "eager"}
        encoder = AutoModel.from_pretrained(self.NAME, **options).requires_grad_(False)
        encoder.encoder.layer[1].attention.requires_grad_(True)
        return nn.ModuleList([encoder, nn.Linear(384, 3)])

    def loss(self, model, tokens, labels):
        return F.cross_entropy(model[1](model[0](tokens).last_hidden_state.mean(1)), labels)


PROBLEMS = {kind.__name__: kind for kind in Problem.__subclasses__()}


@task_factory
def make(setup):
    problem = PROBLEMS[setup.options["problem"]]()
    return TorchTask(setup, problem.build, problem.batch_loss, problem.held_out_loss)
