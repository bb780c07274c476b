"""Holds every operator that exact arithmetic covers against PyTorch's own, on PyTorch's OpInfo samples.

It prints one line for each operator that differs. Arguments: a part, how many parts, and optionally names.
Importing the samples freezes torch's global flags, so this has a process of its own.
"""

import sys
import warnings
from contextlib import nullcontext
from itertools import islice

import torch
from torch.testing._internal.common_methods_invocations import op_db
from torch.utils._pytree import tree_leaves, tree_map_only

from swarmgrad.errors import Inexact
from swarmgrad.tasks.exact import ExactMode
from swarmgrad.tasks.exact.plain import PlainMode

FAMILIES_LEFT_OUT = "fft.", "linalg.", "special.", "sparse.", "_", "jiterator", "signal."
UNWRITTEN = {"empty", "empty_like", "empty_strided", "empty_permuted", "new_empty", "new_empty_strided"}
UNWRITTEN |= {"resize_", "resize_as_"}
UNWRITTEN |= {"native_batch_norm"}  # In evaluation mode, nothing specifies two of its results.
TIES = {"topk", "sort", "argsort"}
"""Whole numbers tie, and PyTorch leaves their order open."""
TOLERANCE = 0.02
SAMPLES = 40


def copied(values, scale, learning, wide):
    def copy(x):
        if not (x.is_floating_point() and x.layout == torch.strided):
            return x.clone()
        return (
            (x.detach() * scale)
            .to(torch.float64 if wide else x.dtype)
            .requires_grad_(learning and x.requires_grad)
        )

    return tree_map_only(torch.Tensor, copy, values)


def outcome(function, sample, scale, learning, mode, wide=False):
    """The results, and the gradients of the inputs."""
    first = copied(sample.input, scale, learning, wide)
    arguments, options = copied((sample.args, sample.kwargs), 1, learning, wide)
    inputs = [x for x in tree_leaves((first, arguments, options)) if getattr(x, "requires_grad", False)]
    torch.manual_seed(0)
    with mode:
        results = [y for y in tree_leaves(function(first, *arguments, **options)) if torch.is_tensor(y)]
        if outputs := [y for y in results if y.requires_grad]:
            slopes = [(torch.arange(y.numel()).view(y.shape) * 7 % 11 + 1).to(y.dtype) / 8 for y in outputs]
            results += torch.autograd.grad(outputs, inputs, slopes, materialize_grads=True)
    return [y.detach().to_dense() for y in results]


def difference(found, truth, wide):
    """`wide` is the truth in float64, which shows how much of it is float32's rounding."""
    if (found.shape, found.dtype) != (truth.shape, truth.dtype):
        return f"{found.dtype}{list(found.shape)} for {truth.dtype}{list(truth.shape)}"
    if truth.is_complex():
        found, truth, wide = (torch.view_as_real(x.cdouble().resolve_conj()) for x in (found, truth, wide))
    if not truth.is_floating_point():
        return None if found.equal(truth) else "other whole numbers"
    finite = truth.isfinite()
    if (found.isfinite() != finite)[~truth.isnan()].any():
        return "other values are finite"
    found, truth, wide = (x[finite].double() for x in (found, truth, wide))
    error, allowed = (found - truth).norm(), TOLERANCE * truth.norm() + 30 * (wide - truth).norm() + 1e-4
    return f"{error:.2g} off in {truth.norm():.2g}" if error > allowed else None


def differences(op, kind):
    own_draws = any(word in op.name for word in ("dropout", "attention"))
    learning = kind == torch.float32 and op.supports_autograd
    torch.manual_seed(0)
    for number, sample in enumerate(islice(op.sample_inputs("cpu", kind, requires_grad=learning), SAMPLES)):
        # Attention's samples have scores of about 30, of which its twelve bits leave errors of 2%.
        forms = [(op.op, 1 / 9 if "attention" in op.name else 1, learning), (op.inplace_variant, 1, False)]
        if kind == torch.float32 and torch.is_tensor(sample.input) and sample.input.dtype == kind:
            forms.append((op.op, 10.0 ** (torch.rand(sample.input.shape) * 8 - 6), False))
        for form, (function, scale, learns) in enumerate(forms):
            try:
                truths = outcome(function, sample, scale, learns, PlainMode() if own_draws else nullcontext())
            except Exception:  # PyTorch refuses this form itself.
                continue
            try:
                wides = outcome(function, sample, scale, learns, nullcontext(), wide=True)
            except Exception:
                wides = truths
            wides = wides if len(wides) == len(truths) and not own_draws else truths
            try:
                founds = outcome(function, sample, scale, learns, ExactMode())
            except Inexact:
                continue
            except Exception as error:
                yield f"sample {number}, form {form}: {error!r}"
                continue
            for found, truth, wide in zip(founds, truths, wides, strict=True):
                if problem := difference(found, truth, wide if wide.shape == truth.shape else truth):
                    yield f"sample {number}, form {form}: {problem}"


def main(part, parts, *names):
    warnings.simplefilter("ignore")
    torch.set_num_threads(1)
    for op in op_db[int(part) :: int(parts)]:
        if op.name.startswith(FAMILIES_LEFT_OUT) or op.name in UNWRITTEN or (names and op.name not in names):
            continue
        kinds = {torch.float32} if op.name in TIES else {torch.float32, torch.int64, torch.bool}
        for kind in op.supported_dtypes("cpu") & kinds:
            if found := list(differences(op, kind)):
                print(f"{op.full_name} on {kind}, {len(found)} times: {found[0][:150]}", flush=True)


if __name__ == "__main__":
    main(*sys.argv[1:])
