"""`swarmgrad migrate`: bring a folder of an earlier release forward."""

from argparse import ArgumentParser, Namespace
from pathlib import Path

from swarmgrad.arguments import between
from swarmgrad.cli.options import add_folder
from swarmgrad.cli.succession import ask_to_follow, introduce
from swarmgrad.errors import UserError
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
    parser.add_argument(
        "--at-step", type=between(0, 1 << 40), metavar="K",
        help="start after step K, if the loss has blown up or the run to follow lacks later steps",
    )  # fmt: skip
    parser.add_argument(
        "--trust-founder", action="store_true", help="follow a run whose model this folder cannot check"
    )
    parser.epilog = "HOME may also be the folder of a whole `swarmgrad local` run."


def run(arguments: Namespace) -> None:
    homes = homes_in(arguments.home) or [Home(arguments.home)]
    home, followed = homes[0], arguments.follow.read_bytes() if arguments.follow else None
    if len(homes) > 1:
        if arguments.follow:
            raise UserError(f"--follow is for one peer at a time: name its folder, such as {home.path}")
        migrate_together(homes, arguments.at_step)
    elif not migrate(home, followed, ask_to_follow, arguments.at_step, trusted=arguments.trust_founder):
        return say(f"{home.path} needs no migration.")
    founded, name = home.run(), home.run_blob().digest.hex()[:12]
    say(f"Migrated {founded.name!r} to the new run {name}.")
    say(f"The old ledger and packs are in {home.path / EARLIER}, where `swarmgrad verify` checks them.")
    say(f"A step now has {founded.rules.workload.step_batches:,} batches, which crews of members compute.")
    if len(homes) == 1 and len(founded.founders) == 1:
        say("This folder could be a backup, so its peer waits until you join once with --moved.")
    if len(homes) == 1 and not followed:
        say("Members who migrate at the same step get the same run. The others follow the one that is ahead.")
        introduce(home)
    return None
