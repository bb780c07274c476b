"""`swarmgrad init`: found a run, with the organizer as its only member."""

import dataclasses
import os
import secrets
import shlex
from argparse import ArgumentParser, Namespace
from contextlib import closing, nullcontext
from functools import cache, partial
from pathlib import Path
from tempfile import TemporaryDirectory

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
from swarmgrad.node.setup.advice import remedies
from swarmgrad.node.setup.forecast import UNCERTAINTY, Forecast
from swarmgrad.node.setup.founding import Charter, check_statistics, found, outline, settle, shares_more
from swarmgrad.node.setup.invitations import terms
from swarmgrad.node.setup.runfile import TEMPLATE, RunFile
from swarmgrad.node.succession.changes import changed_roll, changed_settings, dropped_amendment
from swarmgrad.node.succession.founding import copy_peer, found_successor, move_in
from swarmgrad.node.succession.source import Current
from swarmgrad.node.succession.swap import exclusive, vacant
from swarmgrad.protocol.types.run import Run, TaskSpec
from swarmgrad.protocol.types.signing import member_of
from swarmgrad.tasks.custom.custom import script_has_loop
from swarmgrad.tasks.founding.stopwatch import Stopwatch
from swarmgrad.tasks.registry import BATCH_IS_DIVIDED, WITHOUT_LOOP, script_steps
from swarmgrad.tasks.sources import count
from swarmgrad.tasks.twin import start_early
from swarmgrad.terminal import duration, say, stages

OPTIMIZERS = {"muon": "Muon and AdamW", "adamw": "AdamW", "adam": "Adam", "sgd": "SGD"}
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
    parser.add_argument(
        "--dry-run", action="store_true", help="only read the data, and show an example and the forecast"
    )
    add_home(parser)
    add_addresses(parser)
    parser.add_argument(
        "--threads", type=between(1, 4096), default=0, metavar="N",
        help="for testing the task (default: as many as pay for this model)",
    )  # fmt: skip
    parser.add_argument("--device", help="the PyTorch device for that and for your peer, such as cuda")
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
    if arguments.dry_run:
        return _try_out(arguments)
    old = Home(arguments.earlier.resolve()) if arguments.earlier else None
    home: Home = arguments.home or old or home_at(DEFAULT_HOME)
    if old and home.path.resolve() == old.path:
        home = old
    marks.check_room()
    stopwatch, previewed = Stopwatch(), Stopwatch()
    with nullcontext() if home == old else vacant(home):
        settings = _with_address(old.settings() if old else Settings(), arguments)
        settings = replace(settings, device=arguments.device or settings.device)
        if old:
            with exclusive(old):
                founded, charter = _continue(old, home, settings, arguments)
        else:
            start_early(RunFile(arguments.file).task_name())
            charter = _charter(arguments, home, settings)

            def preview(planned: Run) -> None:
                previewed.seconds = stopwatch.seconds
                _preview(charter, planned, stopwatch)

            charter = dataclasses.replace(charter, preview=preview)
            founders = [member_of(home.create_identity(), settings.address)]
            with stages() as tell:
                founded, initial = found(charter, home.shards, founders, tell=tell, stopwatch=stopwatch)
            check_statistics(founded)
            home.save_settings(capacity.with_disk_limit(settings, founded))
            settle(home, founded.encode(), initial, fresh=True)
    say(f"Founded {founded.name!r} ({home.run_blob().digest.hex()[:12]}) in {home.path}.")
    if old:
        _describe_steps(founded)
    if old or stopwatch.seconds != previewed.seconds:
        _foretell(charter, founded, stopwatch)
    _describe_arithmetic(founded.task)
    _describe_needs(founded, charter)
    return _describe_next_steps(founded, home, settings)


def _try_out(arguments: Namespace) -> None:
    if arguments.earlier:
        raise UserError("--dry-run foretells only a new run: leave it out, or --from")
    network = addresses.locate(arguments.address) if arguments.address else "internet"
    settings = Settings(network=network, device=arguments.device or "cpu")
    with TemporaryDirectory(prefix="swarmgrad-") as folder:
        home = Home(Path(folder))
        charter = _charter(arguments, home, settings)
        with stages() as tell:
            planned = outline(charter, home.shards, tell, stopwatch := Stopwatch())
    check_statistics(planned)
    _preview(charter, planned, stopwatch)
    _describe_needs(planned, charter)
    say("Nothing was founded, and the task has not been tested yet. Without --dry-run, `init` does both.")


def _continue(old: Home, home: Home, settings: Settings, arguments: Namespace) -> tuple[Run, Charter]:
    with closing(Current(old, old)) as source:
        view = source.view
        if home != old:
            copy_peer(old, home)
        taken = source.reader.saved_step() if arguments.at_step is None else arguments.at_step
        charter_after = cache(partial(_charter, arguments, home, settings, view.run))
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
        settings = replace(settings, address=address, listen=listen, network=None)
    if not settings.address:
        raise UserError(
            "add --address HOST:PORT with where volunteers can reach this machine, "
            "or --address 127.0.0.1:7433 to try it on this machine alone"
        )
    return replace(settings, network=settings.network or addresses.locate(settings.address))


def _charter(
    arguments: Namespace, home: Home, settings: Settings, earlier: Run | None = None, taken: int = 0
) -> Charter:
    charter = RunFile(arguments.file).charter(
        home.shards, say, earlier, settings.network or "internet", taken
    )
    if charter.task.script_optimizer and not earlier:
        _require_loop(charter.task)
    if shares_more(charter, earlier):
        _require_divided_batch(charter.task, charter.rules.workload.step_batches, earlier)
    dataset = charter.task.dataset
    epoch = (
        f": an epoch is {dataset.batches:,} batches" if dataset and not charter.task.script_optimizer else ""
    )
    say(f"Prepared {len(charter.task.shard_names):,} data shards{epoch}.")
    # Each founding gets its own id, also from the same key and file.
    nonce = secrets.token_bytes(16)
    return dataclasses.replace(
        charter, nonce=nonce, threads=arguments.threads, device=arguments.device or "cpu"
    )


def _require_loop(task: TaskSpec) -> None:
    if not (script_has_loop(task.name) or task.options.get(WITHOUT_LOOP)):
        raise UserError(
            "the script has no loop to test its task against: `yield` the ScriptTask and keep the training "
            f"loop after it. If there never was one, set {WITHOUT_LOOP} = true under [task]"
        )


def _require_divided_batch(task: TaskSpec, step_batches: int, earlier: Run | None) -> None:
    if not task.options.get(BATCH_IS_DIVIDED):
        raise UserError(
            f"a step would take {step_batches:,} of the script's batches at the rate meant for one: divide "
            f"the script's batch size by {step_batches:,}, and set {BATCH_IS_DIVIDED} = true under [task]"
        )
    old = earlier.task if earlier else None
    if old and (task.code_digest, script_steps(task)) == (old.code_digest, script_steps(old)):
        raise UserError(
            "the script has as many batches as before, so a step would grow at the same rate: "
            "divide the script's batch size by as much as you raise step_batches"
        )


def _preview(charter: Charter, planned: Run, stopwatch: Stopwatch) -> None:
    _describe_steps(planned)
    _foretell(charter, planned, stopwatch)


def _describe_steps(planned: Run) -> None:
    sizes, task = planned.rules.workload, planned.task
    length = "about " * bool(sizes.total_batches) + count(planned.steps, "step")
    each = count(sizes.step_batches, "round") if task.has_rounds else count(sizes.step_batches, "batch")
    say(f"The run trains {planned.calibration.trainable:,} parameters for {length} of {each}.")
    if local := task.local_optimizer:
        say(f"A crew computes each round of {task.local_steps} local steps of {OPTIMIZERS[local.name]}.")


def _foretell(charter: Charter, planned: Run, stopwatch: Stopwatch) -> None:
    heading = "With the gradient that was timed here, expected" if stopwatch.seconds else "Expected"
    forecast = Forecast.of(planned, charter.expected.measured(stopwatch), charter.network)
    steps, gradient = planned.steps - planned.start, forecast.gradient_seconds
    length, precision = planned.task.local_steps, planned.precision
    step, upload = forecast.step_seconds(length, precision), forecast.upload_bytes(length, precision)
    swarm = f"{forecast.peers:,} peers in {count(forecast.crews, 'crew')}, with {forecast.mbit:g} Mbit/s up"
    computing = f"{duration(gradient)} for a gradient" if gradient else "without the time for gradients"
    say(f"{heading} for {swarm}, and {computing}:")
    sent = f"about {capacity.amount(upload)} of upload" if upload else "hardly any upload"
    whole = forecast.run_seconds(length, steps, precision)
    say(f"a step takes {duration(step)} and {sent}, and the run {duration(whole)}.")
    if (counted := forecast.counted_batches(length)) < (full := planned.rules.workload.step_batches):
        say(f"These crews fill only {counted:,} of a step's {full:,} places: lower step_batches.")
    if gradient:
        worth = forecast.worth(length, planned.steps, precision)
        say(f"The swarm is worth {worth:.2f} such machines, judged by the time that it takes to learn.")
        if worth < UNCERTAINTY:
            verb = "would" if worth < 1 else "may"
            say(f"One machine alone {verb} be quicker.")
            for better, change in remedies(forecast, planned.steps, precision):
                say(f"The worth would be {better:.2f} {change}.")


def _describe_arithmetic(task: TaskSpec) -> None:
    say(ARITHMETICS[task.arithmetic or "plain"])
    if task.arithmetic != "exact" and task.obstacle:
        say(f"They cannot be exact, because {task.obstacle}.")
    if files := task.needed_files:
        more = f", and {len(files) - 5:,} more files" if len(files) > 5 else ""
        say(f"Beside the task's code, volunteers need {', '.join(files[:5])}{more}.")


def _describe_needs(planned: Run, charter: Charter) -> None:
    forecast = Forecast.of(planned, charter.expected, charter.network)
    if planned.task.disk_bytes:
        each = capacity.first_download(planned, capacity.with_disk_limit(Settings(), planned))
        total = each * max(forecast.peers - 1, 1)
        seconds = total * 8e-6 / forecast.mbit
        say(f"Each volunteer first fetches up to {capacity.amount(each)} of model and data.")
        say(f"Your peer may have to upload all of that: {capacity.amount(total)}, in {duration(seconds)}.")
    memory, disk = capacity.needs(planned)
    say(memory)
    say(f"{disk} Yours keeps all the data besides.")
    if turnout := charter.expected.turnout(planned.rules):
        say(f"{turnout}.")
        say(f"At least {turnout.relays:,} of them must take calls, so that an honest relay is awake as well.")


def _describe_next_steps(founded: Run, home: Home, settings: Settings) -> None:
    if settings.network != "internet":
        where = "on this machine" if settings.network == "machine" else "in your network"
        say(f"At {settings.address}, only peers {where} can join.")
    say(terms(founded))
    introduce(home)
    is_usual = str(home.path) == os.path.expanduser(DEFAULT_HOME)
    option = "" if is_usual else f" --home {shlex.quote(str(home.path))}"
    say(
        f"Invite the volunteers: swarmgrad invite{' --count N' * (founded.rules.admission != 'open')}{option}"
    )
    say(f"Then start your peer:  swarmgrad join{option}")


def _write_example(file: Path) -> None:
    try:
        with file.open("x", encoding="utf-8") as output:
            output.write(TEMPLATE)
    except FileExistsError:
        raise UserError(f"{file} exists: choose another name") from None
    say(f"Wrote {file}. Edit it, then run: swarmgrad init {shlex.quote(str(file))} --address HOST:PORT")
