"""The memory that a task takes by itself, estimated from the run file. journal/memory.md has the checks."""

from swarmgrad.protocol.types.run import Run, TaskSpec

OWN_BYTES = 90_000_000
"""Python, swarmgrad and what it always imports."""
LIBRARY_BYTES = {"torch": 210_000_000, "transformers": 150_000_000}
SCORE_COPIES = 2
"""The loss keeps so many more arrays of a score for each token of the vocabulary."""


def library_bytes(run: Run) -> int:
    used = {"text": ["torch"], "hf": ["torch", "transformers"]}.get(run.task.name, run.libraries)
    return OWN_BYTES + sum(LIBRARY_BYTES.get(name, 0) for name in used)


def frozen_bytes(task: TaskSpec) -> int:
    """The weights that are not trained, such as the base of an adapter."""
    fixed = (tensor for tensor in task.tensors if tensor.role == "fixed")
    return sum(4 * tensor.size if tensor.dtype == "float32" else tensor.shipped for tensor in fixed)


def activation_bytes(task: TaskSpec) -> int | None:
    """A pass keeps what enters and leaves each matrix. None for a custom task, whose batches are unknown."""
    if task.name not in ("text", "hf"):
        return 0 if task.name == "synthetic" else None
    rows = task.options.get("micro_batch")
    tokens = task.batch_tokens or 0
    if tokens and isinstance(rows, int):
        tokens = min(tokens, rows * task.options["context"])
    shapes = [tensor.shape for tensor in task.tensors if tensor.saved and len(tensor.shape) > 1]
    vocabulary = max(map(max, shapes), default=0)
    width = 8 if task.arithmetic == "float64" else 4
    return width * tokens * (sum(map(sum, shapes)) + SCORE_COPIES * vocabulary)
