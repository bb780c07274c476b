"""The modules that a task imports from beside itself are hashed and watched like its own."""

import pytest

from swarmgrad.errors import UserError
from swarmgrad.tasks.base import HiddenState
from swarmgrad.tasks.custom import check_code, code_digest

TASK = """
import numpy as np
from swarmgrad.tasks import Task, task_factory
IMPORT

class Bowl(Task):
    def initial(self):
        return np.ones(5, np.float32)
    def gradient(self, parameters, seed, share):
        return parameters * np.float32(scale())
    def loss(self, parameters):
        return 1.0

@task_factory
def make(setup):
    return Bowl()
"""


@pytest.mark.parametrize(
    ("line", "helper"),
    [
        ("from src.losses import scale", "src/losses.py"),
        ("from .losses import scale", "src/losses.py"),
        ("from losses import scale", "losses.py"),
        ("import sys; sys.path.append(__file__[:-9]); from losses import scale", "src/losses.py"),
    ],
)
def test_helpers_count_in_a_folder_that_is_no_package(install, line, helper):
    install("src/train.py", TASK.replace("IMPORT", line))
    install(helper, "scale = int")
    check_code("src.train:make", digest := code_digest("src.train:make"))
    install(helper, "scale = float")
    with pytest.raises(UserError, match="differs from the run's"):
        check_code("src.train:make", digest)


def test_a_linked_subpackage_counts_and_a_circle_of_links_ends(install, tmp_path):
    install("pack/__init__.py", "")
    install("pack/train.py", TASK.replace("IMPORT", ""))
    (shared := tmp_path / "shared").mkdir()
    (shared / "losses.py").write_text("scale = int")
    (tmp_path / "site/pack/common").symlink_to(shared)
    (shared / "back").symlink_to(tmp_path / "site/pack")
    check_code("pack.train:make", digest := code_digest("pack.train:make"))
    (shared / "losses.py").write_text("scale = float")
    with pytest.raises(UserError, match="differs from the run's"):
        check_code("pack.train:make", digest)


@pytest.mark.parametrize(
    ("helper", "name"),
    [
        ("calls = 0\ndef scale():\n    global calls\n    calls += 1\n    return 1", "losses.calls"),
        ("import time\nscale = lambda: time.time() / 1e9", "`time`"),
    ],
)
def test_a_helpers_counter_or_clock_is_named(founder, install, helper, name):
    install("losses.py", helper)
    install("bowl.py", TASK.replace("IMPORT", "from losses import scale"))
    task = founder.task("bowl:make")
    with pytest.raises(HiddenState, match=name):
        task.gradient(task.initial(), bytes(32), 1)


@pytest.mark.parametrize(
    "tensor", ["empty(3, device='meta')", "inference_mode()(lambda: torch.ones(2, 3).T)()"]
)
def test_a_helper_may_hold_a_tensor_without_values_or_a_version(founder, install, tensor):
    pytest.importorskip("torch")
    install("losses.py", f"import torch\nKEPT = torch.{tensor}\nscale = lambda: 2")
    install("bowl.py", TASK.replace("IMPORT", "from losses import scale"))
    task = founder.task("bowl:make")
    assert task.gradient(task.initial(), bytes(32), 1).tolist() == [2] * 5
