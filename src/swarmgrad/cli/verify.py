"""`swarmgrad verify`: check a peer's folder, and say how much of it was recomputed."""

from argparse import ArgumentParser, Namespace
from collections.abc import Iterable
from itertools import groupby

from swarmgrad.cli.endings import name_steps
from swarmgrad.cli.options import add_folder
from swarmgrad.node.home import Home
from swarmgrad.node.inspect.bans import Ban
from swarmgrad.node.inspect.holdings import check_earlier_steps, earlier_runs
from swarmgrad.node.inspect.verification import Report, verify
from swarmgrad.node.migration.procedure import (
    Checked,
    check_old_ledgers,
    needs_migration,
    open_source,
    verify_unmigrated,
)
from swarmgrad.node.storage.rescue import blaming_reads_first
from swarmgrad.node.storage.store import DATABASE
from swarmgrad.node.succession.descent import Handover, check_descent
from swarmgrad.protocol.types.jobs import Plan
from swarmgrad.protocol.types.run import FORMAT
from swarmgrad.terminal import say


def configure(parser: ArgumentParser) -> None:
    add_folder(parser)


def run(arguments: Namespace) -> None:
    home = Home(arguments.home)
    is_old = needs_migration(home)
    with blaming_reads_first(home.path / DATABASE):
        report, earlier = verify_unmigrated(home) if is_old else verify(home), check_old_ledgers(home)
    earlier += [Checked(FORMAT, old.steps, old.blocks) for old in report.earlier]
    check_earlier_steps(home, [old.steps for old in earlier])
    handovers = check_descent(home, open_source)
    say(f"Run {report.name!r} ({report.run_id.hex()[:12]})")
    ruled = len(report.ruled)
    if is_old:
        say("It has an earlier format, and `swarmgrad migrate` brings it forward.")
    elif ruled == report.blocks:
        say(f"Checked the certificates and the rules of {ruled} blocks, with {report.steps} steps.")
        say("Checked that enough members have signed each gradient and each sum that those steps use.")
    else:
        _say_what_is_pruned(report)
    for format_, steps, blocks in earlier:
        say(f"Checked the certificates of {blocks} earlier blocks of format {format_}, with {steps} steps.")
    for folder in earlier_runs(home):
        say(f"Did not recompute the steps in {folder.path}: give that path to do so.")
    for handover in handovers:
        _say_handover(handover)
    say(f"Checked every byte of {report.files} packs and data shards.")
    if report.replayed:
        say(f"Recomputed the state hashes of steps {_ranges(report.replayed)}.")
    if report.cut:
        least = min(report.cut.values())
        say(f"The clipping radii shortened {name_steps(report.cut)}, at worst a slice to {least:.0%}.")
    if report.checkpoints:
        say(f"Checked each checkpoint held, up to that of step {report.checkpoints[-1]}.")
    if skipped := sorted(set(range(report.start + 1, report.steps + 1)) - set(report.replayed)):
        why = report.obstacle or "this peer never held or has pruned the data"
        say(f"Not recomputed, so resting on their certificates alone: steps {_ranges(skipped)} ({why}).")
    for ban in report.bans:
        say(f"Peer {ban.peer} was banned in block {ban.height}: {_grounds(ban)}.")
        for before in ban.earlier:
            say(f"It had been convicted in block {before.height}: {_grounds(before)}.")
    for peer, height in sorted(report.unseen_bans.items()):
        say(f"Peer {peer} was banned in block {height}: this peer never held that block.")
    _conclude([report, *report.earlier])


def _conclude(reports: list[Report]) -> None:
    unanchored = [(report.run_id, *report.unanchored) for report in reports if report.unanchored]
    for run_id, step, state_hash in unanchored:
        say(
            f"Nothing in this folder shows that its blocks are those of run {run_id.hex()[:12]}, since the "
            f"signatures that lead from the founders to its members are pruned. Ask a member whom you trust "
            f"whether step {step} has the state hash {state_hash.hex()}."
        )
    say("The folder is consistent, but could be anybody's work." if unanchored else "No fault found.")


def _say_handover(handover: Handover) -> None:
    origin = handover.origin
    claim = (
        f"run {handover.run_id.hex()[:12]} begins with step {origin.step} of run {origin.run_id.hex()[:12]}"
    )
    why = "since that step is not here, or needs a task that does not load"
    say(f"Checked that {claim}." if handover.is_checked else f"Did not check that {claim}, {why}.")


def _say_what_is_pruned(report: Report) -> None:
    lacking = report.blocks - len(report.ruled) - len(report.signed)
    say(f"The run has {report.blocks} blocks, with {report.steps} steps.")
    say(f"This peer has pruned or never held {lacking} of them. An archive can check them all.")
    say(f"Checked only the signatures of blocks {_ranges(report.signed)}, and the states that they name.")
    if report.ruled:
        say(f"Checked the certificates and the rules of blocks {_ranges(report.ruled)}.")


def _grounds(ban: Ban) -> str:
    if ban.obstacle:
        return f"checked its signature, but did not recompute the result ({ban.obstacle})"
    subject = "sum" if ban.dispute and isinstance(ban.dispute.work, Plan) else "gradient"
    return f"recomputed the {subject}, and the one that it signed is wrong"


def _ranges(numbers: Iterable[int]) -> str:
    runs = ([number for _, number in run] for _, run in groupby(enumerate(numbers), lambda at: at[1] - at[0]))
    return ", ".join(f"{run[0]} to {run[-1]}" if len(run) > 1 else f"{run[0]}" for run in runs)
