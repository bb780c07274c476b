"""How much a run teaches, in the tokens that one machine would need for it. journal/worth.md has the fits."""

CRITICAL_SCALE, CRITICAL_POWER = 96, 0.462
"""Published for large models: the batch that doubles the tokens needed grows with that need."""
FEWEST_STEPS = 100
"""Even the smallest lesson takes so many, however large their batches."""
ADAMW_EXCESS = 1.5
"""From scratch, AdamW needs so many times Muon's tokens."""
ROUND_KNEE, LOST_ROUNDS = 8, 7
"""R rounds in a step need 1 + R / ROUND_KNEE times the tokens, and about LOST_ROUNDS more steps."""


def excess_of_rounds(rounds: int, steps: int) -> float:
    return (1 + rounds / ROUND_KNEE) * (1 + LOST_ROUNDS / steps)


def taught(steps: int, batch: float, excess: float = 1) -> float:
    """By so many optimizer steps on `batch` tokens each, if the method needs `excess` times as many."""
    low, high = 0.0, steps * batch
    for _ in range(40):
        lesson = (low + high) / 2
        fewest = min(FEWEST_STEPS, steps / 2) + lesson ** (1 - CRITICAL_POWER) / CRITICAL_SCALE
        low, high = (lesson, high) if excess * lesson + fewest * batch < steps * batch else (low, lesson)
    return low
