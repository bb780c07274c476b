"""Founds twenty more sound scripts, in the usual styles of tutorials, and prints what `init` says of them.

    python journal/tutorial_scripts.py [NAME ...]

They were written after the reading of a script's source. journal/loop-source.md has the results.
"""

# ruff: noqa: E501

import sys
from concurrent.futures import ThreadPoolExecutor

import sound_scripts

SCRIPTS = {}
SCRIPTS["train-and-test-functions"] = """
device = setup.machine.device
model, (train_dl, test_dl) = nn.Sequential(nn.Flatten(), mlp(192, 32, 32, 3)).to(device), loaders(images, labels)
loss_fn, optimizer = nn.CrossEntropyLoss(), optim.SGD(model.parameters(), lr=1e-3)
def train(dataloader, model, loss_fn, optimizer):
    size = len(dataloader.dataset)
    model.train()
    for batch, (X, y) in enumerate(dataloader):
        X, y = X.to(device), y.to(device)
        loss = loss_fn(model(X), y)
        loss.backward()
        optimizer.step()
        optimizer.zero_grad()
        if batch % 100 == 0:
            loss, current = loss.item(), (batch + 1) * len(X)
            print(f"{loss:>7f} [{current}/{size}]")
def test(dataloader, model, loss_fn):
    model.eval()
    total, correct = 0, 0
    with torch.no_grad():
        for X, y in dataloader:
            pred = model(X)
            total += loss_fn(pred, y).item()
            correct += (pred.argmax(1) == y).type(torch.float).sum().item()
    total /= len(dataloader)
    print(total, correct)
yield ScriptTask(setup, model, lambda b: loss_fn(model(b[0]), b[1]), train_dl, test_dl, optimizer, epochs=5)
for t in range(5):
    train(train_dl, model, loss_fn, optimizer)
    test(test_dl, model, loss_fn)
torch.save(model.state_dict(), "model.pth")
"""
SCRIPTS["save-and-reload"] = """
net, (trainloader, testloader) = cnn(), loaders(images, labels, size=4)
criterion, optimizer = nn.CrossEntropyLoss(), optim.SGD(net.parameters(), lr=0.001, momentum=0.9)
yield ScriptTask(setup, net, lambda d: criterion(net(d[0]), d[1]), trainloader, testloader, optimizer, epochs=2)
for epoch in range(2):
    running = 0.0
    for i, data in enumerate(trainloader, 0):
        inputs, targets = data
        optimizer.zero_grad()
        loss = criterion(net(inputs), targets)
        loss.backward()
        optimizer.step()
        running += loss.item()
        if i % 20 == 19:
            print(epoch, running / 20)
            running = 0.0
torch.save(net.state_dict(), "./net.pth")
net = cnn()
net.load_state_dict(torch.load("./net.pth", weights_only=True))
print(net(next(iter(testloader))[0]).argmax(1))
"""
SCRIPTS["arguments-and-dry-run"] = """
import argparse
parser = argparse.ArgumentParser()
parser.add_argument("--epochs", type=int, default=4)
parser.add_argument("--dry-run", action="store_true")
parser.add_argument("--resume", default="")
args = parser.parse_args()
model, (train_loader, test_loader) = cnn(), loaders(images, labels)
optimizer = optim.Adam(model.parameters(), lr=3e-3)
scheduler = rates.StepLR(optimizer, step_size=1, gamma=0.7)
def train(args, model, loader, optimizer, epoch):
    model.train()
    for index, (data, target) in enumerate(loader):
        optimizer.zero_grad()
        loss = F.nll_loss(F.log_softmax(model(data), dim=1), target)
        loss.backward()
        optimizer.step()
        if index % 10 == 0:
            print(epoch, loss.item())
            if args.dry_run:
                break
yield ScriptTask(setup, model, lambda b: F.cross_entropy(model(b[0]), b[1]), train_loader, test_loader, optimizer, scheduler, epochs=args.epochs, schedule_by_epoch=True)
if args.resume:
    model.load_state_dict(torch.load(args.resume))
for epoch in range(1, args.epochs + 1):
    train(args, model, train_loader, optimizer, epoch)
    scheduler.step()
"""
SCRIPTS["fit-with-loss-batch"] = """
model, (train_dl, valid_dl) = mlp(10, 32, 1), loaders(table, target, size=64)
opt = optim.SGD(model.parameters(), lr=0.02, momentum=0.9)
def loss_batch(model, loss_func, xb, yb, opt=None):
    loss = loss_func(model(xb), yb)
    if opt is not None:
        loss.backward()
        opt.step()
        opt.zero_grad()
    return loss.item(), len(xb)
def fit(epochs, model, loss_func, opt, train_dl, valid_dl):
    for epoch in range(epochs):
        model.train()
        for xb, yb in train_dl:
            loss_batch(model, loss_func, xb, yb, opt)
        model.eval()
        with torch.no_grad():
            losses, nums = zip(*[loss_batch(model, loss_func, xb, yb) for xb, yb in valid_dl])
        print(epoch, np.sum(np.multiply(losses, nums)) / np.sum(nums))
yield ScriptTask(setup, model, lambda b: F.mse_loss(model(b[0]), b[1]), train_dl, valid_dl, opt, epochs=8)
fit(8, model, F.mse_loss, opt, train_dl, valid_dl)
"""
SCRIPTS["trainer-class"] = """
class Trainer:
    def __init__(self, model, data, optimizer):
        self.model, self.data, self.optimizer = model, data, optimizer
        self.global_step, self.history = 0, []
    def loss(self, batch):
        return F.cross_entropy(self.model(batch[0]), batch[1])
    def _run_epoch(self, epoch):
        for batch in self.data:
            self.optimizer.zero_grad()
            loss = self.loss(batch)
            loss.backward()
            self.optimizer.step()
            self.global_step += 1
            self.history.append(loss.item())
    def train(self, max_epochs):
        for epoch in range(max_epochs):
            self._run_epoch(epoch)
            if epoch % 2 == 0:
                torch.save({"model": self.model.state_dict(), "step": self.global_step}, "snapshot.pt")
model, (train, test) = cnn(), loaders(images, labels)
trainer = Trainer(model, train, optim.AdamW(model.parameters(), 2e-3))
yield ScriptTask(setup, model, trainer.loss, train, test, trainer.optimizer, epochs=6)
trainer.train(6)
"""
SCRIPTS["steps-in-the-module"] = """
class Lit(nn.Module):
    def __init__(self):
        super().__init__()
        self.encoder, self.decoder, self.logged = mlp(192, 32, 3), mlp(3, 32, 192), {}
    def training_step(self, batch):
        x = batch[0].flatten(1)
        return F.mse_loss(self.decoder(self.encoder(x)), x)
    def epoch_end(self, epoch, values):
        self.logged[epoch] = torch.stack(values).mean().item()
model, (train, test) = Lit(), loaders(images)
opt = optim.Adam(model.parameters(), lr=1e-3)
yield ScriptTask(setup, model, model.training_step, train, test, opt, epochs=5)
for epoch in range(5):
    values = []
    for batch in train:
        loss = model.training_step(batch)
        values.append(loss.detach())
        loss.backward(); opt.step(); opt.zero_grad()
    model.epoch_end(epoch, values)
"""
SCRIPTS["meters-and-best-checkpoint"] = """
import shutil
class Meter:
    def __init__(self):
        self.sum = self.count = 0
    def update(self, value, n=1):
        self.sum += value * n
        self.count += n
        self.avg = self.sum / self.count
model, (train, val) = cnn(), loaders(images, labels)
criterion, opt = nn.CrossEntropyLoss(), optim.SGD(model.parameters(), 0.1, momentum=0.9, weight_decay=1e-4)
sched = rates.StepLR(opt, 3, 0.1)
yield ScriptTask(setup, model, lambda b: criterion(model(b[0]), b[1]), train, val, opt, sched, epochs=9, schedule_by_epoch=True)
best = 0
for epoch in range(9):
    losses, top1, end = Meter(), Meter(), time.time()
    model.train()
    for x, y in train:
        loss = criterion(model(x), y)
        losses.update(loss.item(), x.size(0))
        opt.zero_grad(); loss.backward(); opt.step()
    model.eval()
    with torch.no_grad():
        for x, y in val:
            hits = model(x).topk(1)[1].t().eq(y.view(1, -1))
            top1.update(hits.float().sum().mul_(100.0 / len(y)), len(y))
    sched.step()
    torch.save({"model": model.state_dict(), "optimizer": opt.state_dict(), "scheduler": sched.state_dict()}, "last.tar")
    if top1.avg > best:
        best = top1.avg
        shutil.copyfile("last.tar", "best.tar")
"""
SCRIPTS["language-model-on-windows"] = """
class Model(nn.Module):
    def __init__(self):
        super().__init__()
        self.embed, self.out = nn.Embedding(50, 16), nn.Linear(16, 50)
        self.layers = nn.TransformerEncoder(nn.TransformerEncoderLayer(16, 2, 32, 0.1, batch_first=True), 2)
        angle = torch.arange(11)[:, None] * torch.exp(torch.arange(0, 16, 2) * -0.5)
        self.register_buffer("pe", torch.cat([angle.sin(), angle.cos()], 1))
    def forward(self, x):
        mask = nn.Transformer.generate_square_subsequent_mask(x.size(1))
        return self.out(self.layers(self.embed(x) * 4 + self.pe, mask))
model, (train, test) = Model(), loaders(tokens[:, :-1], tokens[:, 1:])
opt = optim.SGD(model.parameters(), lr=2.0)
sched = rates.StepLR(opt, 1, gamma=0.95)
yield ScriptTask(setup, model, lambda b: F.cross_entropy(model(b[0]).view(-1, 50), b[1].reshape(-1)), train, test, opt, sched, epochs=3, schedule_by_epoch=True, clip_norm=0.5)
for epoch in range(3):
    model.train()
    for data, targets in train:
        loss = F.cross_entropy(model(data).permute(0, 2, 1), targets)
        opt.zero_grad()
        loss.backward()
        torch.nn.utils.clip_grad_norm_(model.parameters(), 0.5)
        opt.step()
    print(sched.get_last_lr()[0], math.exp(loss.item()))
    sched.step()
"""
SCRIPTS["gpt-until-max-steps"] = """
from transformers import GPT2Config, GPT2LMHeadModel, get_scheduler
model, (train, test) = GPT2LMHeadModel(GPT2Config(vocab_size=50, n_embd=16, n_layer=1, n_head=2, n_positions=12, bos_token_id=0, eos_token_id=0)), loaders(tokens)
opt, most = optim.AdamW(model.parameters(), 5e-4), 3 * len(train)
sched = get_scheduler("cosine", opt, num_warmup_steps=4, num_training_steps=most)
yield ScriptTask(setup, model, lambda b: model(b[0], labels=b[0]).loss, train, test, opt, sched, epochs=3)
bar, completed = tqdm(range(most)), 0
for epoch in range(3):
    model.train()
    for (ids,) in train:
        outputs = model(ids, labels=ids)
        outputs.loss.backward()
        opt.step(); sched.step(); opt.zero_grad()
        bar.update(1)
        completed += 1
        if completed >= most:
            break
model.save_pretrained("out")
"""
SCRIPTS["lstm-forecast"] = """
series = torch.randint(-64, 64, (260,), generator=chance).cumsum(0) / 256
windows = series.unfold(0, 9, 1)
class Forecaster(nn.Module):
    def __init__(self):
        super().__init__()
        self.lstm, self.linear = nn.LSTM(1, 12, batch_first=True), nn.Linear(12, 1)
    def forward(self, x):
        h0 = torch.zeros(1, x.size(0), 12)
        return self.linear(self.lstm(x, (h0, h0))[0][:, -1])
model, (train, test) = Forecaster(), loaders(windows[:, :8, None], windows[:, 8:], size=8)
opt, loss_fn = optim.Adam(model.parameters()), nn.MSELoss()
yield ScriptTask(setup, model, lambda b: loss_fn(model(b[0]), b[1]), train, test, opt, epochs=20)
for epoch in range(20):
    model.train()
    for x, y in train:
        loss = loss_fn(model(x), y)
        opt.zero_grad(); loss.backward(); opt.step()
    if epoch % 5 != 0:
        continue
    model.eval()
    with torch.no_grad():
        print(np.sqrt(loss_fn(model(windows[:, :8, None]), windows[:, 8:])))
"""
SCRIPTS["tabular-with-raw-prices"] = """
kinds, raw = tokens[:, 0] % 7, table[:240] * torch.tensor([1, 10, 1000, 1e5, 1, 1, 0.01, 1, 1, 1])
class Tabular(nn.Module):
    def __init__(self):
        super().__init__()
        self.embedding, self.norm, self.layers = nn.Embedding(7, 4), nn.BatchNorm1d(10), nn.Sequential(nn.Linear(14, 32), nn.ReLU(), nn.BatchNorm1d(32), nn.Dropout(0.4), nn.Linear(32, 1))
    def forward(self, kind, x):
        return self.layers(torch.cat([self.embedding(kind), self.norm(x)], 1))
model, (train, test) = Tabular(), loaders(kinds, raw, 200_000 + 30_000 * target[:240], size=32)
opt, loss = optim.Adam(model.parameters(), 0.01), lambda b: torch.sqrt(F.mse_loss(model(b[0], b[1]), b[2]))
yield ScriptTask(setup, model, loss, train, test, opt, epochs=10)
history = {"loss": []}
for epoch in range(10):
    for batch in train:
        value = loss(batch)
        history["loss"].append(value.item())
        opt.zero_grad(); value.backward(); opt.step()
"""
SCRIPTS["moving-average-by-hand"] = """
model, (train, test) = mlp(10, 32, 1), loaders(table, target)
opt, loss = optim.AdamW(model.parameters(), 3e-3), lambda b: F.l1_loss(model(b[0]), b[1])
yield ScriptTask(setup, model, loss, train, test, opt, epochs=4, average_decay=0.99)
ema = copy.deepcopy(model).eval().requires_grad_(False)
for epoch in range(4):
    for batch in train:
        opt.zero_grad(); loss(batch).backward(); opt.step()
        with torch.no_grad():
            for mean, weight in zip(ema.state_dict().values(), model.state_dict().values()):
                mean.copy_(0.99 * mean + 0.01 * weight)
torch.save(ema.state_dict(), "ema.pt")
"""
SCRIPTS["feature-extractor"] = """
model, (train, val) = cnn(), loaders(images, labels)
for param in model.parameters():
    param.requires_grad = False
model[-1] = nn.Linear(8, 3)
model.train()
opt = optim.SGD(filter(lambda p: p.requires_grad, model.parameters()), lr=0.001, momentum=0.9)
sched, dataloaders = rates.StepLR(opt, 7, 0.1), {"train": train, "val": val}
def train_model(model, optimizer, scheduler, num_epochs):
    best = 0.0
    for epoch in range(num_epochs):
        for phase in ["train", "val"]:
            if phase == "train":
                model.train()
            else:
                model.eval()
            right = 0
            for inputs, targets in dataloaders[phase]:
                optimizer.zero_grad()
                with torch.set_grad_enabled(phase == "train"):
                    outputs = model(inputs)
                    loss = F.cross_entropy(outputs, targets)
                    if phase == "train":
                        loss.backward()
                        optimizer.step()
                right += torch.sum(outputs.argmax(1) == targets.data)
            if phase == "train":
                scheduler.step()
            if phase == "val" and right > best:
                best = right
                torch.save(model.state_dict(), "best.pt")
    return model
yield ScriptTask(setup, model, lambda b: F.cross_entropy(model(b[0]), b[1]), train, val, opt, sched, epochs=10, schedule_by_epoch=True)
model = train_model(model, opt, sched, num_epochs=10)
"""
SCRIPTS["accumulating-with-a-scaler"] = """
model, (train, test) = cnn(), loaders(images, labels, size=9)
opt, scaler, every = optim.AdamW(model.parameters(), 1e-3), torch.amp.GradScaler("cpu"), 4
yield ScriptTask(setup, model, lambda b: F.cross_entropy(model(b[0]), b[1]), train, test, opt, epochs=4, accumulate=every)
for epoch in range(4):
    for i, (x, y) in enumerate(train):
        with torch.autocast("cpu", enabled=False):
            loss = F.cross_entropy(model(x), y)
            loss = loss / every
        scaler.scale(loss).backward()
        if (i + 1) % every == 0 or (i + 1) == len(train):
            scaler.step(opt)
            scaler.update()
            for p in model.parameters():
                p.grad = None
"""
SCRIPTS["denoising-with-a-schedule"] = """
betas = torch.linspace(1e-4, 0.02, 300)
kept = torch.cumprod(1 - betas, 0)
model, (train, test) = mlp(11, 48, 10), loaders(table)
def p_losses(batch):
    x = batch[0]
    t, noise = torch.randint(0, 300, (len(x), 1)), torch.randn_like(x)
    return F.smooth_l1_loss(noise, model(torch.cat([kept[t].sqrt() * x + (1 - kept[t]).sqrt() * noise, t / 300], 1)))
opt = optim.Adam(model.parameters(), 1e-3)
yield ScriptTask(setup, model, p_losses, train, test, opt, epochs=6)
for epoch in range(6):
    for step, batch in enumerate(train):
        opt.zero_grad()
        p_losses(batch).backward()
        opt.step()
    with torch.no_grad():
        x = torch.randn(4, 10)
        for t in reversed(range(0, 300, 50)):
            x -= betas[t] * model(torch.cat([x, torch.full((4, 1), t / 300)], 1))
"""
SCRIPTS["triplets"] = """
class Triplets(Dataset):
    def __len__(self):
        return 200
    def __getitem__(self, i):
        same, other = (labels == labels[i]).nonzero(), (labels != labels[i]).nonzero()
        return images[i], images[random.choice(same)[0]], images[random.choice(other)[0]]
model, train, test = cnn(), DataLoader(Triplets(), 16, shuffle=True), DataLoader(Triplets(), 50)
opt, criterion = optim.Adam(model.parameters(), 1e-3, weight_decay=1e-5), nn.TripletMarginLoss()
yield ScriptTask(setup, model, lambda b: criterion(*map(model, b)), train, test, opt, epochs=5)
for epoch in tqdm(range(5), desc="Epochs"):
    for anchor, positive, negative in tqdm(train, leave=False):
        opt.zero_grad()
        loss = criterion(model(anchor), model(positive), model(negative))
        loss.backward()
        opt.step()
"""
SCRIPTS["mixup-in-the-loss"] = """
model, (train, test) = cnn(), loaders(images, labels, drop_last=True)
def loss(batch):
    x, y = batch
    if not model.training:
        return F.cross_entropy(model(x), y)
    lam, index = np.random.beta(1, 1), torch.randperm(len(x))
    out = model(lam * x + (1 - lam) * x[index])
    return lam * F.cross_entropy(out, y) + (1 - lam) * F.cross_entropy(out, y[index])
opt = optim.SGD(model.parameters(), 0.1, 0.9, weight_decay=5e-4)
sched = rates.OneCycleLR(opt, 0.1, epochs=6, steps_per_epoch=len(train))
yield ScriptTask(setup, model, loss, train, test, opt, sched, epochs=6)
rates_seen = []
try:
    for epoch in range(6):
        model.train()
        for batch in train:
            value = loss(batch)
            if torch.isnan(value):
                raise RuntimeError("diverged")
            opt.zero_grad(); value.backward(); opt.step()
            for group in opt.param_groups:
                rates_seen.append(group["lr"])
            sched.step()
except KeyboardInterrupt:
    print("stopped early")
"""
SCRIPTS["saliency-after-training"] = """
model, (train, test) = cnn(), loaders(images, labels)
opt, loss = optim.Adam(model.parameters(), 2e-3), lambda b: F.cross_entropy(model(b[0]), b[1])
yield ScriptTask(setup, model, loss, train, test, opt, epochs=3)
for epoch in range(3):
    simple_epoch(train, loss, opt)
    print({name: p.grad.norm().item() for name, p in model.named_parameters()})
model.eval()
for p in model.parameters():
    p.requires_grad = False
for x, y in test:
    x.requires_grad_()
    model(x).max(1)[0].sum().backward()
    print(x.grad.abs().amax(1).shape)
filters = model[0].weight.data.clone()
filters -= filters.min()
"""
SCRIPTS["matrix-factorization"] = """
class Factors(nn.Module):
    def __init__(self):
        super().__init__()
        self.users, self.items, self.bias = nn.Embedding(50, 8), nn.Embedding(50, 8), nn.Embedding(50, 1)
        self.offset = nn.Parameter(torch.zeros(1))
        for table in self.users, self.items:
            table.weight.data.uniform_(0, 0.05)
    def forward(self, user, item):
        return (self.users(user) * self.items(item)).sum(1) + self.bias(item).squeeze(1) + self.offset
config = {"epochs": 12, "lr": 0.01, "wd": 1e-5}
model, (train, test) = Factors(), loaders(tokens[:, 0], tokens[:, 1], (tokens[:, 2] % 5 + 1).float())
opt = optim.Adam(model.parameters(), config["lr"], weight_decay=config["wd"])
yield ScriptTask(setup, model, lambda b: F.mse_loss(model(b[0], b[1]), b[2]), train, test, opt, epochs=config["epochs"])
epoch = 0
while epoch < config["epochs"]:
    for user, item, rating in train:
        loss = ((model(user, item) - rating) ** 2).mean()
        opt.zero_grad(); loss.backward(); opt.step()
    epoch += 1
    config["last_loss"] = loss.item()
"""
SCRIPTS["sequence-to-sequence"] = """
encoder, decoder = nn.Sequential(nn.Embedding(50, 12), nn.GRU(12, 12, batch_first=True)), nn.ModuleList([nn.Embedding(50, 12), nn.GRUCell(12, 12), nn.Linear(12, 50)])
model, (train, test) = nn.ModuleDict({"encoder": encoder, "decoder": decoder}), loaders(tokens[:, :6], tokens[:, 6:])
def loss(batch):
    hidden, word, total = encoder(batch[0])[1][0], torch.zeros(len(batch[0]), dtype=torch.long), 0
    for t in range(6):
        hidden = decoder[1](decoder[0](word), hidden)
        total = total + F.cross_entropy(scores := decoder[2](hidden), batch[1][:, t])
        word = batch[1][:, t] if random.random() < 0.5 else scores.argmax(1)
    return total / 6
opt = optim.Adam([{"params": encoder.parameters()}, {"params": decoder.parameters(), "lr": 5e-3}], 1e-3)
yield ScriptTask(setup, model, loss, train, test, opt, epochs=5, clip_norm=1.0)
start, plot = time.time(), []
for epoch in range(1, 6):
    total = 0
    for batch in train:
        opt.zero_grad()
        value = loss(batch)
        value.backward()
        nn.utils.clip_grad_norm_(model.parameters(), max_norm=1.0)
        opt.step()
        total += value.item()
    plot.append(total / len(train))
    print(f"{time.time() - start:.0f} s", plot[-1])
"""

if __name__ == "__main__":
    sound_scripts.SCRIPTS.update(SCRIPTS)
    with ThreadPoolExecutor(3) as pool:
        list(pool.map(sound_scripts.found, sys.argv[1:] or SCRIPTS))
