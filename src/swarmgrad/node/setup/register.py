"""The organizer's record of its invitations. `invite` writes it, and its peer tells the ledger."""

import fcntl
import time
from collections.abc import Iterator
from contextlib import contextmanager

import msgspec
from msgspec import Struct

from swarmgrad.crypto.keys import Identity
from swarmgrad.errors import UserError
from swarmgrad.node.home import Home
from swarmgrad.node.sectors import read_whole
from swarmgrad.node.setup.invitations import Secret, new_secret
from swarmgrad.node.storage.files import write_durably
from swarmgrad.node.storage.mounts import require_local
from swarmgrad.protocol.effects import Issued
from swarmgrad.protocol.rules import admission, roll
from swarmgrad.protocol.rules.view import View
from swarmgrad.protocol.types.records import Digest

FILE = "invitations.json"
PER_SECOND = 1 << 15
"""More invitations than anybody issues in a second."""


class Register(Struct, forbid_unknown_fields=True, omit_defaults=True):
    """It holds only the invitations' public keys, so it admits nobody."""

    issued: int = 0
    keys: set[Digest] = set()
    withdrawn: set[Digest] = set()
    void_below: int = 0
    """Invitations with a lower number are withdrawn too."""
    standing: set[Digest] = set()
    """Sign-up keys and watchers' passes."""
    revoked: set[Digest] = set()
    """Withdrawn keys that `issued` does not count."""
    numbers: dict[Digest, int] = {}
    """Of the withdrawn."""
    uses: dict[Digest, int] = {}
    """Of the sign-up keys."""

    @property
    def summary(self) -> Issued:
        withdrawn, revoked = frozenset(self.withdrawn), frozenset(self.revoked)
        return Issued(self.issued, withdrawn, self.void_below, revoked, tuple(self.numbers.items()))

    def void(self, below: int) -> None:
        self.issued, self.void_below, self.uses = below - 1, below, {}
        self.forget_invitations()

    def forget_invitations(self) -> None:
        """Once their numbers void them all."""
        self.keys, self.withdrawn, self.numbers = set(), set(), {}


def read_register(home: Home) -> Register:
    try:
        return msgspec.json.decode(read_whole(home.path / FILE), type=Register)
    except FileNotFoundError:
        return Register()
    except msgspec.DecodeError as error:
        raise UserError(f"{home.path / FILE} is damaged ({error}): restore it, or delete it") from error


def version(home: Home) -> tuple[int, int] | None:
    """Changes whenever the register does."""
    try:
        status = (home.path / FILE).stat()
    except FileNotFoundError:
        return None
    return status.st_mtime_ns, status.st_size


@contextmanager
def editing(home: Home) -> Iterator[Register]:
    """One command at a time. The changes are on disk when the block ends."""
    require_local(home.path)
    with (home.path / f".{FILE}.lock").open("ab") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        register = read_register(home)
        yield register
        write_durably(home.path / FILE, msgspec.json.encode(register))


def unused(view: View, record: Register) -> set[bytes]:
    if record.issued <= _last_void(view, record):
        return set()
    return record.keys - record.withdrawn - view.state.admission.used


def _last_void(view: View, record: Register) -> int:
    """No invitation up to this number admits anybody."""
    known = view.state.admission
    return max(record.void_below - 1, known.void_below - 1, known.expired)


def withdraw(view: View, record: Register, key: bytes, number: int | None) -> None:
    """It has a `number` if the ledger expects a member for it."""
    known = view.state.admission
    if number is None:
        record.revoked.add(key)
    elif number > _last_void(view, record):
        record.withdrawn.add(key)
        record.issued, record.numbers[key] = max(record.issued, number), number
    unlisted = (record.withdrawn - known.used | record.revoked) - known.withdrawn
    if key in unlisted and len(unlisted) > admission.room_for_withdrawals(view.rules, view.state):
        raise UserError("the ledger has no room for more withdrawn keys: use --withdraw-unused instead")


def withdraw_all(view: View, record: Register) -> None:
    """By a number above every invitation's. Only the clock outlasts a restore to before a withdrawal."""
    known = max(record.issued, view.state.admission.issued)
    seconds = min(time.time(), 1 << 32)  # A wrong clock must not use up the ledger's numbers.
    record.void(max(known + PER_SECOND, int(seconds * PER_SECOND)))


def _room(view: View, record: Register) -> int:
    return roll.room(view.rules, view.state) - len(unused(view, record))


def is_contested(view: View, record: Register, count: int) -> bool:
    """Whether sign-up keys can take the places of so many more invitations until a block has counted them."""
    used = {key: made.used for key, made in view.state.admission.sign_ups.items()}
    claimed = sum(uses - used.get(key, 0) for key, uses in record.uses.items() if key not in record.revoked)
    return count <= _room(view, record) < count + claimed


def check_room(view: View, record: Register, count: int) -> int:
    if count > (room := _room(view, record)):
        raise UserError(
            f"this run admits at most {view.run.rules.max_invitations:,} members, "
            f"which leaves {max(0, room):,} invitations: "
            "withdraw unused ones, or found a successor with a higher max_invitations"
        )
    return room


def number(view: View, record: Register, count: int) -> int:
    """For so many more invitations. It is the count so far, from which the ledger knows the unused."""
    known = view.state.admission
    if record.void_below > known.void_below:
        raise UserError("the ledger does not have your withdrawal yet: let your peer take part, and retry")
    if record.issued <= _last_void(view, record):
        record.forget_invitations()
    check_room(view, record, count)
    record.issued = max(record.issued, known.issued) + count
    return record.issued


def issue(home: Home, view: View, count: int) -> list[Secret]:
    with editing(home) as record:
        issued = number(view, record, count)
        secrets = [new_secret(home.identity(), view.domain.run_id, issued) for _ in range(count)]
        record.keys.update(Identity(secret.seed).key for secret in secrets)
    return secrets
