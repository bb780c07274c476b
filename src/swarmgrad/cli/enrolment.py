"""From the options of `join` to a home that a peer can start from. A refusal changes none of its files."""

from argparse import Namespace
from contextlib import suppress
from math import ceil
from typing import Any

from msgspec.structs import replace

from swarmgrad.cli.preview import costs
from swarmgrad.cli.succession import ask_to_follow
from swarmgrad.errors import UserError
from swarmgrad.node.amending.answers import mark_joined
from swarmgrad.node.amending.consent import reshared
from swarmgrad.node.bookmark import Bookmark
from swarmgrad.node.breaks import parse_hours
from swarmgrad.node.home import Home
from swarmgrad.node.inspect.offline import stored_run, stored_view
from swarmgrad.node.inspect.repairing import repair
from swarmgrad.node.marks import Marks
from swarmgrad.node.migration.procedure import open_source
from swarmgrad.node.net import addresses
from swarmgrad.node.sectors import listing
from swarmgrad.node.settings import Settings
from swarmgrad.node.setup import capacity
from swarmgrad.node.setup.bootstrap import Asker, fetch_run
from swarmgrad.node.setup.first_call import vouched_contacts
from swarmgrad.node.setup.founding import settle
from swarmgrad.node.setup.invitations import (
    Invite,
    bears_code,
    check_admission,
    check_guides_a_lost_folder,
    draw_code,
    read_invite,
    terms,
    with_saved_block,
)
from swarmgrad.node.storage.files import write_durably
from swarmgrad.node.storage.rescue import is_lost
from swarmgrad.node.storage.shelf import SHED, shelved_bytes
from swarmgrad.node.storage.store import DATABASE
from swarmgrad.node.succession.following import follow
from swarmgrad.node.succession.lineage import continues
from swarmgrad.node.succession.swap import exclusive, vacant
from swarmgrad.numeric import aggregation
from swarmgrad.protocol.rules.view import View
from swarmgrad.protocol.types.run import MAX_NAME, Run, decode_run
from swarmgrad.tasks.builtin import hf
from swarmgrad.tasks.custom.custom import check_code, import_factory, is_script
from swarmgrad.tasks.extras import NUMERIC_LIBRARIES, installed_version, require
from swarmgrad.tasks.registry import BUILT_IN
from swarmgrad.terminal import confirm, is_attended, say

_PLACES = {"machine": "this machine", "private": "a private network", "internet": "the internet"}


def enrol(arguments: Namespace) -> None:
    home: Home = arguments.home
    invite = read_invite(" ".join(arguments.invite)) if arguments.invite else None
    with exclusive(home) if home.run_file.exists() else vacant(home):
        _prepare(home, arguments, invite)
    if arguments.repair:
        faults = repair(home)
        for fault in faults:
            say(f"{fault}.")
        say("Checked the ledger, and every pack and data shard.")


def _view_from_outside(home: Home) -> View | None:
    """The folder's last, if no block has admitted its key. Such a peer needs a pass for a successor too."""
    view = stored_view(home) if home.run_file.exists() and home.key_file.exists() else None
    listed = view and home.identity().key in {member.key for member in view.state.roll.members}
    return None if listed else view


def _has_too_small_a_share(home: Home, run: Run, settings: Settings) -> bool:
    share = capacity.data_limit(run, home.identity().key, settings)
    return share is not None and share < capacity.data_needed(run)


def _must_shed_data(home: Home, saved: Settings, settings: Settings) -> bool:
    """Whether the new settings have no room for the shards. Only a lower limit is the word to delete any."""
    is_lower = settings.disk_limit < saved.disk_limit or saved.archive
    if settings.archive or not (is_lower or settings.mapped > saved.mapped):
        return False
    run = stored_run(home)
    shelved = shelved_bytes(home.shards, run.task)
    room = capacity.data_limit(run, home.identity().key, reshared(settings, run, shelved))
    if room is None or shelved <= room:
        return False
    excess = f"{capacity.amount(shelved - room)} of this folder's data, which may be the last copy"
    if not is_lower:
        needed = ceil((settings.disk_limit + shelved - room) / 1e6) / 1000
        raise UserError(
            f"memory is short, and the model's files would take the room of {excess}: close other "
            f"programs, raise --disk-gb to {needed:g}, or lower it to have that data deleted"
        )
    say(f"This limit has no room for {excess}.")
    if not confirm("Delete it?"):
        raise UserError("nothing was deleted, and nothing was changed")
    return True


def _prepare(home: Home, arguments: Namespace, invite: Invite | None) -> None:
    if invite and continues(home, invite.run_id):
        # The command that first joined goes on resuming, as a service needs it to.
        say("That line is for a run which this folder has left. `swarmgrad switch` can go back to it.")
        invite = None
    new = not home.run_file.exists()
    limited = arguments.archive is not None or arguments.disk_gb is not None
    if not home.settings_file.exists() and not limited and listing(home.packs):
        raise UserError(
            f"{home.settings_file} is missing, and the default limit could prune this peer's history: "
            "restore it, or give --archive or --disk-gb with the peer's other options"
        )
    settings = home.settings() if home.settings_file.exists() else Settings()
    if arguments.watching and not settings.watching and home.key_file.exists():
        raise UserError(f"{home.path} is a member's folder: resume it with `join`, or choose another --home")
    if arguments.for_good and settings.watching:
        raise UserError("there is nothing to leave: this folder only watches the run")
    saved, settings = settings, _with_options(settings, arguments)
    resuming = invite and not new and invite.run_id == home.run_blob().digest
    coded = invite is not None and bears_code(home, invite)
    awaiting = not new and _awaits_coded_block(home, settings)
    if invite and resuming and awaiting and not coded:
        invite = with_saved_block(home, invite, settings)
    if invite:
        settings = replace(
            settings,
            network=(resuming and settings.network) or invite.network,
            contacts=invite.callees,
            invitation=invite.entry_pass or (settings.invitation if resuming else None),
            anchor=invite.anchor,
            trust=invite.trust,
            invited_at=invite.made_at,
        )
    if settings.invitation and settings.invitation.watching and not settings.watching:
        raise UserError("this invitation is only for watching: use `swarmgrad watch`, or ask for another")
    data = _run_file(home, invite, settings, private=arguments.private_network)
    run = decode_run(data)
    following = not new and data != home.run_blob().data
    # Only the ledger can tell whether such a key needs a pass.
    guided = not new and (following or settings.watching or _has_bearings(home, repairing=arguments.repair))
    is_early = guided and not (following or settings.watching or awaiting) and _is_early_backup(home, run)
    lost = home.key_file.exists() and (is_early or not guided)
    may_enter = settings.invitation or lost or resuming
    if invite and not _is_founder(home, run) and (invite.secret or not may_enter):
        check_admission(invite, run)
    if invite:
        _check_network(invite, run)
    if lost:
        check_guides_a_lost_folder(home, invite, run)
    _check_address(settings, run, typed=bool(arguments.address or arguments.listen))
    if not arguments.temporary and addresses.run_network(settings, run) != "machine":
        capacity.check_lasting(home.path)
    was_mapped, settings = settings.mapped, capacity.fit_memory(run, settings)
    if new:
        # A member that resumes on a full disk waits for room instead.
        capacity.check_disk(run, settings, home.path)
    if new or following or arguments.disk_gb is not None or settings.mapped != was_mapped:
        limit = None if new or settings.data_bytes is None else settings.disk_limit
        limit = limit if arguments.disk_gb is None else int(arguments.disk_gb * 1e9)
        settings = capacity.with_disk_limit(settings, run, limit, capacity.disk_room(home.path))
    elif not settings.ledger_bytes:
        # A folder of `swarmgrad local` or of an earlier release has set nothing aside for the ledger.
        limit = max(settings.disk_limit, capacity.least_disk(run, settings))
        settings = capacity.with_disk_limit(settings, run, limit)
    elif _has_too_small_a_share(home, run, settings):
        # A swap leaves the shares of the run before if the limit is too low for this one.
        settings = capacity.with_disk_limit(settings, run, settings.disk_limit)
    sheds = not (new or following) and _must_shed_data(home, saved, settings)
    if new or following:
        _ask_consent(run, settings, always=new)
    _check_installation(run, settings.device)

    if following:
        words = {"trusted": arguments.trust_founder, "repairing": arguments.repair}
        follow(home, data, ask_to_follow, settings, arguments.at_step, open_source=open_source, **words)
    if sheds:
        write_durably(home.shards / SHED, b"")
    home.save_settings(settings)  # First, since a key that is found alone counts as a member's.
    if new:
        home.create_identity()
    if coded:
        draw_code(home)  # Each code is good for one line.
    elif following or not awaiting:
        home.code_file.unlink(missing_ok=True)
    if is_early:
        Marks(home, home.run_blob().digest).forfeit()
    elif lost:
        # This key may have voted from a disk that is gone. Left without a ledger, the peer allows for that.
        mark_joined(home)
        home.save_run(data)
    elif new:
        settle(home, data, fresh=True)


def _awaits_coded_block(home: Home, settings: Settings) -> bool:
    """Whether the folder was lost, and has yet to reach the block that the line for its code named."""
    if not (settings.anchor and home.code_file.exists()):
        return False
    view = stored_view(home)
    return view is None or view.state.height < settings.anchor[0]


def _has_bearings(home: Home, *, repairing: bool) -> bool:
    is_marked = bool(Bookmark(home, home.run_blob().digest).made_at)
    return is_marked or not is_lost(home.path / DATABASE, despite_errors=repairing)


def _is_early_backup(home: Home, run: Run) -> bool:
    """Whether it is an old copy whose ledger ends where another member could sign any sequel alone."""
    if not (run.rules.hostile_percent and home.key_file.exists()):
        return False
    marks = Marks(home, home.run_blob().digest)
    view = stored_view(home) if marks.is_copy or marks.is_behind else None
    voters = [view.state.roll.members[voter].key for voter in view.voters] if view else []
    return len(voters) == 1 and voters != [home.identity().key]


def _is_founder(home: Home, run: Run) -> bool:
    me = home.identity() if home.key_file.exists() else None
    listed = {member.bls_key for member in run.founders if me and member.key == me.key}
    if me and listed - {me.bls_key}:
        raise UserError("that run lets another key cast this member's votes: do not join it")
    return bool(listed)


def _with_options(settings: Settings, arguments: Namespace) -> Settings:
    given: dict[str, Any] = {
        name: getattr(arguments, name)
        for name in ("threads", "device", "archive", "ask", "any_data", "any_rates", "name", "team")
    }
    changes = {name: value for name, value in given.items() if value is not None}
    if arguments.upload_mbit is not None:
        changes["upload_mbit"] = arguments.upload_mbit or None
    if arguments.hours is not None:
        changes["hours"] = parse_hours(arguments.hours)
    if arguments.monthly_upload_gb is not None:
        changes["monthly_upload_bytes"] = ceil(arguments.monthly_upload_gb * 1e9)
    if arguments.yield_above is not None:
        changes["yield_percent"] = arguments.yield_above
    for option in "name", "team":
        if len(label := given[option] or "") > MAX_NAME or not label.isprintable():
            raise UserError(f"give a --{option} of up to {MAX_NAME} printable characters")
    if arguments.behind_nat and (arguments.address or arguments.listen):
        raise UserError("a peer behind NAT has no address: leave out --behind-nat, or --address and --listen")
    chosen = arguments.behind_nat or arguments.address or arguments.listen
    if arguments.open_port and chosen:
        raise UserError(
            "--open-port finds the address itself: leave out --behind-nat, --address and --listen"
        )
    if arguments.open_port or chosen:
        changes["open_port"] = arguments.open_port
    if chosen:  # --open-port asks for the last port again, since that is where the others dial.
        changes["address"], changes["listen"] = addresses.endpoints(arguments.address, arguments.listen)
    return replace(settings, stop_at=None, watching=arguments.watching, **changes)


def _run_file(home: Home, invite: Invite | None, settings: Settings, *, private: bool) -> bytes:
    if home.run_file.exists():
        blob = home.run_blob()
        if invite is None or invite.run_id == blob.digest:
            return bytes(blob.data)
        # A successor's members need no pass.
        if invite.secret and not (settings.watching or _view_from_outside(home)):
            raise UserError(f"{home.path} belongs to another run: choose another --home")
    if invite is None:
        raise UserError(
            f"{home.path} holds no run.bin: give an invitation, or the --home of a peer to resume"
        )
    contacts = ", ".join(address for _, address in invite.contacts)
    if invite.network != "internet":
        say(f"The invitation is for a run on {_PLACES[invite.network]}: this peer will dial addresses there.")
        # Anybody can write such an invitation, and only the run file could show it false.
        if not confirm(f"Call {contacts}?"):
            raise UserError("nothing was dialled, and nothing was changed")
    # Whoever served the run file from outside could have this peer search that network, and hear the result.
    confined = invite.network != "internet" and not is_attended()
    callees = vouched_contacts(invite, settings, home, private=private) if confined else invite.callees
    say(f"Asking {contacts} for the run file.")
    identity = home.identity() if home.key_file.exists() else None
    asker = Asker(identity, settings.invitation, "" if home.run_file.exists() else settings.listen)
    with addresses.runner(invite.network, confined=confined) as runner:
        return runner.run(fetch_run(invite.run_id, callees, asker))


def _check_network(invite: Invite, run: Run) -> None:
    """Any member can write an invitation, so it must not open more addresses than the run's founder did."""
    founders = sorted(run.founders, key=lambda member: member.key != run.inviter)
    address, place = next((member.address for member in founders if member.address), ""), invite.network
    if address and place != "internet":
        with suppress(UserError):
            place = addresses.locate(address)
    if not addresses.belongs(invite.network, place):
        raise UserError(
            f"the invitation is for {_PLACES[invite.network]}, but the run is on {_PLACES[place]}: "
            "ask the organizer for another"
        )


def _check_address(settings: Settings, run: Run, *, typed: bool) -> None:
    network = addresses.run_network(settings, run)
    if settings.open_port and network != "internet":
        raise UserError(f"this run is on {_PLACES[network]}, where no router needs opening: use --address")
    if typed and not addresses.belongs(addresses.locate(settings.address), network):
        raise UserError(
            f"this run is on {_PLACES[network]}, where nobody can dial {settings.address}: "
            "give the address that others see, or none to join from behind NAT"
        )


def _ask_consent(run: Run, settings: Settings, *, always: bool) -> None:
    """Only the run file has been fetched so far, and none of the organizer's code has run."""
    own = {}
    if run.task.name not in BUILT_IN:
        check_code(run.task.name, run.task.code_digest)
        own["task"] = run.task.name
    if run.rules.aggregation not in aggregation.BUILT_IN:
        aggregation.RULES.check(run.rules.aggregation, run.rules.aggregation_digest)
        own["rule"] = run.rules.aggregation
    for label, text in costs(run, settings):
        say(f"{label:<10}{text}")
    say(terms(run))
    for kind, name in own.items():
        say(f"This run's {kind}, {name}, is not part of swarmgrad. The organizer chose it.")
    if own:
        say("It runs as your user: it can read, change and send any of your files, and use your network.")
        if not confirm("Run it?"):
            raise UserError("the task was not run, and nothing was changed")
    elif always and not confirm("Watch?" if settings.watching else "Join?"):
        raise UserError("this peer did not join, and its invitation is still good")


def _check_installation(run: Run, device: str) -> None:
    """A peer that finds out later would have used up its invitation, and would hold a seat idle."""
    for library in run.libraries.keys() & NUMERIC_LIBRARIES:
        if (mine := installed_version(library)) != (founders := run.libraries[library]):
            say(f"The founder has {library} {founders[:40]}, and this machine has {mine}.")
    if run.task.name in BUILT_IN:
        require(*(needed := {"text": ["torch"], "hf": hf.libraries(run.task.options)}.get(run.task.name, [])))
        if needed and device != "cpu":
            from swarmgrad.tasks.pytorch.torch_task import open_device

            open_device(device)
    elif is_script(run.task.name):
        check_code(run.task.name, run.task.code_digest)
    else:
        import_factory(run.task.name, run.task.code_digest)
