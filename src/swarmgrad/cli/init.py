"""`swarmgrad init`: found a run, with the organizer as its only member."""

import dataclasses
import os
import secrets
import shlex
from argparse import ArgumentParser, Namespace
from contextlib import closing, nullcontext
from functools import cache, partial
from pathlib import Path

from msgspec.structs import replace

from swarmgrad.arguments import between
from swarmgrad.cli.options import DEFAULT_HOME, add_addresses, add_home, home_at
from swarmgrad.cli.succession import introduce
from swarmgrad.errors import UserError
from swarmgrad.node import marks
from swarmgrad.node.amending.consent import as_accepted
from swarmgrad.node.home import Home
from swarmgrad.node.net import addresses
from swarmgrad.node.settings import Settings
from swarmgrad.node.setup import capacity
from swarmgrad.node.setup.forecast import UNCERTAINTY, Expectation, Forecast
from swarmgrad.node.setup.founding import Charter, check_statistics, found, settle
from swarmgrad.node.setup.invitations import terms
from swarmgrad.node.setup.runfile import TEMPLATE, RunFile
from swarmgrad.node.succession.changes import changed_roll, changed_settings, dropped_amendment
from swarmgrad.node.succession.founding import copy_peer, found_successor, move_in
from swarmgrad.node.succession.source import Current
from swarmgrad.node.succession.swap import exclusive, vacant
from swarmgrad.protocol.types.run import Run
from swarmgrad.protocol.types.signing import member_of
from swarmgrad.tasks.founding.stopwatch import Stopwatch
from swarmgrad.tasks.sources import count
from swarmgrad.terminal import duration, say, stages

ARITHMETICS = {
    "exact": "Its gradients are exact, so a crew finds a lie of any size.",
    "float64": "Its gradients are computed in float64, so that unlike machines round them to the same bytes.",
    "plain": (
        "Its gradients are not exact, so `join` turns away any machine that rounds them otherwise than this "
        'one. A task with arithmetic = "float64" admits them all.'
    ),
}


def configure(parser: ArgumentParser) -> None:
    parser.add_argument("file", type=Path, nargs="?", default=Path("run.toml"), metavar="RUN.toml")
    parser.add_argument("--example", action="store_true", help="only write a commented RUN.toml to edit")
    add_home(parser)
    add_addresses(parser)
    parser.add_argument(
        "--from", dest="earlier", type=Path, metavar="HOME",
        help="found a new run with that peer's model, members and bans; in place, unless --home is given",
    )  # fmt: skip
    parser.add_argument(
        "--without", type=between(0, 1 << 30), nargs="+", action="extend", default=[], metavar="PEER",
        help="with --from: members to take off the roll, so that the run does not wait for them",
    )  # fmt: skip
    parser.add_argument(
        "--at-step", type=between(0, 1 << 40), metavar="K",
        help="with --from: start after step K, if later steps are lost or the loss has blown up",
    )  # fmt: skip
    parser.set_defaults(home=None)


def run(arguments: Namespace) -> None:
    if arguments.example:
        return _write_example(arguments.file)
    if arguments.without and not arguments.earlier:
        raise UserError("--without names members of an earlier run: add --from")
    if arguments.at_step is not None and not arguments.earlier:
        raise UserError("--at-step names a step of an earlier run: add --from")
    old = Home(arguments.earlier.resolve()) if arguments.earlier else None
    home: Home = arguments.home or old or home_at(DEFAULT_HOME)
    if old and home.path.resolve() == old.path:
        home = old
    marks.check_room()
    stopwatch = Stopwatch()
    with nullcontext() if home == old else vacant(home):
        settings = _with_address(old.settings() if old else Settings(), arguments)
        if old:
            with exclusive(old):
                founded, charter = _continue(old, home, settings, arguments)
        else:
            charter = _charter(arguments.file, home, settings)
            founders = [member_of(home.create_identity(), settings.address)]
            with stages() as tell:
                founded, initial = found(charter, home.shards, founders, tell=tell, stopwatch=stopwatch)
            check_statistics(founded)
            home.save_settings(capacity.with_disk_limit(settings, founded))
            settle(home, founded.encode(), initial, fresh=True)
    return _describe(founded, home, settings, charter.expected.measured(stopwatch))


def _continue(old: Home, home: Home, settings: Settings, arguments: Namespace) -> tuple[Run, Charter]:
    with closing(Current(old, old)) as source:
        view = source.view
        if home != old:
            copy_peer(old, home)
        taken = source.reader.saved_step() if arguments.at_step is None else arguments.at_step
        charter_after = cache(partial(_charter, arguments.file.absolute(), home, settings, view.run))
        task = charter_after(taken).task  # A mistake in the file shows before the model is loaded.
        accepted = as_accepted(old, settings, view.run, view.domain.run_id)
        if task.has_data_of(view.run.task) and not task.has_data_of(accepted.task):
            raise UserError(
                "the successor would keep an amendment's data, which you have not accepted: "
                "name other data under [task], or agree to it with `swarmgrad amend --accept`"
            )
        with stages() as tell:
            founded, first_checkpoint = found_successor(
                source, charter_after, home.shards, settings, arguments.without, arguments.at_step, tell
            )
        own = source.origin(founded.start, founded.task, founded.seed)
    move_in(old, home, founded, first_checkpoint, settings)
    say("Compared with the earlier run:")
    changes = *changed_settings(accepted, founded), *changed_roll(founded, source.members, own)
    for change in (*changes, *dropped_amendment(view, founded.start)):
        say(f"  {change}")
    return founded, charter_after(founded.start)


def _with_address(settings: Settings, arguments: Namespace) -> Settings:
    if arguments.address or arguments.listen:
        address, listen = addresses.endpoints(arguments.address, arguments.listen)
        settings = replace(settings, address=address, listen=listen)
    if not settings.address:
        raise UserError(
            "add --address HOST:PORT with where volunteers can reach this machine, "
            "or --address 127.0.0.1:7433 to try it on this machine alone"
        )
    return replace(settings, network=addresses.locate(settings.address))


def _charter(
    file: Path, home: Home, settings: Settings, earlier: Run | None = None, taken: int = 0
) -> Charter:
    charter = RunFile(file).charter(home.shards, say, earlier, settings.network or "internet", taken)
    dataset = charter.task.dataset
    epoch = (
        f": an epoch is {dataset.batches:,} batches" if dataset and not charter.task.script_optimizer else ""
    )
    say(f"Prepared {len(charter.task.shard_names):,} data shards{epoch}. Calibrating the task.")
    # Each founding gets its own id, also from the same key and file.
    return dataclasses.replace(charter, nonce=secrets.token_bytes(16))


def _describe(founded: Run, home: Home, settings: Settings, expected: Expectation) -> None:
    address, network = settings.address, settings.network or "internet"
    measured, option = (
        founded.calibration,
        ""
        if str(home.path) == os.path.expanduser(DEFAULT_HOME)
        else f" --home {shlex.quote(str(home.path))}",
    )
    say(f"Founded {founded.name!r} ({home.run_blob().digest.hex()[:12]}) in {home.path}.")
    sizes, rounds = founded.rules.workload, founded.task.has_rounds
    length = "about " * bool(sizes.total_batches) + count(founded.steps, "step")
    each = count(sizes.step_batches, "round") if rounds else f"{sizes.step_batches:,} batches"
    say(f"It trains {measured.trainable:,} parameters for {length} of {each}.")
    if local := founded.task.local_optimizer:
        inner = "Muon and AdamW" if local.name == "muon" else "AdamW"
        inner = "SGD" if local.name == "sgd" else inner
        say(f"A crew computes each round of {founded.task.local_steps} local steps of {inner}.")
    task = founded.task
    _foretell(founded, Forecast.of(founded, expected, network))
    say(ARITHMETICS[founded.task.arithmetic or "plain"])
    if founded.task.arithmetic != "exact" and founded.task.obstacle:
        say(f"They cannot be exact, because {founded.task.obstacle}.")
    if files := task.needed_files:
        more = f", and {len(files) - 5:,} more files" if len(files) > 5 else ""
        say(f"Beside the task's code, volunteers need {', '.join(files[:5])}{more}.")
    memory, disk = capacity.needs(founded)
    say(memory)
    say(f"{disk} Yours keeps all the data besides.")
    if network != "internet":
        where = "on this machine" if network == "machine" else "in your network"
        say(f"At {address}, only peers {where} can join.")
    say(terms(founded))
    introduce(home)
    say(f"Invite the volunteers: swarmgrad invite --count N{option}")
    say(f"Then start your peer:  swarmgrad join{option}")


def _foretell(founded: Run, forecast: Forecast) -> None:
    steps, gradient = founded.steps - founded.start, forecast.gradient_seconds
    plan = founded.task.local_steps, founded.precision
    step, upload = forecast.step_seconds(*plan), capacity.amount(forecast.upload_bytes(*plan))
    computing = f"{duration(gradient)} for a gradient" if gradient else "without the time for gradients"
    say(f"Expected for {forecast.peers:,} peers with {forecast.mbit:g} Mbit/s up, and {computing}:")
    say(f"a step takes {duration(step)} and about {upload} of upload, and the run {duration(steps * step)}.")
    if founded.task.disk_bytes:
        each = capacity.first_download(founded, capacity.with_disk_limit(Settings(), founded))
        total = each * max(forecast.peers - 1, 1)
        seconds = total * 8e-6 / forecast.mbit
        say(f"Each volunteer first fetches up to {capacity.amount(each)} of model and data.")
        say(f"Your peer may have to upload all of that: {capacity.amount(total)}, in {duration(seconds)}.")
    if gradient:
        worth = forecast.worth(founded.task.local_steps, founded.steps, founded.precision)
        say(f"By its time to a loss, the swarm is worth {worth:.2f} such machines with plain PyTorch.")
        if worth < UNCERTAINTY:
            verb = "would" if worth < 1 else "may"
            say(f"One machine alone {verb} be quicker. Pooling needs more peers, or larger batches.")
    if turnout := forecast.expected.turnout(founded.rules):
        say(f"{turnout}.")
        say(f"At least {turnout.relays:,} of them must take calls, so that an honest relay is awake as well.")


def _write_example(file: Path) -> None:
    try:
        with file.open("x", encoding="utf-8") as output:
            output.write(TEMPLATE)
    except FileExistsError:
        raise UserError(f"{file} exists: choose another name") from None
    say(f"Wrote {file}. Edit it, then run: swarmgrad init {shlex.quote(str(file))} --address HOST:PORT")
