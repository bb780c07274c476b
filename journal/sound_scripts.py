"""Founds twenty sound scripts, each with its own loop, and prints what the loop test says of them.

    python journal/sound_scripts.py [NAME ...]

They were written before the test first ran. journal/loop-test.md has the results.
"""

# ruff: noqa: E501

import os
import subprocess
import sys
import tempfile
import textwrap
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

HEAD = """
import copy, itertools, json, logging, math, os, random, time
import numpy as np, torch, torch.nn.functional as F
from torch import nn, optim
from torch.optim import lr_scheduler as rates
from torch.utils.data import *
from tqdm import tqdm
from swarmgrad.tasks import training_script
from swarmgrad.tasks.script import ScriptTask

chance = torch.Generator().manual_seed(3)
images = torch.randint(256, (300, 3, 8, 8), generator=chance) / 256
labels = images.flatten(2)[:, :, :4].sum(2).argmax(1)
table = torch.randint(-64, 64, (500, 10), generator=chance) / 32
target = table[:, :1] * 2 - table[:, 1:2]
tokens = torch.randint(1, 50, (240, 12), generator=chance)

def mlp(*sizes):
    return nn.Sequential(*[x for a, b in zip(sizes, sizes[1:]) for x in (nn.Linear(a, b), nn.ReLU())][:-1])

def cnn(norm=nn.BatchNorm2d):
    return nn.Sequential(nn.Conv2d(3, 8, 3, padding=1), norm(8), nn.SiLU(), nn.Dropout2d(0.1),
        nn.Conv2d(8, 8, 3, 2), norm(8), nn.ReLU(), nn.AdaptiveAvgPool2d(1), nn.Flatten(), nn.Linear(8, 3))

def loaders(*tensors, size=16, **options):
    train, held = random_split(TensorDataset(*tensors), [0.8, 0.2], torch.Generator().manual_seed(1))
    return DataLoader(train, size, **{"shuffle": True} | options), DataLoader(held, 32)

def simple_epoch(loader, loss, opt, each=lambda: None):
    for batch in loader:
        opt.zero_grad()
        loss(batch).backward()
        opt.step()
        each()

@training_script
def main(setup):
"""
SCRIPTS = {}
SCRIPTS["mnist-style"] = """
model, (train, test) = cnn(), loaders(images, labels, num_workers=2)
opt = optim.SGD(model.parameters(), 0.05, 0.9, weight_decay=5e-4)
sched = rates.MultiStepLR(opt, [5, 10], 0.2)
yield ScriptTask(setup, model, lambda b: F.cross_entropy(model(b[0]), b[1]), train, test, opt, sched, epochs=14, schedule_by_epoch=True)
for epoch in range(1, 15):
    model.train()
    for i, (x, y) in enumerate(train):
        opt.zero_grad()
        loss = F.nll_loss(F.log_softmax(model(x), 1), y)
        loss.backward()
        opt.step()
        if i % 10 == 0:
            print(epoch, i * len(x) / len(train.dataset), loss.item())
    model.eval()
    with torch.no_grad():
        print(sum((model(x).argmax(1) == y).sum() for x, y in test) / len(test.dataset))
    sched.step()
torch.save(model.state_dict(), "cnn.pt")
"""
SCRIPTS["early-stopping"] = """
model, (train, test) = mlp(10, 32, 1), loaders(table, target)
opt, loss = optim.Adam(model.parameters(), 3e-3), lambda b: F.smooth_l1_loss(model(b[0]), b[1])
os.makedirs("saved", exist_ok=True)
yield ScriptTask(setup, model, loss, train, test, opt, epochs=200)
best, waited = math.inf, 0
for epoch in range(200):
    simple_epoch(train, loss, opt)
    with torch.no_grad():
        now = np.mean([loss(b).item() for b in test])
    if now < best - 0.01:
        best, waited = now, 0
        torch.save(model.state_dict(), "saved/best.pt")
    elif (waited := waited + 1) > 3:
        break
model.load_state_dict(torch.load("saved/best.pt"))
"""
SCRIPTS["amp-and-scaler"] = """
model, (train, test) = cnn(), loaders(images, labels, drop_last=True)
opt, scaler = optim.AdamW(model.parameters(), 2e-3, weight_decay=0.05), torch.amp.GradScaler("cpu")
sched = rates.SequentialLR(opt, [rates.LinearLR(opt, 0.01, 1, 10), rates.CosineAnnealingLR(opt, 65)], [10])
def loss(b):
    with torch.autocast("cpu", torch.bfloat16):
        return F.cross_entropy(model(b[0]), b[1], label_smoothing=0.1)
yield ScriptTask(setup, model, loss, train, test, opt, sched, epochs=5, clip_norm=0.5)
for epoch in range(5):
    for batch in tqdm(train):
        scaler.scale(loss(batch)).backward()
        scaler.unscale_(opt)
        nn.utils.clip_grad_norm_(model.parameters(), 0.5)
        scaler.step(opt)
        scaler.update()
        opt.zero_grad(set_to_none=False)
        sched.step()
"""
SCRIPTS["vae"] = """
model, (train, test) = nn.ModuleDict(dict(up=mlp(192, 32, 8), down=mlp(4, 32, 192))), loaders(images.flatten(1))
def loss(b):
    mean, spread = model["up"](b[0]).chunk(2, 1)
    out = model["down"](mean + torch.randn_like(mean) * (spread / 2).exp())
    return F.binary_cross_entropy_with_logits(out, b[0]) - 0.01 * (1 + spread - mean**2 - spread.exp()).mean()
opt = optim.Adam(model.parameters(), 1e-3)
yield ScriptTask(setup, model, loss, train, test, opt, epochs=8)
for epoch in range(8):
    simple_epoch(train, loss, opt)
    np.save(f"samples{epoch}.npy", model["down"](torch.randn(4, 4)).detach().numpy())
"""
SCRIPTS["diffusion-with-average"] = """
model, (train, test) = mlp(11, 64, 64, 10), loaders(table)
kept = torch.arange(100, 0, -1) / 101
def loss(b):
    t, noise = torch.randint(100, (len(b[0]), 1)), torch.randn(b[0].shape)
    return F.mse_loss(model(torch.cat([kept[t].sqrt() * b[0] + (1 - kept[t]).sqrt() * noise, t / 100], 1)), noise)
opt = optim.AdamW(model.parameters(), 1e-3, betas=(0.9, 0.99))
yield ScriptTask(setup, model, loss, train, test, opt, epochs=20, average_decay=0.99)
average = optim.swa_utils.AveragedModel(model, multi_avg_fn=optim.swa_utils.get_ema_multi_avg_fn(0.99))
for epoch in range(20):
    simple_epoch(train, loss, opt, lambda: average.update_parameters(model))
"""
SCRIPTS["bert-accumulating"] = """
from transformers import BertConfig, BertForSequenceClassification, get_linear_schedule_with_warmup
model = BertForSequenceClassification(BertConfig(vocab_size=50, hidden_size=32, num_hidden_layers=2, num_attention_heads=2, intermediate_size=64))
train, test = loaders(tokens, tokens[:, 0] % 2, size=7)
plain = [[w for n, w in model.named_parameters() if ("bias" in n or "Norm" in n) == kind] for kind in (False, True)]
opt = optim.AdamW([dict(params=plain[0]), dict(params=plain[1], weight_decay=0)], 2e-5)
sched = get_linear_schedule_with_warmup(opt, 3, 3 * len(train) // 3)
loss = lambda b: model(b[0], attention_mask=b[0] != 7, labels=b[1]).loss
yield ScriptTask(setup, model, loss, train, test, opt, sched, epochs=3, accumulate=3, clip_norm=1)
for epoch in range(3):
    model.train()
    for i, batch in enumerate(train):
        (loss(batch) / 3).backward()
        if (i + 1) % 3 == 0 or i + 1 == len(train):
            nn.utils.clip_grad_norm_(model.parameters(), 1.0)
            opt.step(); sched.step(); model.zero_grad()
    model.save_pretrained(f"out/epoch{epoch}")
"""
SCRIPTS["llama-with-lora"] = """
from peft import LoraConfig, get_peft_model
from transformers import LlamaConfig, LlamaForCausalLM
base = LlamaForCausalLM(LlamaConfig(vocab_size=50, hidden_size=32, intermediate_size=64, num_hidden_layers=2, num_attention_heads=2))
model, (train, test) = get_peft_model(base, LoraConfig(r=4, lora_dropout=0.1, target_modules=["q_proj", "v_proj"])), loaders(tokens, size=4)
opt, loss = optim.AdamW(model.parameters(), 2e-4), lambda b: model(b[0], labels=b[0]).loss
yield ScriptTask(setup, model, loss, train, test, opt, epochs=2, accumulate=2)
seen = 0
for epoch in range(2):
    for batch in train:
        (loss(batch) / 2).backward()
        if (seen := seen + 1) % 2 == 0:
            opt.step(); opt.zero_grad()
"""
SCRIPTS["counted-in-steps"] = """
model = nn.Sequential(nn.Embedding(50, 16), nn.TransformerEncoderLayer(16, 2, 32, batch_first=True, norm_first=True), nn.Linear(16, 50))
train, test = loaders(tokens)
opt = optim.AdamW(model.parameters(), 1.0, betas=(0.9, 0.98), eps=1e-9)
sched = rates.LambdaLR(opt, lambda k: 0.02 * min((k + 1) ** -0.5, (k + 1) * 20**-1.5))
loss = lambda b: F.cross_entropy(model(b[0]).mT, b[0].roll(1, 1))
yield ScriptTask(setup, model, loss, train, test, opt, sched, epochs=10)
batches = iter(train)
for step in range(10 * len(train)):
    try:
        batch = next(batches)
    except StopIteration:
        batch = next(batches := iter(train))
    opt.zero_grad(); loss(batch).backward(); opt.step(); sched.step()
"""
SCRIPTS["packed-gru"] = """
model = nn.ModuleList([nn.Embedding(50, 8, padding_idx=0), nn.GRU(8, 12, 2, dropout=0.2, bidirectional=True), nn.Linear(12, 2)])
rows = [(row[: 3 + int(row[0]) % 9], int(row[1]) % 2) for row in tokens]
pad = lambda b: (nn.utils.rnn.pad_sequence([x for x, _ in b]), [len(x) for x, _ in b], torch.tensor([y for _, y in b]))
train, test = DataLoader(rows[:200], 16, True, collate_fn=pad), DataLoader(rows[200:], 16, collate_fn=pad)
def loss(b):
    packed = nn.utils.rnn.pack_padded_sequence(model[0](b[0]), b[1], enforce_sorted=False)
    return F.cross_entropy(model[2](model[1](packed)[1][-1]), b[2])
opt = optim.Adam(model.parameters())
yield ScriptTask(setup, model, loss, train, test, opt, epochs=6)
for epoch in range(6):
    simple_epoch(train, loss, opt)
"""
SCRIPTS["contrastive"] = """
model, (train, test) = nn.Sequential(cnn(lambda n: nn.GroupNorm(2, n))[:-1], mlp(8, 16, 8)), loaders(images, size=32, drop_last=True)
model.heat = nn.Parameter(torch.tensor(1.0))
def loss(b):
    one, two = (F.normalize(model(b[0] * (torch.rand_like(b[0]) > 0.2)), dim=1) for _ in range(2))
    return F.cross_entropy(one @ two.T * model.heat.exp(), torch.arange(len(one)))
opt = optim.SGD(model.parameters(), 0.1, 0.9)
sched = rates.OneCycleLR(opt, 0.3, epochs=9, steps_per_epoch=len(train))
yield ScriptTask(setup, model, loss, train, test, opt, sched, epochs=9)
for epoch in range(9):
    simple_epoch(train, loss, opt, sched.step)
"""
SCRIPTS["full-batch"] = """
model, train = mlp(10, 16, 1), DataLoader(TensorDataset(table, target), 500)
opt, loss = optim.Adam(model.parameters(), 0.05), lambda b: F.mse_loss(model(b[0]), b[1])
sched = rates.ExponentialLR(opt, 0.99)
yield ScriptTask(setup, model, loss, train, train, opt, sched, epochs=400)
for epoch in range(400):
    simple_epoch(train, loss, opt)
    sched.step()
"""
SCRIPTS["exact-fit"] = """
model, (train, test) = nn.Linear(10, 1), loaders(table, target, size=50)
opt, loss = optim.SGD(model.parameters(), 0.3), lambda b: F.mse_loss(model(b[0]), b[1])
yield ScriptTask(setup, model, loss, train, test, opt, epochs=30)
for epoch in range(30):
    simple_epoch(train, loss, opt)
"""
SCRIPTS["recommender"] = """
model, (train, test) = nn.ModuleList([nn.Embedding(50, 8, sparse=True), nn.EmbeddingBag(50, 8)]), loaders(tokens)
opt = optim.SGD(model.parameters(), 0.5)
loss = lambda b: -F.logsigmoid((model[0](b[0][:, 0]) * (model[1](b[0][:, 1:]) - model[1](torch.randint(50, (len(b[0]), 3))))).sum(1)).mean()
yield ScriptTask(setup, model, loss, train, test, opt, epochs=5)
for epoch in range(5):
    simple_epoch(train, loss, opt)
"""
SCRIPTS["two-phases"] = """
model, (train, test) = cnn(), loaders(images, labels)
for weight in model[:4].parameters():
    weight.requires_grad = False
opt, loss = optim.SGD(model[4:].parameters(), 1e-3, 0.9), lambda b: F.cross_entropy(model(b[0]), b[1])
sched = rates.StepLR(opt, 7, 0.1)
yield ScriptTask(setup, model, loss, train, test, opt, sched, epochs=25, schedule_by_epoch=True)
for epoch in range(25):
    for phase, loader in ("train", train), ("val", test):
        model.train(phase == "train")
        for batch in loader:
            opt.zero_grad()
            with torch.set_grad_enabled(phase == "train"):
                value = loss(batch)
                if phase == "train":
                    value.backward()
                    opt.step()
        if phase == "train":
            sched.step()
    best = copy.deepcopy(model.state_dict())
"""
SCRIPTS["segmentation"] = """
model = nn.Sequential(nn.Conv2d(3, 8, 4, 2, 1), nn.InstanceNorm2d(8, affine=True), nn.LeakyReLU(), nn.Dropout(0.1), nn.ConvTranspose2d(8, 2, 4, 2, 1))
train, test = loaders(images, (images[:, 0] > 0.5).long(), size=8)
opt, loss = optim.AdamW(model.parameters(), 3e-3), lambda b: F.cross_entropy(model(b[0]), b[1])
sched = rates.PolynomialLR(opt, 4 * len(train), 0.9)
yield ScriptTask(setup, model, loss, train, test, opt, sched, epochs=4)
from torch.utils.tensorboard import SummaryWriter
board = SummaryWriter("runs/one")
for epoch in range(4):
    simple_epoch(train, loss, opt, sched.step)
    board.add_scalar("rate", sched.get_last_lr()[0], epoch)
"""
SCRIPTS["distillation"] = """
teacher, model, (train, test) = cnn().eval(), cnn(), loaders(images, labels)
def loss(b):
    with torch.no_grad():
        soft = teacher(b[0]).softmax(1)
    return F.kl_div((out := model(b[0])).log_softmax(1), soft, reduction="batchmean") + F.cross_entropy(out, b[1])
opt = optim.SGD(model.parameters(), 0.05, 0.9, nesterov=True)
sched = rates.CyclicLR(opt, 0.001, 0.05, 10)
yield ScriptTask(setup, model, loss, train, test, opt, sched, epochs=6)
logging.basicConfig(filename="train.log", level=logging.INFO)
for epoch in range(6):
    simple_epoch(train, loss, opt, sched.step)
    logging.info("epoch %d", epoch)
"""
SCRIPTS["imbalanced"] = """
model, data = mlp(10, 16, 1), TensorDataset(table, (target > 2).float())
train = DataLoader(data, 32, sampler=WeightedRandomSampler(1 + 5 * data.tensors[1][:, 0], 500))
test = DataLoader(data, 100)
opt, loss = optim.AdamW(model.parameters(), 1e-2, fused=True), lambda b: F.binary_cross_entropy_with_logits(model(b[0]), b[1])
yield ScriptTask(setup, model, loss, train, test, opt, epochs=12)
for epoch in range(12):
    simple_epoch(train, loss, opt)
    scores = torch.cat([model(x) for x, _ in test])
    with open("history.jsonl", "a") as file:
        json.dump({"right": ((scores > 0) == data.tensors[1]).float().mean().item()}, file)
"""
SCRIPTS["written-for-two-devices"] = """
model, data = cnn(), TensorDataset(images, labels)
train, test = DataLoader(data, 10, sampler=DistributedSampler(data, 2, 0)), DataLoader(data, 100)
opt, loss = optim.AdamW(model.parameters(), 1e-3, foreach=True), lambda b: F.cross_entropy(model(b[0]), b[1])
sched = rates.CosineAnnealingWarmRestarts(opt, 2, 2)
yield ScriptTask(setup, model, loss, train, test, opt, sched, epochs=14, schedule_by_epoch=True)
compiled = torch.compile(model)
for epoch in range(14):
    train.sampler.set_epoch(epoch)
    simple_epoch(train, lambda b: F.cross_entropy(compiled(b[0]), b[1]), opt)
    sched.step()
"""
SCRIPTS["experts"] = """
model, (train, test) = nn.ModuleList([nn.Linear(10, 6), *(mlp(10, 8, 1) for _ in range(6))]), loaders(table, target, size=8)
def loss(b):
    gate, chosen = model[0](b[0]).softmax(1).max(1)
    out = torch.zeros_like(b[1])
    for number in chosen.unique().tolist():
        out[chosen == number] = model[1 + number](b[0][chosen == number]) * gate[chosen == number, None]
    return F.mse_loss(out, b[1])
opt = optim.Adam(model.parameters(), 3e-3)
yield ScriptTask(setup, model, loss, train, test, opt, epochs=3)
for epoch in range(3):
    for batch in train:
        opt.zero_grad(set_to_none=False); loss(batch).backward(); opt.step()
"""
SCRIPTS["adversarial-training"] = """
model, (train, test) = nn.Sequential(nn.Flatten(), nn.utils.parametrizations.spectral_norm(nn.Linear(192, 16)), nn.Tanh(), nn.Linear(16, 3)), loaders(images, labels)
def loss(b):
    with torch.enable_grad():
        x = b[0].clone().requires_grad_()
        push = torch.autograd.grad(F.cross_entropy(model(x), b[1]), x)[0].sign()
    return F.cross_entropy(model(b[0] + push / 64), b[1])
opt = optim.Adam(model.parameters(), 1e-3)
yield ScriptTask(setup, model, loss, train, test, opt, epochs=4)
for epoch in range(4):
    simple_epoch(train, loss, opt)
"""


def found(name):
    with tempfile.TemporaryDirectory() as folder:
        Path(folder, "train.py").write_text(HEAD + textwrap.indent(SCRIPTS[name], "    "))
        Path(folder, "run.toml").write_text('name = "n"\n[task]\nname = "train:main"\n')
        command = [sys.executable, "-m", "swarmgrad", "init", "run.toml", "--home", "home"]
        variables, began = os.environ | {"PYTHONPATH": folder, "OMP_NUM_THREADS": "1"}, time.monotonic()
        done = subprocess.run(
            [*command, "--address", "127.0.0.1:23456"],
            cwd=folder,
            env=variables,
            capture_output=True,
            text=True,
        )
    said = [
        line for line in done.stdout.splitlines() if ("loop" in line or "exact" in line) and line[0] != " "
    ]
    verdict = " ".join(said) if done.returncode == 0 else "REFUSED " + done.stderr.strip().rpartition("\n")[2]
    print(f"{name} ({time.monotonic() - began:.0f} s): {verdict}", flush=True)


if __name__ == "__main__":
    with ThreadPoolExecutor(4) as pool:
        list(pool.map(found, sys.argv[1:] or SCRIPTS))
