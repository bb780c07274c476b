"""What the model behind `init`'s forecast expects for 1.3B parameters. Nothing here is measured."""

from bisect import bisect_left
from dataclasses import replace

from swarmgrad.node.setup.choice import best_rounds
from swarmgrad.node.setup.forecast import PLAIN_SHARES, Expectation, Forecast
from swarmgrad.node.setup.learning import ADAMW_EXCESS, TUNED_KNEE, excess_of_rounds, taught
from swarmgrad.numeric.specs import Precision, TensorSpec
from swarmgrad.protocol.types.run import Rules, TaskSpec

GOAL, TOKENS, DAY, PUBLISHED_KNEE = 26e9, 32_768, 86_400, 35
TASK = TaskSpec("hf", {"batch": 16, "context": TOKENS // 16, "config": {"hidden_size": 2048}})
TENSORS = [TensorSpec(f"w{i}", (2048, 6600), "trained", hidden=True) for i in range(96)]


def steps_to_goal(batches, length, knee=None):
    def tokens(steps):
        excess = excess_of_rounds(batches, steps, knee) if knee else ADAMW_EXCESS
        return taught(steps * length, batches, TOKENS, excess) * TOKENS

    return bisect_left(range(10**7), GOAL, lo=20, key=tokens)


def single_steps(swarm, batches):
    return steps_to_goal(batches, 1) * replace(swarm, step_batches=batches).step_seconds(1, Precision())


for peers, mbit in (7, 20), (16, 20), (40, 20), (100, 20), (1800, 20), (1800, 100), (1800, 1000):
    swarm = Forecast(Expectation(peers, mbit, device="gpu"), "internet", Rules(), TASK, TENSORS)
    alone = GOAL / TOKENS * swarm.gradient_seconds * PLAIN_SHARES["exact"]
    gradients = 128 * steps_to_goal(swarm.counted_batches(128), 128, TUNED_KNEE)
    chosen = best_rounds(swarm, gradients)
    length, trainers = chosen[1:] if chosen else (128, swarm.counted_batches(128))
    step = replace(swarm, step_batches=trainers).step_seconds(length, Precision())
    late, early = (steps_to_goal(trainers, length, knee) * step for knee in (TUNED_KNEE, PUBLISHED_KNEE))
    single = min(single_steps(swarm, swarm.crews << doublings) for doublings in range(9))
    print(
        f"| {peers:,} members on {mbit:,} Mbit/s | {trainers} "
        f"| {round(trainers * length * TOKENS / step, -2):,.0f} | {early / DAY:.0f} to {late / DAY:.0f} "
        f"| {alone / late:.1f} to {alone / early:.1f} | {alone / single:.1f} |"
    )
print(f"| One GPU, in plain PyTorch | | {round(GOAL / alone, -2):,.0f} | {alone / DAY:.0f} | 1 | 1 |")
