"""What the lines of checkers and attesters come to in a calm swarm."""

from swarmgrad.numeric.codec import Codec
from swarmgrad.numeric.specs import Precision
from swarmgrad.protocol.quorums import most_hostile
from swarmgrad.protocol.rules.parts import carries
from swarmgrad.protocol.rules.parts.grid import column_count, committee_count
from swarmgrad.protocol.rules.parts.lines import standards, step_odds
from swarmgrad.protocol.rules.parts.ways import Crews, Way
from swarmgrad.protocol.types.run import Rules, Run

LARGE_SWARM = 1000
"""Beyond this size, a carry is a negligible part of a bundle."""
LARGE_MODEL = 10**9
"""Larger ones go by proportion, since a run file may name more floats than a codec takes."""


def expected_peers(run: Run) -> int:
    return max(run.expected_peers, run.rules.min_peers, run.rules.planned_peers, len(run.founders), 2)


def most_peers(run: Run) -> int:
    """An open run has no limit, but its lines hardly grow once it is large."""
    allowed = LARGE_SWARM if run.rules.admission == "open" else len(run.founders) + run.invitations
    return max(allowed, expected_peers(run))


def length(rules: Rules, peers: int, steps: int) -> int:
    """So many members get each tile's bundle, and so a member attests as many on average."""
    hostile = most_hostile(peers, rules.hostile_percent)
    return max(1, standards(peers, hostile, peers, step_odds(steps))[0].lead)


def crews(way: Way, rules: Rules, peers: int, steps: int) -> Crews:
    return way.crews(peers, most_hostile(peers, rules.hostile_percent), step_odds(steps))


def trainers(rules: Rules, peers: int, steps: int) -> int:
    """In a step of rounds."""
    return crews(Way(False, rules.trainers), rules, peers, steps).trainers


def bundle_bytes(floats: int, precision: Precision, peers: int, owners: int = LARGE_SWARM) -> int:
    """A row's inputs to one column add up to about one gradient."""
    seats, sample = min(peers, LARGE_SWARM), min(floats, LARGE_MODEL)
    columns = column_count(seats, committee_count(seats, min(seats, owners)))
    carry = Codec(sample, columns, precision).size("carry") if carries.are_kept(columns) else 0
    return (Codec(sample, 1, precision).size("input") + carry) * floats // sample
