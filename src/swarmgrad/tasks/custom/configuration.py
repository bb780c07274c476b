"""Compares the files and modules that a custom task loads with the founder's, except those of libraries.

They are known by name and content, since each peer keeps them where it likes. A file that the task
writes, such as a record of its best score, is no configuration.
"""

import functools
import os
import re
import sys
from collections import defaultdict
from collections.abc import Callable, Collection, Iterable, Iterator, Sequence
from contextlib import contextmanager, suppress
from contextvars import ContextVar
from dataclasses import dataclass
from itertools import islice, takewhile
from pathlib import Path
from time import time_ns
from typing import Any

from blake3 import blake3

import swarmgrad
from swarmgrad.errors import UserError
from swarmgrad.plugins import LIBRARIES
from swarmgrad.tasks.custom.times import Span

MOST_FILES = 4096
PIECE_BYTES = 1 << 20
SYSTEM = "/proc", "/sys", "/dev", "/etc", "/usr", sys.prefix, sys.base_prefix
_UNCOMPARED = re.compile(r"/(__pycache__|torchinductor_[^/]*)/|\.(dist|egg)-info/|/[0-9a-f]{64}[^/]*$")
"""What Python and torch keep for themselves, and shards, which are named by their digests."""
COPIERS = "shutil", "tarfile", "zipfile"
"""Scripts save their folder's code with these, which makes none of it part of the task."""
BYSTANDERS = "tokenize", "huggingface_hub"
"""These read the source for a traceback, and a user's own token."""

Files = tuple[tuple[str, bytes], ...]

_READ: defaultdict[str, dict[Path, bytes]] = defaultdict(dict)
"""By the task's name. A module may be imported long before its task is built."""
_OPENED: ContextVar[dict[str, int | None] | None] = ContextVar("opened files, with their times", default=None)
_BUILT_FROM: defaultdict[str, set[Path]] = defaultdict(set)
_WRITTEN: defaultdict[str, set[Path]] = defaultdict(set)
_ELSEWHERE: defaultdict[str, set[bytes]] = defaultdict(set)
_BUILDS: defaultdict[str, set[range]] = defaultdict(set)
"""When each task was being built, in nanoseconds. A file that dates from then is its own, such as a cache."""
_ON_WRITE: ContextVar[Callable[[Path], None] | None] = ContextVar("who learns of writes", default=None)


def _name(path: Path, roots: Sequence[Path]) -> str:
    """A module's begins with its packages. The task's `roots` are none, since peers name them freely."""
    packages = takewhile(lambda up: up not in roots and os.path.exists(up / "__init__.py"), path.parents)
    return "/".join(path.parts[-1 - len(list(packages)) :]) if path.suffix == ".py" else path.name


def _mark(path: Path) -> Path:
    return path.with_name(f".{path.name}.swarmgrad-output")


def names_read(task: str) -> list[bytes]:
    """Short digests of the names of all that the task has read, here or as `add_names` was told."""
    return sorted(_ELSEWHERE[task] | {_tag(path) for path in _READ[task] if path.suffix != ".py"})


def paths_read(task: str) -> list[Path]:
    """The files outside the run's own data that the task has read in this process."""
    return list(_READ[task])


def add_names(task: str, names: Iterable[bytes]) -> None:
    """Of a later process, which reads the caches and checkpoints that this one has only written."""
    _ELSEWHERE[task].update(names)


def _tag(path: Path) -> bytes:
    return blake3(os.fsencode(path.name)).digest(8)


@contextmanager
def noting_build(task: str, data: Path | None) -> Iterator[None]:
    start = time_ns()
    try:
        with noting_files(task, data) as read:
            yield
        _BUILT_FROM[task].update(read)
    finally:
        _BUILDS[task].add(range(start, time_ns()))


def _digest(path: Path) -> bytes:
    """A checkout on Windows changes line ends."""
    hasher = blake3()
    with path.open("rb") as file:
        while piece := file.read(PIECE_BYTES) + file.readline(PIECE_BYTES):
            hasher.update(piece.replace(b"\r\n", b"\n"))
    return hasher.digest()


def _last_change(path: str) -> int | None:
    with suppress(OSError, ValueError):
        return os.stat(path).st_mtime_ns
    return None


def is_noting() -> bool:
    return _OPENED.get() is not None


@contextmanager
def noting_files(
    task: str, data: Path | None, founders: Files = (), *, batch: bool = False
) -> Iterator[list[Path]]:
    """The list gets the files that were read within, once this is left. Those in `data` are the run's own.

    A write in native code, as by `torch.save`, shows only by the file's time. A `batch` ignores that,
    since batches take most of a peer's time, and its owner's edit would pass for their write.
    """

    def note_write(path: Path) -> None:
        """One of the `founders` gets a mark beside it, for later starts and for other peers that share it."""
        _WRITTEN[task].add(path)
        was_read = path in _READ[task] or str(path) in opened
        if was_read and any(path.as_posix().endswith(f"/{name}") for name, _ in founders):
            with suppress(OSError):
                _mark(path).touch()

    _install_hook()
    earlier = {
        str(path): _last_change(str(path)) for path in (() if batch else _READ[task]) if path.suffix != ".py"
    }
    skipped = tuple(
        f"{place}/" for place in ("/proc", "/sys", *LIBRARIES, *((data, data.resolve()) if data else ()))
    )
    opened, read = dict[str, int | None](), list[Path]()
    reading, writing = _OPENED.set(opened), _ON_WRITE.set(note_write)
    try:
        yield read
    finally:
        _OPENED.reset(reading)
        _ON_WRITE.reset(writing)
        for name, time in (opened | earlier).items():
            with suppress(OSError):
                if name.startswith(skipped) or not (path := Path(name)).is_file():
                    continue
                if not batch and _last_change(name) != time:
                    note_write(path)
                if name in opened:
                    _READ[task][path] = _digest(path)
                    read.append(path)


@dataclass(frozen=True)
class Loaded:
    """What one task has read in this process."""

    task: str
    folders: Sequence[Path]
    """Those around its code."""
    hashed: Collection[str]
    """The packages that the code's digest has."""
    earlier: Sequence[Span] = ()
    """When this peer's task has run before."""

    def files(self) -> Files:
        """For the run file. It has each file that `check` would take for one of these, too."""
        files = {
            (_name(path, self.folders), _READ[self.task][path]) for path in self._counting(_READ[self.task])
        }
        if len(files) > MOST_FILES:
            raise UserError(
                f"the task reads {len(files):,} files that are not the run's, such as {max(files)[0]!r}: "
                "name them under `data`"
            )
        namesakes = {(name, _digest(path)) for name, _ in files if (path := self._module(name))}
        return tuple(sorted(files | namesakes))

    def check(self, founders: Files) -> None:
        """A module that only some batch will import is looked up, so that its peer does not even start."""
        if not founders:
            return
        expected, read = defaultdict[str, set[bytes]](set), defaultdict[str, dict[Path, bytes]](dict)
        for name, content in founders:
            expected[name].add(content)
        for path, content in _READ[self.task].items():
            if not self._is_hashed(path):
                read[_name(path, self.folders)][path] = content
        for name, contents in expected.items():
            if not read[name] and (module := self._module(name)):
                read[name][module] = _digest(module)
            others = [path for path, content in read[name].items() if content not in contents]
            lacking = contents.difference(read[name].values())
            if others and lacking and not any(self._is_output(path) for path in others):
                raise UserError(
                    f"the task reads {min(others)}, which differs from the founder's: get their version"
                )

    def _places(self) -> list[Path]:
        places = list(self.folders)
        with suppress(OSError):
            places.append(Path.cwd())
        return places

    def needed(self) -> tuple[str, ...]:
        """For the run file. A file from further away may be the machine's own, which others rightly lack."""
        paths, places = set(), self._places()
        for path in self._counting(_BUILT_FROM[self.task] & _READ[self.task].keys()):
            if path.suffix != ".py" and (place := next(filter(path.is_relative_to, places), None)):
                paths.add(path.relative_to(place).as_posix())
        return tuple(sorted(paths))

    def lacking(self, needed: Iterable[str]) -> list[str]:
        """Those that the task has neither read nor made here."""
        used, places = {path.name for path in (*_READ[self.task], *_WRITTEN[self.task])}, self._places()
        return [
            way
            for way in needed
            if Path(way).name not in used and not any(self._is_output(place / way) for place in places)
        ]

    def refuse_others(self, founders: Collection[bytes], home: Path | None) -> None:
        """Of the files near its code or its working folder, a build may read only those of such names."""
        places = self._places()
        others = [
            path
            for path in _READ[self.task]
            if path.suffix != ".py" and _tag(path) not in founders and any(map(path.is_relative_to, places))
            if not (home and path.is_relative_to(home)) and path.exists()
        ]
        if others := self._counting(others):
            raise UserError(f"the task reads {min(others)}, which the founder's did not: remove it")

    def _is_output(self, path: Path) -> bool:
        if path in _WRITTEN[self.task] or os.path.exists(_mark(path)):
            return True
        time = 0 if path.suffix == ".py" else _last_change(str(path)) or 0
        if any(time in build for build in _BUILDS[self.task]):
            return True
        if own := any(start <= time <= end for start, end in self.earlier):
            with suppress(OSError):  # An export, or another peer in this folder, may write it next.
                _mark(path).touch()
        return own

    def unknown_modules(self, read: Iterable[Path], founders: Files) -> list[Path]:
        modules = self._counting([path for path in read if path.suffix == ".py"])
        return [x for x in modules if (_name(x, self.folders), _READ[self.task][x]) not in founders]

    def _counting(self, paths: Iterable[Path]) -> list[Path]:
        """Hidden files are a machine's own, such as a library's cache. So are its system and libraries."""
        entries = _pythons_path()
        installed = (
            entry for entry in entries if entry not in self.folders and any(entry.glob("*.dist-info"))
        )
        libraries = [Path(swarmgrad.__file__).parent, *map(Path, LIBRARIES), *installed]

        def counts(path: Path) -> bool:
            if any(map(path.is_relative_to, libraries)) or self._is_hashed(path):
                return False
            anywhere = [] if any(map(path.is_relative_to, SYSTEM)) else [Path("/")]
            places = [*self.folders, *entries, *anywhere]
            ways = (path.relative_to(place).parts for place in places if path.is_relative_to(place))
            return any(not any(part.startswith(".") for part in parts) for parts in ways)

        return [path for path in paths if counts(path) and not self._is_output(path)]

    def _is_hashed(self, path: Path) -> bool:
        tops = (folder / top for folder in self.folders for top in self.hashed)
        return path.suffix == ".py" and any(map(path.with_suffix("").is_relative_to, tops))

    def _module(self, name: str) -> Path | None:
        """The file that an import would run. The name comes from a stranger's run file."""
        if not re.fullmatch(r"(\w+/)*\w+\.py", name):
            return None
        found = filter(os.path.isfile, (place / name for place in (*_pythons_path(), *self.folders)))
        return next(iter(self._counting(islice(found, 1))), None)


def _pythons_path() -> list[Path]:
    return [Path(os.path.abspath(entry)) for entry in sys.path]


@functools.cache
def _install_hook() -> None:
    sys.addaudithook(_audit)


def _audit(event: str, arguments: tuple[Any, ...]) -> None:
    if event not in ("open", "os.rename", "exec") or (on_write := _ON_WRITE.get()) is None:
        return
    if event == "exec":  # A module that comes from its bytecode is never opened.
        name, flags = getattr(arguments[0], "co_filename", ""), os.O_RDONLY
    else:
        name, flags = (arguments[0], arguments[2]) if event == "open" else (arguments[1], os.O_WRONLY)
    if not isinstance(name, int) and not _UNCOMPARED.search(os.fsdecode(name)):
        with suppress(OSError):
            path = os.path.abspath(os.fsdecode(name))
            opener = sys._getframe(1).f_globals.get("__name__", "").partition(".")[0]
            aside = opener in BYSTANDERS or (opener in COPIERS and path.endswith(".py"))
            if flags & (os.O_WRONLY | os.O_RDWR):
                on_write(Path(path))
            elif (opened := _OPENED.get()) is not None and not aside:
                opened.setdefault(path, _last_change(path))
