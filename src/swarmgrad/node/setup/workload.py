"""How many batches a step and a job get, so that the members who are awake can fill each step.

journal/step-size.md has the reasons.
"""

from swarmgrad.protocol.quorums import most_hostile
from swarmgrad.protocol.rules import calls, odds
from swarmgrad.protocol.types.run import MAX_JOB_BATCHES, MAX_STEP_BATCHES, Rules, Run, TaskSpec, Workload

EARLIER_CALLS = 9
"""Crews are planned at the size that they have on a run's tenth ring. Later rings have slightly larger."""
MOST_ROUNDS = 128
"""Nobody has measured more in one step."""
FEWEST_STEPS = 100
"""The default step of a run by epochs leaves it so many. Fewer learn far less (journal/step-size.md)."""


def expected_peers(run: Run) -> int:
    return max(run.expected_peers, run.rules.min_peers, run.rules.planned_peers, len(run.founders), 2)


def honest(rules: Rules, peers: int) -> int:
    return peers - most_hostile(peers, rules.hostile_percent)


def crew_size(rules: Rules, peers: int, working: int) -> int:
    """How many members compute each job, when `working` of the run's `peers` are ready to train."""
    hostile = most_hostile(peers, rules.hostile_percent)
    if working <= hostile:
        return working
    allowance = odds.allowance(odds.RUN_ODDS, EARLIER_CALLS)
    price = calls.usual_price(working, hostile, allowance, rules.slack)
    need = odds.need_of(working, hostile, allowance, price)(rules.slack)
    return min(working, max(rules.least_signers, need) + rules.slack)


def crews(rules: Rules, peers: int, working: int) -> int:
    working = max(working, 1)
    return working // crew_size(rules, peers, working)


def of_single_steps(rules: Rules, peers: int, awake: int | None = None, step_batches: int = 0) -> Workload:
    """A step gets about one batch for each member that is `awake` at the worst hour, or else for each peer.

    A crew may take at least twice its planned share, and enough to fill the step when half the members sleep.
    """
    working = awake or peers
    planned = crews(rules, peers, working)
    step_batches = step_batches or min(working // planned * planned, MAX_STEP_BATCHES)
    at_night = crews(rules, peers, awake or -(-honest(rules, peers) // 2))
    job_batches = max(2 * -(-step_batches // planned), -(-step_batches // at_night))
    return Workload(step_batches, min(job_batches, step_batches, MAX_JOB_BATCHES))


def of_rounds(rules: Rules, peers: int, awake: int | None = None, step_batches: int = 0) -> Workload:
    """A job is one round, so a step gets a round for each crew of those who are `awake`, or else of all."""
    return Workload(step_batches or min(crews(rules, peers, awake or peers), MOST_ROUNDS), 1)


def for_swarm(rules: Rules, task: TaskSpec, peers: int) -> Workload:
    """For a swarm whose members all stay. In single steps it takes exactly one batch for each peer."""
    return of_rounds(rules, peers) if task.has_rounds else of_single_steps(rules, peers, step_batches=peers)


def steps_for(workload: Workload) -> int:
    """The full steps that its total makes. The run takes more if some of its steps are not full."""
    return -(-workload.total_batches // workload.step_batches)
