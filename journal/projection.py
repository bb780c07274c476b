"""What the model behind `init`'s forecast expects for 1.3B parameters. Nothing here is measured."""

from itertools import count

from swarmgrad.node.setup.forecast import PLAIN_SHARES, Expectation, Forecast
from swarmgrad.node.setup.learning import excess_of_rounds, taught
from swarmgrad.numeric.specs import FITTED_BITS, Precision, TensorSpec
from swarmgrad.protocol.types.run import Rules, TaskSpec

GOAL, TOKENS, LENGTH, DAY = 26e9, 32_768, 128, 86_400
TASK = TaskSpec("hf", {"batch": 16, "context": TOKENS // 16})
TENSORS = [TensorSpec(f"w{i}", (2048, 6600), "trained", hidden=True) for i in range(96)]

for peers, mbit in (7, 20), (16, 20), (40, 20), (100, 20), (1800, 20), (1800, 100):
    swarm = Forecast(Expectation(peers, mbit, device="gpu"), "internet", Rules(), TASK, TENSORS)
    for rounds in count(20):
        trainers = swarm.counted_batches(LENGTH)
        if taught(rounds * LENGTH, trainers * TOKENS, excess_of_rounds(trainers, rounds)) >= GOAL:
            break
    seconds = swarm.step_seconds(LENGTH, Precision(input_bits=FITTED_BITS, slice_bits=FITTED_BITS))
    rate, alone = (
        trainers * LENGTH * TOKENS / seconds,
        TOKENS / swarm.gradient_seconds / PLAIN_SHARES["exact"],
    )
    print(
        f"| {peers:,} members on {mbit} Mbit/s | {trainers} | {round(rate, -2):,.0f} "
        f"| {GOAL / rate / DAY:.0f} | {rounds * seconds / DAY:.0f} | {GOAL / alone / rounds / seconds:.1f} |"
    )
days = GOAL / alone / DAY
print(f"| One GPU, in plain PyTorch | 1 | {round(alone, -2):,.0f} | {days:.0f} | {days:.0f} | 1 |")
