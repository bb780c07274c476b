"""Every kernel, on every kind of processor and with any number of threads, gives the pinned hashes."""

import importlib.util
import os
import subprocess
import sys
from pathlib import Path

import pytest

torch = pytest.importorskip("torch")

from swarmgrad.errors import UserError  # noqa: E402
from swarmgrad.numeric.muon import Arithmetic  # noqa: E402
from swarmgrad.tasks.exact import compute, device_test  # noqa: E402
from swarmgrad.tasks.exact.compute import evaluate, fastest, kernels_for, product, using  # noqa: E402
from swarmgrad.tasks.exact.cpu import BUILDS, CpuKernels  # noqa: E402
from swarmgrad.tasks.exact.kernels import Kernels  # noqa: E402
from swarmgrad.tasks.exact.mode import ExactMode, QuickMode  # noqa: E402
from swarmgrad.tasks.twin import OLD_PROCESSOR  # noqa: E402

spec = importlib.util.spec_from_file_location("trainings", Path(__file__).with_name("trainings.py"))
spec.loader.exec_module(trainings := importlib.util.module_from_spec(spec))

CPU = torch.device("cpu")
SETUPS = [(Kernels(), CPU, 1), (CpuKernels(), CPU, 3)] + [(CpuKernels(build), CPU, 1) for build in BUILDS]
if torch.cuda.is_available():
    GPU = torch.device("cuda", 0)
    SETUPS += [(Kernels(), GPU, 1), (fastest(GPU), GPU, 1)]


@pytest.fixture(params=SETUPS, ids=lambda setup: f"{setup[0].name}-{setup[1].type}-{setup[2]}")
def device(request):
    kernels, device, threads = request.param
    before = torch.get_num_threads()
    torch.set_num_threads(threads)
    with using(kernels):
        yield device
    torch.set_num_threads(before)


def test_the_hard_cases_give_their_pinned_hashes(device):
    for name, (case, pinned) in device_test.CASES.items():
        assert device_test.fingerprint(device_test.results(case, device)) == pinned, name


@pytest.mark.parametrize("model", trainings.MODELS)
def test_a_few_steps_of_training_give_their_pinned_hash(model, device):
    assert trainings.train(model, trainings.PINNED_STEPS, device)[0] == trainings.PINNED[model]


def test_quick_products_and_those_of_a_matrix_with_itself_match_the_specification(device):
    draws = torch.Generator().manual_seed(0)
    x, weight = (torch.randn(rows, 130, generator=draws).to(device).requires_grad_() for rows in (67, 97))

    def results(mode):
        with mode():
            y = torch.nn.functional.linear(x, weight, weight[:, 0])
            return [y, x @ x.T, *torch.autograd.grad(y.sin().sum(), (x, weight))]

    quick, fine = results(QuickMode), results(ExactMode)
    assert 1e-3 < (quick[0] - fine[0]).norm() / fine[0].norm() < 0.012
    with using(Kernels()):
        assert all(map(torch.equal, quick + fine, results(QuickMode) + results(ExactMode)))


@pytest.mark.parametrize("parts", [1, 2, 3])
@pytest.mark.parametrize("inner", [2, 3, 4, 5, 8, 9, 16, 17, 32, 33])
def test_products_over_a_few_columns_match_the_specification(device, inner, parts):
    x = torch.randn(75, inner, generator=torch.Generator().manual_seed(0)).to(device)
    pairs = (x, x.T), (x.T.contiguous().T, x[:9].T), (x[:9], x.T.contiguous())
    own = [product(*pair, parts=parts) for pair in pairs]
    with using(Kernels()):
        assert all(map(torch.equal, own, (product(*pair, parts=parts) for pair in pairs)))


class OneProductAtATime(Arithmetic):
    def product(self, left, right):
        with using(Kernels()):
            return product(left, right, parts=1)


@pytest.mark.parametrize("shape", [(2, 3), (8, 70), (37, 130), (200, 97), (64, 64)])
def test_muons_iterations_in_one_kernel_match_their_products(shape):
    x = torch.randn(shape, generator=torch.Generator().manual_seed(0))
    due = OneProductAtATime().iterated(x := x / x.norm())
    assert all(torch.equal(CpuKernels(build).iterated(x, 1), due) for build in BUILDS)


@pytest.mark.parametrize("poison", [0, 1e-42, 3e38, torch.inf, torch.nan])
def test_norms_and_gathered_rows_match_the_specification(device, poison):
    draws = torch.Generator().manual_seed(0)
    x, slope = (torch.randn(2, 500, 37, generator=draws) ** 9).to(device)
    places, weight = torch.randint(300, (500,), generator=draws).to(device), slope[0] if poison else None
    x[7, 5] = poison

    def results(kernels):
        y, centre, gain = kernels.normalize(x, weight, weight, 1e-5)
        slopes = kernels.normalize_backward(slope, x, centre, gain, weight)
        return device_test.fingerprint([y, *slopes, kernels.gathered(x, places, 301)])

    assert results(kernels_for(x)) == results(Kernels())


@pytest.mark.parametrize("poison", [0, 1e-42, 3e38, torch.inf, torch.nan])
@pytest.mark.parametrize("shape", [(3, 1, 2), (5, 170, 38), (1, 2, 17_000)])
def test_formulas_match_the_specification(device, poison, shape):
    x, other = (torch.randn(2, *shape, generator=torch.Generator().manual_seed(0)) ** 9).to(device)
    x[0, 0, 1] = poison

    def by_rows(x, short, table, column):
        sums = compute.row_totals(x * table)
        return [short * 0.3 + x, compute.swapped(x, shape[2] // 2) / column - sums, sums.clip(-1, 2)]

    def flat(x, short):
        return [x + short, compute.curve_of("silu", 2 * x).clip(min=0.1)]

    def results():
        short = other.bfloat16()
        found = evaluate(by_rows, x, short, other[0], other[..., :1], into=[short])[1:]
        found += evaluate(flat, x, short, into=[short])
        return device_test.fingerprint(y.float() for y in found)

    own = results()
    with using(Kernels()):
        assert own == results()


def test_attention_of_a_tensor_to_itself_adds_its_gradients_in_the_order_of_stored_runs(device):
    def case(device):
        attend = torch.nn.functional.scaled_dot_product_attention
        for shape in (2, 2, 70, 24), (1, 3, 5, 1):
            x = device_test._wild(device, *shape)
            yield from device_test._with_gradients(lambda x: attend(x, x, x) + x, x)

    assert device_test.hash_of(case, device) == "626cc86e3e9a7b54"


KIN = {
    "llama": {"model_type": "llama"},
    "biases": {"model_type": "llama", "attention_bias": True, "mlp_bias": True, "attention_dropout": 0.1},
    "long products": {"model_type": "llama", "intermediate_size": 8200, "num_hidden_layers": 1},
    "mistral": {"model_type": "mistral", "sliding_window": 9, "head_dim": 24},
    "qwen2": {"model_type": "qwen2", "num_key_value_heads": 4},
    "frozen": {"model_type": "llama"},
    "lora": {"model_type": "llama"},
    "recomputed": {"model_type": "llama"},
}


@pytest.mark.parametrize("mode", [ExactMode, QuickMode])
@pytest.mark.parametrize("kind", KIN)
def test_fused_layers_give_the_bytes_of_transformers_own(device, kind, mode):
    transformers, peft = pytest.importorskip("transformers"), pytest.importorskip("peft")
    from swarmgrad.tasks.builtin.hf_layers import fuse_layers

    sizes = {"vocab_size": 99, "hidden_size": 72, "intermediate_size": 100, "num_hidden_layers": 2}
    sizes |= {"num_attention_heads": 4, "num_key_value_heads": 2}
    torch.manual_seed(0)
    model = transformers.AutoModelForCausalLM.from_config(
        transformers.AutoConfig.for_model(**sizes | KIN[kind])
    )
    if kind == "lora":
        peft.inject_adapter_in_model(
            peft.LoraConfig(
                target_modules=["q_proj", "v_proj", "o_proj", "gate_proj", "up_proj"], lora_alpha=5
            ),
            model,
        )
    if kind == "recomputed":
        enable = getattr(model, "activation_checkpointing_enable", model.gradient_checkpointing_enable)
        enable({"use_reentrant": False})
    for name, weight in model.to(device).train().named_parameters():
        weight.data += torch.randn(weight.shape).to(device) / 50
        weight.requires_grad &= not (
            kind == "frozen" and any(x in name for x in ("embed", "input", "k_", "up"))
        )
    tokens = torch.randint(99, (2, 35)).to(device)

    def results():
        torch.manual_seed(1)
        with mode():
            scores = model(tokens, use_cache=False).logits
            trained = [weight for weight in model.parameters() if weight.requires_grad]
            return device_test.fingerprint([scores, *torch.autograd.grad(scores.square().mean(), trained)])

    due = results()
    fuse_layers(model)
    model.model.layers[0].mlp.forward = None
    assert results() == due


@pytest.mark.parametrize("settings", [OLD_PROCESSOR, {"ATEN_CPU_CAPABILITY": "avx2"}], ids=["old", "avx2"])
def test_torchs_own_kernels_for_other_processors_give_them_too(settings):
    if settings["ATEN_CPU_CAPABILITY"] == "avx2" and "avx2" not in BUILDS:
        pytest.skip("this processor has no AVX2")
    program = """
import torch, trainings
from swarmgrad.tasks.exact.device_test import prove
torch.set_num_threads(1)
prove(cpu := torch.device("cpu"))
for name, pinned in trainings.PINNED.items():
    assert trainings.train(name, trainings.PINNED_STEPS, cpu)[0] == pinned, name
"""
    subprocess.run(
        [sys.executable, "-c", program], cwd=Path(__file__).parent, env=os.environ | settings, check=True
    )


def test_a_processor_that_flushes_subnormal_numbers_fails_the_device_test():
    if not torch.set_flush_denormal(True):
        pytest.skip("this processor cannot flush them")
    try:
        with pytest.raises(UserError, match="fails the test of exact arithmetic, in rounding"):
            device_test.prove.__wrapped__(CPU)
    finally:
        torch.set_flush_denormal(False)


@pytest.mark.parametrize(
    "method", ["curve", "evaluate", "total", "drop", "scaled_exp", "product", "attend", "attend_backward"]
)
def test_a_kernel_that_is_wrong_in_one_last_bit_fails_the_device_test(method):
    def slightly_wrong(*arguments):
        result = getattr(CpuKernels(), method)(*arguments)
        written = {"product": 3, "attend": 1, "attend_backward": 5}.get(method)
        out = result if written is None else arguments[written]
        out = out[0] if isinstance(out, list) else out
        out[torch.unravel_index(out.nan_to_num(0, 0, 0).abs().argmax(), out.shape)] *= 1 + 2**-23
        return result

    kernels = CpuKernels()
    setattr(kernels, method, slightly_wrong)
    with using(kernels), pytest.raises(UserError, match="fails the test of exact arithmetic"):
        device_test.prove.__wrapped__(CPU)
