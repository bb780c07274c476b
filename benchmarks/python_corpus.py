"""Writes text and a second model for `sooner.py`.

    python benchmarks/python_corpus.py FOLDER

`python.txt` holds the Python sources that are installed beside torch, in a random order. `llama/` is an
untrained Llama with a tokenizer that is fitted to them.
"""

import argparse
import random
from pathlib import Path

import torch
from tokenizers import ByteLevelBPETokenizer
from transformers import LlamaConfig, LlamaForCausalLM, PreTrainedTokenizerFast

TORCH = Path(torch.__file__).parent


def sources(size: int, root: Path = TORCH.parent) -> list[str]:
    files = sorted(root.rglob("*.py"))
    # These repeat each other.
    files = [file for file in files if 2e3 < file.stat().st_size < 2e5 and "/models/" not in str(file)]
    random.Random(0).shuffle(files)
    texts = []
    while files and size > 0:
        if "PRIVATE KEY" not in (text := files.pop().read_text(errors="replace")):
            texts.append(text)
            size -= len(text)
    return texts


def write_llama(folder: Path, texts: list[str], vocabulary: int, width: int, layers: int) -> None:
    tokenizer = ByteLevelBPETokenizer()
    tokenizer.train_from_iterator(texts[:300], vocabulary, show_progress=False, special_tokens=["<end>"])
    PreTrainedTokenizerFast(tokenizer_object=tokenizer._tokenizer, eos_token="<end>").save_pretrained(folder)
    sizes = {"hidden_size": width, "intermediate_size": 3 * width, "num_attention_heads": width // 64}
    config = LlamaConfig(vocab_size=vocabulary, num_hidden_layers=layers, eos_token_id=0, **sizes)
    torch.manual_seed(0)
    LlamaForCausalLM(config).save_pretrained(folder)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("folder", type=Path)
    for name, default in {"megabytes": 60, "vocabulary": 8192, "width": 320, "layers": 4}.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    given = parser.parse_args()
    given.folder.mkdir(parents=True, exist_ok=True)
    texts = sources(given.megabytes * 10**6)
    (given.folder / "python.txt").write_text("".join(texts))
    write_llama(given.folder / "llama", texts, given.vocabulary, given.width, given.layers)


if __name__ == "__main__":
    main()
