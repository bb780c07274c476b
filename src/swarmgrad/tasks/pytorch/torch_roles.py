"""The founder's trial batches, which show what training does to each tensor of a PyTorch model."""

from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager, suppress
from typing import Any, Protocol

import torch
from torch import Tensor, nn

from swarmgrad.crypto.hashing import derive
from swarmgrad.errors import UserError, is_machines_fault
from swarmgrad.numeric.specs import Role
from swarmgrad.protocol.types.run import FULL_EFFORT
from swarmgrad.tasks.base import HiddenState
from swarmgrad.tasks.pytorch.torch_state import Slot, overlapping
from swarmgrad.tasks.table import TRIAL_BATCHES

NUDGE = 1e-3
"""How far the weights are moved for the trial. At the start, a moving average of them would stand still."""
SAME_LOSS = 1e-5


class RunBatch(Protocol):
    def __call__(self, seed: bytes, share: float, *, backward: bool = False) -> Tensor:
        """A batch's loss. Its backward pass may repeat the forward one, so it needs the same setting."""


def find_roles(
    slots: dict[str, Slot],
    run: RunBatch,
    held_out: Callable[[], float],
    batches: Sequence[tuple[bytes, float]] = TRIAL_BATCHES,
    *,
    lenient: bool,
) -> dict[str, Role]:
    """Give each tensor its role, or refuse the model. Either way the tensors are left as they were.

    With `lenient`, what would be refused for carrying over between batches counts as scratch.
    """
    for name, slot in () if lenient else slots.items():
        if slot.trainable and slot.tensor.is_complex():
            raise UserError(f"the parameter {name!r} is complex: keep it as pairs, with torch.view_as_real")
    shared = list(overlapping((name, slot.tensor) for name, slot in slots.items()))
    roles: dict[str, Role] = {name: "trained" if slot.trainable else "fixed" for name, slot in slots.items()}
    if "fixed" in roles.values():
        built = {name: slot.tensor.detach() for name, slot in slots.items()}
        try:
            roles |= _Trial(slots, run, held_out).roles(batches, lenient)
        finally:
            for name, slot in slots.items():
                slot.put(built[name])
                slot.tensor.grad = None
    for one, other in () if lenient else shared:
        pair = {roles[one], roles[other]}
        if "scratch" not in pair and pair != {"fixed"}:
            raise HiddenState(
                f"{one!r} and {other!r} are two tensors in one piece of memory, which training changes: "
                "tie them by assigning one Parameter to both, or take the view inside forward()"
            )
    return roles


def is_fused_zero_point(name: str, slot: Slot) -> bool:
    """Its kernel works it out anew in each call. So it is a cache, though it may stand still in any trial."""
    module, attribute = slot.places[name]
    return attribute == "zero_point" and type(module).__name__ == "FusedMovingAvgObsFakeQuantize"


@contextmanager
def _on_copies(slots: dict[str, Slot]) -> Iterator[None]:
    """Trial batches within this leave the tensors as they were."""
    built = {name: slot.tensor.detach() for name, slot in slots.items() if not slot.trainable}
    for name, tensor in built.items():
        slots[name].put(tensor.clone())
    try:
        yield
    finally:
        for name, tensor in built.items():
            slots[name].put(tensor)


def fails_only_on_parts(slots: dict[str, Slot], run: RunBatch) -> bool:
    """Whether the loss works on a whole batch and fails on a part of it, as with a fixed batch size."""

    def works(seed: bytes, effort: int) -> bool:
        try:
            with _on_copies(slots):
                run(seed, effort / FULL_EFFORT)
        except Exception as error:
            if isinstance(error, UserError) or is_machines_fault(error):
                raise
            return False
        return True

    trials = ((derive("probe", effort), effort) for effort in range(1, FULL_EFFORT))
    return any(not works(seed, effort) and works(seed, FULL_EFFORT) for seed, effort in trials)


def missed_shares(slots: dict[str, Slot], run: RunBatch) -> dict[Tensor, float]:
    """For each weight, the share of batches that give it no gradient. The tensors are left as they were."""
    weights = [slot.tensor for slot in slots.values() if slot.trainable]

    def measure(batches: int, share: float) -> dict[Tensor, float]:
        missed: list[set[Tensor]] = []
        for number in range(batches):
            with suppress(Exception):  # Founding explains a task that always fails.
                run(derive("probe", number), share, backward=True)
                missed.append({weight for weight in weights if weight.grad is None})
            for weight in weights:
                weight.grad = None
        return {weight: sum(weight in each for each in missed) / (len(missed) or 1) for weight in weights}

    with _on_copies(slots):
        if any((shares := measure(FULL_EFFORT, 1 / FULL_EFFORT)).values()):
            shares = measure(len(TRIAL_BATCHES) // 2, 1.0)
    return shares


class _Trial:
    """Works on copies of the tensors."""

    def __init__(self, slots: dict[str, Slot], run: RunBatch, held_out: Callable[[], float]) -> None:
        self._run, self._held_out = run, held_out
        self._slots = {name: slot for name, slot in slots.items() if not slot.trainable}
        self._built = {name: slot.tensor.detach() for name, slot in self._slots.items()}
        self._resized: set[str] = set()
        generator = torch.Generator().manual_seed(0)
        for slot in slots.values():
            if slot.trainable:
                noise = torch.randn(slot.tensor.shape, generator=generator).to(slot.tensor.device)
                slot.put(noise.mul_(NUDGE).add_(slot.tensor.detach()))
        self._restore(list(self._slots))
        self._prints = {name: slot.fingerprint() for name, slot in self._slots.items()}

    def roles(self, batches: Sequence[tuple[bytes, float]], lenient: bool) -> dict[str, Role]:
        """The roles of the tensors that are neither trained nor fixed."""
        roles: dict[str, Role] = {name: "averaged" for name in self._slots if self._is_statistic(name)}
        roles |= {name: "scratch" for name in self._slots if self._is_unread_count(name)}
        known = set(roles)
        self._run(*batches[0], backward=True)
        writers = dict.fromkeys(self._note_writes(roles), batches[0])
        for batch in batches[1:]:
            with suppress(Exception):  # A bad record is no reason to refuse the model.
                self._run(*batch)
            writers |= dict.fromkeys(self._note_writes(roles), batch)
        caches = [name for name in writers if roles[name] == "scratch" and name not in known and not lenient]
        if not lenient:
            self._refuse_observers()
        for name in caches:
            self._require_unread(name, writers[name], list(roles))
        self._held_out()
        for name in self._note_writes({}):
            roles.setdefault(name, "scratch")
        self._run(*batches[0])  # It may undo what the evaluation did.
        return roles

    def _note_writes(self, roles: dict[str, Role]) -> list[str]:
        written = [name for name, slot in self._slots.items() if slot.fingerprint() != self._prints[name]]
        for name in written:
            slot, built = self._slots[name], self._built[name]
            now = slot.current()
            fits = isinstance(now, Tensor) and now.shape == built.shape and built.dtype == torch.float32
            roles.setdefault(name, "averaged" if fits and slot.saved else "scratch")
            if isinstance(now, Tensor) and now.shape != built.shape:
                self._resized.add(name)
        self._restore(written)
        return written

    def _require_unread(self, name: str, writer: tuple[bytes, float], changing: list[str]) -> None:
        """A cache may be dropped after each batch. A counter, or a memory of earlier batches, may not."""
        slot, others = self._slots[name], [other for other in changing if other != name]

        def outcome() -> Tensor:
            loss = self._run(b"after probe", 1.0).item()
            self._restore(others)
            return torch.tensor([loss, self._held_out()])

        def written() -> object:
            self._restore(others)
            self._run(*writer)
            self._restore(others)
            return slot.fingerprint()

        afresh = outcome()
        self._restore(changing)
        settles = written() == written()
        unread = settles and torch.allclose(outcome(), afresh, SAME_LOSS, 0, equal_nan=True)
        self._restore(changing)
        if not unread:
            raise HiddenState(
                f"{name!r} carries something from one batch to the next, and peers cannot share it: "
                "make it a persistent float32 buffer of one shape, which they average, or do without it"
            )

    def _refuse_observers(self) -> None:
        """Peers can average a quantizer's range and scale, but not its zero point, which is an integer.

        That stands still only with one symmetric scale. A kernel would also crash in the trial of caches, if
        only some of its tensors got their first sizes back.
        """
        for name, slot in self._slots.items():
            module = slot.places[name][0]
            if hasattr(module, "fake_quant_enabled") and hasattr(module, "activation_post_process"):
                observer: Any = module.activation_post_process
                steady = observer.qscheme == torch.per_tensor_symmetric
                steady = steady and all(x.isfinite().all() for x in observer.buffers())
                observes = getattr(module, "observer_enabled", False) and hasattr(observer, "min_val")
                if name in self._resized or (observes and not steady and name.endswith("zero_point")):
                    raise HiddenState(
                        f"{name!r} belongs to a quantizer that observes its inputs, and peers cannot share "
                        "that: pass some batches through the model, and call model.apply(disable_observer)"
                    )

    def _is_statistic(self, name: str) -> bool:
        """A norm layer's running statistics count however seldom a batch passes through that layer."""
        return self._norm_layer(name, "running_mean", "running_var") is not None

    def _is_unread_count(self, name: str) -> bool:
        """A norm layer counts its batches, but reads the count only if it has no momentum."""
        layer = self._norm_layer(name, "num_batches_tracked")
        return layer is not None and layer.momentum is not None

    def _norm_layer(self, name: str, *attributes: str) -> nn.Module | None:
        module, attribute = self._slots[name].places[name]
        return module if attribute in attributes and getattr(module, "track_running_stats", False) else None

    def _restore(self, names: list[str]) -> None:
        for name in names:
            self._slots[name].put(self._built[name].clone())
