"""What any script may do gives one task on all machines, and an epoch is a whole one."""

import os
import sqlite3
import subprocess
import sys
from contextlib import closing
from functools import partial

import msgspec
import pytest

from swarmgrad.crypto.keys import Identity
from swarmgrad.errors import UserError
from swarmgrad.node.setup.founding import Charter, found
from swarmgrad.node.setup.runfile import RunFile
from swarmgrad.protocol.types.signing import member_of

torch = pytest.importorskip("torch")

SCRIPT = """
import glob, os, torch
from os import listdir
from torch.utils.data import DataLoader
from swarmgrad.tasks import training_script
from swarmgrad.tasks.script import ScriptTask

@training_script
def main(setup):
    model, loader, scheduler = torch.nn.Linear(4, 1), DataLoader(torch.ones(128, 4), 1), None
    optimizer, seen = torch.optim.SGD(model.parameters(), 0.1), None
    loss = lambda x: model(x).sum()
    LINE
    task = ScriptTask(setup, model, loss, loader, loader, optimizer, scheduler, epochs=99)
    task.seen = seen
    return task
"""
NAMES = [str(number * 7 % 30 + 10) for number in range(30)]


@pytest.fixture
def spec_of(founder, install):
    def prepare(line, *data):
        install("ordinary.py", SCRIPT.replace("LINE", line))
        return founder.prepare("ordinary:main", *data)

    return prepare


@pytest.fixture
def clips(tmp_path):
    (folder := tmp_path / "clips").mkdir()
    (folder / "first").write_text("1")
    return folder


def listing(expression):
    fill = f"at = setup.folder / 'more'; at.mkdir(); [(at / name).touch() for name in {NAMES}]"
    return f"{fill}; seen = at, [os.path.basename(each) for each in {expression}]"


@pytest.mark.parametrize(
    "expression",
    ["listdir(at)", "os.scandir(at)", "glob.glob(f'{at}/*')", "at.iterdir()", "next(os.walk(at))[2]"],
)
def test_a_script_finds_files_in_the_order_of_their_names(founder, spec_of, clips, expression):
    assert founder.load(spec_of(listing(expression), clips)).seen[1] == sorted(NAMES)


def test_a_stored_run_finds_them_in_the_order_of_its_disk(founder, spec_of, clips):
    spec = msgspec.structs.replace(spec_of(listing("listdir(at)"), clips), sorts_listings=msgspec.UNSET)
    task = founder.load(spec)
    assert task.seen[1] == os.listdir(task.seen[0]) != sorted(NAMES)


@pytest.fixture
def pets(tmp_path):
    for number, name in enumerate(["cat", "dog", "owl"] * 2):
        (tmp_path / "pets" / name).mkdir(parents=True, exist_ok=True)
        (tmp_path / "pets" / name / str(number)).touch()
    return tmp_path / "pets"


def labelled(classes):
    rows = f"[[int(x), {classes}.index(kind), 0, 0.0] for kind in listdir(at) for x in listdir(at / kind)]"
    return f"at = setup.folder / 'pets'; loader = DataLoader(torch.tensor({rows}), 2, shuffle=True)"


def test_classes_that_are_numbered_by_a_listing_are_refused(spec_of, pets):
    with pytest.raises(UserError, match=r"put sorted\(\) around"):
        spec_of(labelled("listdir(at)"), pets)


def test_rows_may_come_in_the_order_of_a_listing(spec_of, pets):
    assert spec_of(labelled("sorted(listdir(at))"), pets).dataset.batches == 3 * 99


BUILDS = """
import sys, msgspec
from swarmgrad.protocol.types.run import TaskSpec
from swarmgrad.tasks import Machine, registry
from pathlib import Path
spec = msgspec.msgpack.decode(sys.stdin.buffer.read(), type=TaskSpec)
for _ in range(2):
    task = registry.load_task(spec, Machine(lambda name: Path(sys.argv[1], name.hex()), threads=3))
    print(task.seen, sys.modules["torch"].get_num_threads())
"""


def test_a_script_prepares_its_data_on_one_thread_in_every_build(founder, spec_of):
    spec = msgspec.msgpack.encode(spec_of("seen = torch.get_num_threads()"))
    variables = {"OMP_NUM_THREADS": "2", "MKL_NUM_THREADS": "2", "PYTHONPATH": os.pathsep.join(sys.path)}
    command = [sys.executable, "-c", BUILDS, founder.folder]
    assert subprocess.check_output(command, input=spec, env=os.environ | variables) == b"1 3\n" * 2


FACTORY = """
import torch
from swarmgrad.tasks import task_factory

@task_factory
def make(setup):
    raise ValueError(f"threads: {torch.get_num_threads()}")
"""


def test_init_gives_a_factory_as_many_threads_as_a_peer_does(tmp_path):
    (tmp_path / "counted.py").write_text(FACTORY)
    (tmp_path / "run.toml").write_text('name = "n"\nsteps = 5\n[task]\nname = "counted:make"')
    variables = os.environ | {"OMP_NUM_THREADS": "2", "MKL_NUM_THREADS": "2", "PYTHONPATH": str(tmp_path)}
    command = [sys.executable, "-m", "swarmgrad", "init", "run.toml", "--home=home"]
    command.append("--address=127.0.0.1:23999")
    said = subprocess.run(command, cwd=tmp_path, env=variables, capture_output=True, text=True).stderr
    assert "threads: 1" in said


def test_a_factory_has_one_thread_in_a_peer_with_several(founder, install, request):
    install("counted.py", FACTORY)
    request.addfinalizer(partial(torch.set_num_threads, torch.get_num_threads()))
    torch.set_num_threads(2)
    with pytest.raises(ValueError, match="threads: 1"):
        founder.load(msgspec.structs.replace(founder.prepare("counted:make"), revised=True))


def test_a_schedule_whose_peak_is_not_among_its_recorded_points_is_taken(spec_of):
    rate = "lambda n: min((n + 1) / 4000, (4000 / (n + 1)) ** 0.5)"
    spec = spec_of(f"scheduler = torch.optim.lr_scheduler.LambdaLR(optimizer, {rate})")
    step, share = max(spec.script_optimizer.schedule, key=lambda point: point[1])
    assert (step, share) == pytest.approx((4000, 1), rel=0.01)


def test_an_epoch_has_a_place_for_every_batch(founder, story):
    (path := story.with_name("run.toml")).write_text(
        'name = "n"\nepochs = 1\n[task]\nname = "text"\ndata = "story.txt"\ncontext = 8\nbatch = 2\n'
        "local_steps = 1\n[expect]\npeers = 7\nupload_mbit = 1\n"
    )
    charter = RunFile(path).charter(founder.folder)
    run = found(charter, founder.folder, [member_of(Identity(bytes(32)), "127.0.0.1:1")])[0]
    batches = run.task.dataset.batches
    assert run.rules.workload.total_batches == batches
    assert run.steps == run.optimizer.decay_steps == -(-batches // run.rules.workload.step_batches)
    # Read again for an amendment, the file means what it meant when its run was founded.
    assert RunFile(path).charter(founder.folder, earlier=run).steps == run.steps


def founded(founder, spec):
    charter = Charter("test", 1, 10, spec, spec.script_optimizer)
    return found(charter, founder.folder, [member_of(Identity(bytes(32)), "127.0.0.1:1")])[0]


SCRIPTED = """@torch.jit.script
    def mish(x):
        return x * torch.tanh(torch.nn.functional.softplus(x)) * torch.sigmoid(x)
    model, loader = torch.nn.Linear(8, 8), DataLoader(torch.randint(9, (64, 8)) / 8, 16)
    optimizer, loss = torch.optim.SGD(model.parameters()), lambda x: mish(model(x)).square().mean()"""


@pytest.mark.filterwarnings("ignore::DeprecationWarning")
@pytest.mark.parametrize("line", ["torch.set_num_interop_threads(2)", SCRIPTED], ids=["threads", "scripted"])
def test_a_script_may_tune_torch(founder, spec_of, line):
    assert founded(founder, spec_of(line)).task.arithmetic == "exact"


def test_a_task_that_fails_on_part_of_a_batch_is_refused_by_name(founder, spec_of):
    spec = spec_of("loader = DataLoader(torch.ones(32, 4), 16); loss = lambda x: model(x).view(16).sum()")
    with pytest.raises(UserError, match=r"part of a batch.* not from a constant"):
        founded(founder, msgspec.structs.replace(spec, options=spec.options | {"whole_batches": False}))


def test_a_database_that_writes_when_it_is_read_is_refused_with_advice_that_works(founder, spec_of, tmp_path):
    with closing(sqlite3.connect(path := tmp_path / "d.db")) as database:
        database.executescript("pragma journal_mode=wal; create table t(a); insert into t values(2)")
    line = "db = __import__('sqlite3').connect(f'file:{setup.folder}/d.dbOPTION', uri=True); "
    line += "loss = lambda x: model(x).sum() * db.execute('select a from t').fetchone()[0]"
    with pytest.raises(UserError, match=r"\?immutable=1"):
        founded(founder, spec_of(line.replace("OPTION", ""), path))
    assert founded(founder, spec_of(line.replace("OPTION", "?immutable=1"), path))


def test_a_script_may_count_on_its_batch_size(founder, spec_of):
    line = "loader = DataLoader(torch.ones(32, 4), 16); loss = lambda x: model(x).view(16).sum()"
    assert founded(founder, spec_of(line)).task.arithmetic == "exact"


@pytest.mark.xfail(strict=True, raises=UserError, reason="SQLite's own writes look like damage")
def test_a_script_may_read_a_database_in_wal_mode(founder, spec_of, tmp_path):
    with closing(sqlite3.connect(path := tmp_path / "d.db")) as database:
        database.executescript("pragma journal_mode=wal; create table t(a); insert into t values(2)")
    line = "db = __import__('sqlite3').connect(setup.folder / 'd.db'); "
    line += "loss = lambda x: model(x).sum() * db.execute('select a from t').fetchone()[0]"
    assert founded(founder, spec_of(line, path))
