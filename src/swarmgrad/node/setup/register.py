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
from swarmgrad.node.sectors import read_despite_errors
from swarmgrad.node.setup.invitations import Secret, new_secret
from swarmgrad.node.storage.files import write_durably
from swarmgrad.node.storage.mounts import require_local
from swarmgrad.protocol.effects import Issued
from swarmgrad.protocol.rules.membership import admission
from swarmgrad.protocol.rules.state.view import View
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
    """Of the sign-up keys. Both are kept from revision 2 on, when no earlier release reads this file."""

    @property
    def summary(self) -> Issued:
        withdrawn, revoked = frozenset(self.withdrawn), frozenset(self.revoked)
        return Issued(self.issued, withdrawn, self.void_below, revoked, tuple(self.numbers.items()))

    def void(self, below: int) -> None:
        self.issued, self.void_below, self.uses = below, below, {}
        self.forget_invitations()

    def forget_invitations(self) -> None:
        """Once their numbers void them all."""
        self.keys, self.withdrawn, self.numbers = set(), set(), {}


def read_register(home: Home) -> Register:
    try:
        return msgspec.json.decode(read_despite_errors(home.path / FILE), type=Register)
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
    return record.keys - record.withdrawn - view.state.membership.invitations


def _last_void(view: View, record: Register) -> int:
    """No invitation up to this number admits anybody."""
    expired = admission.last_expired(view.run, view.state) if view.state.follows(2) else 0
    return max(record.void_below, view.state.membership.void_below, expired)


def withdraw(view: View, record: Register, key: bytes, number: int | None) -> None:
    """It has a `number` if the ledger expects a member for it."""
    membership = view.state.membership
    if number is None:
        record.revoked.add(key)
    elif number > _last_void(view, record):
        record.withdrawn.add(key)
        record.issued = max(record.issued, number)
        if view.state.follows(2):
            record.numbers[key] = number
    unlisted = (record.withdrawn - membership.invitations | record.revoked) - membership.withdrawn
    if key in unlisted and len(unlisted) > admission.room_for_withdrawals(view.run, view.state):
        raise UserError("the ledger has no room for more withdrawn keys: use --withdraw-unused instead")


def withdraw_all(view: View, record: Register) -> None:
    """By a number above every invitation's. Only the clock outlasts a restore to before a withdrawal."""
    known = max(record.issued, view.state.membership.issued_invitations)
    seconds = min(time.time(), 1 << 32)  # A wrong clock must not use up the ledger's numbers.
    record.void(max(known + PER_SECOND, int(seconds * PER_SECOND)))


def _room(view: View, record: Register) -> int:
    return view.run.invitations - len(view.state.membership.invitations) - len(unused(view, record))


def uses_for_a_key(view: View, record: Register, wanted: int | None) -> int:
    room, membership = check_room(view, record, wanted or 1), view.state.membership
    # Revision 1 keeps the room of the planned peers for printed invitations.
    if view.run.invitations <= len(membership.invitations) + membership.unused_invitations and not (
        view.state.follows(2) or record.withdrawn or record.void_below > membership.void_below
    ):
        raise UserError(
            "the ledger keeps all of this run's room for the invited: first use --withdraw-unused"
        )
    return wanted or room


def check_unclaimed(view: View, record: Register, count: int) -> None:
    """For invitations of which the ledger will not hear at once, and so keeps no room from sign-up keys."""
    used = {key: allowance.used for key, allowance in view.state.membership.delegates.items()}
    claimed = sum(uses - used.get(key, 0) for key, uses in record.uses.items() if key not in record.revoked)
    if count <= _room(view, record) < count + claimed:
        raise UserError(
            "while your peer is stopped, a sign-up key can take the places of these invitations: "
            "start it with `swarmgrad join`, and retry"
        )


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
    state, membership = view.state, view.state.membership
    if record.void_below > membership.void_below:
        raise UserError("the ledger does not have your withdrawal yet: let your peer take part, and retry")
    if record.issued <= _last_void(view, record):
        record.forget_invitations()
    check_room(view, record, count)
    known = membership.issued_invitations
    if not state.follows(2):
        if admission.last_expired(view.run, state) >= max(1, record.issued):
            # Revision 1 forgets that they have expired as soon as it counts others, so they count again.
            count += len(record.keys - membership.invitations - membership.withdrawn)
        elif known == view.run.rules.planned_peers - len(view.run.founders):
            # And it takes the planned peers for invitations.
            signed_up = sum(allowance.used for allowance in membership.delegates.values())
            known = len((membership.invitations | membership.withdrawn) - record.revoked) - signed_up
    record.issued = max(record.issued, known, membership.void_below) + count
    return record.issued


def issue(home: Home, view: View, count: int) -> list[Secret]:
    with editing(home) as record:
        issued = number(view, record, count)
        secrets = [new_secret(home.identity(), view.domain.run_id, issued) for _ in range(count)]
        record.keys.update(Identity(secret.seed).key for secret in secrets)
    return secrets
