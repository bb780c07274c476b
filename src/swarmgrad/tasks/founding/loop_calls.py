"""Notices calls in a script's loop that its task lacks, even while they have no effect yet.

A scheduler may first cut the rate after thousands of steps, and a limit may clip only a rare gradient.
Comparing a few steps would miss both.
"""

import math
from collections.abc import Callable, Iterator
from typing import Any, NoReturn

from torch import Tensor, nn
from torch.optim import Optimizer
from torch.optim.lr_scheduler import LRScheduler
from torch.optim.optimizer import register_optimizer_step_pre_hook

from swarmgrad.tasks.founding.scratch import replace_everywhere


class Calls:
    """From now on, `refuse` gets the reason as soon as the loop makes such a call."""

    def __init__(self, given: dict[str, Any], refuse: Callable[[str], NoReturn]) -> None:
        """`given` holds the arguments that the script gave to `ScriptTask`."""
        self._given, self._refuse = given, refuse
        self._weights = set(given["model"].parameters())
        self.scheduler_steps = 0
        """How often the loop has stepped the task's scheduler."""
        self._within_scheduler = False
        self._rates: list[float] | None = None
        """As the scheduler last left them, once they are watched."""
        self._trains: dict[str, bool] = {}
        for kind in set(_with_subclasses(LRScheduler)):
            if "step" in vars(kind):
                kind.step = self._checked(kind.step)
        if scheduler := given["scheduler"]:
            # An attribute of its own would be in its `state_dict`, which the loop could then not save.
            holder = scheduler if "step" in vars(scheduler) else type(scheduler)
            holder.step = self._counted(holder.step, is_method=holder is not scheduler)
        register_optimizer_step_pre_hook(self._check_optimizer)
        replace_everywhere(nn.utils.clip_grad_norm_, self._by_norm(nn.utils.clip_grad_norm_))
        replace_everywhere(nn.utils.clip_grad_value_, self._by_value)

    def watch_rates_and_frozen_weights(self) -> None:
        """For steps that are no longer compared with the task, which would show such a change."""
        self._rates, self._trains = self._present_rates(), self._trains_now()

    def _present_rates(self) -> list[float]:
        return [float(group["lr"]) for group in self._given["optimizer"].param_groups]

    def _trains_now(self) -> dict[str, bool]:
        return {name: weight.requires_grad for name, weight in self._given["model"].named_parameters()}

    def _check_watched(self) -> None:
        if self._rates is None:
            return
        if not all(map(math.isclose, self._rates, self._present_rates())):
            self._refuse("it sets a learning rate by hand: set rates only through the scheduler")
        if changed := [
            name for name, trains in self._trains_now().items() if trains != self._trains.get(name)
        ]:
            self._refuse(f"it freezes or thaws {changed[0]!r}: found a run for each stage")

    def _counted(self, step: Callable[..., None], *, is_method: bool) -> Callable[..., None]:
        def call(*arguments: Any, **named: Any) -> None:
            if is_method and arguments[0] is not self._given["scheduler"]:
                return step(*arguments, **named)
            self._check_watched()
            self.scheduler_steps += 1
            self._within_scheduler = True  # It may step schedulers that it is made of.
            step(*arguments, **named)
            self._within_scheduler = False
            if self._rates is not None:
                self._rates = self._present_rates()
            return None

        return call

    def _checked(self, step: Callable[..., None]) -> Callable[..., None]:
        def call(scheduler: Any, *arguments: Any, **named: Any) -> None:
            is_other = scheduler is not self._given["scheduler"] and not self._within_scheduler
            if is_other and getattr(scheduler, "optimizer", None) is self._given["optimizer"]:
                self._refuse(
                    f"it steps a {type(scheduler).__name__} that the task lacks: "
                    "give ScriptTask the loop's one scheduler, which may depend only on the step"
                )
            step(scheduler, *arguments, **named)

        return call

    def _check_optimizer(self, optimizer: Optimizer, *_: object) -> None:
        self._check_watched()
        stepped = (weight for group in optimizer.param_groups for weight in group["params"])
        if optimizer is not self._given["optimizer"] and not self._weights.isdisjoint(stepped):
            self._refuse(
                "it trains the model with another optimizer than the one that ScriptTask was given: "
                "use one optimizer with a group for each part, or found a run for each stage"
            )

    def _by_norm(self, clip: Callable[..., Any]) -> Callable[..., Any]:
        def call(
            parameters: Any, max_norm: float, norm_type: Any = 2.0, *arguments: Any, **named: Any
        ) -> Any:
            parameters = [parameters] if isinstance(parameters, Tensor) else list(parameters)
            if (limit := float(max_norm)) < math.inf:
                self._check_clipping(set(parameters), limit, float(norm_type))
            return clip(parameters, max_norm, norm_type, *arguments, **named)

        return call

    def _check_clipping(self, clipped: set[Tensor], limit: float, norm_type: float) -> None:
        stepped = (weight for group in self._given["optimizer"].param_groups for weight in group["params"])
        if norm_type != 2:
            self._refuse(f"it clips by norm_type={norm_type:g}, which a swarm cannot do: leave that out")
        if any(weight.grad is not None and weight not in clipped for weight in stepped):
            self._refuse(
                "it clips only a part of its gradient: clip all of the optimizer's parameters together"
            )
        if not math.isclose(limit, self._given["clip_norm"] or 0, rel_tol=1e-6):
            self._refuse(
                f"it clips its gradient to a length of {limit:g}: give ScriptTask clip_norm={limit:g}"
            )

    def _by_value(self, *_: Any, **__: Any) -> NoReturn:
        self._refuse(
            "it clips each value of its gradient, which a swarm cannot do: "
            "use clip_grad_norm_, and give ScriptTask that limit as clip_norm"
        )


def _with_subclasses(kind: Any) -> Iterator[Any]:
    yield kind
    for subclass in kind.__subclasses__():
        yield from _with_subclasses(subclass)
