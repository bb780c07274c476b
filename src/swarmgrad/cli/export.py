"""`swarmgrad export`: write the latest parameters that a peer holds."""

import shutil
import tempfile
from argparse import ArgumentParser, Namespace
from collections.abc import Iterator
from contextlib import closing, contextmanager
from pathlib import Path

import numpy as np
from safetensors import SafetensorError, safe_open
from safetensors.numpy import save_file

from swarmgrad.cli.options import add_folder
from swarmgrad.errors import UserError
from swarmgrad.node.home import Home
from swarmgrad.node.inspect.offline import Reader
from swarmgrad.node.storage.files import sync_directory
from swarmgrad.terminal import say


def configure(parser: ArgumentParser) -> None:
    add_folder(parser)
    parser.add_argument(
        "file",
        type=Path,
        metavar="FILE",
        help="a .safetensors file. Under another name, the hf task writes a folder that transformers loads",
    )


def run(arguments: Namespace) -> None:
    target: Path = arguments.file.resolve()
    with closing(Reader(Home(arguments.home))) as reader:
        task = reader.task
        as_folder = target.suffix != ".safetensors" and task.exports_folder
        _check_target(target, reader.home, as_folder=as_folder)
        view = reader.view()
        model = reader.latest_model(view)
    state_hash = model.state_hash().hex()
    with _atomically(target) as draft:
        if as_folder:
            draft.mkdir()
            task.export(model.parameters, draft)
        else:
            tensors = {
                name: np.require(array, None, "C") for name, array in task.tensors(model.parameters).items()
            }
            facts = {"run": reader.run_id.hex(), "step": str(model.step), "state_hash": state_hash}
            try:
                save_file(tensors, draft, {"format": "pt", **facts})
            except SafetensorError as error:
                raise UserError(f"cannot write {target} ({error}): check the disk's free space") from error
    say(f"Wrote step {model.step}, with state hash {state_hash}, to {arguments.file}")
    if model.step < view.state.step:
        say(f"The ledger has reached step {view.state.step}, but this peer does not hold the later steps.")


def _check_target(target: Path, home: Home, *, as_folder: bool) -> None:
    if not target.parent.is_dir():
        raise UserError(f"there is no folder {target.parent}: make it first")
    if target.exists() and target.suffix != ".safetensors" and target.is_relative_to(home.path.resolve()):
        raise UserError(f"{target} belongs to the peer: choose another name")
    if as_folder and target.exists() and (not target.is_dir() or any(target.iterdir())):
        raise UserError(f"{target} exists: remove it, or choose another name")
    if not as_folder and target.exists() and not target.is_file():
        raise UserError(f"{target} is not a file, and this export is one: choose another name")
    if target.is_file() and target.suffix != ".safetensors" and target.stat().st_size:
        try:
            safe_open(target, "numpy")
        except SafetensorError:
            raise UserError(f"{target} holds something other than a model: choose another name") from None


@contextmanager
def _atomically(target: Path) -> Iterator[Path]:
    """A path to write at, which replaces `target` once all of it is on disk."""
    with tempfile.TemporaryDirectory(prefix=".export-", dir=target.parent) as folder:
        draft = Path(folder, "draft")
        yield draft
        # safetensors makes its files private, although a model is for sharing.
        ordinary = Path(folder, "ordinary")
        ordinary.touch()
        written = (*draft.rglob("*"), draft)
        for path in filter(Path.is_file, written):
            shutil.copymode(ordinary, path)
        sync_directory(draft.parent, written)
        draft.replace(target)
    sync_directory(target.parent)
