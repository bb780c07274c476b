import ast
import random
from pathlib import Path

import numpy as np
import pytest

import swarmgrad
from swarmgrad.tasks.generators import seeded_generators


def torch_draw():
    return float(pytest.importorskip("torch").rand(()))


@pytest.mark.parametrize("draw", [random.random, np.random.rand, torch_draw])
def test_a_usual_generator_follows_the_seed_inside_the_block_only(draw):
    draw()
    inside, after = [], []
    for seed in b"a", b"a", b"b":
        with seeded_generators(seed):
            inside.append((draw(), draw()))
        after.append(draw())
    assert inside[0] == inside[1] != inside[2] and inside[0][0] != inside[0][1]
    assert len(set(after)) == 3


def test_swarmgrad_never_draws_from_the_generator_that_tasks_use():
    """A draw on another thread in the middle of a gradient would change it, and get its peer banned."""
    shared = {name for name in random.__all__ if name.islower()}
    for path in Path(swarmgrad.__file__).parent.rglob("*.py"):
        for node in ast.walk(ast.parse(path.read_bytes())):
            if isinstance(node, ast.ImportFrom) and node.module == "random":
                assert not shared & {alias.name for alias in node.names}, path
            elif isinstance(node, ast.Attribute) and ast.unparse(node.value) == "random":
                assert node.attr not in shared or path.name == "generators.py", f"{path}:{node.lineno}"
