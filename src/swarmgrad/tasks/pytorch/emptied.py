"""Takes a script's optimizer and scheduler out of use, since no peer ever steps them.

A batch that read the rate, the step or the optimizer's state would see the first value for the whole run.
"""

from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any, NoReturn

from torch import nn
from torch.optim import Optimizer
from torch.optim.lr_scheduler import LRScheduler
from torch.optim.optimizer import register_optimizer_step_pre_hook

from swarmgrad.tasks.base import HiddenState

_ARITHMETIC = "add sub mul truediv floordiv mod pow"
_OTHER_USES = "bool float int index round abs neg lt le gt ge eq ne format str repr iter getitem array"


class OptimizerInUse(HiddenState):
    pass


class Emptied:
    """From now on, any use of these objects, or of a group that the script has kept, raises an error."""

    def __init__(self, optimizer: Optimizer, scheduler: LRScheduler | None) -> None:
        self._groups = list(optimizer.param_groups)
        self._parts = {"optimizer": optimizer} | ({"scheduler": scheduler} if scheduler else {})
        self._uses: list[str] = []
        self._empty()

    @contextmanager
    def restored(self) -> Iterator[None]:
        """Gives the objects their contents back for a while, so that the schedule can be recorded."""
        self.restore()
        try:
            yield
        finally:
            self._empty()

    def restore(self) -> None:
        for group, settings in zip(self._groups, self._settings, strict=True):
            group.update(settings)
        for name, part in self._parts.items():
            part.__class__, attributes = self._contents.pop(name)
            vars(part).update(attributes)
            attributes.clear()  # Another reference to the optimizer's state would pass for the script's.

    @contextmanager
    def unused(self) -> Iterator[None]:
        """Also raises if the script has caught the error, or has written a new value into a group."""
        try:
            yield
        finally:
            for group, stand_ins in zip(self._groups, self._stand_ins, strict=True):
                written = (key for key, stand_in in stand_ins.items() if group.get(key) is not stand_in)
                self._uses += (f"optimizer's `{key}`" for key in written)
            if self._uses:
                first, self._uses = self._uses[0], []
                raise _refusal(first)

    def _empty(self) -> None:
        self._settings = [{key: x for key, x in group.items() if key != "params"} for group in self._groups]
        self._stand_ins = [{key: self._stand_in(key) for key in settings} for settings in self._settings]
        for group, stand_ins in zip(self._groups, self._stand_ins, strict=True):
            group.update(stand_ins)
        self._contents: dict[str, tuple[Any, dict[str, Any]]] = {}
        for name, part in self._parts.items():
            self._contents[name] = type(part), dict(vars(part))
            vars(part).clear()
            part.__class__ = type(type(part).__name__, (type(part),), {"__getattr__": self._reader(name)})

    def _reader(self, name: str) -> Any:
        def read(_: object, attribute: str) -> NoReturn:
            if attribute.startswith("__"):  # Python and the search for hidden state ask for such names.
                raise AttributeError(attribute)
            self._refuse(f"{name}'s `{attribute}`")

        return read

    def _stand_in(self, key: str) -> object:
        names = [*_OTHER_USES.split(), *(side + name for name in _ARITHMETIC.split() for side in ("", "r"))]
        methods = {f"__{name}__": lambda *_, **__: self._refuse(f"optimizer's `{key}`") for name in names}
        methods["__torch_function__"] = classmethod(methods["__float__"])  # type: ignore[assignment]
        return type("Emptied", (), methods)()

    def _refuse(self, use: str) -> NoReturn:
        self._uses.append(use)
        raise _refusal(use)


def _refusal(use: str) -> HiddenState:
    return OptimizerInUse(
        f"the script's setup, loss, data or metrics use its {use}, which no peer keeps up to date: "
        "use the optimizer and the scheduler only in a loop that comes after `yield ScriptTask(...)`, "
        "and count steps in a float32 buffer"
    )


@contextmanager
def without_steps(model: nn.Module) -> Iterator[None]:
    """A second optimizer would move nothing, since what the first lacks is frozen."""

    def refuse(optimizer: Optimizer, *_: object) -> None:
        stepped = {weight for group in optimizer.param_groups for weight in group["params"]}
        if names := [name for name, weight in model.named_parameters() if weight in stepped]:
            raise HiddenState(
                f"a batch steps an optimizer of {names[0]!r}, which only the swarm may move: "
                "remove that step, and give ScriptTask one optimizer with a group for each part"
            )

    with register_optimizer_step_pre_hook(refuse):
        yield
