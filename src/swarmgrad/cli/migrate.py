"""`swarmgrad migrate`: bring a folder of an earlier release forward."""

from argparse import ArgumentParser, Namespace
from collections.abc import Iterator
from pathlib import Path

from swarmgrad.arguments import between
from swarmgrad.cli.options import add_folder
from swarmgrad.cli.succession import ask_to_follow, introduce
from swarmgrad.errors import UserError
from swarmgrad.lab.local.swarm import homes_in
from swarmgrad.node.home import Home
from swarmgrad.node.migration.procedure import migrate, migrate_together
from swarmgrad.node.storage.store import EARLIER
from swarmgrad.node.succession.lineage import earlier
from swarmgrad.protocol.types.run import TaskSpec, format_of
from swarmgrad.tasks.registry import BUILT_IN
from swarmgrad.terminal import say

FIRST_WITHOUT_TOLERANCE = 6
"""Earlier formats let machines differ in a gradient's last digits."""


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
    source = earlier(home, founded.origin.run_id) if founded.origin else home
    old_format = format_of(bytes(source.run_blob().data)) if source.run_file.exists() else founded.format
    for sentence in lasting_faults(founded.task, old_format):
        say(sentence)
    if len(homes) == 1 and len(founded.founders) == 1:
        say("This folder could be a backup, so its peer waits until you join once with --moved.")
    if len(homes) == 1 and not followed:
        say("Members who migrate by themselves can get another run. They then follow the one that is ahead.")
        introduce(home)
    return None


def lasting_faults(task: TaskSpec, old_format: int) -> Iterator[str]:
    """A migration keeps the task's gradients as they were, and so what was wrong with them."""
    if task.name in ("text", "hf"):
        yield (
            "The data stays as the earlier release read it, which may lack prompts and tool calls. "
            "To read it as this release does, add read_anew = true under [task], and amend the run."
        )
    if task.script_optimizer and not task.strict:
        yield (
            "The script still draws its rows with replacement, and has not been tested against its loop. "
            "To end that, copy it to a new module, and found a successor."
        )
    if task.has_rounds and task.name not in BUILT_IN:
        yield "The task keeps its local rounds, which can learn rare classes badly. Only a new run ends them."
    if task.arithmetic == "plain" and old_format < FIRST_WITHOUT_TOLERANCE:
        yield (
            "The task is not exact, so the run will pause if its members have unlike processors. "
            'If so, add arithmetic = "float64" under [task], and found a successor.'
        )
