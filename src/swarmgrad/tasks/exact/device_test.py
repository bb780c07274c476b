"""Hard cases on which a device, with its drivers and its release of PyTorch, must give pinned hashes."""

import functools
import sys
from collections.abc import Callable, Iterable

import torch
from blake3 import blake3
from torch import Tensor
from torch.nn import functional

from swarmgrad.errors import Inexact, UserError
from swarmgrad.tasks.exact.blocks import RmsNorm, Rotary, SiluGate
from swarmgrad.tasks.exact.mode import ExactMode

Case = Callable[[torch.device], Iterable[Tensor]]


def fingerprint(tensors: Iterable[Tensor]) -> str:
    """A hash of the values. It ignores what exact arithmetic leaves open: a zero's sign, and a NaN's kind."""
    hasher = blake3()
    for x in tensors:
        x = x.detach().cpu()
        x = (x + 0).nan_to_num(torch.inf, torch.inf, torch.inf) if x.is_floating_point() else x
        hasher.update(x.numpy().tobytes())
    return hasher.hexdigest(8)


def _wild(device: torch.device, *shape: int) -> Tensor:
    """Values with heavy tails, in columns of unlike sizes, as a trained model has them."""
    x, y = (torch.rand(2, *shape, device=device) - 0.5).unbind()
    return x / (y.abs() + 0.02) * torch.rand(shape[-1], device=device).pow(4)


def _with_gradients(function: Callable[..., Tensor], *inputs: Tensor) -> list[Tensor]:
    y = function(*(x.requires_grad_() for x in inputs))
    return [y, *torch.autograd.grad((y * (torch.rand(y.shape, device=y.device) - 0.5)).sum(), inputs)]


def _rounding(device: torch.device) -> Iterable[Tensor]:
    x, y = _wild(device, 2, 1001)
    yield from (x / y, x / 3, x / y[0], 7 / x, torch.add(x, y, alpha=0.3), x * 0.1, (x * 8).round(), x % 0.3)
    yield from (x * 1e-30 * 1e-10, x * 1e-30 * 1e-10 * 1e30)  # Subnormal numbers must not be flushed.
    yield from (torch.linspace(-1, 2, 77, device=device), torch.arange(0, 3, 0.1, device=device))
    yield from ((x * 4).round().add(0).topk(20).indices, x.round().argmax(), (x * 1e9).long().float())


def _functions(device: torch.device) -> Iterable[Tensor]:
    x = torch.cat([_wild(device, 999) * 9, torch.tensor([0, 1e-39, -87.5, 88.2, -1e4, 1e4], device=device)])
    tanh_gelu = functools.partial(functional.gelu, approximate="tanh")
    for function in torch.exp, torch.tanh, torch.sigmoid, functional.silu, functional.gelu, tanh_gelu:
        yield from _with_gradients(function, x.clone())
    yield from (x.abs().sqrt(), x.abs().rsqrt(), x.abs().log(), x.sin(), x.cos(), 10000 ** (x / 99))


def _sums(device: torch.device) -> Iterable[Tensor]:
    x = _wild(device, 5, 37, 267)
    yield from (x.sum(), x.sum(0), x.mean(1), x.sum(2), x.sum((0, 2)), x[0].cumsum(1), (x * 1e-20).sum(2))
    rows = torch.randint(7, (5, 37), device=device)
    yield from _with_gradients(lambda table: functional.embedding(rows, table), _wild(device, 9, 33))


def _products(device: torch.device) -> Iterable[Tensor]:
    for rows, inner, columns in (67, 130, 97), (3, 8300, 5):
        operands = _wild(device, rows, inner), _wild(device, columns, inner), _wild(device, columns)
        yield from _with_gradients(functional.linear, *operands)
    # A row with one value rotates into nothing but the largest int8, which makes the sums as large as any.
    spikes = torch.eye(64, device=device).repeat(1, 32)
    yield spikes * 0.5 @ spikes.T
    yield (whole := (_wild(device, 9, 70) * 999).round()) @ whole.T
    yield _wild(device, 20, 70) * 1e-17 @ (_wild(device, 70, 20) * 1e12)
    level = torch.rand(2, 20, 300, device=device) + 30  # Sums just under 2^24.
    yield from (level @ level.mT, _wild(device, 2, 20, 300) @ level.mT)


def _attention(device: torch.device) -> Iterable[Tensor]:
    attend = functional.scaled_dot_product_attention
    query, key, value = _wild(device, 3, 1, 2, 131, 64)
    causal = functools.partial(attend, is_causal=True, dropout_p=0.1, enable_gqa=True)
    yield from _with_gradients(causal, query, key[:, :1], value[:, :1])
    query, key, value = torch.rand(3, 2, 1, 70, 24, device=device) + 30  # Sums just under 2^24.
    key = torch.cat([key[:, :, :35], -key[:, :, 35:]], 2)  # Or centring would make them small.
    bias = _wild(device, 50, 70).masked_fill(torch.rand(50, 1, device=device) < 0.1, -torch.inf)
    yield from _with_gradients(
        functools.partial(attend, attn_mask=bias, scale=0.01), query[:, :, :50], key, value
    )


def _wide_heads(device: torch.device) -> Iterable[Tensor]:
    causal = functools.partial(functional.scaled_dot_product_attention, is_causal=True)
    for features in 128, 256:
        yield from _with_gradients(causal, *_wild(device, 3, 1, 1, 70, features))


def _losses(device: torch.device) -> Iterable[Tensor]:
    targets = torch.randint(1100, (9,), device=device).index_fill(0, torch.tensor([2], device=device), -100)
    yield from _with_gradients(
        lambda x: functional.cross_entropy(x, targets), _wild(device, 9, 1100) * 4 - 90
    )
    yield from _with_gradients(lambda x: x.softmax(0) + x.log_softmax(1), _wild(device, 9, 50))
    yield from _with_gradients(functional.mse_loss, _wild(device, 9, 5), _wild(device, 9, 5))


def _layers(device: torch.device) -> Iterable[Tensor]:
    def image(x: Tensor, filters: Tensor, gain: Tensor) -> Tensor:
        x = functional.conv2d(x, filters, stride=(2, 1), padding=1)
        x = functional.batch_norm(x, None, None, gain, gain, training=True).relu()
        return functional.max_pool2d(functional.max_pool2d(x, 3, 1), 2)

    def sequence(x: Tensor, gain: Tensor) -> Tensor:
        x = functional.layer_norm(x, gain.shape, gain, gain)
        return torch.dropout(functional.rms_norm(x, list(gain.shape), gain), 0.3, True)

    yield from _with_gradients(image, _wild(device, 3, 2, 13, 9), _wild(device, 5, 2, 3, 3), _wild(device, 5))
    yield from _with_gradients(sequence, _wild(device, 3, 11, 50), _wild(device, 50))


def _blocks(device: torch.device) -> Iterable[Tensor]:
    def block(x: Tensor, gain: Tensor) -> Tensor:
        x, normed = RmsNorm.run_for_many(x, gain, 1e-6)
        return Rotary.run(SiluGate.run(normed, x), *_wild(device, 2, 1, 11, 24))

    return _with_gradients(block, _wild(device, 3, 11, 72), _wild(device, 72))


def _random_numbers(device: torch.device) -> Iterable[Tensor]:
    yield from (torch.randn(99, device=device), torch.randperm(99, device=device))
    yield from (torch.empty(99, device=device).bernoulli_(0.9), torch.randn(3, device=device))
    yield from (torch.randint(1 << 40, (9,), device=device), torch.empty(9, device=device).uniform_(-0.3, 2))


CASES: dict[str, tuple[Case, str]] = {
    "rounding": (_rounding, "16baae52a481f56b"),
    "random numbers": (_random_numbers, "8a9d928e33fb0f31"),
    "elementary functions": (_functions, "f84e2985f52dc517"),
    "sums": (_sums, "089c80848cf91e0f"),
    "matrix products": (_products, "a16d786436c9c0fe"),
    "attention": (_attention, "0fc527865b35a320"),
    "attention with wide heads": (_wide_heads, "ae35fb310bed07be"),
    "losses": (_losses, "60a598f6ed9e7453"),
    "norms and convolutions": (_layers, "b7b3facf2731bbd7"),
    "fused layers": (_blocks, "331359a9f99348ce"),
}


def results(case: Case, device: torch.device) -> list[Tensor]:
    with torch.random.fork_rng(devices=[]), torch.enable_grad(), ExactMode():
        torch.default_generator.manual_seed(0)
        return list(case(device))


def hash_of(case: Case, device: torch.device) -> str | None:
    try:
        return fingerprint(results(case, device))
    except (Inexact, TypeError):  # An operator that this release added, or a type that the device lacks.
        return None


@functools.cache
def prove(device: torch.device) -> None:
    """Raise UserError unless this device gives the pinned results."""
    remedy = "use another device or release, and check the hardware if it passed before"
    if not sys.float_info.min / 2:
        remedy = "tiny numbers become zero, so remove any torch.set_flush_denormal(True) from the task"
    for name, (case, pinned) in CASES.items():
        if hash_of(case, device) != pinned:
            raise UserError(
                f"PyTorch {torch.__version__} on {device} fails the test of exact arithmetic, in {name}: "
                f"{remedy}"
            )
