"""What `swarmgrad amend` leaves in a folder for its peer."""

import fcntl
from collections.abc import Iterator
from contextlib import contextmanager, suppress

import msgspec
from msgspec import Struct

from swarmgrad.node.home import Home
from swarmgrad.node.storage.files import disk_errors, write_durably
from swarmgrad.protocol.rules.view import View
from swarmgrad.protocol.types.amendments import Motion

Basis = tuple[bytes, int, int]
ANSWERS, MOTION = "answers.json", "motion"
JOINED = "joined"
"""An empty file, so that the loss of the answers makes nobody a newcomer."""


class Answers(Struct, frozen=True):
    """The owner's word on one run, whose amendments it names by their numbers."""

    run_id: str = ""
    accepted: int = 0
    """This one, and the run as all earlier ones have left it."""
    refused: int = 0
    refused_before: tuple[int, ...] = ()
    lifts: int = 0
    """The block that began a pause which should end."""
    joined_after: int | None = None
    """The run had this one's data when the owner joined it. None until the peer has first caught up."""
    rates_after: int | None = None
    """The same for the rates. It is later in a folder from a release that agreed to any rate."""
    mended: int = 0
    """The last chance that the peer may take, as in `rules.standing`."""
    others: tuple["Answers", ...] = ()
    """For the folder's other runs, to which `switch` can lead."""


def _stored(home: Home) -> list[Answers]:
    answers = msgspec.json.decode((home.path / ANSWERS).read_bytes(), type=Answers)
    return [msgspec.structs.replace(answers, others=()), *answers.others]


def read_answers(home: Home, run_id: bytes) -> Answers:
    """A damaged or lost file only has the owner asked again."""
    try:
        stored, new = _stored(home), True
    except (OSError, msgspec.DecodeError) as error:
        stored, new = [], isinstance(error, FileNotFoundError)
    agreed = None if new and not (home.path / JOINED).exists() else 0
    blank = Answers(run_id.hex(), joined_after=agreed, rates_after=agreed)
    return next((answers for answers in stored if answers.run_id == run_id.hex()), blank)


def save_answers(home: Home, answers: Answers) -> None:
    others: tuple[Answers, ...] = ()
    with suppress(OSError, msgspec.DecodeError):
        others = tuple(each for each in _stored(home) if each.run_id != answers.run_id)
    write_durably(home.path / ANSWERS, msgspec.json.encode(msgspec.structs.replace(answers, others=others)))
    if answers.joined_after is not None:
        mark_joined(home)


def mark_joined(home: Home) -> None:
    write_durably(home.path / JOINED, b"")


def basis_of(view: View) -> Basis:
    """What a motion is drafted against. It names only differences, so on any other it means another thing."""
    return view.domain.run_id, view.state.amendments.enacted, view.state.amendments.paused_at


@contextmanager
def offering(home: Home, motion: Motion, basis: Basis) -> Iterator[None]:
    """The peer proposes it only while this process holds the file, so a killed command leaves no order."""
    with disk_errors(), (home.path / MOTION).open("wb") as file:
        file.write(msgspec.msgpack.encode((motion, basis)))
        file.flush()
        fcntl.flock(file, fcntl.LOCK_EX)
        try:
            yield
        finally:
            (home.path / MOTION).unlink(missing_ok=True)


def offered(home: Home, basis: Basis) -> Motion | None:
    with suppress(OSError, msgspec.DecodeError), (home.path / MOTION).open("rb") as file:
        try:
            fcntl.flock(file, fcntl.LOCK_SH | fcntl.LOCK_NB)
        except BlockingIOError:
            motion, drafted = msgspec.msgpack.decode(file.read(), type=tuple[Motion, Basis])
            return motion if drafted == basis else None
    return None
