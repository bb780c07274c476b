"""A custom task: a convolutional network learns to tell four shapes apart in noisy images that it draws."""

import math

import torch
from torch import Tensor, nn
from torch.nn import functional

from swarmgrad.tasks import Setup, Task, task_factory
from swarmgrad.tasks.torch_task import Batch, TorchTask

SIDE = 24
SHAPES = 4
HELD_OUT_IMAGES = 512


def draw_images(count: int) -> tuple[Tensor, Tensor]:
    """Discs, squares, rings and crosses. The task seeds torch's generator before each batch."""
    labels = torch.randint(SHAPES, (count,))
    centre_x, centre_y, size, angle = torch.rand(4, count, 1, 1)
    axis = torch.linspace(-1, 1, SIDE)
    right, down = axis - (centre_x - 0.5) * 0.7, axis[:, None] - (centre_y - 0.5) * 0.7
    cos, sin = torch.cos(angle * math.pi), torch.sin(angle * math.pi)
    x, y = (cos * right + sin * down).abs(), (cos * down - sin * right).abs()
    radius = 0.35 + 0.25 * size
    disc = radius - torch.hypot(x, y)
    square = 0.85 * radius - torch.maximum(x, y)
    ring = 0.1 - (disc - 0.1).abs()
    cross = torch.minimum(square, 0.1 - torch.minimum(x, y))
    # Soft edges: with a hard threshold, one machine's rounding could flip a whole pixel.
    images = torch.sigmoid(30 * torch.stack([disc, square, ring, cross])[labels, torch.arange(count)])
    return (images + torch.rand(count, SIDE, SIDE) - 0.5)[:, None], labels


def network() -> nn.Module:
    layers: list[nn.Module] = []
    for before, after in (1, 16), (16, 32), (32, 64):
        layers += [nn.Conv2d(before, after, 3, padding=1, bias=False), nn.BatchNorm2d(after)]
        layers += [nn.ReLU(), nn.MaxPool2d(2)]
    return nn.Sequential(
        *layers, nn.AdaptiveAvgPool2d(1), nn.Flatten(), nn.Dropout(0.1), nn.Linear(64, SHAPES)
    )


@task_factory
def classifier(setup: Setup) -> Task:
    def loss_on(model: nn.Module, count: int) -> Tensor:
        images, labels = (tensor.to(setup.machine.device) for tensor in draw_images(count))
        return functional.cross_entropy(model(images), labels)

    def batch_loss(model: nn.Module, batch: Batch) -> Tensor:
        return loss_on(model, batch.size(setup.options.get("batch", 64)))

    return TorchTask(setup, network, batch_loss, lambda model: loss_on(model, HELD_OUT_IMAGES))
