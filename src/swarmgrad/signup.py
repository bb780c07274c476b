"""Writing invitations from a program, such as a sign-up page, that does not hold the organizer's key."""

import os
from contextlib import closing
from pathlib import Path

from msgspec.structs import replace

from swarmgrad.crypto.keys import Identity
from swarmgrad.errors import Invalid, UserError
from swarmgrad.node.compute import bases
from swarmgrad.node.home import Home
from swarmgrad.node.inspect.offline import Reader
from swarmgrad.node.setup.invitations import Invite, blank_for, new_secret, read_sign_up_key
from swarmgrad.protocol.rules.admission import check_delegation
from swarmgrad.protocol.rules.view import View

__all__ = ["UserError", "invitation"]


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


def blank_invite(home: Home) -> tuple[View, Invite]:
    """A folder's view of its run, and an invitation to that which has no pass yet."""
    with closing(Reader(home)) as reader:
        view, base = reader.view(), bases.latest(reader.store)
    return view, blank_for(view, base, home.identity().key, home.settings())
