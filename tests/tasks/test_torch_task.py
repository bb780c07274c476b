import numpy as np
import pytest

from swarmgrad.errors import UserError
from swarmgrad.tasks import Machine, Setup

torch = pytest.importorskip("torch")
nn = torch.nn


class Awkward(nn.Module):
    """Tied, frozen and unused parameters, and every kind of buffer."""

    def __init__(self):
        super().__init__()
        self.first, self.second = nn.Linear(4, 4, bias=False), nn.Linear(4, 4, bias=False)
        self.second.weight = self.first.weight
        self.frozen = nn.Linear(4, 4).requires_grad_(False)
        self.unused = nn.Parameter(torch.ones(3))
        self.norm = nn.BatchNorm1d(4)
        self.register_buffer("mask", torch.tensor([0, 0, 0, -torch.inf]))
        self.register_buffer("rows", torch.tensor(0))

    def forward(self, x):
        self.rows = torch.tensor(len(x))
        return (self.norm(self.second(self.frozen(self.first(x)))) + self.mask).softmax(1) * self.rows


def awkward_loss(model, rows=16):
    return model(torch.arange(4.0 * rows).view(rows, 4).sin())[:, 0].square().mean()


def wrap(build=Awkward, loss=awkward_loss, **machine):
    from swarmgrad.tasks.torch_task import TorchTask

    setup = Setup({}, 1, (), Machine(None, **machine))
    return TorchTask(setup, build, lambda model, batch: loss(model, batch.size(16)), loss)


def plain_copy(task, parameters):
    model = Awkward()
    model.load_state_dict({name: torch.tensor(array) for name, array in task.tensors(parameters).items()})
    return model


@pytest.mark.parametrize(("share", "rows"), [(1, 16), (3 / 8, 6)])
def test_the_gradient_is_plain_torchs_with_statistics_last(share, rows):
    task = wrap()
    parameters = task.initial() + np.float32(0.1)
    assert (len(parameters), task.buffer_floats) == (3 + 16 + 8 + 8, 8)
    model = plain_copy(task, parameters)
    awkward_loss(model, rows).backward()
    slopes = [torch.zeros(3), model.first.weight.grad.flatten(), model.norm.weight.grad, model.norm.bias.grad]
    moved = parameters[-8:] - torch.cat([model.norm.running_mean, model.norm.running_var]).numpy()
    expected = np.concatenate([torch.cat(slopes), moved])
    np.testing.assert_allclose(task.gradient(parameters, b"a", share), expected, atol=1e-6)


def test_calls_leave_nothing_behind():
    task = wrap()
    initial = task.initial()
    initial.flags.writeable = False
    first, exported = task.gradient(initial, b"a", 1).copy(), task.tensors(initial)
    task.loss(initial + 1)
    task.gradient(initial + 1, b"b", 1)
    assert task.gradient(initial, b"a", 1).tobytes() == first.tobytes()
    assert task.initial().tobytes() == initial.tobytes() == wrap().initial().tobytes()
    assert not exported["norm.running_mean"].any()
    np.testing.assert_array_equal(exported["frozen.weight"], wrap().tensors(initial)["frozen.weight"])


def test_parameters_are_views_of_the_vector():
    task = wrap()
    parameters = task.initial()
    with task.model_at(parameters) as model:
        assert np.shares_memory(model.first.weight.detach().numpy(), parameters)


def test_a_variance_rounded_below_zero_does_no_harm():
    task = wrap()
    parameters = task.initial()
    parameters[-1] = -0.01
    assert np.isfinite(task.loss(parameters))


def test_dropout_follows_the_seed_and_survives_checkpointing():
    from torch.utils.checkpoint import checkpoint

    def build():
        return nn.Sequential(nn.Linear(1, 4000, bias=False), nn.Dropout(0.25))

    plain = wrap(build, lambda model, rows=1: model(torch.ones(1)).sum())
    twice = wrap(build, lambda model, rows=1: checkpoint(model, torch.ones(1), use_reentrant=False).sum())
    state, dropout, at = torch.get_rng_state(), nn.functional.dropout, plain.initial()
    mask = plain.gradient(at, b"a", 1).copy()
    assert (mask.mean(), (mask == 0).mean()) == pytest.approx((1, 0.25), abs=0.03)
    assert (twice.gradient(at, b"a", 1) == mask).all()
    assert (plain.gradient(at, b"b", 1) != mask).any()
    assert plain.loss(at) == pytest.approx(at.sum(), abs=1e-3)
    assert torch.get_rng_state().equal(state)
    assert nn.functional.dropout is dropout


@pytest.mark.parametrize("device", ["nonsense", "cuda:99", "meta"])
def test_an_unusable_device_is_refused(device):
    with pytest.raises(UserError, match="cannot use the device"):
        wrap(device=device)


def test_the_text_task_learns_and_writes(founder, story, train):
    task = founder.task("text", story, width=32, layers=1, context=24)
    assert "tells of a caf" in task.sample(train(task, 80, 0.02))
    assert task.sample(task.initial()).replace("\n", "").isprintable()


def test_the_text_model_cannot_see_ahead(founder, story):
    task = founder.task("text", story, width=32, layers=2, context=4)
    with task.model_at(task.initial()) as model:
        one, other = model(torch.tensor([[1, 2, 3, 4], [1, 2, 3, 5]]))
    assert torch.allclose(one[:3], other[:3], atol=1e-6)
    assert not torch.allclose(one[3], other[3], atol=1e-2)


def test_the_language_loss_is_the_cross_entropy_of_all_held_out_tokens(founder, story):
    spec = founder.prepare("text", story, width=32, layers=1, context=8, batch=2)
    task, tokens = founder.load(spec), torch.tensor(list(founder.fetch(spec.shards[0]).read_bytes()))
    assert len(tokens) > 8 * 2 * 9 and len(tokens) % 8 != 1
    with task.model_at(task.initial()) as model:
        scores = torch.cat([model(window[None])[0] for window in tokens[:-1].split(8)])
        expected = nn.functional.cross_entropy(scores, tokens[1:])
    assert task.loss(task.initial()) == pytest.approx(float(expected), rel=1e-5)
