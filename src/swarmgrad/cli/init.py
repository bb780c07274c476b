"""`swarmgrad init`: found a run, with the organizer as its only member."""

import os
import shlex
from argparse import ArgumentParser, Namespace
from pathlib import Path

from swarmgrad.cli.options import DEFAULT_HOME, add_addresses, add_home
from swarmgrad.errors import UserError
from swarmgrad.node.home import Home
from swarmgrad.node.net import addresses
from swarmgrad.node.settings import Settings
from swarmgrad.node.setup import capacity
from swarmgrad.node.setup.founding import found, settle
from swarmgrad.node.setup.invitations import terms
from swarmgrad.node.setup.runfile import TEMPLATE, RunFile
from swarmgrad.protocol.types.signing import member_of
from swarmgrad.terminal import say


def configure(parser: ArgumentParser) -> None:
    parser.add_argument("file", type=Path, nargs="?", default=Path("run.toml"), metavar="RUN.toml")
    parser.add_argument("--example", action="store_true", help="only write a commented RUN.toml to edit")
    add_home(parser)
    add_addresses(parser)


def run(arguments: Namespace) -> None:
    file: Path = arguments.file
    home: Home = arguments.home
    if arguments.example:
        return _write_example(file)
    if home.run_file.exists():
        raise UserError(f"{home.path} holds a run already: choose another --home")
    address, listen = addresses.endpoints(arguments.address, arguments.listen)
    if not address:
        raise UserError(
            "add --address HOST:PORT with where volunteers can reach this machine, "
            "or --address 127.0.0.1:7433 to try it on this machine alone"
        )
    network = addresses.locate(address)
    charter = RunFile(file).charter(home.shards, say)
    dataset = charter.task.dataset
    epoch = f": an epoch is {dataset.batches:,} batches" if dataset else ""
    say(f"Prepared {len(charter.task.shard_names):,} data shards{epoch}. Calibrating the task.")
    founded, initial = found(charter, home.shards, [member_of(home.create_identity(), address)])
    settings = Settings(listen=listen, address=address, network=network)
    home.save_settings(capacity.with_disk_limit(settings, founded))
    settle(home, founded.encode(), initial)

    measured, option = (
        founded.calibration,
        ""
        if str(home.path) == os.path.expanduser(DEFAULT_HOME)
        else f" --home {shlex.quote(str(home.path))}",
    )
    say(f"Founded {founded.name!r} ({home.run_blob().digest.hex()[:12]}) in {home.path}.")
    say(f"It trains {measured.trainable:,} parameters for {founded.steps:,} steps.")
    if measured.exact:
        say("Its gradients are exact, so an audit finds a lie of any size.")
    else:
        say(f"Its gradients are not exact, so audits allow each block to be {measured.suspend_gap:.1%} off.")
        if founded.task.obstacle:
            say(f"They cannot be, because {founded.task.obstacle}.")
    memory, disk = capacity.memory_needed(founded), capacity.history_needed(founded)
    disk += capacity.data_needed(founded)
    say(f"A peer needs {capacity.amount(memory)} of memory beside libraries, frozen weights and activations.")
    say(f"It needs {capacity.amount(disk)} of disk. Yours keeps all the data besides.")
    if network != "internet":
        where = "on this machine" if network == "machine" else "in your network"
        say(f"At {address}, only peers {where} can join.")
    say(terms(founded))
    say(f"Invite the volunteers: swarmgrad invite --count N{option}")
    return say(f"Then start your peer:  swarmgrad join{option}")


def _write_example(file: Path) -> None:
    try:
        with file.open("x", encoding="utf-8") as output:
            output.write(TEMPLATE)
    except FileExistsError:
        raise UserError(f"{file} exists: choose another name") from None
    say(f"Wrote {file}. Edit it, then run: swarmgrad init {shlex.quote(str(file))} --address HOST:PORT")
