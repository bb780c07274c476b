"""Writing a file or folder outside the peer's own, so that it appears whole or not at all."""

import errno
import shutil
from collections.abc import Collection, Iterator
from contextlib import contextmanager
from pathlib import Path

from swarmgrad.errors import UserError
from swarmgrad.node.storage.files import lock_directory, sync_directory

PARTIAL = "swarmgrad-partial"


def is_vacant(folder: Path) -> bool:
    """Whether it holds nothing but an abandoned draft, or the folder that a fresh volume comes with."""
    return all(path.name in (PARTIAL, "lost+found") for path in folder.iterdir())


@contextmanager
def atomically(target: Path, last: Collection[str] = ()) -> Iterator[Path]:
    """A path to write at, which replaces `target` once all of it is on disk.

    What a killed process leaves is in plain sight, and the next attempt at the same target removes it.
    A vacant folder is filled and not replaced, because it may be a mounted volume. The names in `last` then
    appear after all others, so they should be those that a reader looks for first.
    """
    fills = target.is_dir()
    folder = target / PARTIAL if fills else target.with_name(f"{target.name}.{PARTIAL}")
    folder.mkdir(exist_ok=True)
    with lock_directory(folder, f"another command is writing {target}: wait for it", anywhere=True):
        try:
            for path in folder.iterdir():
                shutil.rmtree(path) if path.is_dir() else path.unlink()
            draft, ordinary = folder / "draft", folder / "ordinary"
            yield draft
            # safetensors makes its files private, although a model is for sharing.
            ordinary.touch()
            written = (*draft.rglob("*"), draft)
            for path in filter(Path.is_file, written):
                shutil.copymode(ordinary, path)
            sync_directory(folder, written)
            if fills:
                _fill(target, draft, last)
            else:
                _replace(target, draft)
        finally:
            shutil.rmtree(folder)
    sync_directory(folder.parent)


def _fill(target: Path, draft: Path, last: Collection[str]) -> None:
    if not is_vacant(target):
        raise UserError(f"{target} is no longer empty: choose another name")
    for path in sorted(draft.iterdir(), key=lambda path: path.name in last):
        path.rename(target / path.name)
        sync_directory(target)


def _replace(target: Path, draft: Path) -> None:
    try:
        draft.replace(target)
    except OSError as error:
        if error.errno != errno.EBUSY:
            raise
        raise UserError(f"{target} is a mounted file: mount a folder, and name a file inside it") from error
