"""How large a run's blocks and states get, and so an ordinary peer's ledger, however old the run is.

The constants are rounded up from `benchmarks/signed_state.py`.
"""

from math import ceil

from swarmgrad.node.compute.horizon import MOST_HOPS, RECENT_BYTES
from swarmgrad.node.events import SUMMARY_BYTES, VOLUNTEERS_BYTES
from swarmgrad.protocol.rules.state.clock import MIN_TICK_SECONDS
from swarmgrad.protocol.rules.trials.cases import LIMITATION_BLOCKS
from swarmgrad.protocol.types.run import Run

FIXED_BYTES = 2 * VOLUNTEERS_BYTES + SUMMARY_BYTES + (2 << 20)
"""The event log, and the database's own log."""
SYNCED_BYTES = 64 << 10
"""The whole pages that a block and its votes dirty, however small they are."""
PLEDGE_BYTES = 120
PAGES_FILLED = 0.75


def state_bytes(run: Run, peers: int) -> int:
    return peers * (5100 if run.task.dataset else 900)


def _blocks_per_step(run: Run) -> int:
    return 1 + int(run.step_seconds // MIN_TICK_SECONDS)


def step_bytes(run: Run, peers: int) -> int:
    """A step's own block, its pledges, and the blocks that keep the clock while it lasts."""
    own = 600 + 80 * min(peers, 100) + 38 * peers
    pledges = 0 if run.task.has_rounds else PLEDGE_BYTES * peers
    return own + pledges + _blocks_per_step(run) * (400 + 5 * peers // 8)


def kept_bytes(run: Run, peers: int) -> int:
    """What a step adds until it is pruned."""
    return ceil(step_bytes(run, peers) / PAGES_FILLED + state_bytes(run, peers) / run.rules.checkpoint_steps)


def most_bytes(run: Run, peers: int) -> int:
    """Without the evidence of bans."""
    interval = run.rules.checkpoint_steps
    spans = ceil(LIMITATION_BLOCKS / interval) + 2
    # The lowest loss keeps another span, and the first stripes of two checkpoints a quarter each.
    steps = min(run.steps - run.start, LIMITATION_BLOCKS + 3.5 * interval)
    blocks = max(2 * RECENT_BYTES, ceil(steps * step_bytes(run, peers) / PAGES_FILLED))
    # The cached state is in the database twice as it is replaced, and in its log.
    return FIXED_BYTES + blocks + (spans + MOST_HOPS + 3) * state_bytes(run, peers)


def written_bytes(run: Run, peers: int) -> int:
    """In a step. The database writes everything twice, and caches the state about once a checkpoint."""
    states = (1 + 2 * _blocks_per_step(run)) * state_bytes(run, peers) // run.rules.checkpoint_steps
    return 2 * step_bytes(run, peers) + _blocks_per_step(run) * SYNCED_BYTES + states
