"""An ordinary PyTorch script, ported to a swarm. It learns to read noisy seven-segment digits.

    PYTHONPATH=examples swarmgrad local --task train_digits:main

The port added the decorator, the argument `setup` and the `yield`. `init` tests the task against the loop.
"""

import torch
from torch import nn
from torch.nn.functional import cross_entropy
from torch.utils.data import DataLoader, TensorDataset

from swarmgrad.tasks import training_script
from swarmgrad.tasks.script import ScriptTask

EPOCHS, ACCUMULATE = 3, 2
SEGMENTS = "1111110 0110000 1101101 1111001 0110011 1011011 1011111 1110000 1111111 1111011"


def digits(count, seed):
    chance = torch.Generator().manual_seed(seed)
    shapes = torch.tensor([[float(lit) for lit in digit] for digit in SEGMENTS.split()])
    labels = torch.randint(10, (count,), generator=chance)
    return TensorDataset(shapes[labels] + torch.randint(-8, 9, (count, 7), generator=chance) / 16, labels)


@training_script
def main(setup):
    loader, validation = DataLoader(digits(640, 1), 16, shuffle=True), DataLoader(digits(200, 2), 100)
    model = nn.Sequential(nn.Linear(7, 32), nn.ReLU(), nn.Dropout(0.1), nn.Linear(32, 10))
    optimizer = torch.optim.AdamW(model.parameters(), 0.03)
    scheduler = torch.optim.lr_scheduler.CosineAnnealingLR(optimizer, EPOCHS * len(loader) // ACCUMULATE)

    def loss(batch):
        return cross_entropy(model(batch[0]), batch[1])

    yield ScriptTask(
        setup, model, loss, loader, validation, optimizer, scheduler,
        epochs=EPOCHS, accumulate=ACCUMULATE, clip_norm=1.0,
    )  # fmt: skip

    for epoch in range(EPOCHS):
        model.train()
        for number, batch in enumerate(loader, 1):
            (loss(batch) / ACCUMULATE).backward()
            if number % ACCUMULATE == 0:
                nn.utils.clip_grad_norm_(model.parameters(), 1.0)
                optimizer.step()
                optimizer.zero_grad()
                scheduler.step()
        model.eval()
        with torch.no_grad():
            print(f"epoch {epoch + 1}: {sum(map(loss, validation)) / len(validation):.3f}")
        torch.save(model.state_dict(), "digits.pt")
