"""`swarmgrad amend`: propose a change to a run that is going on, or answer one."""

import time
from argparse import ArgumentParser, Namespace
from contextlib import closing, suppress
from pathlib import Path

from msgspec.structs import replace

from swarmgrad.arguments import between
from swarmgrad.cli.options import add_home
from swarmgrad.cli.signals import exit_on_sigterm
from swarmgrad.errors import Invalid, UserError
from swarmgrad.node.amending.answers import basis_of, offering, read_answers, save_answers
from swarmgrad.node.amending.consent import reason_to_ask
from swarmgrad.node.amending.drafting import drafts, read_change
from swarmgrad.node.amending.notices import notices
from swarmgrad.node.home import Home
from swarmgrad.node.inspect.offline import Reader
from swarmgrad.node.overview.watcher import find_process
from swarmgrad.node.settings import Settings
from swarmgrad.node.setup import capacity
from swarmgrad.node.storage.files import lock_directory
from swarmgrad.node.succession.changes import changes_by
from swarmgrad.node.succession.swap import share_shards
from swarmgrad.node.usage import end_of_epochs
from swarmgrad.protocol.rules import amending, clock
from swarmgrad.protocol.rules.view import View
from swarmgrad.protocol.types.amendments import MAX_CHANGE_BYTES, NO_CHANGE, Motion, decode_change
from swarmgrad.protocol.types.entries import Amendment
from swarmgrad.protocol.types.records import encode
from swarmgrad.terminal import confirm, say

POLL_SECONDS, PATIENCE_SECONDS = 0.1, 120.0
CONSENT_SECONDS = 3 * clock.MIN_TICK_SECONDS
"""Long enough for the voters who agree by themselves, although a paused run makes few blocks."""


def configure(parser: ArgumentParser) -> None:
    parser.add_argument(
        "file", type=Path, nargs="?", metavar="RUN.toml", help="with a new rate, length, step size or data"
    )
    add_home(parser)
    parser.add_argument(
        "--at-step", type=between(0, 1 << 40), metavar="K",
        help="the last step before the change (default: soon after a quorum has agreed)",
    )  # fmt: skip
    add = parser.add_mutually_exclusive_group().add_argument
    add("--pause", action="store_true", help="stop training until --resume, while the peers keep running")
    add("--resume", action="store_true", help="end a pause, or as a member ask for that")
    add("--end", action="store_true", help="end the run, and leave the schedule as it is")
    add("--withdraw", action="store_true", help="take back the pending amendment")
    add("--accept", action="store_true", help="as a member, agree to the amendments that `status` shows")
    add("--refuse", action="store_true", help="as a member, take no part under the pending amendment")


def run(arguments: Namespace) -> None:
    home: Home = arguments.home
    organizes = home.identity().key == home.run().inviter
    answering = arguments.accept or arguments.refuse or (arguments.resume and not organizes)
    if not (organizes or (answering and not arguments.file)):
        raise UserError("only the organizer can propose an amendment: members --accept, --refuse or --resume")
    if organizes and arguments.refuse:
        raise UserError("the organizer cannot refuse its own amendment: --withdraw takes it back")
    if (answering or arguments.withdraw) and (arguments.file or arguments.at_step is not None):
        raise UserError("that option takes neither a file nor --at-step")
    if not (
        answering
        or arguments.file
        or arguments.pause
        or arguments.resume
        or arguments.end
        or arguments.withdraw
    ):
        raise UserError("name the edited run file, or give --pause, --resume or --end")
    exit_on_sigterm()
    with closing(Reader(home)) as reader:
        if answering:
            return _answer(home, reader.view(), arguments)
        home.shards.mkdir(exist_ok=True)
        # Not the whole folder, which a peer locks for a moment whenever it takes a break.
        with lock_directory(home.shards, f"another command is changing {home.path}: wait for it"):
            return _propose(reader, arguments)


def _answer(home: Home, view: View, arguments: Namespace) -> None:
    record, answers = view.state.amendments, read_answers(home, view.domain.run_id)
    shown = [notice for notice in notices(view) if notice.number > answers.accepted or not notice.in_effect]
    if arguments.resume:
        if not record.paused_at:
            raise UserError("the run is not paused, as far as this peer knows")
        save_answers(home, replace(answers, lifts=record.paused_at))
        say(f"The run resumes once {view.quorum} voters ask for that.")
        say("Their peers do so by themselves if the organizer's gives no answer for an hour.")
    elif not (record.pending or (shown and arguments.accept)):
        raise UserError("no amendment awaits your answer, as far as this peer knows")
    elif arguments.refuse:
        before = (*answers.refused_before, answers.refused) if answers.refused else ()
        accepted = min(answers.accepted, record.proposed - 1)
        save_answers(
            home, replace(answers, accepted=accepted, refused=record.proposed, refused_before=before)
        )
        say(f"{shown[-1]}.")
        say("Refused. If a quorum agrees all the same, this peer then takes a break.")
    else:
        run, settings = (
            amending.proposed(view.run, view.state, record.pending.motion) if record.pending else view.run,
            home.settings(),
        )
        if not settings.archive and settings.ledger_bytes:
            capacity.with_disk_limit(settings, run, settings.disk_limit)  # It refuses too small a disk.
        for notice in shown:
            say(f"{notice}.")
        if not confirm("Accept?"):
            raise UserError("nothing was changed")
        save_answers(home, replace(answers, accepted=record.proposed, refused=0, refused_before=()))
        say("Accepted.")
    if not find_process(home):
        say("The others hear of it once you start this peer with `swarmgrad join`.")


def _propose(reader: Reader, arguments: Namespace) -> None:
    _require_peer(home := reader.home)
    view = _after_pending_change(reader) if arguments.resume and not arguments.file else reader.view()
    record, at = view.state.amendments, arguments.at_step
    if arguments.resume and not record.paused_at:
        raise UserError(
            "the run is not paused" + ": --withdraw takes back what is pending" * bool(record.pending)
        )
    if arguments.withdraw and not record.pending:
        raise UserError("no amendment is pending")
    if record.paused_at and at == view.state.training.step:
        at = None  # It means the same, and leaves the voters time to agree.
    pausing = arguments.pause or (record.paused_at and not arguments.resume)
    motion = Motion(
        record.proposed + 1, NO_CHANGE, at, "end" if arguments.end else "pause" if pausing else "train"
    )
    _check(view, motion)
    if at is not None and view.run.rules.workload.total_batches and at > (last := _end_at_its_pace(view)):
        raise UserError(f"the run's epochs end at about step {last:,}: give an earlier --at-step")
    if not arguments.file:
        _check_nothing_is_dropped(view, motion, arguments)
        _confirm(view, motion, withdrawing=arguments.withdraw)
        return _hand_over(reader, view, motion)
    with drafts(home) as draft:
        taken = view.state.training.step if record.paused_at else at
        change = read_change(arguments.file, reader, draft, taken, say)
        motion = replace(motion, change=encode(decode_change(encode(change))))  # Whole rates become floats.
        _check_unchanged(view, latest := reader.view(), motion)
        _confirm(latest, motion, withdrawing=False)
        if change.data:
            share_shards(draft, home)
    return _hand_over(reader, view, motion)


def _end_at_its_pace(view: View) -> int:
    """A run by epochs whose steps are not full takes more of them."""
    step, queue = view.state.training.step, view.state.training.queue
    steps, used = step - view.run.epochs_since, queue.counted + queue.left_out
    return max(end_of_epochs(view), step + steps * (view.rules.workload.total_batches - used) // max(used, 1))


def _check_nothing_is_dropped(view: View, motion: Motion, arguments: Namespace) -> None:
    """The ledger holds one amendment at a time, and a pause or an end is not meant to take another back."""
    if not ((pending := view.state.amendments.pending) and (arguments.pause or arguments.end)):
        return
    if arguments.pause:
        is_lost = pending.motion.change != NO_CHANGE or pending.motion.then == "end"
    else:  # No step would have had a change that comes after the end.
        is_lost = pending.motion.change != NO_CHANGE and (pending.at or 0) < (motion.at or 0)
    if is_lost:
        raise UserError(
            f"nothing was changed, since --{motion.then} would drop what is pending. {notices(view)[-1]}. "
            "Wait for that, or first take it back with --withdraw"
        )


def _after_pending_change(reader: Reader) -> View:
    """A resumption would replace the change for which the run was paused."""
    deadline, view = time.monotonic() + CONSENT_SECONDS, reader.view()
    while (record := view.state.amendments).paused_at and record.pending:
        if record.pending.motion.change == NO_CHANGE:
            break
        if time.monotonic() > deadline:
            raise UserError(
                f"the run stays paused, since --resume would drop what is pending. {notices(view)[-1]}. "
                "Wait for that, give its file with --resume, or take it back with --withdraw"
            )
        time.sleep(POLL_SECONDS)
        view = reader.view()
    return view


def _require_peer(home: Home) -> None:
    if not find_process(home):
        raise UserError("your peer must be running to propose an amendment: start it with `swarmgrad join`")


def _check(view: View, motion: Motion) -> None:
    if len(motion.change) > MAX_CHANGE_BYTES:
        raise UserError(
            "the change is too large for a block: use fewer data files, or fewer points of schedule"
        )
    try:
        amending.check(view.run, view.state, motion)
    except Invalid as error:
        raise UserError(f"{error}, so nothing was changed") from error


def _confirm(view: View, motion: Motion, *, withdrawing: bool) -> None:
    if withdrawing:
        return
    if amending.is_void(view.state, motion):
        advice = ": --withdraw takes back what is pending" * bool(view.state.amendments.pending)
        raise UserError(f"that is how the run stands already, so there is nothing to amend{advice}")
    say("The amendment:")
    for change in changes_by(view, motion):
        say(f"  {change}")
    if reason_to_ask(Settings(), amending.proposed(view.run, view.state, motion), view.state.training):
        say("This needs each volunteer's word: ask them to run `swarmgrad amend --accept`.")
    if view.state.amendments.pending:
        say(f"It replaces what is pending. {notices(view)[-1]}.")
    if not confirm("Propose it?"):
        raise UserError("nothing was changed")


def _overtaken(drafted: View, view: View) -> UserError:
    """Says what the ledger has taken since the command began."""
    before, record = drafted.state.amendments, view.state.amendments
    news = [f"{notice}." for notice in notices(view) if notice.number > before.enacted]
    news.append("The run is paused." if record.paused_at else "The run is not paused.")
    return UserError(
        f"the run has changed meanwhile, so this command has not taken effect. {' '.join(news)} "
        "Give it again if you still want it"
    )


def _check_unchanged(drafted: View, view: View, motion: Motion) -> None:
    if basis_of(view) != basis_of(drafted) or view.state.amendments.proposed >= motion.number:
        raise _overtaken(drafted, view)
    _check(view, motion)


def _was_taken(reader: Reader, drafted: View, view: View, motion: Motion) -> bool:
    """An interrupted command, or one from before a restore, may have used the same number."""
    with suppress(Invalid):
        for height in range(view.state.height, drafted.state.height, -1):
            entries = reader.history.block(height).entries
            if any(isinstance(entry, Amendment) and entry.motion == motion for entry in entries):
                return True
    return False


def _stands(drafted: View, view: View, motion: Motion) -> bool:
    """Whether nothing but this motion has happened to the run."""
    record = view.state.amendments
    if record.enacted != motion.number:
        return record.proposed == motion.number and basis_of(view) == basis_of(drafted)
    others = tuple(edition for edition in record.editions if edition.number != motion.number)
    return others == drafted.state.amendments.editions and bool(record.paused_at) == (motion.then == "pause")


def _hand_over(reader: Reader, drafted: View, motion: Motion) -> None:
    deadline = time.monotonic() + PATIENCE_SECONDS
    with offering(reader.home, motion, basis_of(drafted)):
        while (view := reader.view()).state.amendments.proposed < motion.number:
            _check_unchanged(drafted, view, motion)
            if time.monotonic() > deadline or not find_process(reader.home):
                raise UserError(
                    "no block has taken the amendment, and only the next one still can: "
                    "see `swarmgrad status` once the run goes on, and then try again"
                )
            time.sleep(POLL_SECONDS)
    if not (_stands(drafted, view, motion) and _was_taken(reader, drafted, view, motion)):
        raise _overtaken(drafted, view)
    if view.state.amendments.enacted == motion.number:
        say(f"Amendment {motion.number} has taken effect.")
    elif view.state.amendments.pending:
        say(f"The ledger has it. {notices(view)[-1].heading}, as `swarmgrad status` shows.")
    elif amending.is_void(drafted.state, motion):
        say("No amendment is pending any more.")
    else:
        raise UserError("no quorum agreed in time, so nothing was changed: give a later step")
