"""The organizer's record of its invitations. `invite` writes it, and its peer tells the ledger."""

import fcntl
from collections.abc import Iterator
from contextlib import contextmanager

import msgspec
from msgspec import Struct

from swarmgrad.crypto.keys import Identity
from swarmgrad.errors import UserError
from swarmgrad.node.home import Home
from swarmgrad.node.setup.invitations import Secret, new_secret
from swarmgrad.node.storage.files import write_durably
from swarmgrad.node.storage.mounts import require_local
from swarmgrad.protocol.effects import Issued
from swarmgrad.protocol.rules.state.view import View
from swarmgrad.protocol.types.blocks import Digest

FILE = "invitations.json"


class Register(Struct, forbid_unknown_fields=True):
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

    @property
    def summary(self) -> Issued:
        return Issued(self.issued, frozenset(self.withdrawn), self.void_below, frozenset(self.revoked))


def read_register(home: Home) -> Register:
    try:
        return msgspec.json.decode((home.path / FILE).read_bytes(), type=Register)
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
    return record.keys - record.withdrawn - view.state.membership.invitations


def check_room(view: View, record: Register, count: int) -> int:
    room = view.run.invitations - len(view.state.membership.invitations) - len(unused(view, record))
    if count > room:
        raise UserError(
            f"this run admits at most {view.run.rules.max_invitations:,} members, "
            f"which leaves {max(0, room):,} invitations: "
            "withdraw unused ones, or found a successor with a higher max_invitations"
        )
    return room


def issue(home: Home, view: View, count: int) -> list[Secret]:
    """Each bears the count so far, from which the ledger knows how many are unused."""
    state = view.state
    signed_up = sum(allowance.used for allowance in state.membership.delegates.values())
    with editing(home) as record:
        if record.void_below > state.membership.void_below:
            raise UserError(
                "the ledger does not have your withdrawal yet: let your peer take part, and retry"
            )
        check_room(view, record, count)
        record.issued = (
            max(
                record.issued,
                len((state.membership.invitations | state.membership.withdrawn) - record.revoked) - signed_up,
                state.membership.void_below,
            )
            + count
        )
        secrets = [new_secret(home.identity(), view.domain.run_id, record.issued) for _ in range(count)]
        record.keys.update(Identity(secret.seed).key for secret in secrets)
    return secrets
