"""A peer with another processor or another past gets a script's same bytes, or signs nothing."""

import sys

import numpy as np
import pytest

from swarmgrad.crypto.keys import Identity
from swarmgrad.errors import UserError
from swarmgrad.node.setup.founding import Charter, found
from swarmgrad.numeric.specs import OptimizerSpec
from swarmgrad.protocol.types.signing import member_of
from swarmgrad.tasks import survey
from swarmgrad.tasks.base import DamagedData
from swarmgrad.tasks.custom.custom import check_code
from swarmgrad.tasks.founding.calibrate import self_test

pytest.importorskip("torch")

SCRIPT = """
import os, random
import numpy as np, torch
from torch.utils.data import DataLoader
from swarmgrad.tasks import training_script
from swarmgrad.tasks.script import ScriptTask
from helper import rows

class Rows:
    def __len__(self):
        return len(rows)
    def __getitem__(self, at):
        rare = 0.5 < random.random() < 0.505 and (OTHER)
        return torch.tensor(rows[at] * np.float32(1 + 2**-23 * rare))

@training_script
def main(setup):
    model, loader = torch.nn.Linear(4, 1), DataLoader(Rows(), 4, shuffle=True)
    optimizer = torch.optim.SGD(model.parameters(), 0.1)
    return ScriptTask(setup, model, lambda x: model(x).square().mean(), loader, loader, optimizer)
"""
PLAIN_HELPER = "import numpy as np\nrows = np.arange(1, 33, dtype=np.float32).reshape(8, 4)"
MAPPING_HELPER = """
import numpy as np
from swarmgrad.tasks import script_setup
rows = np.load(script_setup().folder / "rows.npy", mmap_mode="r")
"""


@pytest.fixture
def found_run(founder, install, monkeypatch):
    """One example in 200 has other last bits wherever `other` holds."""
    monkeypatch.setattr(survey, "SECONDS", 600)

    def run(other):
        install("helper.py", PLAIN_HELPER)
        install("ported.py", SCRIPT.replace("OTHER", other))
        charter = Charter("test", 1, 10, founder.prepare("ported:main"), OptimizerSpec())
        return found(charter, founder.folder, [member_of(Identity(bytes(32)), "127.0.0.1:1")])[0]

    return run


def test_a_rare_transform_that_follows_numpys_vector_code_makes_the_run_plain(found_run):
    if not np.show_config("dicts")["SIMD Extensions"].get("found"):
        pytest.skip("NumPy has only its baseline code here")
    run = found_run('not np.show_config("dicts")["SIMD Extensions"].get("found")')
    assert run.task.arithmetic != "exact" and "another processor gets other bytes" in run.task.obstacle


@pytest.mark.parametrize(("is_read", "arithmetic"), [(True, "plain"), (False, "exact")])
def test_a_table_that_another_processor_rounds_otherwise_is_found_in_an_entry_that_no_batch_read(
    founder, install, is_read, arithmetic
):
    table = "table = torch.ones(500); table[-1] += 2**-20 * ('ONEDNN_MAX_CPU_ISA' in os.environ)\nclass Rows:"
    script = SCRIPT.replace("OTHER", "False").replace("class Rows:", table)
    install("helper.py", PLAIN_HELPER)
    install("tabled.py", script.replace("model(x)", "model(x * table[0])") if is_read else script)
    charter = Charter("test", 1, 10, founder.prepare("tabled:main"), OptimizerSpec())
    task = found(charter, founder.folder, [member_of(Identity(bytes(32)), "127.0.0.1:1")])[0].task
    assert task.arithmetic == arithmetic and ("other bytes in `table`" in task.obstacle) == is_read


def test_a_newcomer_whose_table_differs_in_an_entry_that_no_test_reads_is_turned_away(
    founder, install, monkeypatch
):
    table = "table = torch.ones(500); table[-1] += 2**-20 * WIDER\nclass Rows:"
    script = SCRIPT.replace("OTHER", "False").replace("class Rows:", table)
    install("helper.py", PLAIN_HELPER)
    install(
        "tabled.py",
        script.replace("model(x)", "model(x * table[0])").replace("WIDER", "hasattr(torch, 'wider')"),
    )
    charter = Charter("test", 1, 10, founder.prepare("tabled:main"), OptimizerSpec())
    run = found(charter, founder.folder, [member_of(Identity(bytes(32)), "127.0.0.1:1")])[0]
    self_test(peer := founder.load(run.task), peer.initial(), run.calibration, run.seed)
    monkeypatch.setattr("torch.wider", True, raising=False)
    with pytest.raises(UserError, match="computes other bytes in `table`"):
        self_test(peer := founder.load(run.task), peer.initial(), run.calibration, run.seed)


def test_a_newcomer_whose_rare_transform_differs_is_turned_away(found_run, founder, monkeypatch):
    run = found_run('"WIDER_PROCESSOR" in os.environ')
    assert run.task.arithmetic == "exact"
    self_test(peer := founder.load(run.task), peer.initial(), run.calibration, run.seed)
    monkeypatch.setenv("WIDER_PROCESSOR", "1")
    with pytest.raises(UserError, match="makes other examples"):
        self_test(peer, peer.initial(), run.calibration, run.seed)


def test_a_rebuilt_script_drops_what_its_helper_read_from_a_damaged_file(founder, install, tmp_path):
    np.save(tmp_path / "rows.npy", np.ones((8, 4), np.float32))
    install("helper.py", MAPPING_HELPER)
    install("mapping.py", SCRIPT.replace("OTHER", "False"))
    spec = founder.prepare("mapping:main", tmp_path / "rows.npy")
    for name in "helper", "mapping":  # A peer is another process than `init`.
        del sys.modules[name]
    task = founder.load(spec, files=tmp_path / "files")
    sound = task.gradient(task.initial(), bytes(32), 1).tobytes()
    with (tmp_path / "files/rows.npy").open("r+b") as file:
        file.seek(-128, 2)
        file.write(bytes(128))
    with pytest.raises(DamagedData):
        task.gradient(task.initial(), bytes(32), 1)
    task = founder.load(spec, files=tmp_path / "files")
    assert task.gradient(task.initial(), bytes(32), 1).tobytes() == sound


def test_a_rebuilt_script_shares_a_distant_module_with_the_package_that_uses_it(
    founder, install, tmp_path, monkeypatch
):
    (package := tmp_path / "distant/helper").mkdir(parents=True)
    (package / "__init__.py").write_text(f"import knobs\n{PLAIN_HELPER}")
    (package.parent / "knobs.py").write_text("")
    install("split.py", SCRIPT.replace("OTHER", "False") + "import helper, knobs\n")
    monkeypatch.syspath_prepend(package.parent)
    founder.load(founder.prepare("split:main"))
    assert sys.modules["split"].knobs is sys.modules["split"].helper.knobs


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only modules beside the task are run anew")
def test_a_rebuilt_script_drops_what_a_distant_helper_read_from_a_damaged_file(
    founder, install, tmp_path, monkeypatch
):
    np.save(tmp_path / "rows.npy", np.ones((8, 4), np.float32))
    (distant := tmp_path / "distant").mkdir()
    (distant / "helper.py").write_text(MAPPING_HELPER)
    install("mapping.py", SCRIPT.replace("OTHER", "False"))
    monkeypatch.syspath_prepend(distant)
    spec = founder.prepare("mapping:main", tmp_path / "rows.npy")
    for name in "helper", "mapping":
        del sys.modules[name]
    task = founder.load(spec, files=tmp_path / "files")
    sound = task.gradient(task.initial(), bytes(32), 1).tobytes()
    with (tmp_path / "files/rows.npy").open("r+b") as file:
        file.seek(-128, 2)
        file.write(bytes(128))
    with pytest.raises(DamagedData):
        task.gradient(task.initial(), bytes(32), 1)
    task = founder.load(spec, files=tmp_path / "files")
    assert task.gradient(task.initial(), bytes(32), 1).tobytes() == sound


@pytest.mark.parametrize("edited", ["helper.py", "parts/deep.py"])
def test_a_volunteer_with_another_version_of_a_helper_is_refused(founder, install, edited):
    sources = {"helper.py": f"{PLAIN_HELPER}\nimport parts.deep\n", "parts/deep.py": "", "unrelated.py": ""}
    for name, source in (sources | {"ported.py": SCRIPT.replace("OTHER", "False")}).items():
        install(name, source)
    spec = founder.prepare("ported:main")
    install("unrelated.py", "edited = True")
    founder.load(spec)
    install(edited, sources[edited] + "edited = True")
    with pytest.raises(UserError, match="differs from the run's"):
        founder.load(spec)


@pytest.mark.parametrize("edited", ["helper.py", "parts/deep.py"])
def test_a_volunteer_may_install_the_founders_files_among_libraries(
    founder, install, monkeypatch, tmp_path, edited
):
    sources = {"helper.py": f"{PLAIN_HELPER}\nimport parts.deep\n", "parts/deep.py": ""}
    for name, source in (sources | {"ported.py": SCRIPT.replace("OTHER", "False") + "import lib"}).items():
        install(name, source)
    (tmp_path / "libraries").mkdir()
    (tmp_path / "libraries/lib.py").touch()
    monkeypatch.syspath_prepend(tmp_path / "libraries")
    spec = founder.prepare("ported:main")
    monkeypatch.setattr("swarmgrad.plugins.LIBRARIES", (tmp_path / "site",))
    install("lib.py", "version = 2")
    founder.load(spec)
    install(edited, sources[edited] + "edited = True")
    with pytest.raises(UserError, match="differs from the run's"):
        founder.load(spec)


@pytest.mark.parametrize("names", [b"absent", b"../site", b"a.b", b"\xff", b"__main__"])
def test_a_digest_that_names_impossible_helpers_is_refused(install, names):
    install("ported.py", SCRIPT)
    install("__main__.py", "")
    with pytest.raises(UserError, match="differs from the run's"):
        check_code("ported:main", bytes(32) + names)


def test_a_volunteer_with_another_configuration_file_is_refused(founder, install):
    reading = 'import json, pathlib\njson.loads(pathlib.Path(__file__).with_name("train.json").read_text())\n'
    install("helper.py", reading + PLAIN_HELPER)
    install("ported.py", SCRIPT.replace("OTHER", "False"))
    install("train.json", '{"limit": 30}\n')
    charter = Charter("test", 1, 10, founder.prepare("ported:main", arithmetic="plain"), OptimizerSpec())
    run = found(charter, founder.folder, [member_of(Identity(bytes(32)), "127.0.0.1:1")])[0]
    install("train.json", '{"limit": 30}\r\n')
    founder.load(run.task)
    install("train.json", '{"limit": 5}\n')
    with pytest.raises(UserError, match=r"train\.json, which differs from the founder's"):
        founder.load(run.task)
