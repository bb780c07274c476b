"""Time what an organizer waits for: `init` from files of text, and `export` of a LoRA adapter.

    python benchmarks/founding.py                    # all cases but that of 1.3B
    python benchmarks/founding.py llama-1.3b         # needs 30 GB of memory

It needs the hf extra and the hub. Downloads are not timed. The text is the Python source beside torch.
"""

import argparse
import os
import socket
import subprocess
import tempfile
from collections.abc import Iterator
from pathlib import Path

from huggingface_hub import hf_hub_download
from launching import command
from operations import Figures, timed
from python_corpus import sources

EXAMPLES = Path(__file__).parents[1] / "examples"
MODEL = "HuggingFaceTB/SmolLM2-135M-Instruct"
MODEL_FILES = "config.json", "tokenizer.json", "tokenizer_config.json", "model.safetensors"
LLAMA = """
name = "llama"
steps = 100

[task]
name = "hf"
tokenizer = "{tokenizer}"
data = ["text"]
context = {context}
batch = 4

[task.config]
model_type = "llama"
hidden_size = {width}
intermediate_size = {inner}
num_hidden_layers = {layers}
num_attention_heads = {heads}
num_key_value_heads = {shared}
tie_word_embeddings = true
"""
SIZES = "megabytes", "context", "width", "inner", "layers", "heads", "shared"
LLAMAS = {
    "llama-3m": (1, 128, 64, 192, 2, 2, 2),
    "llama-135m": (100, 1024, 576, 1536, 30, 9, 3),
    "llama-1.3b": (100, 1024, 2048, 5504, 24, 16, 16),
}
CASES = ["text", "llama-3m", "script", "lora", "llama-135m", "llama-1.3b"]


def init(run_file: Path, folder: Path, threads: int) -> Figures:
    with socket.create_server(("127.0.0.1", 0)) as probe:
        address = f"127.0.0.1:{probe.getsockname()[1]}"
    options = ("--threads", threads) if threads else ()
    return timed(command("init", run_file, "--home", folder / "home", "--address", address, *options))


def write_llama(folder: Path, case: str) -> Path:
    sizes = dict(zip(SIZES, LLAMAS[case], strict=True))
    (folder / "text").mkdir()
    for number, text in enumerate(sources(sizes["megabytes"] * 10**6)):
        (folder / "text" / f"{number}.txt").write_text(text)
    (run_file := folder / "run.toml").write_text(LLAMA.format(tokenizer=MODEL, **sizes))
    return run_file


def write_lora(folder: Path) -> Path:
    """The chat example, cut to one step."""
    (folder / "diary-chats.jsonl").write_bytes((EXAMPLES / "diary-chats.jsonl").read_bytes())
    run_file = folder / "run.toml"
    run_file.write_text((EXAMPLES / "chat-lora.toml").read_text().replace("\nsteps = 40", "\nsteps = 1"))
    return run_file


def measure(case: str, folder: Path, threads: int) -> Iterator[tuple[str, Figures]]:
    if case == "text":
        yield "init", init(EXAMPLES / "language-model.toml", folder, threads)
    elif case == "script":
        (folder / "run.toml").write_text('name = "digits"\n[task]\nname = "train_digits:main"\n')
        yield "init", init(folder / "run.toml", folder, threads)
    elif case == "lora":
        yield "init", init(write_lora(folder), folder, threads)
        subprocess.run(command("join", "--home", folder / "home"), check=True, stdout=subprocess.DEVNULL)
        yield "export", timed(command("export", folder / "home", folder / "adapter"))
    else:
        yield "init", init(write_llama(folder, case), folder, threads)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("cases", nargs="*", default=CASES[:-1], metavar="CASE", help=", ".join(CASES))
    parser.add_argument("--threads", type=int, default=0, help="for `init` (default: its own choice)")
    options = parser.parse_args()
    if unknown := set(options.cases) - set(CASES):
        parser.error(f"there is no case {min(unknown)}")
    os.environ["PYTHONPATH"] = str(EXAMPLES)
    for name in MODEL_FILES:
        hf_hub_download(MODEL, name)
    for case in options.cases:
        with tempfile.TemporaryDirectory() as folder:
            for operation, figures in measure(case, Path(folder), options.threads):
                print(
                    f"{case} {operation}: {figures['seconds']:.1f} s, {figures['cpu_seconds']:.0f} s of "
                    f"processor time, {figures['memory_bytes'] / 1e9:.1f} GB",
                    flush=True,
                )


if __name__ == "__main__":
    main()
