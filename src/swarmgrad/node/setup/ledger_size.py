"""How large a run's blocks and states get, and so an ordinary peer's ledger, however old the run is.

The constants are rounded up from simulated runs. journal/step-size.md has the figures.
"""

from math import ceil

from swarmgrad.node.compute.horizon import MOST_HOPS, RECENT_BYTES
from swarmgrad.node.events import SUMMARY_BYTES, VOLUNTEERS_BYTES
from swarmgrad.node.setup import workload
from swarmgrad.protocol.rules.clock import MIN_TICK_SECONDS
from swarmgrad.protocol.types.run import Run

FIXED_BYTES = 2 * VOLUNTEERS_BYTES + SUMMARY_BYTES + (2 << 20)
"""The event log, and the database's own log."""
SYNCED_BYTES = 64 << 10
"""The whole pages that a block and its votes dirty, however small they are."""
PAGES_FILLED = 0.75


def state_bytes(run: Run, peers: int) -> int:
    return 2000 + 450 * peers + 15 * run.rules.workload.step_batches


def _blocks_per_step(run: Run) -> int:
    return 2 + int(run.step_seconds // MIN_TICK_SECONDS)


def step_bytes(run: Run, peers: int) -> int:
    """A step's blocks, with each crew's certificates for its job and its slice."""
    certificates = 250 * workload.crews(run.rules, peers, peers) + 6 * peers
    return certificates + _blocks_per_step(run) * (500 + 5 * peers // 8)


def kept_bytes(run: Run, peers: int) -> int:
    """What a step adds until it is pruned."""
    return ceil(step_bytes(run, peers) / PAGES_FILLED + state_bytes(run, peers) / run.rules.checkpoint_steps)


def most_bytes(run: Run, peers: int) -> int:
    """Without the evidence of bans."""
    interval = run.rules.checkpoint_steps
    # Two intervals stay, the lowest loss keeps a third, and two checkpoints' stripes a quarter each.
    steps = min(run.steps - run.start, 3.5 * interval)
    blocks = max(2 * RECENT_BYTES, ceil(steps * step_bytes(run, peers) / PAGES_FILLED))
    # The cached state is in the database twice as it is replaced, and in its log.
    return FIXED_BYTES + blocks + (MOST_HOPS + 5) * state_bytes(run, peers)


def written_bytes(run: Run, peers: int) -> int:
    """In a step. The database writes everything twice, and caches the state about once a checkpoint."""
    states = (1 + 2 * _blocks_per_step(run)) * state_bytes(run, peers) // run.rules.checkpoint_steps
    return 2 * step_bytes(run, peers) + _blocks_per_step(run) * SYNCED_BYTES + states
