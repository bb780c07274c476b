"""`swarmgrad invite`: print join strings, one a line, or withdraw some. It needs no running peer."""

import re
import sys
import time
from argparse import ArgumentParser, Namespace
from collections.abc import Sequence
from contextlib import closing, suppress
from itertools import islice

from msgspec.structs import replace

from swarmgrad.arguments import between
from swarmgrad.cli.options import add_home
from swarmgrad.crypto.hashing import digest
from swarmgrad.crypto.keys import Identity, Verifier
from swarmgrad.errors import UserError
from swarmgrad.node.compute.history import commits
from swarmgrad.node.home import Home
from swarmgrad.node.inspect.offline import Reader, stored_view
from swarmgrad.node.overview.watcher import find_process
from swarmgrad.node.setup import invitations, register, workload
from swarmgrad.node.setup.invitations import Invite, Secret, SignUpKey, new_secret, read_invite
from swarmgrad.node.succession.lineage import continues, held_runs
from swarmgrad.node.succession.swap import is_current
from swarmgrad.protocol.rules import ledger, roll, seats
from swarmgrad.protocol.rules.state import Census
from swarmgrad.protocol.rules.view import View
from swarmgrad.signup import blank_invite
from swarmgrad.terminal import say

PER_DAY = 20
ID_DIGITS = 12
BLOCK_SECONDS, LOOK_SECONDS = 30.0, 0.2
"""How long `invite` waits for a block that counts its invitations, and how often it looks."""
_ID = f"[0-9a-f]{{{ID_DIGITS},64}}"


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
    what.add_argument("--delegate", action="store_true", help="print a secret key for a sign-up page")
    what.add_argument("--watch", action="store_true", help="print a line with which any number can watch")
    what.add_argument(
        "--withdraw",
        "--revoke",
        action="extend",
        nargs="+",
        metavar="INVITE",
        help="take back one unused invitation, or a sign-up key or watchers' line, whose id will do",
    )
    what.add_argument("--withdraw-unused", action="store_true", help="take back all of them")
    parser.add_argument("--code", help="with --renew, the one that `join` gave a member who lost its folder")
    limit = between(1, 100_000)
    parser.add_argument(
        "--per-day",
        type=limit,
        metavar="N",
        help=f"the most that such a key admits a day (default: {PER_DAY})",
    )
    parser.add_argument("--uses", type=limit, metavar="N", help="and in all (default: all that the run may)")


def run(arguments: Namespace) -> None:
    home: Home = arguments.home
    if (arguments.per_day or arguments.uses) and not arguments.delegate:
        raise UserError("--per-day and --uses limit a sign-up key: add --delegate")
    code = (arguments.code or "").strip().lower()
    if code and (arguments.renew is None or not re.fullmatch(f"[0-9a-f]{{{invitations.CODE_DIGITS}}}", code)):
        raise UserError(
            f"give --renew, and a --code of the {invitations.CODE_DIGITS} digits that `join` printed"
        )
    if arguments.withdraw or arguments.withdraw_unused:
        return _withdraw(home, arguments.withdraw)
    view, blank = blank_invite(home)
    secrets: Sequence[Secret | None] = [None]
    old = read_invite(" ".join(arguments.renew)) if arguments.renew else None
    if old and continues(home, old.run_id):
        say(
            "That invitation lapsed with an earlier run, so this line works only for a member's key.",
            sys.stderr,
        )
    elif arguments.renew:
        old = _read(home, view, arguments.renew)
        secrets = [old.secret]
        is_unused = old.secret and not invitations.is_used(view, old.secret)
        if old.secret and is_unused and (reason := invitations.refusal(view, old.secret)):
            raise UserError(f"{reason}, and renewing it would not help: ask the organizer for a new one")
        if not _holds_its_block(home, old):
            if code:
                raise UserError("this folder lacks that invitation's block: let your peer catch up first")
            blank = replace(blank, anchor=old.anchor, trust=old.trust, made_at=old.made_at)
    elif arguments.renew is not None or view.run.rules.admission == "open":
        # A pass would work only once, and an open run's line is made to be posted.
        if arguments.delegate:
            raise UserError("an open run needs no sign-up key: post the line that `swarmgrad invite` prints")
        if arguments.watch:
            raise UserError(
                "an open run has no line that is only for watching, since anybody may join it: "
                "the line that `swarmgrad invite` prints also works with `swarmgrad watch`"
            )
    elif home.identity().key != view.run.inviter:
        raise UserError("only the run's organizer can invite: ask them, or --renew an invitation of theirs")
    elif arguments.delegate:
        return print(_delegate(home, view, blank, arguments.per_day or PER_DAY, arguments.uses))
    elif arguments.watch:
        secrets = [_let_watch(home, view)]
    else:
        secrets = _issue(home, view, arguments.count)
    for secret in secrets:
        print(replace(blank, secret=secret, code=code))
    return None


def _delegate(home: Home, view: View, blank: Invite, per_day: int, uses: int | None) -> SignUpKey:
    with register.editing(home) as record:
        room = register.check_room(view, record, uses or 1)
        uses = uses or room
        number = max(record.void_below, view.state.admission.void_below)
        made = invitations.new_sign_up_key(home.identity(), blank, min(per_day, uses), uses, number)
        record.standing.add(made.delegation.key)
        record.uses[made.delegation.key] = uses
    limits = f"This key admits {made.delegation.per_day:,} members a day, and {uses:,} in all."
    say(f"{limits} Keep it secret. {_how_to_revoke(made.delegation.key)}", sys.stderr)
    return made


def _let_watch(home: Home, view: View) -> Secret:
    with register.editing(home) as record:
        number = max(record.void_below, view.state.admission.void_below)
        secret = new_secret(home.identity(), view.domain.run_id, number, watching=True)
        record.standing.add(key := Identity(secret.seed).key)
    say(f"Whoever has this line can read the data, model and addresses. {_how_to_revoke(key)}", sys.stderr)
    return secret


def _how_to_revoke(key: bytes) -> str:
    return f"To take it back: swarmgrad invite --revoke {key.hex()[:ID_DIGITS]}"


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
    is_running = bool(find_process(home))
    others_go_on = is_running or len(state.roll.members) > 1
    is_contested = others_go_on and register.is_contested(view, register.read_register(home), count)
    if is_contested and not is_running:
        raise UserError(
            "while your peer is stopped, a sign-up key can take the places of these invitations: "
            "start it with `swarmgrad join`, and retry"
        )
    secrets, record = register.issue(home, view, count), register.read_register(home)
    if is_contested:
        _await_places(home, view, secrets)
    members = len(roll.members(state))
    planned = max(members + len(register.unused(view, record)), roll.planned_size(rules, state))
    if (needed := seats.floor(rules, Census(planned, frozenset()))) > members + 1:
        when = f"newcomers vote and train once there are {needed:,}"
        say(f"With {planned:,} members planned, {when}.", sys.stderr)
    if (batches := view.run.rules.workload.step_batches) < (crews := workload.crews(rules, planned, planned)):
        remedy = "raise step_batches under [rules] with `swarmgrad amend`"
        if view.run.task.script_optimizer and rules.workload.total_batches:
            remedy = "found a run with a higher step_batches, and lower the script's batch_size to match"
        say(
            f"{planned:,} members make {crews:,} crews, but a step has work for only {batches:,}. "
            f"To use more, {remedy}.",
            sys.stderr,
        )
    return secrets


def _view(home: Home) -> View:
    with closing(Reader(home)) as reader:
        return reader.view()


def _await_places(home: Home, view: View, secrets: Sequence[Secret]) -> None:
    """Until a block keeps room for these invitations. If none does, they are taken back unprinted."""
    deadline, number = time.monotonic() + BLOCK_SECONDS, secrets[0].issued
    try:
        while (view := _view(home)).state.admission.issued < number and time.monotonic() < deadline:
            time.sleep(LOOK_SECONDS)
        known = view.state.admission
        if known.issued < number or known.unused > roll.room(view.rules, view.state):
            raise UserError(
                "no block has kept the places of these invitations from a sign-up key, so none was issued: "
                "retry while the run makes blocks and your peer is not on a break"
            )
    except BaseException:  # After Ctrl-C too, or newcomers would wait for people who were never invited.
        with register.editing(home) as record:
            for secret in secrets:
                register.withdraw(view, record, Identity(secret.seed).key, number)
        raise


def _withdraw(home: Home, words: Sequence[str] | None) -> None:
    """In the runs that the folder keeps too, since `switch` brings their invitations back."""
    folders, me = [home, *filter(is_current, held_runs(home))], home.identity().key
    own = [folder for folder in folders if folder.run().inviter == me]
    if not own:
        raise UserError("only the run's organizer can withdraw an invitation")
    when = "That holds from the next block in which your peer takes part."
    if words:
        folder = next((each for each in own if _is_named_in(each, words)), own[0])
        with register.editing(folder) as record:
            view = _view(folder)
            register.withdraw(view, record, *_named(folder, view, record, words))
        where = "" if folder == home else f" from run {view.domain.run_id.hex()[:ID_DIGITS]}"
        return say(f"Withdrew 1{where}. {when}")
    count, has_keys = 0, False
    for folder in own:
        view = _view(home) if folder == home else _kept_view(folder)
        with register.editing(folder) as record:
            count += len(register.unused(view, record)) if folder == home else 0
            has_keys |= bool(record.standing - record.revoked)
            register.withdraw_all(view, record)
    standing = ", every sign-up key and watchers' line" if has_keys else ""
    return say(f"Withdrew {count}{standing}, and any that this folder has no record of. {when}")


def _kept_view(folder: Home) -> View:
    """The clock gives the number that voids all invitations, so a lost ledger does not stand in the way."""
    return stored_view(folder) or ledger.genesis(folder.run(), folder.run_blob().digest, Verifier())


def _is_named_in(folder: Home, words: Sequence[str]) -> bool:
    """Whether the words name a line or a key of this folder's run."""
    text = " ".join(words).lower()
    if re.fullmatch(_ID, text):
        keys = register.read_register(folder).standing.union(_kept_view(folder).state.admission.sign_ups)
        return any(key.hex().startswith(text) for key in keys)
    with suppress(UserError):
        is_key = invitations.SIGN_UP_PREFIX in text
        invite = invitations.read_sign_up_key(text).blank if is_key else read_invite(text)
        return invite.run_id == folder.run_blob().digest
    return False


def _named(
    home: Home, view: View, record: register.Register, words: Sequence[str]
) -> tuple[bytes, int | None]:
    """The key that is to be withdrawn, and its number if the ledger expects a member for it."""
    text = " ".join(words).lower()
    if re.fullmatch(_ID, text):
        for key in record.standing.union(view.state.admission.sign_ups):
            if key.hex().startswith(text):
                return key, None
        raise UserError(
            f"{home.path} knows no key with that id: give the key itself, or use --withdraw-unused"
        )
    # Several words are one line that mail has wrapped, and its reader skips whatever comes before it.
    before, *lines = re.split(rf"(?:swarmgrad|{invitations.SIGN_UP_PREFIX})\d", text)
    if len(lines) + len(re.findall(_ID, before)) > 1:
        raise UserError("that names more than one invitation or key: withdraw one at a time")
    if invitations.SIGN_UP_PREFIX in text:
        made = invitations.read_sign_up_key(text)
        _read(home, view, [str(made.blank)])
        return made.delegation.key, None
    if (secret := _read(home, view, words).secret) is None:
        raise UserError("an open run's string holds no pass, so there is nothing to withdraw")
    if invitations.is_used(view, secret):
        raise UserError("that invitation has been used, and the organizer cannot remove a member")
    return Identity(secret.seed).key, None if secret.watching or secret.delegation else secret.issued
