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
from swarmgrad.node.overview.report import Ban, Overview, PeerRow, Team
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
        [
            f"Open case {case.case[:16]}: {case.charge}, against peer {case.accused[0]}, "
            f"by peer {case.accuser} at block {case.opened}"
            for case in overview.cases
        ],
        *(list(_ban(ban, home)) for ban in overview.bans),
    ]
    return "\n\n".join("\n".join(map(inert, lines)) for lines in sections if lines)


def _summary(overview: Overview) -> Iterator[tuple[str, str]]:
    identity = "-".join(filter(None, [overview.run_id[:12], overview.ledger_id[:20]]))
    yield "Run", f"{overview.name} ({overview.task}, {overview.floats:,} floats, id {identity})"
    if mine := overview.contribution:
        pace = "" if mine.gradient_seconds is None else f", {duration(mine.gradient_seconds)} a gradient"
        yield "Your work", f"{mine.used:.0%} used in its last {mine.steps} steps{pace}"
        if mine.advice:
            yield "", f"That is low, because {mine.advice}."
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
    if overview.gradients is not None:
        yield "Gradients", f"{overview.gradients:.1f} used in the last step"
    if overview.shards:
        yield "Data", f"this peer holds {overview.shards_held:,} of {overview.shards:,} shards"
    for number, sentence in enumerate(overview.usage.sentences()):
        yield "" if number else "Batches", sentence
    radius, audits = overview.radius, overview.audits
    yield "Radius", f"{radius.now:.3g}, between {radius.floor:.3g} and {radius.cap:.3g}"
    yield (
        "Audits",
        f"{audits.passed:,} passed in the last {audits.steps} steps, checkers for each: {audits.checkers}",
    )
    standings = Counter(row.standing for row in overview.peers)
    counts = ", ".join(f"{count} {standing}" for standing, count in standings.most_common())
    yield "Peers", f"{counts}; a grid of {overview.rows} by {overview.columns}, quorum {overview.quorum}"
    safety = f"at least {overview.fewest_voters:,} seated, against {overview.hostile:,} hostile"
    room = f"the organizer can admit {overview.invitations_left:,} more"
    yield (
        "Roll",
        f"{overview.roll:,} members, {safety}; {room}",
    )
    needs = f"{overview.hostile + 1:,} needed against attackers, {overview.dialable_wanted:,} for speed"
    advice = "" if overview.dialable >= overview.dialable_wanted else ": ask volunteers to open a port"
    yield "Dialable", f"{overview.dialable:,} of the voters; {needs}{advice}"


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
        return row.peer != overview.me, row.standing == "voting" and not row.suspended

    yield "Peer   Standing   Seat    Used  Audits  Address"
    for row in sorted(sorted(overview.peers, key=rank)[:LISTED_PEERS], key=lambda row: row.peer):
        name = _number(row, overview)
        seat = "{},{}".format(*row.seat) if row.seat else "-"
        used = "-" if row.used is None else f"{row.used:.0%}"
        yield f"{name:<7}{row.standing:<11}{seat:<7}{used:>5}{row.audited:>8}  {row.address or '(dials out)'}"
        for role, until in row.suspended.items():
            yield f"       suspended as {role} until block {until:,}"
    if len(overview.peers) > LISTED_PEERS:
        yield f"and {len(overview.peers) - LISTED_PEERS:,} more, which --json lists"


def _credit_titles(overview: Overview) -> str:
    unit = "Tokens" if overview.batch_tokens else "Batches"
    return f"{unit + ' trained':>19}{'and checked':>19}"


def _credit(row: PeerRow | Team, overview: Overview) -> str:
    return "".join(f"{each * (overview.batch_tokens or 1):>19,.0f}" for each in (row.batches, row.checked))


def _leaderboard(overview: Overview) -> Iterator[str]:
    givers = (row for row in overview.peers if (row.batches or row.checked) and row.standing != "banned")
    if ranked := sorted(givers, key=lambda row: -row.batches - row.checked):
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
    if ban.case:
        yield f"  case       {ban.case}: {ban.charge}, by peer {ban.accuser} against peer {ban.accused}"
    for quote in ban.statements:
        place = f"{quote.kind} by peer {quote.signer} at block {quote.fields['height']:,}"
        yield f"  statement  {quote.digest}: {place}"
    for exhibit in ban.exhibits:
        yield f"  exhibit    {exhibit}"
    if ban.signers:
        size = f" of {ban.jury}" if ban.jury else ""
        needed = f", {ban.votes_needed} needed" if ban.votes_needed else ""
        yield f"  jury       {len(ban.signers)}{size} signed{needed}: {', '.join(map(str, ban.signers))}"
    yield f"  check it   swarmgrad verify {shlex.quote(str(home))}"
