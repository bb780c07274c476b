"""The modules that a task imports from beside itself are hashed and watched like its own."""

import importlib
import os
import sys
from collections import defaultdict

import pytest
from msgspec.structs import replace

from swarmgrad.crypto.keys import Identity
from swarmgrad.errors import UserError
from swarmgrad.node.setup.founding import Charter, found
from swarmgrad.numeric.specs import OptimizerSpec
from swarmgrad.protocol.types.signing import member_of
from swarmgrad.tasks.base import HiddenState
from swarmgrad.tasks.custom import configuration
from swarmgrad.tasks.custom.custom import check_code, code_digest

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


@pytest.fixture
def found_with(founder, install, tmp_path, monkeypatch):
    """The folder `other` is a second entry of Python's path."""
    monkeypatch.setattr(configuration, "_READ", defaultdict(dict))

    def run(line):
        monkeypatch.syspath_prepend(tmp_path / "site/other")
        install(
            "loading.py", TASK.replace("IMPORT", f"import importlib, runpy\nHERE = __file__[:-10]\n{line}")
        )
        charter = Charter("test", 1, 10, founder.prepare("loading:make", arithmetic="plain"), OptimizerSpec())
        return found(charter, founder.folder, [member_of(Identity(bytes(32)), "127.0.0.1:1")])[0].task

    yield run
    as_in_a_new_process()


def as_in_a_new_process():
    configuration._READ.clear()
    for module in "loading", "losses":
        sys.modules.pop(module, None)


@pytest.mark.parametrize(
    ("line", "file"),
    [
        ("scale = importlib.import_module('losses').scale", "losses.py"),
        ("scale = runpy.run_path(HERE + 'recipes/a.py')['scale']", "recipes/a.py"),
        ("from losses import scale", "other/losses.py"),
        ("from losses import scale", "other/losses/__init__.py"),
        ("scale = lambda: __import__('losses').scale()", "losses.py"),
        ("scale = np.loadtxt(HERE + 'a.txt', str).tolist()[-1].__len__", "a.txt"),
    ],
)
def test_another_version_of_a_file_that_the_digest_lacks_is_refused(founder, install, found_with, line, file):
    install(file, "scale = lambda: 2\n")
    spec = found_with(line)
    as_in_a_new_process()
    install(file, "scale = lambda: 2\r\n")
    founder.load(spec)
    as_in_a_new_process()
    install(file, "scale = lambda: 300\n")
    with pytest.raises(UserError, match=f"{file}, which differs from the founder's"):
        founder.load(spec)


def test_a_file_from_anywhere_counts_unless_it_is_hidden_or_written(founder, found_with, tmp_path):
    for name in "gain", ".token", "log.txt":
        (tmp_path / name).write_text("2")
    reads = "[open(HERE + '../' + name).read() for name in ('gain', '.token', 'log.txt')]"
    spec = found_with(
        f"scale = {reads}.__len__; open(HERE + '../log.txt', 'a'); __import__('inspect').stack()"
    )
    assert list(dict(spec.configuration)) == ["gain"]
    as_in_a_new_process()
    (tmp_path / "gain").write_text("3")
    with pytest.raises(UserError, match="gain, which differs"):
        founder.load(spec)


def test_a_checkpoint_that_native_code_rewrites_locks_nobody_out(founder, install, found_with, tmp_path):
    install("best.pt", "")
    pytest.importorskip("torch").save(1, tmp_path / "site/best.pt")
    os.utime(tmp_path / "site/best.pt", (0, 0))
    spec = found_with(
        "import torch; torch.save(torch.load(HERE + 'best.pt') + 1, HERE + 'best.pt'); scale = 'ab'.__len__"
    )
    as_in_a_new_process()
    assert founder.load(spec).initial().all()


def test_a_cache_that_native_code_wrote_at_founding_turns_away_no_peer_in_that_folder(founder, found_with):
    caching = "open(HERE + 'x').read() if os.path.exists(HERE + 'x') else os.system(f'echo > {HERE}x')"
    spec = found_with(f"import os; scale = lambda: 1; {caching}")
    as_in_a_new_process()
    configuration._BUILDS.clear()
    assert founder.load(spec).initial().all()


def test_a_settings_file_that_only_a_volunteer_has_is_refused(founder, install, found_with):
    spec = found_with(
        "import glob; scale = [0, *(open(x).read() for x in glob.glob(HERE + '*.txt'))].__len__"
    )
    as_in_a_new_process()
    install("overrides.txt", "3")
    with pytest.raises(UserError, match="overrides"):
        founder.load(spec)


def test_so_is_a_volunteer_that_lacks_a_settings_file(founder, install, found_with, tmp_path):
    install("overrides.txt", "3")
    spec = found_with(
        "import glob; scale = [0, *(open(x).read() for x in glob.glob(HERE + '*.txt'))].__len__"
    )
    as_in_a_new_process()
    (tmp_path / "site/overrides.txt").unlink()
    with pytest.raises(UserError, match="overrides"):
        founder.load(spec, files=tmp_path / "a peer's")
    assert founder.load(spec).initial().all(), "an export signs nothing"


def test_a_module_that_founding_never_saw_reaches_no_gradient(founder, install, found_with):
    install("losses.py", "scale = lambda: 300")
    spec = found_with("RARE = []; scale = lambda: __import__('losses').scale() if RARE else 2")
    task, migrated = founder.load(spec), founder.load(replace(spec, variables=None))
    type(task).gradient.__globals__["RARE"].append(True)
    for _ in range(2):
        with pytest.raises(HiddenState, match=r"losses\.py', which founding never saw"):
            task.gradient(task.initial(), bytes(32), 1)
    assert migrated.gradient(task.initial(), bytes(32), 1)[0] == 300


def test_a_peer_that_lacks_a_module_stops_instead_of_blaming_the_batch(
    founder, install, found_with, tmp_path
):
    install("losses.py", "scale = lambda: 2")
    spec = found_with("scale = lambda: __import__('losses').scale()")
    as_in_a_new_process()
    task = founder.load(spec)
    assert task.gradient(task.initial(), bytes(32), 1)[0] == 2
    del sys.modules["losses"]
    (tmp_path / "site/losses.py").unlink()
    importlib.invalidate_caches()
    with pytest.raises(UserError, match="imports losses"):
        task.gradient(task.initial(), bytes(32), 1)


def test_a_module_that_nothing_imports_is_not_taken_for_its_namesake(founder, install, found_with):
    install("losses.py", "scale = None")
    install("tools/losses.py", "scale = lambda: 2")
    spec = found_with("scale = lambda: importlib.import_module('tools.losses').scale()")
    as_in_a_new_process()
    del sys.modules["tools.losses"]
    task = founder.load(spec)
    assert task.gradient(task.initial(), bytes(32), 1)[0] == 2


@pytest.mark.parametrize("extra", ["__init__.py", "six-1.0.dist-info/METADATA"])
def test_the_tasks_own_folder_is_neither_a_package_nor_a_library(founder, install, found_with, extra):
    install(extra, "")
    install("losses.py", "scale = lambda: 2")
    spec = found_with("scale = importlib.import_module('losses').scale")
    assert list(dict(spec.configuration)) == ["losses.py"]
    as_in_a_new_process()
    install("losses.py", "scale = lambda: 300")
    with pytest.raises(UserError, match="differs from the founder's"):
        founder.load(spec)


def test_a_library_that_is_installed_on_pythons_path_may_differ(install, found_with):
    install("other/losses.py", "scale = lambda: 2")
    install("other/losses-1.0.dist-info/METADATA", "Name: losses\nVersion: 1.0")
    assert found_with("from losses import scale").configuration == ()


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="installed libraries are not followed")
def test_a_volunteer_whose_library_differs_in_a_rare_branch_is_refused(founder, install, found_with):
    install("other/losses.py", "scale = lambda rare=False: 3 if rare else 2")
    install("other/losses-1.0.dist-info/METADATA", "Name: losses\nVersion: 1.0")
    spec = found_with("from losses import scale")
    as_in_a_new_process()
    install("other/losses.py", "scale = lambda rare=False: 300 if rare else 2")
    with pytest.raises(UserError, match="losses"):
        founder.load(spec, files=founder.folder / "a peer's")


def test_a_package_among_a_volunteers_libraries_is_not_taken_for_another(
    founder, install, found_with, tmp_path, monkeypatch
):
    install("other/losses/__init__.py", "scale = lambda: 2")
    install("beside/__init__.py", "")
    spec = found_with("from losses import scale; runpy.run_path(HERE + 'beside/__init__.py')")
    assert list(dict(spec.configuration)) == ["beside/__init__.py", "losses/__init__.py"]
    as_in_a_new_process()
    monkeypatch.setattr(configuration, "LIBRARIES", [*configuration.LIBRARIES, tmp_path / "site/other"])
    assert founder.load(spec).initial().all()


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


READS_ITS_DATA = """
import torch
from swarmgrad.tasks import script_setup
target = float(next(script_setup().folder.iterdir()).read_text())
"""
USES_THE_HELPER = """
import torch
from rows import target
from torch.utils.data import DataLoader
from swarmgrad.tasks import training_script
from swarmgrad.tasks.script import ScriptTask

@training_script
def main(setup):
    model, rows = torch.nn.Linear(1, 1), DataLoader(torch.zeros(8, 1), 4)
    loss = lambda batch: (model(batch) - target).square().mean()
    return ScriptTask(setup, model, loss, rows, rows, torch.optim.AdamW(model.parameters()), epochs=1)
"""


def test_two_scripts_that_share_a_helper_each_get_their_own_data(founder, install, tmp_path):
    pytest.importorskip("torch")
    install("rows.py", READS_ITS_DATA)
    specs = {}
    for target in 2, 30:
        install(f"copy{target}.py", USES_THE_HELPER)
        (data := tmp_path / "target.txt").write_text(str(target))
        specs[target] = founder.prepare(f"copy{target}:main", data)
    for target, spec in [*specs.items()] * 2:
        task = founder.load(spec)
        assert task.loss(task.initial() * 0) == pytest.approx(target**2)


def test_a_python_file_that_is_only_copied_may_differ(install, found_with):
    install("plot.py", "print(1)")
    line = "import shutil; shutil.copy(HERE + 'plot.py', HERE + 'plot.bak'); scale = lambda: 2"
    assert found_with(line).configuration == ()


def test_a_helper_is_not_taken_for_a_file_of_its_name_that_ran_only_at_founding(
    founder, install, found_with, tmp_path
):
    install("losses.py", "scale = lambda: 2")
    install("tools/losses.py", "pass")
    install("first", "")
    once = "__import__('os').path.exists(HERE + 'first') and runpy.run_path(HERE + 'tools/losses.py')"
    spec = found_with(f"from losses import scale; {once}")
    as_in_a_new_process()
    (tmp_path / "site/first").unlink()
    assert founder.load(spec).initial().all()


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="Python does not see that read")
def test_a_volunteer_with_other_settings_that_native_code_reads_is_refused(founder, install, found_with):
    install("limit.txt", "3")
    spec = found_with(
        "import ctypes; libc, limit = ctypes.CDLL(None), ctypes.c_char(); scale = lambda: 1\n"
        "libc.read(file := libc.open((HERE + 'limit.txt').encode(), 0), ctypes.byref(limit), 1)\n"
        "libc.close(file); assert limit.value.isdigit()"
    )
    as_in_a_new_process()
    install("limit.txt", "5")
    with pytest.raises(UserError, match=r"limit\.txt"):
        founder.load(spec, files=founder.folder / "a peer's")
