"""A round's exact local step against the quickest step of plain PyTorch, on one thread.

    python benchmarks/local_step.py DIR text llama-128 llama-256 llama-1024 llama-2048 lora

Both take one batch and a step of Muon, except that plain LoRA takes one of AdamW. Each model has a process
of its own. To time a processor without VNNI, give `--build avx2` and set
ATEN_CPU_CAPABILITY=avx2, ONEDNN_MAX_CPU_ISA=AVX2 and MKL_ENABLE_INSTRUCTIONS=AVX2.
"""

import argparse
import time
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from multiprocessing import get_context
from pathlib import Path
from statistics import median

from msgspec.structs import replace
from one_core import Recipe, quickest
from python_corpus import TORCH, sources, write_llama

from swarmgrad.node.memory import keep_freed_memory
from swarmgrad.tasks import Machine
from swarmgrad.tasks.exact.compute import using
from swarmgrad.tasks.exact.cpu import BUILDS, CpuKernels
from swarmgrad.tasks.registry import default_optimizer, load_task, prepare_task

PRETRAINED = "HuggingFaceTB/SmolLM2-135M-Instruct"
SLOW = "lora", "llama-1024", "llama-2048"


def options_of(name: str, folder: Path) -> dict:
    """The batches have 1,024 tokens, or 512 for LoRA."""
    if name == "text":
        return {}
    if name == "lora":
        return {"model": PRETRAINED, "batch": 4, "lora": {"rank": 8}}
    width = int(name.removeprefix("llama-"))
    config = {"model_type": "llama", "hidden_size": width, "intermediate_size": width * 11 // 4}
    config |= {"num_hidden_layers": 4 if width < 1024 else 1, "num_attention_heads": width // 64}
    return {"batch": 8, "config": config, "tokenizer": str(folder.absolute() / "tokenizer")}


def compare(folder: Path, build: str, name: str) -> str:
    keep_freed_memory()
    kind, options, shards = "text" if name == "text" else "hf", options_of(name, folder), folder / name
    machine, steps = Machine(lambda digest: shards / digest.hex()), 3 if name in SLOW else 16
    prepared = partial(prepare_task, kind, data=[folder / "python.txt"], shard_dir=shards, seed=0)
    spec = replace(prepared(options | {"local_steps": steps}), arithmetic="exact")
    task = load_task(replace(spec, local_optimizer=default_optimizer(spec, 100)), machine)
    point, seconds = task.initial(), []
    with using(CpuKernels(build)):
        for _ in range(3):
            began = time.perf_counter()
            task.gradient(point, bytes(32), 1.0, 20)
            seconds.append((time.perf_counter() - began) / steps)
    recipe = Recipe("adamw" if name == "lora" else "muon", 1e-3, 1, 0.9, 0.1)
    plain, kernels = quickest(load_task(prepared(options), machine), recipe)
    return f"{name}: exact {median(seconds) * 1e3:.1f} ms, plain {plain * 1e3:.1f} ms with {kernels}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("folder", type=Path)
    parser.add_argument("models", nargs="+")
    parser.add_argument("--build", choices=BUILDS, default=BUILDS[-1])
    given = parser.parse_args()
    if not (data := given.folder / "python.txt").exists():
        write_llama(given.folder / "tokenizer", texts := sources(3 * 10**6, TORCH), 2048, 64, 1)
        data.write_text("".join(texts))
    with ProcessPoolExecutor(len(given.models), get_context("spawn")) as pool:
        print(*pool.map(partial(compare, given.folder, given.build), given.models), sep="\n")


if __name__ == "__main__":
    main()
