"""`swarmgrad invite`: print join strings, one a line, or withdraw some. It needs no running peer."""

import sys
import time
from argparse import ArgumentParser, Namespace
from collections.abc import Sequence
from contextlib import closing
from itertools import islice

from swarmgrad.arguments import between
from swarmgrad.cli.options import add_home
from swarmgrad.crypto.hashing import digest
from swarmgrad.crypto.keys import Identity
from swarmgrad.errors import UserError
from swarmgrad.node.compute import bases
from swarmgrad.node.compute.history import commits
from swarmgrad.node.home import Home
from swarmgrad.node.inspect.offline import Reader
from swarmgrad.node.net.addresses import run_network
from swarmgrad.node.setup import register
from swarmgrad.node.setup.invitations import Invite, Secret, choose_contacts, new_secret, read_invite
from swarmgrad.node.succession.checks import continues
from swarmgrad.protocol.rules.parts.grid import fewest_voters, most_hostile
from swarmgrad.protocol.rules.state import roll
from swarmgrad.protocol.rules.state.trust import trust_in
from swarmgrad.protocol.rules.state.view import View
from swarmgrad.protocol.types.messages import Trust
from swarmgrad.terminal import say

PER_SECOND = 1 << 15
"""More invitations than anybody issues in a second."""


def configure(parser: ArgumentParser) -> None:
    add_home(parser)
    what = parser.add_mutually_exclusive_group()
    what.add_argument(
        "--count", type=between(1, 100_000), default=1, metavar="N", help="how many; each admits one peer"
    )
    what.add_argument(
        "--renew",
        nargs="*",
        metavar="INVITE",
        help="bring an invitation up to date, or give a line for a member who returns; any member can",
    )
    what.add_argument("--withdraw", nargs="+", metavar="INVITE", help="take back an unused invitation")
    what.add_argument("--withdraw-unused", action="store_true", help="take back all of them")


def run(arguments: Namespace) -> None:
    home: Home = arguments.home
    with closing(Reader(home)) as reader:
        view, base = reader.view(), bases.latest(reader.store)
    state, identity, settings = view.state, home.identity(), home.settings()
    if arguments.withdraw or arguments.withdraw_unused:
        return _withdraw(home, view, _read(home, view, arguments.withdraw) if arguments.withdraw else None)
    if not (contacts := choose_contacts(state, identity.key, settings.address)):
        raise UserError("no member can be dialled: start a peer with --address, and invite again")
    anchor = (state.height, state.tip) if state.height else None
    trust: Trust | None = trust_in(view.run.rules, state, base)
    made_at = int(time.time())
    secrets: Sequence[Secret | None]
    if arguments.renew and continues(home, read_invite(" ".join(arguments.renew)).run_id):
        say("That invitation is for an earlier run, so this line works only for a member's key.", sys.stderr)
        secrets = [None]
    elif arguments.renew:
        old = _read(home, view, arguments.renew)
        secrets = [old.secret]
        if not _holds_its_block(home, old):
            anchor, trust, made_at = old.anchor, old.trust, old.made_at
    elif arguments.renew is not None:
        secrets = [None]
    elif view.run.rules.admission == "open":
        # A pass would skip probation and work only once, and an open run's string is made to be posted.
        secrets = [None]
    elif identity.key == view.run.inviter:
        secrets = _issue(home, view, arguments.count)
    else:
        raise UserError("only the run's organizer can invite: ask them, or --renew an invitation of theirs")
    for secret in secrets:
        print(
            Invite(
                view.domain.run_id, run_network(settings, view.run), contacts, secret, anchor, trust, made_at
            )
        )
    return None


def _read(home: Home, view: View, words: Sequence[str]) -> Invite:
    invite = read_invite(" ".join(words))
    if invite.run_id != view.domain.run_id:
        raise UserError(f"that invitation is for another run than the one in {home.path}: check --home")
    return invite


def _holds_its_block(home: Home, invite: Invite) -> bool:
    """Or has pruned it. A folder that is behind the invitation, or on another ledger, must not weaken it."""
    if invite.anchor is None:
        return True
    height, named = invite.anchor
    with closing(Reader(home)) as reader:
        stored = islice(commits(reader.store, height, 1), 1)
        return height <= reader.store.height() and all(digest(commit.block) == named for commit in stored)


def _issue(home: Home, view: View, count: int) -> list[Secret]:
    state, rules = view.state, view.run.rules
    with register.editing(home) as record:
        if record.void_below > state.membership.void_below:
            raise UserError(
                "the ledger does not have your withdrawal yet: let your peer take part, and retry"
            )
        unused = len(record.keys - record.withdrawn - state.membership.invitations)
        if count > (room := view.run.invitations - len(state.membership.invitations) - unused):
            raise UserError(
                f"this run admits at most {rules.max_invitations:,} members, which leaves {max(0, room):,} "
                "invitations: withdraw unused ones, or found a successor with a higher max_invitations"
            )
        record.issued = (
            max(
                record.issued,
                len(state.membership.invitations | state.membership.withdrawn),
                state.membership.void_below,
            )
            + count
        )
        secrets = [new_secret(home.identity(), view.domain.run_id, record.issued) for _ in range(count)]
        record.keys.update(Identity(seed).key for seed, _, _ in secrets)
    members = roll.size(state) + len(state.membership.waiting)
    planned = max(members + unused + count, roll.planned_size(state))
    if (needed := fewest_voters(most_hostile(planned, rules.hostile_percent))) > members + 1:
        say(
            f"With {planned:,} members planned, newcomers get their seats once there are {needed:,}.",
            sys.stderr,
        )
    return secrets


def _withdraw(home: Home, view: View, invite: Invite | None) -> None:
    if home.identity().key != view.run.inviter:
        raise UserError("only the run's organizer can withdraw an invitation")
    with register.editing(home) as record:
        if invite is None:
            keys = record.keys - record.withdrawn - view.state.membership.invitations
        elif invite.secret is None:
            raise UserError("an open run's string holds no pass, so there is nothing to withdraw")
        elif (keys := {Identity(invite.secret[0]).key}) <= view.state.membership.invitations:
            raise UserError("that invitation has been used, and the organizer cannot remove a member")
        record.withdrawn |= keys
        if invite is None:
            record.issued = record.void_below = _beyond(
                max(record.issued, view.state.membership.issued_invitations)
            )
    others = "" if invite else ", and any that this folder has no record of"
    say(f"Withdrew {len(keys)}{others}. That holds from the next block in which your peer takes part.")


def _beyond(known: int) -> int:
    """A number above every invitation's. Only the clock outlasts a restore to before a withdrawal."""
    seconds = min(time.time(), 1 << 32)  # A wrong clock must not use up the ledger's numbers.
    return max(known + PER_SECOND, int(seconds * PER_SECOND))
