"""Keeps a process from changing any file outside one folder, and from using the network.

A training loop saves checkpoints and logs, and a short trial of it must not replace its owner's real ones.
The usual ways to save, copy, rename and remove are made to do nothing outside the folder, so that the loop
can go on. Any other write is refused: by Python everywhere, and on Linux also by the kernel, which covers
native libraries.
"""

import builtins
import ctypes
import fcntl
import io
import mmap
import os
import shutil
import stat
import struct
import sys
import tempfile
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from types import ModuleType
from typing import Any

import psutil
import safetensors.torch
import torch

_WRITING = os.O_WRONLY | os.O_RDWR
_CHANGES = {"os.remove": 1, "os.rmdir": 1, "os.mkdir": 1, "os.truncate": 1, "os.chmod": 1, "shutil.rmtree": 1}
_CHANGES |= {"os.rename": 2, "os.link": 2, "os.symlink": 2}
"""Python's audit events that change files, and how many of their first arguments are paths."""
_PROGRAMS = "subprocess.Popen", "os.system", "os.exec", "os.posix_spawn"
_NETWORK = "socket.connect", "socket.sendto", "socket.sendmsg", "socket.getaddrinfo"
_MAP_FIXED = 0x10

_CREATE_RULESET, _ADD_RULE, _RESTRICT_SELF, _NO_NEW_PRIVILEGES = 444, 445, 446, 38
_WRITE_FILE, _REMOVE_AND_MAKE, _MOVE, _TRUNCATE = 1 << 1, 0x1FF0, 1 << 13, 1 << 14
"""Rights of Linux's Landlock. The last two came with its versions 2 and 3."""
_CONNECT_TCP = 1 << 1
"""A right of its version 4."""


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
        if event in _NETWORK:
            raise PermissionError("a trial of the loop may not use the network, so switch off any tracker")
        paths = bool(arguments[2] & _WRITING) if event == "open" else _CHANGES.get(event, 0)
        for name in filter(is_outside, arguments[:paths]):
            raise PermissionError(f"a trial of the loop may not change {os.fsdecode(name)!r}")

    def opening(file: Any, mode: str = "r", *more: Any, **named: Any) -> Any:
        if isinstance(file, str | bytes | os.PathLike):
            file = os.fsdecode(file)
            if not set(mode) & set("wax+"):
                file = file if os.path.exists(file) else home / file
            elif is_outside(file):
                file, mode = _nameless_file(folder) if "+" in mode else os.devnull, mode.replace("x", "w")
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
    _hang_up()
    real_open, real_listdir, os.listdir = io.open, os.listdir, listing
    builtins.open = io.open = opening
    only_inside(torch.save, f=1)
    only_inside(safetensors.torch.save_file, filename=1)
    for change in os.mkdir, os.rmdir, os.remove, os.unlink, os.utime, shutil.rmtree:
        only_inside(change, path=0)
    for move in os.rename, os.replace, shutil.move:
        only_inside(move, src=0, dst=1)
    for copy in shutil.copy, shutil.copy2, shutil.copyfile, shutil.copytree, os.link, os.symlink:
        only_inside(copy, dst=1)
    if sys.platform == "linux":
        _map_privately(is_outside)
    sys.addaudithook(audit)
    if landlock_version():
        _ask_the_kernel(folder)


def _nameless_file(folder: Path) -> int:
    """For a writer that seeks in its file, as that of a zip archive does."""
    with tempfile.TemporaryFile(dir=folder) as file:
        return os.dup(file.fileno())


def _stop_writing(path: str, descriptor: int) -> None:
    """The script opened this file while it was built."""
    with suppress(OSError):  # It may have been closed since it was listed.
        if access := fcntl.fcntl(descriptor, fcntl.F_GETFL) & _WRITING:
            harmless = os.open(os.devnull, access) if access == os.O_WRONLY else os.open(path, os.O_RDONLY)
            os.lseek(harmless, os.lseek(descriptor, 0, os.SEEK_CUR), os.SEEK_SET)
            os.dup2(harmless, descriptor)


def _hang_up() -> None:
    """The script may have connected to a server while it was built."""
    for descriptor in map(int, os.listdir("/dev/fd")):
        with suppress(OSError):  # The listing's own has been closed.
            if stat.S_ISSOCK(os.fstat(descriptor).st_mode):
                os.dup2(os.open(os.devnull, os.O_RDWR), descriptor)


def _map_privately(is_outside: Callable[[str], bool]) -> None:
    """The script may have mapped a file for writing. From now on, its writes stay in this process."""
    remap = ctypes.CDLL(None).mmap
    remap.restype = ctypes.c_void_p
    remap.argtypes = ctypes.c_void_p, ctypes.c_size_t, ctypes.c_int, ctypes.c_int, ctypes.c_int, ctypes.c_long
    for line in Path("/proc/self/maps").read_bytes().splitlines():
        span, rights, offset, _, _, *name = map(os.fsdecode, line.split(maxsplit=5))
        if rights == "rw-s" and name and os.path.isfile(name[0]) and is_outside(name[0]):
            start, stop = (int(address, 16) for address in span.split("-"))
            how = mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_PRIVATE | _MAP_FIXED
            with open(name[0], "rb") as file:
                if remap(start, stop - start, *how, file.fileno(), int(offset, 16)) != start:
                    raise PermissionError(
                        f"its loop could change {name[0]!r}: map that file only for reading"
                    )


def replace_everywhere(old: object, new: object) -> None:
    """Modules may have imported the function under any name."""
    for module in list(sys.modules.values()):
        names = vars(module) if isinstance(module, ModuleType) else {}
        names.update({name: new for name, value in list(names.items()) if value is old})


def landlock_version() -> int:
    """Zero if the kernel has none, which leaves only Python's own refusals."""
    if sys.platform != "linux":
        return 0
    return max(0, int(ctypes.CDLL(None).syscall(_CREATE_RULESET, None, ctypes.c_size_t(0), 1)))


def _ask_the_kernel(folder: Path) -> None:
    system, version = ctypes.CDLL(None), landlock_version()
    rights = _WRITE_FILE | _REMOVE_AND_MAKE | _MOVE * (version >= 2) | _TRUNCATE * (version >= 3)
    handled = struct.pack("=QQ", rights, _CONNECT_TCP if version >= 4 else 0)
    rules = system.syscall(_CREATE_RULESET, handled, ctypes.c_size_t(len(handled)), 0)
    for path, allowed in (folder, rights), (os.devnull, rights & (_WRITE_FILE | _TRUNCATE)):
        system.syscall(_ADD_RULE, rules, 1, struct.pack("=Qi", allowed, os.open(path, os.O_RDONLY)), 0)
    system.prctl(_NO_NEW_PRIVILEGES, *map(ctypes.c_ulong, (1, 0, 0, 0)))
    system.syscall(_RESTRICT_SELF, rules, 0)
