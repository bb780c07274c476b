"""`swarmgrad status`: one look at a peer, for a person or a script."""

import argparse
import json
import shlex
from collections import Counter
from collections.abc import Iterator
from contextlib import closing
from pathlib import Path

import msgspec

from swarmgrad.cli.options import add_folder
from swarmgrad.node.home import Home
from swarmgrad.node.overview.report import Ban, Crews, Overview, PeerRow, Team
from swarmgrad.node.overview.watcher import Watcher
from swarmgrad.terminal import duration, inert

LISTED_PEERS, LISTED_AMENDMENTS, LEADERS = 32, 3, 5


def configure(parser: argparse.ArgumentParser) -> None:
    add_folder(parser)
    parser.add_argument("--json", action="store_true", help="print everything, as one JSON object")


def run(arguments: argparse.Namespace) -> None:
    with closing(Watcher(Home(arguments.home))) as watcher:
        overview = watcher.look()
    if arguments.json:
        # Unlike msgspec, this escapes every character that a terminal might obey.
        print(json.dumps(msgspec.to_builtins(overview)))
    else:
        print(render(overview, arguments.home))


def render(overview: Overview, home: Path) -> str:
    sections = [
        [f"{label:<10}{text}" for label, text in _summary(overview)],
        list(_amendments(overview)),
        list(_peer_table(overview)),
        list(_leaderboard(overview)),
        list(_teams(overview)),
        *(list(_ban(ban, home)) for ban in overview.bans),
    ]
    return "\n\n".join("\n".join(map(inert, lines)) for lines in sections if lines)


def _summary(overview: Overview) -> Iterator[tuple[str, str]]:
    yield (
        "Run",
        f"{overview.name} ({overview.task}, {overview.floats:,} parameters, id {overview.run_id[:12]})",
    )
    if mine := overview.contribution:
        pace = "" if mine.batch_seconds is None else f", {duration(mine.batch_seconds)} a batch"
        yield "Your work", f"{mine.used:.0%} used in its last {mine.steps} steps{pace}"
        if mine.advice:
            yield "", f"That is low, because {mine.advice}."
    if overview.idle:
        yield "" if mine else "Your work", f"This peer does not train just now, because {overview.idle}."
    if overview.time_shares:
        yield "Your time", str(overview.time_shares)
    who = "This peer" if overview.me is None else f"Peer {overview.me}"
    reason = overview.reason and f" ({overview.reason})"
    process = ", not running" if not overview.running and overview.condition != "stopped" else ""
    yield "State", f"{who}: {overview.condition}{reason}{process}"
    if overview.advice:
        yield "", overview.advice
    for warning in overview.warnings:
        yield "Warning", warning
    progress = f"{overview.step:,} of {overview.steps:,}, block {overview.height:,}"
    if overview.last_commit_time:
        progress += f", {duration(max(0, overview.time - overview.last_commit_time))} ago"
    if overview.condition == "training" and overview.seconds_left:
        progress += f", {duration(overview.seconds_left)} left"
    yield "Step", progress
    if not overview.running:
        yield "", "The figures are old: they are those of this peer's last block."
    if overview.losses:
        (first_step, first), (last_step, last) = overview.losses[0], overview.losses[-1]
        now = f"{last:.4f} at step {last_step:,}" if overview.loss is not None else "not finite"
        yield "Loss", f"{now}, from {first:.4f} at step {first_step:,}"
    for name, points in overview.metrics.items():
        yield "", f"{name} {points[-1][1]:.4g} at step {points[-1][0]:,}, from {points[0][1]:.4g}"
    if overview.step_seconds is not None:
        parts = ", ".join(f"{phase} {duration(seconds)}" for phase, seconds in overview.phases.items())
        yield "Step time", duration(overview.step_seconds) + (parts and f": {parts}")
    yield from _crews(overview.crews)
    step, name = overview.checkpoint
    yield "Model", f"{name[:20]} at step {step:,}, which every member should show for that step"
    if overview.shards:
        more = f", and {overview.shards_unchecked:,} more that `swarmgrad verify` can check"
        held = f"this peer holds {overview.shards_held:,} of {overview.shards:,} shards"
        yield "Data", held + (more if overview.shards_unchecked else "")
    for number, sentence in enumerate(overview.usage.sentences()):
        yield "" if number or overview.shards else "Data", sentence
    yield from _members(overview)


def _crews(crews: Crews) -> Iterator[tuple[str, str]]:
    if crews.count:
        sizes = " to ".join(map(str, sorted({crews.smallest, crews.largest})))
        yield (
            "Crews",
            f"{crews.count:,} of size {sizes}; all in a crew compute the same batches and must agree",
        )
    if crews.last_step is not None:
        mean = "" if crews.counted_share is None else f", and {crews.counted_share:.0%} in recent steps"
        yield "Batches", f"{crews.last_step:,} of {crews.full_step:,} counted in the last step{mean}"


def _members(overview: Overview) -> Iterator[tuple[str, str]]:
    standings = Counter(row.standing for row in overview.peers)
    counts = ", ".join(f"{count} {standing}" for standing, count in standings.most_common())
    yield "Members", f"{counts}; the organizer can admit {overview.invitations_left:,} more"
    safety = "there are too few members to be safe against one that cheats"
    if overview.hostile:
        safety = f"the run is safe if at most {overview.hostile:,} of them cheat"
    yield "Safety", f"{safety}; a step needs {overview.quorum:,} of their votes"
    needed = f"the run needs {overview.hostile + 1:,}"
    advice = "" if overview.dialable > overview.hostile else ": ask volunteers to open one"
    yield "Ports", f"{overview.dialable:,} of the voters can be reached at an open port; {needed}{advice}"


def _amendments(overview: Overview) -> Iterator[str]:
    for notice in overview.amendments[-LISTED_AMENDMENTS:]:
        yield f"{notice.heading}:"
        yield from (f"  {change}" for change in notice.changes)
    if overview.objection:
        yield f"This peer does not consent, since {overview.objection}: `swarmgrad amend --accept` does."
    if overview.upgrade:
        yield f"Upgrade: {overview.upgrade}."


def _peer_table(overview: Overview) -> Iterator[str]:
    def rank(row: PeerRow) -> tuple[bool, bool]:
        is_well = row.standing == "voting" and not row.suspended and row.peer not in overview.missing
        return row.peer != overview.me, is_well

    yield "Peer   Standing    Crew   Used  Per batch  Address"
    for row in sorted(sorted(overview.peers, key=rank)[:LISTED_PEERS], key=lambda row: row.peer):
        standing = (
            "missing" if row.peer in overview.missing else "suspended" if row.suspended else row.standing
        )
        used = "-" if row.used is None else f"{row.used:.0%}"
        pace = duration(row.batch_seconds) if row.batch_seconds else "-"
        place = f"{_number(row, overview):<7}{standing:<11}{row.crew or '-':>5}"
        yield f"{place}{used:>7}{pace:>11}  {row.address or '(no open port)'}"
    if len(overview.peers) > LISTED_PEERS:
        yield f"and {len(overview.peers) - LISTED_PEERS:,} more, which --json lists"


def _credit_titles(overview: Overview) -> str:
    unit = "Tokens" if overview.batch_tokens else "Batches"
    return f"{unit + ' trained':>19}"


def _credit(row: PeerRow | Team, overview: Overview) -> str:
    return f"{row.batches * (overview.batch_tokens or 1):>19,}"


def _leaderboard(overview: Overview) -> Iterator[str]:
    givers = (row for row in overview.peers if row.batches and row.standing != "banned")
    if ranked := sorted(givers, key=lambda row: -row.batches):
        yield f"Rank   Peer   {_credit_titles(overview)}"
    for rank, row in enumerate(ranked, 1):
        if rank <= LEADERS or row.peer == overview.me:
            name = f"{row.name} ({row.team})".strip() if row.team else row.name
            yield f"{rank:<7}{_number(row, overview):<7}{_credit(row, overview)}  {name}".rstrip()


def _teams(overview: Overview) -> Iterator[str]:
    mine = "" if overview.me is None else overview.peers[overview.me].team
    if overview.teams:
        yield f"Rank   Members{_credit_titles(overview)}  Team"
    for rank, team in enumerate(overview.teams, 1):
        if rank <= LEADERS or team.name == mine:
            yield f"{rank:<7}{team.members:<7}{_credit(team, overview)}  {team.name}"


def _number(row: PeerRow, overview: Overview) -> str:
    return f"{row.peer}{'*' * (row.peer == overview.me)}"


def _ban(ban: Ban, home: Path) -> Iterator[str]:
    yield f"Peer {ban.peer} was banned at step {ban.step:,}, block {ban.height:,}: {ban.reason}"
    yield f"  job        {ban.job}"
    yield f"  it signed  {ban.wrong_result}"
    if ban.right_result:
        yield f"  right is   {ban.right_result}"
    yield f"  check it   swarmgrad verify {shlex.quote(str(home))}"
