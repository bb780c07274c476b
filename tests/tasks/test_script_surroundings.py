"""What a script holds beside its model is as in its own loop, or the script is refused."""

import pytest
import torch
from msgspec.structs import replace

from swarmgrad.errors import UserError
from swarmgrad.tasks.custom.folder import Folder, pack
from swarmgrad.tasks.custom.guard import rehearse
from swarmgrad.tasks.registry import prepare_task
from swarmgrad.tasks.sources import find_files

SCRIPT = """
import torch
from torch import nn
from torch.utils.data import DataLoader
from swarmgrad.tasks import training_script
from swarmgrad.tasks.script import ScriptTask

@training_script
def main(setup):
    model = nn.Sequential(nn.Linear(4, 4, bias=False), nn.BatchNorm1d(4), nn.Linear(4, 64))
    held = HELD
    loss = lambda x: model(x + USED).square().mean()
    loader = DataLoader(torch.eye(4), 4)
    return ScriptTask(setup, model, loss, loader, loader, torch.optim.SGD(model.parameters(), 0.1), epochs=2)
"""


@pytest.fixture
def table_with(founder, install, monkeypatch):
    monkeypatch.setattr("swarmgrad.tasks.custom.guard.REHEARSAL_SECONDS", 600)

    def find(held, used="held"):
        install("holding.py", SCRIPT.replace("HELD", held).replace("USED", used))
        task = founder.load(founder.prepare("holding:main"))
        rehearse(task, task.initial())
        return task.table(), task.initial()

    return find


@pytest.fixture
def task_with(founder, install):
    def load(held, used):
        install("holding.py", SCRIPT.replace("HELD", held).replace("USED", used))
        task = founder.load(replace(founder.prepare("holding:main"), revised=True))
        rehearse(task, task.initial())
        return task

    return load


@pytest.mark.filterwarnings("ignore::DeprecationWarning")
@pytest.mark.parametrize(
    ("held", "used"),
    [
        ("model[0].weight.detach().t()", "{}"),
        ("model[0].weight.t()", "{}"),
        ("model.state_dict()", "{}['1.bias']"),
        ("[model[1].running_mean]", "{}[0]"),
        ("[model[1].running_mean]", "0 * model(x).sum().detach() + {}[0] * x"),
        ("model[2].weight.detach().numpy()", "float({}.sum()) * x"),
        ("model[0].weight.detach()", "(0 if model.training else {})"),
        ("torch.jit.trace(lambda y, w=model[1].bias.detach(): y + w, torch.eye(4))", "{}(x)"),
    ],
)
def test_a_kept_view_gives_what_a_fresh_one_would(task_with, held, used):
    fresh = "(lambda y: y + model[1].bias.detach())" if "trace" in held else held
    kept, afresh = task_with(held, used.format("held")), task_with("0", used.format(fresh))
    point = 2 * kept.initial() + 0.25
    assert kept.gradient(point, bytes(32), 1) == pytest.approx(afresh.gradient(point, bytes(32), 1), abs=1e-4)
    assert kept.loss(point) == pytest.approx(afresh.loss(point))


@pytest.mark.parametrize(
    ("held", "used"),
    [
        ("model[0].weight.detach().clone()", "held"),
        ("model[0].weight", "held"),
        ("model.state_dict()", "0"),
        ("model[0].weight.t()", "torch.zeros_like(held).to(held) * held.shape[0]"),
    ],
)
def test_a_copy_the_weight_itself_and_an_unread_view_are_accepted(table_with, held, used):
    assert table_with(held, used)[1].tobytes() == table_with("0")[1].tobytes()


def test_a_kept_state_dict_is_saved_with_the_weights_of_its_step(task_with, tmp_path):
    task = task_with("model.state_dict()", f"bool(model.training or torch.save(held, '{tmp_path}/.last.pt'))")
    task.loss(point := task.initial() + 1)
    saved, exported = torch.load(tmp_path / ".last.pt"), task.tensors(point)
    assert all((saved[name].numpy() == values).all() for name, values in exported.items())


@pytest.mark.filterwarnings("ignore")
def test_quantization_observers_are_refused_without_a_crash(table_with):
    config = "torch.ao.quantization.get_default_qat_qconfig('x86')"
    prepared = f"setattr(model, 'qconfig', {config}), torch.ao.quantization.prepare_qat(model, inplace=True)"
    with pytest.raises(UserError, match="belongs to a quantizer"):
        table_with(prepared, "0")


def test_folders_without_files_keep_their_place_among_the_classes(tmp_path):
    for name in "bird", "cat", "dog/young", "fish":
        (tmp_path / "pets" / name).mkdir(parents=True)
    (tmp_path / "pets/cat/1.txt").write_text("purr")
    (tmp_path / "pets/fish/.gitkeep").touch()
    folder = Folder(pack(find_files([tmp_path / "pets"], by_name=True)), tmp_path / "unpacked")
    found = sorted(
        path.relative_to(folder.path / "pets").as_posix() for path in folder.path.glob("pets/**/*")
    )
    assert found == ["bird", "cat", "cat/1.txt", "dog", "dog/young", "fish"]


@pytest.mark.parametrize("home", ["home", "first/.unfinished/0"])
def test_the_folder_above_a_peers_own_is_no_class(tmp_path, home):
    (shards := tmp_path / "pets/runs" / home / "shards").mkdir(parents=True)
    (tmp_path / "pets/1.txt").write_text("purr")
    assert find_files([tmp_path / "pets"], by_name=True, output=shards).empty_folders == []


def test_a_successor_leaves_out_the_empty_folders_that_its_run_left_out(install, tmp_path):
    install("holding.py", SCRIPT.replace("HELD", "0").replace("USED", "0"))

    def task(earlier=None):
        return prepare_task("holding:main", {}, [pets], tmp_path / "shards", 0, earlier=earlier)

    (pets := tmp_path / "pets").mkdir()
    (pets / "1.txt").write_text("purr")
    without = task()
    (pets / "bird").mkdir()
    assert task(without).shards == without.shards != task().shards == task(task()).shards


def successors_classes(install, tmp_path, *, keeps_modes, lost=False):
    """The earlier run saw no `bat`. Since then `cat` was emptied and `dog` has grown."""
    install("holding.py", SCRIPT.replace("HELD", "0").replace("USED", "0"))
    pets, shards, said = tmp_path / "pets", tmp_path / "shards", []
    for name in "cat", "dog":
        (pets / name).mkdir(parents=True)
        (pets / name / "1.txt").write_text(name)
    earlier = replace(prepare_task("holding:main", {}, [pets], shards, 0), keeps_modes=keeps_modes)
    if lost:
        (shards / earlier.shards[0].hex()).unlink()
    (pets / "bat").mkdir()
    (pets / "cat/1.txt").rename(pets / "dog/2.txt")
    spec = prepare_task("holding:main", {}, [pets], shards, 0, said.append, earlier=earlier)
    for name in "pets/bat", "pets/cat":
        if not any("empty folders" in sentence and name in sentence for sentence in said):
            pytest.fail(f"the empty folder {name} is not named")
    folder = Folder(((shards / name.hex()).read_bytes() for name in spec.shards), tmp_path / "unpacked")
    return sorted(path.name for path in (folder.path / "pets").iterdir())


@pytest.mark.parametrize(("lost", "classes"), [(False, ["cat", "dog"]), (True, ["dog"])])
def test_a_migrated_runs_successor_gains_no_empty_class_with_new_data(install, tmp_path, lost, classes):
    assert successors_classes(install, tmp_path, keeps_modes=False, lost=lost) == classes


def test_nor_does_the_successor_after_one_with_new_code(install, tmp_path):
    assert successors_classes(install, tmp_path, keeps_modes=True) == ["cat", "dog"]


def test_a_successor_with_a_new_class_sees_its_empty_folder_too(install, tmp_path):
    install("holding.py", SCRIPT.replace("HELD", "0").replace("USED", "0"))

    def task(earlier=None):
        return prepare_task("holding:main", {}, [tmp_path / "pets"], tmp_path / "shards", 0, earlier=earlier)

    (cats := tmp_path / "pets/train/cat").mkdir(parents=True)
    (cats / "1.txt").write_text("purr")
    earlier = task()
    cats.rename(cats.with_name("kitten"))
    (tmp_path / "pets/val/kitten").mkdir(parents=True)
    assert task(earlier).shards == task().shards


def quantizer(kind, then="(torch.eye(4) - 0.5).detach()"):
    return f"model.append(torch.ao.quantization.{kind}){then}"


@pytest.mark.filterwarnings("ignore")
@pytest.mark.parametrize(
    "held",
    [
        quantizer("FakeQuantize(averaging_constant=1e-4)"),
        quantizer("default_fused_per_channel_wt_fake_quant(ch_axis=0, averaging_constant=1e-4)"),
        quantizer("default_fused_wt_fake_quant()", then=""),
    ],
    ids=["affine", "by channel", "without a range"],
)
def test_a_quantizer_whose_zero_point_could_move_later_is_refused(table_with, held):
    with pytest.raises(UserError, match=r"'3\.\w+' belongs to a quantizer"):
        table_with(held, "0")


@pytest.mark.filterwarnings("ignore")
@pytest.mark.parametrize(
    "held",
    [
        quantizer("FakeQuantize()") + ", model.apply(torch.ao.quantization.disable_observer)",
        quantizer("default_fused_wt_fake_quant()"),
    ],
    ids=["as advised", "one symmetric scale"],
)
def test_a_quantizer_with_a_steady_zero_point_goes_on_training(founder, install, held):
    install("holding.py", SCRIPT.replace("HELD", held).replace("USED", "0"))
    rehearse(task := founder.task("holding:main"), task.initial())
    assert task.gradient(task.initial() * 2, bytes(32), 1.0).any()


@pytest.mark.filterwarnings("ignore")
def test_so_does_a_fused_symmetric_one_once_all_its_values_have_one_sign(founder, install):
    held = quantizer("default_fused_wt_fake_quant()")
    install("holding.py", SCRIPT.replace("HELD", held).replace("USED", "0"))
    rehearse(task := founder.task("holding:main"), task.initial())
    task.tensors(weights := task.initial())["2.bias"][:] = 1000
    assert (
        task.gradient(weights, bytes(32), 1.0).tobytes() == task.gradient(weights, bytes(32), 1.0).tobytes()
    )


@pytest.mark.filterwarnings("ignore")
@pytest.mark.parametrize("observing", [True, False])
def test_a_fused_quantizer_never_reads_the_zero_point_that_an_export_holds(observing):
    def output(zero_point):
        (fused := torch.ao.quantization.default_fused_wt_fake_quant())(x := torch.arange(1.0, 9))
        fused.enable_observer(observing)
        fused.zero_point.fill_(zero_point)
        return fused(x).tolist(), fused.calculate_qparams()

    assert output(0) == output(100)
