"""Finds every tensor of a PyTorch model, and notices which of them a call has written to."""

import itertools
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field

import torch
from torch import Tensor, nn

from swarmgrad.crypto.hashing import digest
from swarmgrad.tasks.checksums import checksum, raw_bytes


@dataclass
class Slot:
    """One tensor, and every attribute of a module that holds it. Tied weights have several."""

    tensor: Tensor
    saved: bool = False
    """Whether the model's `state_dict` has it."""
    places: dict[str, tuple[nn.Module, str]] = field(default_factory=dict)

    @property
    def trainable(self) -> bool:
        return isinstance(self.tensor, nn.Parameter) and self.tensor.requires_grad

    def current(self) -> Tensor | None:
        """What the model holds now: a module may have replaced the tensor rather than written into it."""
        held = (getattr(module, attribute, None) for module, attribute in self.places.values())
        return next((tensor for tensor in held if tensor is not self.tensor), self.tensor)

    def put(self, values: Tensor) -> None:
        """Make the model hold `values` themselves, without a copy."""
        if isinstance(self.tensor, nn.Parameter):
            self.tensor.data = values
        else:
            self.tensor = values
        if self.current() is not self.tensor:
            for module, attribute in self.places.values():
                setattr(module, attribute, self.tensor)

    def fingerprint(self) -> object:
        tensor = self.current()
        return checksum(tensor) if isinstance(tensor, Tensor) else None


def find_slots(model: nn.Module) -> dict[str, Slot]:
    """By first name: the parameters, the buffers, and then tensors that are plain attributes."""
    modules = dict(model.named_modules(remove_duplicate=False))
    plain = (
        (f"{path}.{attribute}".lstrip("."), value)
        for path, module in modules.items()
        for attribute, value in vars(module).items()
        if isinstance(value, Tensor)
    )
    named = (model.named_parameters(remove_duplicate=False), model.named_buffers(remove_duplicate=False))
    slots: dict[int, Slot] = {}
    for name, tensor in itertools.chain(*named, plain):
        path, _, attribute = name.rpartition(".")
        slot, module = slots.setdefault(id(tensor), Slot(tensor)), modules[path]
        slot.places[name] = module, attribute
        slot.saved |= attribute not in vars(module) and attribute not in module._non_persistent_buffers_set
    return {next(iter(slot.places)): slot for slot in slots.values()}


def needing_float64(model: nn.Module) -> list[str]:
    """The tensors that a model keeps in float64 beside narrower weights, and that float32 would change."""
    if any(weight.requires_grad and weight.dtype == torch.float64 for weight in model.parameters()):
        return []
    named = itertools.chain(model.named_parameters(), model.named_buffers())
    wide = ((name, x) for name, x in named if x.dtype == torch.float64 and x.layout == torch.strided)
    return [name for name, x in wide if not (x.is_meta or ((x.float() == x) | x.isnan()).all())]


def kept_in_evaluation(model: nn.Module) -> list[nn.Module]:
    """The modules that were put in evaluation mode so that they would train in it.

    A whole model in that mode is merely at rest, and so is a trainable part that `from_pretrained` made.
    Pieces of such a part show by a trainable matrix in that mode, in them or beside them. Only frozen pieces
    of these count.
    """

    def is_loaded(module: nn.Module) -> bool:
        return hasattr(module, "from_pretrained") and any(
            weight.requires_grad for weight in module.parameters()
        )

    def is_piece(module: nn.Module) -> bool:
        if module.training or is_loaded(module):
            return False
        own = any(weight.requires_grad and weight.ndim > 1 for weight in module.parameters(recurse=False))
        return own or any(map(is_piece, module.children()))

    def within(module: nn.Module, frozen: bool = False, at_rest: bool = False) -> Iterator[nn.Module]:
        at_rest = not module.training and (at_rest or is_loaded(module) or is_piece(module))
        if not module.training:
            trainable = [weight.requires_grad for weight in module.parameters()]
            frozen = not any(trainable) if trainable else frozen
            if frozen or not at_rest:
                yield module
        at_rest = at_rest or any(map(is_piece, module.children()))
        for child in module.children():
            yield from within(child, frozen, at_rest)

    return list(within(model)) if any(module.training for module in model.modules()) else []


def keep_in_evaluation(model: nn.Module, kept: list[nn.Module], *, by_method: bool) -> None:
    """After the model's `train()`. A part's own `train` may set more than a flag, in its pieces too."""
    modes = {module: module.training for module in model.modules()} | dict.fromkeys(kept, False)
    for module, mode in modes.items() if by_method else ():
        if module.training != mode:
            module.train(mode)
    for module, mode in modes.items():
        if module.training != mode:
            module.training = mode


def hidden_matrices(model: nn.Module, slots: dict[str, Slot]) -> set[str]:
    """The trained matrices, except the embeddings and the last matrix, which is taken for the head."""

    def is_matrix(tensor: Tensor) -> bool:
        return tensor.ndim > 1 and 1 < len(tensor) < tensor.numel()

    def is_embedding(slot: Slot) -> bool:
        return any(isinstance(module, nn.Embedding | nn.EmbeddingBag) for module, _ in slot.places.values())

    weights = [weight for _, weight in model.named_parameters(remove_duplicate=False) if weight.ndim > 1]
    return {
        name
        for name, slot in slots.items()
        if slot.trainable
        and is_matrix(slot.tensor)
        and slot.tensor is not weights[-1]
        and not is_embedding(slot)
    }


def tensor_digest(tensor: Tensor) -> bytes:
    return digest(raw_bytes(tensor).cpu().numpy().data)


def overlapping(tensors: Iterable[tuple[str, Tensor]]) -> Iterator[tuple[str, str]]:
    """Pairs of names whose tensors lie in the same stretch of memory."""
    extents = sorted(
        (tensor.data_ptr(), end_of(tensor), name)
        for name, tensor in tensors
        if tensor.layout == torch.strided and tensor.numel()
    )
    for index, (_, end, name) in enumerate(extents):
        for start, _, other in itertools.islice(extents, index + 1, None):
            if start >= end:
                break
            yield name, other


def end_of(tensor: Tensor) -> int:
    last = sum((size - 1) * stride for size, stride in zip(tensor.shape, tensor.stride(), strict=True))
    return tensor.data_ptr() + (last + 1) * tensor.element_size()
