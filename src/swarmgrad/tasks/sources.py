"""From the paths that a founder names to the files to read, with an account of all that is left out."""

import glob
import hashlib
import re
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass, field
from functools import cache, cached_property, reduce
from operator import and_
from pathlib import Path
from typing import NamedTuple

import msgspec

from swarmgrad.errors import UserError
from swarmgrad.tasks.stand_ins import refuse_stand_in
from swarmgrad.tasks.unpacking import UNPACKERS

EXAMPLES, FIELD_EXAMPLES = 3, 30
UNREAD_FIELDS = "Left out these fields of the records"
FOLLOW_LINKS = "follow_links"
HEAD_BYTES = 4096

_OWN_SECRET = re.compile(rb"swarmgrad(?:-key-\d+\s+[0-9a-fA-F]{64}|(?:-secret)?\d{1,4}-[a-z2-7]{40})")
"""A peer's key, a sign-up key or an invitation."""
_SECRET_FILE = re.compile(
    rb'\A\W*(?:BEGIN [A-Z ]*PRIVATE KEY|hf_[A-Za-z0-9]{30,}\s*\Z)|"invitation":\s*\{\s*"seed":\s*"[\w+/]{43}='
)
"""A private key, a token for the hub or a peer's settings. Documents may quote the first, as code does."""
_MARKER = re.compile(
    r"_SUCCESS|_(started|committed)_\d+|_(common_)?metadata|Thumbs\.db|desktop\.ini|__MACOSX"
)
_ABOUT_THE_DATA = re.compile(
    r"(readme|licen[cs]e|copying|notice|citation)(\.(md|txt|rst|cff))?|(md5|sha\d+)sums(\.txt)?|cache-\w+\.arrow"
    r"|(dataset_(infos?|dict)|state)\.json|dvc\.yaml|.*\.(crc|lock|md5|sha256)",
    re.IGNORECASE,
)
_SPLIT = re.compile(
    r"(?:^|[-_.= ])(train|test|validation|valid|val|dev|evaluation|eval)(?:ing)?(?:set|data)?(?=$|[-_. \d])"
)


def refuse_secrets(content: bytes, place: str) -> None:
    if _OWN_SECRET.search(content):
        raise _secret_in(place)


def _secret_in(place: str) -> UserError:
    return UserError(
        f"{place} holds a secret key or an invitation, which every volunteer would get: remove it"
    )


def count(number: int, noun: str) -> str:
    return f"{number:,} {noun}{('es' if noun.endswith('tch') else 's') * (number != 1)}"


class Note(NamedTuple):
    """A sentence for the founder, in three parts. The `noun` gets the number of times that it was noted."""

    before: str
    noun: str
    after: str = ""
    is_new: bool = False
    """Whether releases up to 0.4.0 took the same files, and made other training data of them."""
    is_newer: bool = False
    """The same for releases up to 0.5.0."""

    def told(self, number: int) -> str:
        return f"{self.before}{count(number, self.noun)}{self.after}."


@dataclass
class Source:
    """The files of a run's data, and what has been read from them."""

    files: list[Path] = field(default_factory=list)
    named: frozenset[Path] = frozenset()
    """Those that the founder listed one by one."""
    empty_folders: list[Path] = field(default_factory=list)
    """A script that numbers its classes by their folders counts these too."""
    remarks: defaultdict[str, list[str]] = field(default_factory=lambda: defaultdict(list))
    """The files, folders or fields of which each thing is to be said."""
    notes: Counter[Note] = field(default_factory=Counter)
    documents: int = 0
    empty_records: int = 0
    tokens: int = 0
    held_out_tokens: int = 0
    repeated_tokens: int = 0
    """Copies of held-out text, which are not trained on."""
    unmeasured_tokens: int = 0
    """Tokens that are neither trained on nor part of the held-out loss."""
    answer_tokens: int = 0
    lost_answer_tokens: int = 0
    """Those of them that lie beyond the context."""
    longest: int = 0
    """The context that the longest conversation needs."""
    example: list[str] = field(default_factory=list)
    """Lines that show how the data begins."""
    keeps_old_split: bool = False
    """Whether it is for a run that a release up to 0.4.0 has cut, whose held-out part must stay the same."""
    keeps_repeats: bool = False
    """Whether it is for a run of a release up to 0.5.0, whose peers cannot take a batch with blank rows."""
    earlier_shard: Path | None = None
    """The first plain shard of the run that it is for, if that is going on already."""
    validation: "Source | None" = None
    """The files to hold out, if the founder named any."""
    advance: Callable[[int], object] = lambda _: None
    """Hears of each so many more bytes of the files that have been read."""

    @cached_property
    def size(self) -> int:
        return sum(path.stat().st_size for path in self.files)

    def note(self, note: Note) -> None:
        self.notes[note] += 1

    def novelties(self) -> list[str]:
        """Sentences that say where the release that cut the run's data read these files otherwise."""
        notes = self.notes + (self.validation.notes if self.validation else Counter())
        new = (note for note in notes if note.is_newer or (note.is_new and self.keeps_old_split))
        return [note.told(notes[note]) for note in new]

    def account(self) -> Iterator[str]:
        """Sentences for the founder."""
        if self.files:
            found = f": {count(self.documents, 'document')} and {count(self.tokens, 'token')}"
            files = f"{count(len(self.files), 'file')} of {count(self.size, 'byte')}"
            yield f"Read {files}{found * bool(self.tokens)}."
        for remark, names in self.remarks.items():
            shown = FIELD_EXAMPLES if remark == UNREAD_FIELDS else EXAMPLES
            more = f" and {len(names) - shown:,} more" * (len(names) > shown)
            yield f"{remark}: {', '.join(map(repr, names[:shown]))}{more}."
        if self.empty_records:
            yield f"Left out {count(self.empty_records, 'record')} without text."
        yield from (note.told(number) for note, number in self.notes.items())
        if self.lost_answer_tokens:
            yield self.lost_answers()
        if self.validation:
            yield from (f"Validation: {sentence}" for sentence in self.validation.account())
        if self.held_out_tokens:
            repeats = f", and left out {self.repeated_tokens:,} that repeat them" * bool(self.repeated_tokens)
            yield f"Held out {count(self.held_out_tokens, 'token')} for the loss{repeats}."
        if self.unmeasured_tokens:
            yield (
                f"Another {count(self.unmeasured_tokens, 'token')} are neither trained on nor measured. "
                "A run that is founded with more `validation_batches` measures more of them."
            )
        yield from self.example

    def lost_answers(self) -> str:
        return (
            f"{self.lost_answer_tokens:,} of the answers' {self.answer_tokens:,} tokens lie beyond the "
            f"task's `context`. A `context` of {self.longest:,} would hold them all."
        )


def find_files(
    paths: Sequence[Path],
    *,
    text: bool = False,
    by_name: bool = False,
    output: Path | None = None,
    validation: Sequence[Path] = (),
    follow_links: bool = False,
) -> Source:
    """The named files, with each folder or pattern replaced by its files, in a fixed order.

    For `text`, a folder's files that are not training text are left out. So is the folder `output`.
    If files are read `by_name`, one with several names is found under each.
    A link that leads out of all the named places is refused, unless `follow_links` is true.
    """
    places = {path: _split_pattern(path) for path in paths}
    roots = frozenset(root for root, _ in places.values())
    allowed = None if follow_links else {root.resolve() for root in roots}
    matches = {
        path: {root / name for name in glob.iglob(pattern, root_dir=root, recursive=True)}
        if pattern
        else {path}
        for path, (root, pattern) in places.items()
    }
    search = _Search(
        Source(named=roots), text, by_name, output, allowed, set[Path]().union(*matches.values())
    )
    for path in paths:
        before = len(search.source.files) + len(search.source.remarks.get(_TWICE, ()))
        root, pattern = places[path]
        if pattern:
            search.visit_matches(root, matches[path])
        else:
            search.visit(path)
        if len(search.source.files) + len(search.source.remarks.get(_TWICE, ())) == before:
            kind = "pattern" if pattern else "folder"
            raise UserError(f"the data {kind} {str(path)!r} has no files to train on: check the path")
    if validation:
        held_out = find_files(validation, text=text, output=output, follow_links=follow_links)
        search.source.validation = held_out
        same = {path.resolve() for path in held_out.files}
        search.source.files = [path for path in search.source.files if path.resolve() not in same]
        if not search.source.files:
            raise UserError("there is no data beside the validation files: name some under `data`")
    _correct_for_links(search.source)
    _remark_on_copies(search.source)
    return search.source


def _split_pattern(path: Path) -> tuple[Path, str]:
    """The folder to search, and the pattern to match in it. The name of a file that exists is no pattern."""
    root = next((each for each in (path, *path.parents) if each.exists() or each.is_symlink()), path)
    pattern = str(path.relative_to(root))
    return (root, pattern) if re.search(r"[*?[]", pattern) else (path, "")


_TWICE = "Read only once, although named or linked again"
_PEERS_FOLDER, _RUN_FILE = "a peer's folder", "a run file"


class _Search:
    def __init__(
        self,
        source: Source,
        text: bool,
        by_name: bool,
        output: Path | None,
        allowed: set[Path] | None,
        asked: set[Path],
    ) -> None:
        """Links may lead only into the `allowed` places, or anywhere if that is None.

        `asked` has all that the founder named, or that a pattern matches.
        """
        self._allowed, self._asked = allowed, asked
        self.source, self._text, self._output = source, text, output and output.resolve()
        self._by_name, self._seen = by_name, set[object]()
        self._inside: list[tuple[int, int]] = []
        """The folders that are being searched, to which a link may lead back."""

    def visit(self, path: Path) -> None:
        if not path.exists():
            problem = f"is a link to {str(path.readlink())!r}, which " if path.is_symlink() else ""
            raise UserError(f"the data {str(path)!r} {problem}does not exist: check the path")
        identity = (status := path.stat()).st_dev, status.st_ino
        if (key := path.absolute() if self._by_name else identity) in self._seen or identity in self._inside:
            return self.source.remarks[_TWICE].append(str(path))
        self._seen.add(key)
        if path.is_dir():
            self._inside.append(identity)
            self._visit_folder(path)
            self._inside.pop()
            return None
        if not path.is_file():
            raise UserError(
                f"the data {str(path)!r} is not an ordinary file: save it to one, or move it away"
            )
        if _OWN_SECRET.search(head := head_of(path)) or _SECRET_FILE.search(head):
            raise _secret_in(repr(str(path)))
        refuse_stand_in(path, head)
        return self.source.files.append(path)

    def visit_matches(self, root: Path, matches: set[Path]) -> None:
        """A pattern takes any split that it matches. What a folder never gives, it does not give either."""
        listing = cache(lambda folder: _Listing.of(folder)._replace(other_splits=set()))
        for path in sorted(path for path in matches if matches.isdisjoint(path.parents)):
            between = [folder for folder in path.parents if root in folder.parents]
            if any(_is_peers_folder(folder, self._output) for folder in between):
                self.source.remarks[f"Left out as part of {_PEERS_FOLDER}"].append(str(path))
            else:
                self._visit_entry(path, listing(path.parent), any(map(Path.is_symlink, [*between, path])))

    def _visit_entry(self, entry: Path, listing: "_Listing", is_linked: bool) -> None:
        if reason := self._objection(entry, listing.names, listing.other_splits):
            self.source.remarks[f"Left out as {reason}"].append(str(entry))
        elif entry.name in listing.stale and self._text:
            self.source.remarks["Left out as no longer part of its saved data set"].append(str(entry))
            self.source.note(Note("Skipped ", "leftover", " of an earlier `save_to_disk`", is_new=True))
        elif entry.name in listing.stale and self._by_name:
            raise UserError(
                f"{str(entry)!r} is no longer part of its saved data set, but every member would get it: "
                "move it out of the data"
            )
        else:
            if is_linked and entry.exists():
                self._refuse_way_out(entry)
            self.visit(entry)

    def _refuse_way_out(self, link: Path) -> None:
        target = link.resolve()
        if self._allowed is None or not self._allowed.isdisjoint([target, *target.parents]):
            return
        # The hub's cache and git-annex keep each file in a store beside its folder, and link to it there.
        folders = link.parent.resolve(), *link.parent.resolve().parents
        if target.parent.name == "blobs" and target.parent.with_name("snapshots") in folders:
            return
        caches = (folder.parent.parent for folder in folders if folder.name == "snapshots")
        if any(target.parent.parent == cache / "blobs" for cache in caches):  # All repositories share this.
            return
        if any(target.is_relative_to(folder / ".git/annex/objects") for folder in folders):
            return
        raise UserError(
            f"{str(link)!r} leads out of the data's folder to {str(target)!r}, which every member would get: "
            f"remove the link, or if you mean it, name it under `data` too or set {FOLLOW_LINKS} = true "
            "under [task]"
        )

    def _visit_folder(self, folder: Path) -> None:
        listing, before = _Listing.of(folder), self._found
        for entry in sorted(folder / name for name in listing.names):
            self._visit_entry(entry, listing, entry.is_symlink())
        if self._found == before and not (self._output and self._output.is_relative_to(folder.resolve())):
            self.source.empty_folders.append(folder)

    @property
    def _found(self) -> int:
        """A folder that holds only swarmgrad's own files is no part of the data."""
        own = (self.source.remarks.get(f"Left out as {kind}", ()) for kind in (_PEERS_FOLDER, _RUN_FILE))
        return len(self.source.files) + sum(map(len, own))

    def _reads(self, file: Path) -> bool:
        return file.is_file() and not self._asked.isdisjoint([file, *file.parents])

    def _objection(self, entry: Path, neighbours: set[str], other_splits: set[str]) -> str | None:
        if entry.name.startswith(".") and entry.suffix != ".icloud":  # That one marks a missing file.
            return "hidden"
        if entry.suffix == ".dvc" and entry.stem in neighbours:
            return "not data"
        if entry.is_dir() and (entry.resolve() == self._output or _is_peers_folder(entry, self._output)):
            return _PEERS_FOLDER
        if entry.suffix == ".toml" and entry.is_file() and b"[task]" in head_of(entry):
            return _RUN_FILE
        if _MARKER.fullmatch(entry.name) or (self._text and _ABOUT_THE_DATA.fullmatch(entry.name)):
            return "not data"
        if self._text and entry.name in ("blobs", "refs") and {"blobs", "snapshots"} <= neighbours:
            return "the hub's own part of its cache"
        if self._text and entry.suffix in UNPACKERS and self._reads(entry.with_suffix("")):
            return "unpacked already"
        if self._text and entry.name in other_splits:
            return "not of the training split"
        return None


class _Listing(NamedTuple):
    """The names in a folder."""

    names: set[str]
    other_splits: set[str]
    stale: set[str]

    @classmethod
    def of(cls, folder: Path) -> "_Listing":
        names = {entry.name for entry in folder.iterdir()}
        return cls(names, _other_splits(names), _stale(folder, names))


class _SavedFile(msgspec.Struct):
    filename: str


class _SavedIndex(msgspec.Struct):
    """What `save_to_disk` of Hugging Face's datasets writes into state.json, or into dataset_dict.json."""

    files: list[_SavedFile] = msgspec.field(default=[], name="_data_files")
    splits: list[str] = []


def _stale(folder: Path, names: set[str]) -> set[str]:
    """The shards and splits that an earlier `save_to_disk` has left in the folder, and the last has not."""
    stale = set[str]()
    for index in names & {"state.json", "dataset_dict.json"}:
        try:
            saved = msgspec.json.decode((folder / index).read_bytes(), type=_SavedIndex)
        except (msgspec.DecodeError, IsADirectoryError):
            continue  # Other programs write files of these names too.
        current = {file.filename for file in saved.files}
        if missing := current - names:
            raise UserError(
                f"{str(folder / index)!r} lists {min(missing)!r}, which is missing: copy the data again"
            )
        if current:
            stale |= {name for name in names - current if re.fullmatch(r"(?!cache-).*\.arrow", name)}
        if saved.splits:
            stale |= {name for name in names - {*saved.splits} if (folder / name / "state.json").exists()}
    return stale


def _other_splits(names: set[str]) -> set[str]:
    """Those that lie beside a training split. A word that all splits have is part of the data set's name."""
    words = {name: Counter(found) for name in names if (found := _SPLIT.findall(name.lower()))}
    shared = reduce(and_, words.values()) if words else Counter()
    own = {name: found - shared for name, found in words.items()}
    named = {name for name, found in own.items() if "train" in found}
    # `val_from_train` is no training split beside `train`, but `train_val` is one beside `test`.
    plain = {name for name, found in own.items() if found.keys() <= {"train"} and "train" in words[name]}
    training = (plain & named) or named or plain
    return {name for name, found in own.items() if found} - training if training else set()


def _is_peers_folder(folder: Path, output: Path | None) -> bool:
    key = folder / "key"
    return (key.is_file() and bool(_OWN_SECRET.search(head_of(key)))) or folder.resolve() / "shards" == output


def head_of(path: Path) -> bytes:
    with path.open("rb") as file:
        return file.read(HEAD_BYTES)


def _whole(path: Path) -> bytes:
    with path.open("rb") as file:
        return hashlib.file_digest(file, "sha256").digest()


def _correct_for_links(source: Source) -> None:
    """A file that was left out under its own name may still be read under that of a link."""
    read = {path.resolve() for path in source.files}
    places = read.union(*(path.parents for path in read))
    for remark, names in list(source.remarks.items()):
        linked = {name for name in names if remark.startswith("Left out") and Path(name).resolve() in places}
        if linked:
            targets = {Path(name).resolve() for name in linked}
            files = [str(path) for path in sorted(read) if not targets.isdisjoint([path, *path.parents])]
            source.remarks["Read through a link, although otherwise left out"] += files
            names[:] = [name for name in names if name not in linked]
            if not names:
                del source.remarks[remark]


def _remark_on_copies(source: Source) -> None:
    """A founder may repeat a file to weigh it more, so copies are read. Few files are ever hashed whole."""
    groups = [source.files]
    likenesses: list[Callable[[Path], object]] = [lambda path: path.stat().st_size, head_of, _whole]
    for likeness in likenesses:
        alike: defaultdict[object, list[Path]] = defaultdict(list)
        for number, group in enumerate(groups):
            for path in group:
                alike[number, likeness(path)].append(path)
        groups = [group for group in alike.values() if len(group) > 1]
    for first, *copies in groups:
        for path in copies if first.stat().st_size else ():
            source.remarks["Each of these files is a copy of another, and was read too"].append(str(path))
