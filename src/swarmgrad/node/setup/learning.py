"""How much a run teaches, in the batches that one machine would need. journal/worth.md has the fits."""

CRITICAL_SCALE, CRITICAL_POWER = 96, 0.462
"""Published for large models: the batch that doubles the tokens needed grows with that need."""
FEWEST_STEPS = 100
"""Even the smallest lesson takes so many, however large their batches."""
ADAMW_EXCESS = 1.5
"""From scratch, AdamW needs so many times Muon's tokens."""
TUNED_KNEE, PLAIN_KNEE = 14, 5
"""Each further round in a step adds one part in so many to the tokens needed, if tuned and if not."""
LOST_ROUNDS = 7
"""Rounds also need about so many more steps."""


def excess_of_rounds(rounds: int, steps: int, knee: float) -> float:
    return (1 + (rounds - 1) / knee) * (1 + LOST_ROUNDS / steps)


def taught(steps: int, batches: int, tokens: int, excess: float = 1) -> float:
    """By so many optimizer steps on `batches` of `tokens` each, if it needs `excess` times the tokens.

    Any run needs a lesson's tokens, and its own batch for each of the fewest steps. So does the one machine.
    """
    batch = batches * tokens
    low, high, fewest = 0.0, float(steps * batch), 0.0
    for _ in range(40):
        lesson = (low + high) / 2
        fewest = min(FEWEST_STEPS, steps / 2) + lesson ** (1 - CRITICAL_POWER) / CRITICAL_SCALE
        low, high = (lesson, high) if excess * lesson + fewest * batch < steps * batch else (low, lesson)
    return low / tokens + fewest
