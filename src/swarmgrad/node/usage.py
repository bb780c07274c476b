"""Which of its batches a run has used and left out, and the words in which every command reports that."""

from collections.abc import Collection, Iterable, Iterator
from math import ceil

from msgspec import Struct

from swarmgrad.errors import UserError
from swarmgrad.node.events import lasting_events
from swarmgrad.node.home import Home
from swarmgrad.protocol.rules import order
from swarmgrad.protocol.rules.view import View

LISTED_BATCHES, NAMED_BATCHES = 5, 100
"""How many numbers a sentence gives, and how many a `Usage` holds."""
ERROR_CHARACTERS = 300
GRACE_STEPS = 4
"""Data that is late in so many last steps of a run by steps is only waiting, and is not left out."""


class Usage(Struct, frozen=True, kw_only=True):
    """All figures count batches of the run's present data. In a run of rounds, a batch is a whole round's."""

    ended: bool = False
    gave_up: bool = False
    """The run has ended early, because its task failed on batch after batch."""
    epoch: int = 0
    """The batches in one pass over the data. It is zero for a task that draws its batches at random."""
    used: int = 0
    """Those that have counted in a step."""
    wanted: int = 0
    """Those that the run file's `epochs` ask for. It is zero if the file gives `steps`."""
    waiting: int = 0
    """Those that were dealt in vain, and are to be dealt again."""
    failed: int = 0
    """Those that were left out because the task raised an error or gave no finite gradient."""
    missing: int = 0
    """Those that were left out because nobody sent their data."""
    left_out_numbers: tuple[int, ...] = ()
    """The numbers in the dataset of the first failed and missing batches."""
    first_error: str = ""
    """Only the members of a crew that has met the error know it."""
    allowed: int = 0
    """The run file's `max_left_out`."""

    @property
    def left_out(self) -> int:
        return self.failed + self.missing

    def sentences(self) -> list[str]:
        return [*self._amounts(), *self._losses()]

    def require_enough(self) -> None:
        """Raise if the run has given up, or has ended and has left out more than its file allows."""
        if self.gave_up:
            reason = "the run has stopped, because its task fails on batch after batch"
        elif self.ended and self.left_out > self.allowed:
            reason = (
                f"the run has left out {_batches(self.left_out)}, "
                f"and max_left_out under [rules] allows {self.allowed:,}"
            )
        else:
            return
        raise UserError(f"{reason}. {' '.join(self.sentences())} `swarmgrad export` still writes the model.")

    def _amounts(self) -> Iterator[str]:
        if self.wanted:
            yield f"The run has used {_batches(self.used)}, and its epochs ask for {self.wanted:,}."
        elif self.epoch:
            yield f"The run has used {_batches(self.used)}, and one pass over its data has {self.epoch:,}."
        if self.ended and self.waiting and self.epoch:
            yield f"It ended before a second try at {_batches(self.waiting)}."

    def _losses(self) -> Iterator[str]:
        if self.failed:
            yield f"The task failed on {_batches(self.failed)}."
        if self.missing:
            yield f"Nobody sent the data of {_batches(self.missing)}."
        if numbers := self.left_out_numbers[:LISTED_BATCHES]:
            which = "include" if len(numbers) < self.left_out else "are"
            listed = ", ".join(map(str, numbers))
            yield f"Its number is {listed}." if self.left_out == 1 else f"Their numbers {which} {listed}."
        if self.failed:
            unknown = "in the log of each member that computed one"
            yield f"The error {'was: ' + self.first_error if self.first_error else 'is ' + unknown}."
            yield "Such a batch is learnt only once the organizer has mended the data or the task."


def usage_of(view: View, homes: Iterable[Home] = (), last_step: int | None = None) -> Usage:
    """The figures come from the ledger, and the error from the logs in `homes`.

    `local` may end a run at another `last_step`.
    """
    training, queue, dataset = view.state.training, view.state.training.queue, view.run.task.dataset
    ended = bool(training.ending) or (last_step is not None and training.step >= last_step)
    # A run by steps can end while batches are postponed. Those get no further try.
    failing = list(queue.failures) if ended else []
    passed = queue.next - GRACE_STEPS * view.rules.workload.step_batches if ended else 0
    missing = [batch for batch in queue.postponed if batch < passed and batch not in queue.failures]
    failed = [*queue.first_left_out, *failing]
    named = [*failed, *missing][:NAMED_BATCHES] if dataset else []
    return Usage(
        ended=ended,
        gave_up=training.ending == "failed",
        epoch=dataset.batches if dataset else 0,
        used=queue.counted,
        wanted=view.rules.workload.total_batches,
        waiting=len({*queue.returned, *queue.postponed}.difference(failing, missing)),
        failed=queue.left_out + len(failing),
        missing=len(missing),
        left_out_numbers=tuple(sorted({order.batch_at(view.run, batch) for batch in named})),
        first_error=_first_error(homes, set(failed)) if failed else "",
        allowed=view.rules.max_left_out,
    )


def end_of_epochs(view: View) -> int:
    """The last step of a run by epochs, if all its further steps are full."""
    training, workload = view.state.training, view.rules.workload
    remaining = workload.total_batches - training.queue.counted - training.queue.left_out
    return training.step + ceil(remaining / workload.step_batches)


def expected_steps(view: View, stop_at: int | None = None) -> int:
    """The run's last step. A run by epochs takes more than this if some of its steps are not full."""
    training, pending = view.state.training, view.state.amendments.pending
    if training.ending:
        return training.step
    last = end_of_epochs(view) if view.rules.workload.total_batches else view.run.last_step(stop_at)
    if pending and pending.passed and pending.motion.then == "end":
        last = min(last, pending.at or last)
    return max(last, training.step)


def _first_error(homes: Iterable[Home], failed: Collection[int]) -> str:
    for home in homes:
        for event in lasting_events(home.events_file):
            if event.get("event") == "batch_failed" and any(
                map(failed.__contains__, event.get("batches", ()))
            ):
                return str(event.get("reason"))[:ERROR_CHARACTERS]
    return ""


def _batches(count: int) -> str:
    return f"{count:,} batch" + "es" * (count != 1)
