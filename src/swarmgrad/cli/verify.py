"""`swarmgrad verify`: check a peer's folder, and say how much of it was recomputed."""

from argparse import ArgumentParser, Namespace
from collections.abc import Iterable
from itertools import groupby

from swarmgrad.cli.options import add_folder
from swarmgrad.node.home import Home
from swarmgrad.node.inspect.holdings import check_earlier_steps
from swarmgrad.node.inspect.retrial import Ban
from swarmgrad.node.inspect.verification import Report, verify
from swarmgrad.node.migration.procedure import Checked, check_old_ledgers
from swarmgrad.protocol.types.blocks import Finding
from swarmgrad.protocol.types.run import FORMAT
from swarmgrad.terminal import say

_FINDINGS = {
    Finding.INNOCENT: "right",
    Finding.UNCOMPUTABLE: "undefined",
    Finding.GUILTY: "wrong",
}


def configure(parser: ArgumentParser) -> None:
    add_folder(parser)


def run(arguments: Namespace) -> None:
    home = Home(arguments.home)
    report, earlier = verify(home), check_old_ledgers(home)
    earlier += [Checked(FORMAT, last.step, last.height) for last in report.earlier]
    check_earlier_steps(home, [old.steps for old in earlier])
    say(f"Run {report.name!r} ({report.run_id.hex()[:12]})")
    ruled = len(report.ruled)
    if ruled == report.blocks:
        say(f"Checked the certificates, audits and verdicts of {ruled} blocks, with {report.steps} steps.")
    else:
        _say_what_is_pruned(report)
    say("Checked that those steps hold only gradients whose checks their committees have certified.")
    for format_, steps, blocks in earlier:
        say(f"Checked the certificates of {blocks} earlier blocks of format {format_}, with {steps} steps.")
    say(f"Checked every byte of {report.files} packs and data shards.")
    if report.replayed:
        say(f"Recomputed the state hashes of steps {_ranges(report.replayed)}.")
    if report.checkpoints:
        say(f"Checked each checkpoint held, up to that of step {report.checkpoints[-1]}.")
    if skipped := sorted(set(range(home.run().start + 1, report.steps + 1)) - set(report.replayed)):
        why = report.obstacle or "this peer never held or has pruned the data"
        say(f"Not recomputed, so resting on their certificates alone: steps {_ranges(skipped)} ({why}).")
    for ban in report.bans:
        say(f"Peer {ban.news.peer} was banned in block {ban.height} ({ban.news.reason}): {_grounds(ban)}.")
    for peer, height in sorted(report.unseen_bans.items()):
        say(f"Peer {peer} was banned in block {height}: this peer never held the trial's blocks.")
    say("No fault found.")


def _say_what_is_pruned(report: Report) -> None:
    lacking = report.blocks - len(report.ruled) - len(report.signed)
    say(f"The run has {report.blocks} blocks, with {report.steps} steps.")
    say(f"This peer has pruned or never held {lacking} of them. An archive can check them all.")
    say(f"Checked only the signatures of blocks {_ranges(report.signed)}, and the states that they name.")
    if report.ruled:
        say(f"Checked the certificates, audits and verdicts of blocks {_ranges(report.ruled)}.")


def _grounds(ban: Ban) -> str:
    if ban.obstacle:
        return f"not recomputed, so resting on the jury's certificate alone ({ban.obstacle})"
    if ban.finding is None:
        return "checked both signatures"
    subject = "gradient" if ban.disputed_input else "work"
    return f"recomputed the disputed {subject}, which is {_FINDINGS[ban.finding]}"


def _ranges(numbers: Iterable[int]) -> str:
    runs = ([number for _, number in run] for _, run in groupby(enumerate(numbers), lambda at: at[1] - at[0]))
    return ", ".join(f"{run[0]} to {run[-1]}" if len(run) > 1 else f"{run[0]}" for run in runs)
