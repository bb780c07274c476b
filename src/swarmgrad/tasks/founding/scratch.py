"""Keeps a process from changing any file outside one folder.

A training loop saves checkpoints and logs, and a short trial of it must not replace its owner's real ones.
The usual ways to save, copy, rename and remove are made to do nothing outside the folder, so that the loop
can go on. Any other write is refused: by Python everywhere, and on Linux also by the kernel, which covers
native libraries.
"""

import builtins
import ctypes
import fcntl
import io
import os
import shutil
import struct
import sys
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from types import ModuleType
from typing import Any

import psutil
import torch

_WRITING = os.O_WRONLY | os.O_RDWR
_CHANGES = {"os.remove": 1, "os.rmdir": 1, "os.mkdir": 1, "os.truncate": 1, "os.chmod": 1, "shutil.rmtree": 1}
_CHANGES |= {"os.rename": 2, "os.link": 2, "os.symlink": 2}
"""Python's audit events that change files, and how many of their first arguments are paths."""
_PROGRAMS = "subprocess.Popen", "os.system", "os.exec", "os.posix_spawn"

_CREATE_RULESET, _ADD_RULE, _RESTRICT_SELF, _NO_NEW_PRIVILEGES = 444, 445, 446, 38
_WRITE_FILE, _REMOVE_AND_MAKE, _MOVE, _TRUNCATE = 1 << 1, 0x1FF0, 1 << 13, 1 << 14
"""Rights of Linux's Landlock. The last two came with its versions 2 and 3."""


def confine(folder: Path) -> None:
    """Move into `folder` for good. A relative name that is not there is still read from the old place."""
    folder, home = folder.resolve(), Path.cwd()

    def is_outside(name: Any) -> bool:
        if not isinstance(name, str | bytes | os.PathLike) or name == os.devnull:
            return False
        return not Path(os.fsdecode(name)).resolve().is_relative_to(folder)

    def audit(event: str, arguments: tuple[Any, ...]) -> None:
        if event in _PROGRAMS:
            raise PermissionError("a trial of the loop may not start another program")
        paths = bool(arguments[2] & _WRITING) if event == "open" else _CHANGES.get(event, 0)
        for name in filter(is_outside, arguments[:paths]):
            raise PermissionError(f"a trial of the loop may not change {os.fsdecode(name)!r}")

    def opening(file: Any, mode: str = "r", *more: Any, **named: Any) -> Any:
        if isinstance(file, str | bytes | os.PathLike):
            file = os.fsdecode(file)
            if not set(mode) & set("wax+"):
                file = file if os.path.exists(file) else home / file
            elif is_outside(file):
                file, mode = os.devnull, mode.replace("x", "w")
            else:
                os.makedirs(Path(file).parent, exist_ok=True)  # The script made it in the old place.
        return real_open(file, mode, *more, **named)

    def listing(path: Any = ".") -> Any:
        """The loop may look into a folder that it believes it has made."""
        return [] if is_outside(path) and not os.path.exists(path) else real_listdir(path)

    def only_inside(change: Callable[..., Any], **places: int) -> None:
        """`places` has the name and the position of each argument that names a file which would change."""

        def call(*arguments: Any, **named: Any) -> Any:
            names = {at: arguments[at] if arguments[at:] else named[key] for key, at in places.items()}
            if any(map(is_outside, names.values())):
                return None
            if isinstance(target := names.get(1), str | os.PathLike):
                os.makedirs(Path(target).parent, exist_ok=True)
            return change(*arguments, **named)

        replace_everywhere(change, call)

    os.chdir(folder)
    for file in psutil.Process().open_files():
        if is_outside(file.path):
            _stop_writing(file.path, file.fd)
    real_open, real_listdir, os.listdir = io.open, os.listdir, listing
    builtins.open = io.open = opening
    only_inside(torch.save, f=1)
    if library := sys.modules.get("safetensors.torch"):
        only_inside(library.save_file, filename=1)
    for change in os.mkdir, os.rmdir, os.remove, os.unlink, shutil.rmtree:
        only_inside(change, path=0)
    for move in os.rename, os.replace, shutil.move:
        only_inside(move, src=0, dst=1)
    for copy in shutil.copy, shutil.copy2, shutil.copyfile, shutil.copytree:
        only_inside(copy, dst=1)
    sys.addaudithook(audit)
    if sys.platform == "linux":
        _ask_the_kernel(folder)


def _stop_writing(path: str, descriptor: int) -> None:
    """The script opened this file while it was built."""
    with suppress(OSError):  # It may have been closed since it was listed.
        if access := fcntl.fcntl(descriptor, fcntl.F_GETFL) & _WRITING:
            harmless = os.open(os.devnull, access) if access == os.O_WRONLY else os.open(path, os.O_RDONLY)
            os.lseek(harmless, os.lseek(descriptor, 0, os.SEEK_CUR), os.SEEK_SET)
            os.dup2(harmless, descriptor)


def replace_everywhere(old: object, new: object) -> None:
    """Modules may have imported the function under any name."""
    for module in list(sys.modules.values()):
        names = vars(module) if isinstance(module, ModuleType) else {}
        names.update({name: new for name, value in list(names.items()) if value is old})


def _ask_the_kernel(folder: Path) -> None:
    """A kernel without Landlock leaves only Python's own refusals."""
    system = ctypes.CDLL(None)
    if (version := system.syscall(_CREATE_RULESET, None, ctypes.c_size_t(0), 1)) < 1:
        return
    rights = _WRITE_FILE | _REMOVE_AND_MAKE | _MOVE * (version >= 2) | _TRUNCATE * (version >= 3)
    rules = system.syscall(_CREATE_RULESET, struct.pack("=Q", rights), ctypes.c_size_t(8), 0)
    for path, allowed in (folder, rights), (os.devnull, rights & (_WRITE_FILE | _TRUNCATE)):
        system.syscall(_ADD_RULE, rules, 1, struct.pack("=Qi", allowed, os.open(path, os.O_RDONLY)), 0)
    system.prctl(_NO_NEW_PRIVILEGES, *map(ctypes.c_ulong, (1, 0, 0, 0)))
    system.syscall(_RESTRICT_SELF, rules, 0)
