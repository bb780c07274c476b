"""`swarmgrad migrate`: bring a folder of an earlier release forward."""

from argparse import ArgumentParser, Namespace
from pathlib import Path

from swarmgrad.cli.enrolment import ask_to_follow
from swarmgrad.cli.options import add_folder
from swarmgrad.lab.local.swarm import homes_in
from swarmgrad.node.home import Home
from swarmgrad.node.migration.procedure import migrate, migrate_together
from swarmgrad.node.storage.store import EARLIER
from swarmgrad.terminal import say


def configure(parser: ArgumentParser) -> None:
    add_folder(parser)
    parser.add_argument(
        "--follow",
        type=Path,
        metavar="RUN.bin",
        help="the run file of a member who has migrated, if that member's run got another id than yours",
    )
    parser.epilog = "HOME may also be the folder of a whole `swarmgrad local` run."


def run(arguments: Namespace) -> None:
    homes = homes_in(arguments.home) or [Home(arguments.home)]
    home = homes[0]
    if len(homes) > 1:
        migrate_together(homes)
    elif not migrate(home, arguments.follow.read_bytes() if arguments.follow else None, ask_to_follow):
        return say(f"{home.path} needs no migration.")
    founded, name = home.run(), home.run_blob().digest.hex()[:12]
    say(f"Migrated {founded.name!r}. It continues after step {founded.start:,} as run {name}.")
    say(f"The old ledger and packs are in {home.path / EARLIER}, where `swarmgrad verify` checks them.")
    say("A run's only voter then waits until you join once with --moved, and tells you what to check first.")
    return say(
        "Members train together only if they have the same run. If another's differs, take the run.bin with "
        "the latest step, and migrate again with --follow."
    )
