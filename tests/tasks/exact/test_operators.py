"""Exact operators compute what torch's do, and whatever is not exact is refused by name."""

import copy
import threading
from functools import partial

import pytest

torch = pytest.importorskip("torch")

from torch import nn  # noqa: E402
from torch.nn import functional  # noqa: E402
from torch.utils.checkpoint import checkpoint  # noqa: E402

from swarmgrad.errors import Inexact  # noqa: E402
from swarmgrad.tasks.exact import ExactMode, is_exact  # noqa: E402
from swarmgrad.tasks.exact.compute import using  # noqa: E402
from swarmgrad.tasks.exact.cpu import BUILDS, CpuKernels  # noqa: E402
from swarmgrad.tasks.exact.device_test import fingerprint  # noqa: E402
from swarmgrad.tasks.exact.kernels import Kernels  # noqa: E402

attend = functional.scaled_dot_product_attention
ROUNDING, TWO_TERMS, ATTENTION, ONE_TERM = 3e-6, 2e-4, 5e-3, 2e-2
LABELS = torch.tensor([1, 0, -100, 4, 4, 2])
SEEN = torch.arange(9)[:, None] % 3 != torch.arange(70) % 4
HEADS = (2, 2, 70, 24)

# A function, the tolerance, and the shapes of its inputs.
OPERATORS = {
    **{
        name: (getattr(functional, name), ROUNDING, (7, 33))
        for name in ("gelu", "silu", "relu", "relu6", "leaky_relu", "elu", "softplus", "hardswish", "mish")
    },
    **{
        name: (getattr(torch, name), ROUNDING, (7, 33))
        for name in (
            "exp",
            "expm1",
            "tanh",
            "sigmoid",
            "sin",
            "cos",
            "erf",
            "square",
            "sum",
            "mean",
            "std",
            "norm",
        )
    },
    "gelu_tanh": (partial(functional.gelu, approximate="tanh"), ROUNDING, (99,)),
    "logs": (
        lambda x: x.abs().log() + x.abs().log1p() + x.abs().sqrt() + (x * x + 1).rsqrt(),
        ROUNDING,
        (99,),
    ),
    "powers": (
        lambda x: x**3 + 2**x + x.abs() ** 1.7 + (x.abs() + 1) ** x + (x + 9) ** -2 + x**5,
        ROUNDING,
        (99,),
    ),
    "arithmetic": (
        lambda x, y: torch.add(x, y, alpha=3) / 7 - (2 - x) / y.exp() + x / y.sum(),
        ROUNDING,
        (9,),
        (9,),
    ),
    "in place": (
        lambda x, y: x.clone().div_(3).addcmul_(x, y, value=2).lerp_(y, 0.3).tanh_(),
        ROUNDING,
        (9,),
        (9,),
    ),
    "reductions": (lambda x: x.sum((0, 2)) + x.var(0).mean(-1) + x.logsumexp((2, 0)), ROUNDING, (3, 4, 5)),
    "extremes": (
        lambda x: x.amax(1) + x.max(1).values + x.topk(2).values.sum(1) + x.cumsum(1)[:, 3],
        ROUNDING,
        (3, 9),
    ),
    "indexing": (lambda x: x[LABELS.abs() % 5] + x.index_select(0, LABELS.abs() % 5), ROUNDING, (5, 4)),
    "histogram": (lambda x: x.detach().histc(7, -1, 2) * x.sum(), ROUNDING, (99,)),
    "gather": (lambda x: x.gather(1, LABELS.abs().expand(2, 6) % 5), ROUNDING, (2, 5)),
    "embedding": (lambda x: functional.embedding(LABELS.abs() % 5, x, padding_idx=1), ROUNDING, (7, 4)),
    "softmax": (lambda x: x.softmax(1) + x.log_softmax(0), ROUNDING, (3, 40, 5)),
    "cross entropy": (lambda x: functional.cross_entropy(x, LABELS), ROUNDING, (6, 5)),
    "summed cross entropy": (
        lambda x: functional.cross_entropy(x, LABELS, reduction="sum"),
        ROUNDING,
        (6, 5),
    ),
    "smoothed cross entropy": (
        lambda x: functional.cross_entropy(x, LABELS, torch.arange(5.0), label_smoothing=0.1),
        ROUNDING,
        (6, 5),
    ),
    "binary": (
        lambda x, y: functional.binary_cross_entropy_with_logits(x, y.sigmoid()),
        ROUNDING,
        (9,),
        (9,),
    ),
    "regression": (
        lambda x, y: functional.mse_loss(x, y) + functional.huber_loss(x, y),
        ROUNDING,
        (9,),
        (9,),
    ),
    "layer norm": (
        lambda x, w, b: functional.layer_norm(x, (4, 5), w, b),
        ROUNDING,
        (3, 4, 5),
        (4, 5),
        (4, 5),
    ),
    "rms norm": (lambda x, w: functional.rms_norm(x, (5,), w), ROUNDING, (3, 4, 5), (5,)),
    "group norm": (lambda x, w, b: functional.group_norm(x, 2, w, b), ROUNDING, (3, 4, 5), (4,), (4,)),
    "pooling": (
        lambda x: functional.avg_pool2d(functional.max_pool2d(x, 3, 2, 1), 2, 1, 1),
        ROUNDING,
        (2, 3, 9, 8),
    ),
    "narrow linear": (functional.linear, TWO_TERMS, (3, 5, 20), (7, 20), (7,)),
    "long linear": (functional.linear, TWO_TERMS, (3, 9000), (7, 9000), (7,)),
    "wide linear": (functional.linear, ONE_TERM, (70, 130), (90, 130)),
    "vector products": (lambda a, b: a @ b + b @ b, TWO_TERMS, (5, 20), (20,)),
    **{
        f"triangular, {upper=}, {left=}": (
            lambda a, b, upper=upper, left=left: torch.linalg.solve_triangular(
                a + 9 * torch.eye(5), b, upper=upper, left=left
            ),
            ATTENTION,
            (2, 5, 5),
            (2, 5, 5),
        )
        for upper, left in ((False, True), (True, True), (True, False))
    },
    "conv1d": (partial(functional.conv1d, dilation=2), TWO_TERMS, (2, 3, 20), (4, 3, 3), (4,)),
    "conv2d": (
        partial(functional.conv2d, stride=2, padding=(1, 2), groups=2),
        TWO_TERMS,
        (2, 4, 9, 8),
        (6, 2, 3, 2),
    ),
    "stacked products": (torch.matmul, ATTENTION, (2, 3, 5, 300), (2, 3, 300, 4)),
    "attention": (attend, ATTENTION, HEADS, HEADS, HEADS),
    "causal attention": (partial(attend, is_causal=True, scale=0.3), ATTENTION, HEADS, HEADS, HEADS),
    "masked attention": (
        partial(attend, attn_mask=SEEN, enable_gqa=True),
        ATTENTION,
        (2, 4, 9, 24),
        HEADS,
        HEADS,
    ),
    "learned bias": (attend, ATTENTION, HEADS, HEADS, HEADS, (70, 70)),
    "nothing": (
        lambda x, w: functional.linear(x[:0], w).exp().sum() + x.sum() + w.sum(),
        ROUNDING,
        (2, 3),
        (4, 3),
    ),
}


def with_gradients(function, inputs):
    y = function(*inputs)
    slope = (torch.arange(y.numel()).view(y.shape) * 7 % 11 - 4).float()
    return y, *torch.autograd.grad(y, inputs, slope)


def assert_close(results, truths, tolerance):
    for result, truth in zip(results, truths, strict=True):
        assert result.shape == truth.shape
        assert (result - truth).norm() <= tolerance * truth.norm()


@pytest.mark.parametrize("name", OPERATORS)
def test_an_operator_and_its_gradients_are_close_to_torchs(name):
    function, tolerance, *shapes = OPERATORS[name]
    generator = torch.Generator().manual_seed(0)
    inputs = [torch.randn(shape, generator=generator, requires_grad=True) for shape in shapes]
    with ExactMode():
        results = with_gradients(function, inputs)
    assert_close(results, with_gradients(function, inputs), tolerance)


@pytest.mark.parametrize("training", [True, False])
def test_batch_norm_keeps_torchs_statistics(training):
    torch.manual_seed(0)
    plain, x = nn.BatchNorm2d(3).train(training), (torch.randn(4, 3, 5, 5) * 3 + 1).requires_grad_()
    exact = copy.deepcopy(plain)

    def results(layer):
        return *with_gradients(lambda x, *_: layer(x), [x, *layer.parameters()]), *layer.buffers()

    with ExactMode():
        found = [y.float() for y in results(exact)]
    assert_close(found, [y.float() for y in results(plain)], ROUNDING)


@pytest.mark.parametrize("seed", range(12))
def test_every_build_matches_the_specification_at_odd_sizes_strides_and_scales(seed):
    torch.manual_seed(seed)
    rows, inner, columns, features = (int(torch.randint(1, top, ())) for top in (150, 600, 150, 257))
    scale = 10.0 ** int(torch.randint(-25, 12, ()))
    left, right = torch.randn(rows, inner + 3)[:, 3:] ** 3 * scale, torch.randn(columns, inner).T
    heads = [torch.randn(1, length, 2, features).transpose(1, 2) for length in (rows, columns, columns)]
    mixed = partial(attend, is_causal=seed % 2 == 0, dropout_p=seed % 3 / 10)
    digests = set()
    for kernels in Kernels(), *map(CpuKernels, BUILDS):
        torch.manual_seed(0)
        with using(kernels), ExactMode():
            results = with_gradients(torch.mm, [left.requires_grad_(), right.requires_grad_()])
            results += with_gradients(mixed, [x.requires_grad_() for x in heads])
            digests.add(
                fingerprint([*results, left.sum(0), left.sum(1), left.softmax(1), functional.gelu(left)])
            )
    assert len(digests) == 1


@pytest.mark.parametrize("kernels", [Kernels(), CpuKernels()], ids=lambda kernels: kernels.name)
@pytest.mark.parametrize("poison", [torch.nan, torch.inf])
def test_a_value_that_is_not_finite_is_never_rounded_into_a_finite_one(kernels, poison):
    clean, x = torch.ones(1, 1, 70, 16), torch.ones(1, 1, 70, 16)
    x[0, 0, 3, 5] = poison
    with using(kernels), ExactMode():
        results = [x.sum(), x[0, 0] @ clean[0, 0].T, clean[0, 0].T @ x[0, 0], x @ clean.mT, x.softmax(3)]
        results += [attend(x, clean, clean), attend(clean, x, clean), attend(clean, clean, x), x.exp()]
    assert not any(y.isfinite().all() for y in results)


@pytest.mark.parametrize("bias", [(), ((70, 70),)], ids=["fused", "learned bias"])
def test_attention_is_accurate_where_keys_share_a_large_part_that_queries_magnify(bias):
    """As in the last layers of Pythia."""
    torch.manual_seed(0)
    query, key, *rest = (torch.randn(shape) for shape in (HEADS, HEADS, HEADS, *bias))
    query[..., :4] *= 1000
    key[..., :4] = key[..., :4] / 1000 + 100
    inputs = [x.requires_grad_() for x in (query, key, *rest)]
    truth = with_gradients(attend, [x.double() for x in inputs])
    with ExactMode():
        results = with_gradients(attend, inputs)
    assert_close(results, [x.float() for x in truth], ATTENTION)


def test_attention_drops_the_same_weights_forward_and_backward():
    query, value = torch.zeros(1, 1, 100, 100), torch.eye(100)[None, None].requires_grad_()
    with ExactMode():
        weights = attend(query, query, value, dropout_p=0.25)
        (transposed,) = torch.autograd.grad(weights, value, value.detach())
    assert (weights == 0).float().mean() == pytest.approx(0.25, abs=0.02)
    assert_close([weights.mT, weights.max()], [transposed, torch.tensor(1 / 75)], ATTENTION)


@pytest.mark.parametrize("reentrant", [True, False])
def test_activation_checkpointing_changes_no_bit(reentrant):
    layer = nn.TransformerEncoderLayer(64, 2, 128, batch_first=True)
    x, digests = torch.randn(2, 70, 64, requires_grad=True), set()
    for forward in layer, partial(checkpoint, layer, use_reentrant=reentrant):
        torch.manual_seed(0)
        layer.zero_grad()
        with ExactMode():
            forward(x).exp().sum().backward()
        digests.add(fingerprint(weight.grad for weight in layer.parameters()))
    assert len(digests) == 1


def test_a_seed_gives_the_numbers_that_it_gives_in_plain_torch():
    def draw():
        torch.manual_seed(0)
        own = torch.Generator().manual_seed(1)
        normals = [torch.randn(size, generator=own) for size in ((3,), (), (4, 8), (5, 7), (2,))]
        fractions, whole = torch.rand(5, 9), [torch.randint(3, 8, (40,)), torch.randperm(50)]
        filled = [torch.empty(20).uniform_(-2, 5), torch.empty(20).normal_(1, 3), fractions.bernoulli()]
        return [x.float() for x in (*normals, fractions, *whole, *filled, torch.randn_like(fractions))]

    with ExactMode():
        results = draw()
    for result, truth in zip(results, draw(), strict=True):
        torch.testing.assert_close(result, truth, rtol=0, atol=1e-4)


def test_dropout_masks_are_unrelated_between_rows_columns_and_calls():
    torch.manual_seed(0)
    with ExactMode():
        first, second = (functional.dropout(torch.ones(400, 400), 0.5) for _ in range(2))
    assert first.unique().tolist() == [0, 2] and first.mean() == pytest.approx(1, abs=0.01)
    for lines in torch.cat([first, second]), torch.cat([first.T, second.T]):
        assert torch.corrcoef(lines).fill_diagonal_(0).abs().max() < 0.3


def test_of_several_writes_to_one_place_the_last_wins_with_any_number_of_threads():
    values = torch.arange(200_000.0)
    index, x, threads = values.long() % 2, torch.zeros(3), torch.get_num_threads()
    torch.set_num_threads(4)
    with ExactMode():
        results = x.index_put((index,), values), x.scatter(0, index, values), x.index_copy(0, index, values)
    torch.set_num_threads(threads)
    assert all(y.tolist() == [199_998, 199_999, 0] for y in results)


@pytest.mark.parametrize("left", [torch.ones(3, 5), torch.ones(3, 4, dtype=torch.int8)])
def test_operands_that_do_not_fit_get_torchs_error(left):
    with ExactMode(), pytest.raises(RuntimeError, match=r"cannot be multiplied|same dtype"):
        left @ torch.ones(4, 2)


def second_derivative():
    x = torch.ones(6, 5, requires_grad=True)
    return torch.autograd.grad(functional.cross_entropy(x, LABELS), x, create_graph=True)


@pytest.mark.parametrize(
    ("call", "name"),
    [
        (lambda: torch.linalg.svd(torch.eye(3)), "aten._linalg_svd"),
        (lambda: torch.ones(3).atan(), "aten.atan"),
        (lambda: torch.ones(3).multinomial(1), "aten.multinomial"),
        (lambda: torch.ones(3, dtype=torch.bfloat16) * 3, "aten.mul on torch.bfloat16"),
        (lambda: torch.ones(3, dtype=torch.float64).sum(), "aten.sum on torch.float64"),
        (lambda: torch.arange(3).lgamma(), "aten.lgamma"),
        (lambda: functional.conv_transpose1d(torch.ones(1, 1, 3), torch.ones(1, 1, 3)), "aten.convolution"),
        (second_derivative, "second derivative of aten.cross_entropy_loss"),
    ],
)
def test_an_inexact_operator_is_refused_by_name(call, name):
    with ExactMode(), pytest.raises(Inexact, match=f"{name} has no exact version"):
        call()


def test_other_threads_and_later_code_keep_torchs_arithmetic():
    x, seen = torch.randn(HEADS), []
    before = attend(x, x, x)
    with ExactMode():
        thread = threading.Thread(target=lambda: seen.extend([is_exact(), attend(x, x, x)]))
        thread.start()
        thread.join()
        assert is_exact() and not attend(x, x, x).equal(before)
    assert not seen[0] and seen[1].equal(before) and attend(x, x, x).equal(before)
