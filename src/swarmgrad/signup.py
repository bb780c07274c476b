"""Writing invitations from a program, such as a sign-up page, that does not hold the organizer's key."""

import os
from contextlib import closing
from pathlib import Path

from msgspec.structs import replace

from swarmgrad.crypto.keys import Identity
from swarmgrad.errors import Invalid, UserError
from swarmgrad.node.compute import bases
from swarmgrad.node.home import Home
from swarmgrad.node.inspect.offline import Reader, stored_view
from swarmgrad.node.setup.invitations import (
    Invite,
    blank_for,
    is_used,
    new_secret,
    read_invite,
    read_sign_up_key,
    refusal,
)
from swarmgrad.node.succession.lineage import continues, earlier, held_ancestors
from swarmgrad.node.succession.swap import is_current
from swarmgrad.protocol.rules.admission import check_delegation
from swarmgrad.protocol.rules.view import View

__all__ = ["UserError", "has_lapsed", "invitation"]


def invitation(key: str, home: str | os.PathLike[str] | None = None) -> str:
    """A new line for `swarmgrad join`. `key` is what `swarmgrad invite --delegate` printed.

    The line names the contacts and the block that the key does, which serve for 30 days. With the `home` of
    any member or watcher, it names that folder's instead, and a key that is revoked or used up is refused.
    It calls nobody and writes nothing, so any thread or process may use it. It raises `UserError`.
    """
    made = read_sign_up_key(key)
    blank, delegation = made.blank, made.delegation
    if home is not None:
        view, blank = blank_invite(Home(Path(home).expanduser()))
        if blank.run_id != made.blank.run_id:
            raise UserError(f"this sign-up key is for another run than the one in {home}: make a new key")
        try:
            check_delegation(view.rules, view.state, delegation)
        except Invalid as error:
            raise UserError(f"{error}: ask the organizer for a new key") from error
        if (blank.anchor or (0, b"")) < (made.blank.anchor or (0, b"")):
            blank = made.blank
    secret = new_secret(Identity(made.seed), made.blank.run_id, delegation.issued)
    return str(replace(blank, secret=secret._replace(delegation=delegation)))


def has_lapsed(line: str, home: str | os.PathLike[str]) -> bool:
    """Whether the ledger in `home` shows that a line has admitted nobody, and admits nobody now.

    Its holder may then have another. It raises `UserError` if that is no line.
    """
    invite, folder = read_invite(line), Home(Path(home).expanduser())
    is_earlier = continues(folder, invite.run_id)
    view = stored_view(earlier(folder, invite.run_id) if is_earlier else folder)
    if not (invite.secret and view and view.domain.run_id == invite.run_id) or is_used(view, invite.secret):
        return False
    if not is_earlier:
        return bool(refusal(view, invite.secret))
    # A member may follow a successor before it has the earlier run's last admissions.
    heirs = (each.run() for each in (folder, *held_ancestors(folder)) if is_current(each))
    heir = next((run for run in heirs if run.origin and run.origin.run_id == invite.run_id), None)
    return heir is not None and len(view.state.roll.members) >= len(heir.founders)


def blank_invite(home: Home) -> tuple[View, Invite]:
    """A folder's view of its run, and an invitation to that which has no pass yet."""
    with closing(Reader(home)) as reader:
        view, base = reader.view(), bases.latest(reader.store)
    return view, blank_for(view, base, home.identity().key, home.settings())
