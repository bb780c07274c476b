"""Exact arithmetic against plain PyTorch: accuracy, speed, learning, and hashes throughout training.

python benchmarks/exact.py accuracy openai-community/gpt2 TEXT
python benchmarks/exact.py speed text-96 llama-512 --kinds fp32 avx2 exact
python benchmarks/exact.py learning TEXT --model text-96 --kinds fp32 exact --seed 0
python benchmarks/exact.py hashes --steps 200 --device cuda

A kind is fp32, bf16 (autocast), exact (this device's fastest kernels), quick (those with the products of a
run from scratch), or the name of a CPU build.
"""

import argparse
import contextlib
import importlib.util
import statistics
import time
from pathlib import Path

import torch
from torch.nn import functional

from swarmgrad.node.memory import keep_freed_memory
from swarmgrad.tasks.builtin.text_model import ByteTransformer
from swarmgrad.tasks.builtin.text_options import TextOptions
from swarmgrad.tasks.exact import ExactMode
from swarmgrad.tasks.exact.compute import using
from swarmgrad.tasks.exact.cpu import BUILDS, CpuKernels
from swarmgrad.tasks.exact.mode import QuickMode

# Width, layers, vocabulary, rows and context.
SIZES = {
    "text-96": (96, 3, 256, 16, 64),
    "text-512": (512, 4, 256, 4, 256),
    "llama-128": (128, 2, 256, 8, 128),
    "llama-512": (512, 4, 8192, 4, 256),
    "llama-1024": (1024, 4, 8192, 2, 512),
    "llama-2048": (2048, 2, 8192, 1, 1024),
    "llama-1.3b": (2048, 24, 32000, 1, 2048),
}


def build(name, seed=0):
    """A model, as a function from tokens to scores too."""
    width, layers, vocabulary, _, context = SIZES[name]
    if name.startswith("text"):
        model = ByteTransformer(TextOptions(width, layers, context), seed)
        return model, model
    from transformers import LlamaConfig, LlamaForCausalLM

    from swarmgrad.tasks.builtin.hf_layers import fuse_layers

    torch.manual_seed(seed)
    config = LlamaConfig(
        vocab_size=vocabulary,
        hidden_size=width,
        intermediate_size=-(-width * 8 // 3 // 128) * 128,
        num_hidden_layers=layers,
        num_attention_heads=width // (128 if width >= 2048 else 64),
    )
    fuse_layers(model := LlamaForCausalLM(config))
    return model, lambda tokens: model(tokens, use_cache=False).logits


def loss_of(scores_for, windows):
    scores = scores_for(windows[:, :-1]).float()
    return functional.cross_entropy(scores.flatten(0, 1), windows[:, 1:].flatten())


def gradient(model, scores_for, windows, kind):
    with contextlib.ExitStack() as stack:
        if kind in BUILDS:
            stack.enter_context(using(CpuKernels(kind)))
        if kind not in ("fp32", "bf16"):
            stack.enter_context(QuickMode() if kind == "quick" else ExactMode())
        with torch.autocast(windows.device.type, torch.bfloat16, enabled=kind == "bf16"):
            loss = loss_of(scores_for, windows)
        return torch.autograd.grad(loss, list(model.parameters()))


def accuracy(args):
    from transformers import AutoModelForCausalLM, AutoTokenizer

    model = AutoModelForCausalLM.from_pretrained(args.model, dtype=torch.float32).eval()
    tokens = AutoTokenizer.from_pretrained(args.model)(args.text.read_text()[:100_000]).input_ids
    count = args.rows * (args.context + 1)
    for batch in range(args.batches):
        windows = torch.tensor(tokens[batch * count : (batch + 1) * count]).view(args.rows, -1)
        run = model, lambda tokens: model(tokens, use_cache=False).logits, windows
        truth = gradient(*run, "fp32")
        size = torch.stack([part.double().norm() for part in truth])
        for kind in "bf16", "exact", "quick":
            gap = torch.stack(
                [(a - b).double().norm() for a, b in zip(gradient(*run, kind), truth, strict=True)]
            )
            print(
                f"{args.model}, batch {batch}, {kind}: {gap.norm() / size.norm():.2%} from fp32,",
                f"median tensor {(gap / size).median():.2%}, worst {(gap / size).max():.1%}",
                flush=True,
            )


def speed(args):
    on_gpu = args.device != "cpu"
    clock = time.process_time if not on_gpu and args.threads == 1 else time.perf_counter
    for name in args.models:
        with torch.device(args.device):
            model, scores_for = build(name)
            _, _, vocabulary, rows, context = SIZES[name]
            windows = torch.randint(vocabulary, (rows, context + 1))
        seconds = {kind: [] for kind in args.kinds}
        for kind in args.kinds * (args.repeats + 1):
            started = clock()
            float(gradient(model, scores_for, windows, kind)[0].flatten()[0])  # Waits for a GPU.
            seconds[kind].append(clock() - started)
        times = (f"{kind} {1e3 * statistics.median(taken[1:]):.0f} ms" for kind, taken in seconds.items())
        print(f"{name}, {rows} x {context} tokens:", ", ".join(times), flush=True)


def learning(args):
    data = torch.frombuffer(bytearray(args.text.read_bytes()), dtype=torch.uint8).long()
    width, _, _, rows, context = SIZES[args.model]
    split = len(data) * 9 // 10
    windows, held_out = data[:split].unfold(0, context + 1, 1), data[split:].unfold(0, context + 1, context)
    for kind in args.kinds:
        model, scores_for = build(args.model, args.seed)
        order = torch.randint(
            len(windows), (args.steps, rows), generator=torch.Generator().manual_seed(args.seed)
        )
        optimizer = torch.optim.AdamW(model.parameters(), betas=(0.9, 0.95))
        for step, batch in enumerate(order):
            optimizer.param_groups[0]["lr"] = 0.3 / width * min((step + 1) / 100, 1 - step / args.steps)
            slopes = gradient(model, scores_for, windows[batch], kind)
            for weight, slope in zip(model.parameters(), slopes, strict=True):
                weight.grad = slope
            optimizer.step()
        with torch.no_grad():
            loss = statistics.mean(float(loss_of(scores_for, part)) for part in held_out.split(64))
        print(f"{args.model}, seed {args.seed}, {kind}: held-out loss {loss:.4f}", flush=True)


def hashes(args):
    """The tests pin a few steps of these trainings. This runs them for longer, or on another device."""
    path = Path(__file__).parents[1] / "tests/tasks/exact/trainings.py"
    trainings = importlib.util.module_from_spec(
        spec := importlib.util.spec_from_file_location("trainings", path)
    )
    spec.loader.exec_module(trainings)
    for name in args.models or trainings.MODELS:
        with using(CpuKernels(args.build)) if args.build else contextlib.nullcontext():
            digest, losses = trainings.train(name, args.steps, torch.device(args.device))
        print(f"{name}: {digest}, loss {losses[0]:.3f} to {losses[-1]:.3f}", flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    commands = parser.add_subparsers(required=True)

    def command(function, **defaults):
        sub = commands.add_parser(function.__name__)
        sub.set_defaults(run=function)
        for name, default in {"threads": 1, **defaults}.items():
            many = isinstance(default, list)
            sub.add_argument(
                f"--{name}", default=default, type=str if many else type(default), nargs="+" if many else None
            )
        return sub

    sub = command(accuracy, rows=4, context=256, batches=3)
    sub.add_argument("model")
    sub.add_argument("text", type=Path)
    command(speed, kinds=["fp32", "exact"], device="cpu", repeats=5).add_argument(
        "models", nargs="+", choices=SIZES
    )
    command(learning, model="text-96", kinds=["fp32", "exact"], seed=0, steps=2000).add_argument(
        "text", type=Path
    )
    command(hashes, steps=200, device="cpu", build="").add_argument("models", nargs="*")
    args = parser.parse_args()
    keep_freed_memory(2**30)
    torch.set_num_threads(args.threads)
    args.run(args)


if __name__ == "__main__":
    main()
