"""Finds the code behind `module:function`, and decides whether to run it before any of it has run.

The name comes from a stranger's run file, and importing a module already executes it. So the source is
located and parsed first: it must mark the function with a decorator of ours, and match the run's digest.
"""

import ast
import importlib
import importlib.util
import site
import sysconfig
from collections.abc import Collection, Iterator, Sequence
from dataclasses import dataclass
from importlib.machinery import ModuleSpec, PathFinder
from pathlib import Path

from swarmgrad.crypto.hashing import derive
from swarmgrad.errors import UserError

HASH_BYTES = len(derive("task code"))
LIBRARIES = sysconfig.get_path("stdlib"), *site.getsitepackages(), site.getusersitepackages()


class MissingPlugin(UserError):
    def __init__(self, module: str) -> None:
        # The organizer chose this name, and may own a package that has it. So nobody is told to install it.
        super().__init__(
            f"the module {module} is not installed. Its code could read and change all your files: "
            "if you trust the run's organizer, get it from them and add it to PYTHONPATH"
        )
        self.module = module


@dataclass(frozen=True)
class Plugins:
    """One kind of function that a run file may name."""

    noun: str
    choices: str
    markers: Sequence[str]
    """The names of the decorators that mark one."""

    def digest(self, name: str, helpers: Collection[str] | None = None) -> bytes:
        """Of the installed source of a marked function: its module, or the whole package around it.

        `helpers` name modules beside that one, by default those which it imports, directly or not. The names
        follow the hash, since a peer who installs them among libraries cannot tell them from those.
        """
        labels, tops = self.files(name, helpers)
        named = sorted((label, path) for path, label in labels.items())
        # A checkout on Windows changes line ends, and not what the code does.
        parts = [(label.encode(), path.read_bytes().replace(b"\r\n", b"\n")) for label, path in named]
        return derive("task code", *(part for pair in parts for part in pair)) + " ".join(tops).encode()

    def files(self, name: str, helpers: Collection[str] | None = None) -> tuple[dict[Path, str], list[str]]:
        """The files that the digest covers, each with its label, and the names of the helpers."""
        outermost = self._locate(name)[0]
        folder, roots = outermost.parent, self.roots(name)
        files = set(folder.rglob("*.py")) if outermost.name == "__init__.py" else {outermost}
        labels = {path: path.relative_to(folder).as_posix() for path in files}
        tops = sorted(_helpers(files, roots, name) if helpers is None else helpers)
        for root in roots:
            for path in {path for top in tops for path in _sources_of(top, root)} - labels.keys():
                labels[path] = "/" + path.relative_to(root).as_posix()
        return labels, tops

    def roots(self, name: str) -> list[Path]:
        """Where its helpers may lie: beside its top package, or in a folder without `__init__.py` below."""
        outermost, source, _ = self._locate(name)
        depth = name.partition(":")[0].count(".") + (source.name == "__init__.py")
        above = source.parents[: depth + 1][::-1]
        beside = outermost.parents[outermost.name == "__init__.py"]
        return [folder for folder in above if beside.is_relative_to(folder)] or [beside]

    def source(self, name: str) -> Path:
        return self._locate(name)[1]

    def marker(self, name: str) -> str:
        return self._locate(name)[2]

    def _locate(self, name: str) -> tuple[Path, Path, str]:
        """The first and the last file that importing the function would run, and its marker."""
        module, _, function = name.partition(":")
        if not all(part.isidentifier() for part in (*module.split("."), function)):
            raise UserError(f"there is no {self.noun.split()[0]} {name!r}: use {self.choices}")
        sources = _sources_on_the_way_to(module, self.noun)
        if not (marker := _marker(sources[-1], function, self.markers)):
            raise UserError(
                f"{name} is not a {self.noun}: it must be a top-level def marked @{self.markers[0]}"
            )
        return sources[0], sources[-1], marker

    def check(self, name: str, expected_digest: bytes) -> None:
        if expected_digest != self.digest(name, helpers_in(expected_digest)):
            raise UserError(
                f"the installed code of {name} differs from the run's: install the founder's version"
                ", with the files that it imports"
            )

    def load(self, name: str, expected_digest: bytes) -> object:
        self.check(name, expected_digest)
        module, _, function = name.partition(":")
        return getattr(importlib.import_module(module), function, None)


def helpers_in(digest: bytes) -> set[str]:
    return set(filter(str.isidentifier, digest[HASH_BYTES:].decode(errors="replace").split()))


def top_of(name: str) -> str:
    """The outermost package of `module:function`."""
    return name.partition(":")[0].partition(".")[0]


def _helpers(files: set[Path], roots: list[Path], name: str) -> set[str]:
    """The other modules in `roots` that these import. In a folder of libraries, none counts."""
    if any(map(roots[0].is_relative_to, LIBRARIES)):
        return set()
    found, tops = set(files), set[str]()
    wanted = {top for path in files for top in _imported(path, top_of(name))}
    if roots[0] / top_of(name) / "__init__.py" in files:
        wanted.add(top_of(name))  # For its linked subpackages.
    while wanted:
        wanted.remove(top := min(wanted))
        if top != "swarmgrad" and (
            new := {path for root in roots for path in _sources_of(top, root)} - found
        ):
            tops.add(top)
            found |= new
            wanted |= {other for path in new for other in _imported(path, top)}
    return tops


def _sources_of(top: str, root: Path) -> set[Path]:
    """The files of a module or package, if importing it would take it from `root`."""
    files = {path for path in ((root / f"{top}.py"), *_sources_in(root / top)) if path.is_file()}
    return files if files and _is_found_in(top, root) else set()


def _sources_in(folder: Path, above: Sequence[Path] = ()) -> Iterator[Path]:
    """A link is followed if it leads to modules, and not to data or in a circle."""
    above = [*above, folder.resolve()]
    for path in folder.rglob("*"):
        if path.suffix == ".py":
            yield path
        elif path.is_symlink() and any(path.glob("*.py")):
            circles = any(place.is_relative_to(path.resolve()) for place in (*above, path.parent.resolve()))
            yield from () if circles else _sources_in(path, above)


def _is_found_in(top: str, root: Path) -> bool:
    """A folder of data may have a library's name. For one that is not found, a script may extend the path."""
    if (spec := _find(top)) is None:
        return True
    places = spec.submodule_search_locations or [spec.origin or ""]
    return any(Path(place).parent.resolve() == root.resolve() for place in places)


def _imported(source: Path, package: str) -> set[str]:
    """`package` is the outermost one around `source`."""
    try:
        nodes = list(ast.walk(ast.parse(source.read_bytes())))
    except SyntaxError:  # Then it imports nothing.
        return set()
    names = [alias.name for node in nodes if isinstance(node, ast.Import) for alias in node.names]
    taken = (node for node in nodes if isinstance(node, ast.ImportFrom))
    names += [package if node.level else node.module or "" for node in taken]
    return {name.partition(".")[0] for name in names}


def _sources_on_the_way_to(module: str, noun: str) -> list[Path]:
    """The files that importing `module` would run: each enclosing `__init__.py`, then its own."""
    top, *rest = module.split(".")
    specs = [_find(top)]
    for part in rest:
        # `find_spec` on a dotted name would import the parents.
        folders = specs[-1].submodule_search_locations if specs[-1] else None
        specs.append(PathFinder.find_spec(part, list(folders or ())))
    if specs[-1] is None:
        raise MissingPlugin(module)
    if _source(specs[-1]) is None:
        raise UserError(f"the module {module} has no Python source, so it cannot hold a {noun}")
    return [source for spec in specs if spec and (source := _source(spec))]


def _find(top: str) -> ModuleSpec | None:
    try:
        return importlib.util.find_spec(top)
    except ValueError:  # `__main__` has no spec.
        return None


def _source(spec: ModuleSpec) -> Path | None:
    return Path(spec.origin) if spec.origin and spec.origin.endswith(".py") else None


def _marker(source: Path, function: str, markers: Sequence[str]) -> str | None:
    try:
        tree = ast.parse(source.read_bytes())
    except SyntaxError as error:
        raise UserError(f"fix line {error.lineno} of {source}: {error.msg}") from error
    found = (
        ast.unparse(decorator).rpartition(".")[2]
        for node in tree.body
        if isinstance(node, ast.FunctionDef) and node.name == function
        for decorator in node.decorator_list
    )
    return next((name for name in found if name in markers), None)
