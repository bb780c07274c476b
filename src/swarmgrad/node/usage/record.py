"""What a run has left out of its data, and the words in which every command reports that."""

from collections.abc import Iterator
from math import ceil

from msgspec import Struct

from swarmgrad.errors import UserError

LISTED_BATCHES = 5


class Usage(Struct, frozen=True, kw_only=True):
    """All figures count batches of the run's present data. In a run of rounds, a batch is a whole round's."""

    ended: bool = False
    epoch: int = 0
    """The batches in one pass over the data. It is zero for a task that draws its batches at random."""
    used: float = 0.0
    """Those that have counted in a step. A part of a batch counts as that part."""
    wanted: int = 0
    """Those that the run file's `epochs` ask for. It is zero if the file gives `steps`."""
    unreached: int = 0
    """The wanted ones that the run has not come to. More steps would use them."""
    dropped: float | None = 0.0
    """Those that it has come to but that have not counted, whole or in parts. None if that is unknown."""
    failed: int = 0
    """Those on which the task raised an error or gave no finite gradient, and which have not counted since.

    They are among the unreached or the dropped ones.
    """
    failed_numbers: tuple[int, ...] = ()
    """The numbers of the failed batches in the dataset, as far as they are known."""
    first_error: str = ""
    allowed: int = 0
    """The run file's `max_left_out`."""
    steps_needed: int = 0
    """The `steps` in the run file that would reach every wanted batch, if the run's own are too few."""

    @property
    def left_out(self) -> int:
        """What is held against `allowed`. A run by `steps` promises no batch, so only failures count."""
        missing = self.unreached + ceil(self.dropped or 0) if self.wanted and self.ended else 0
        return max(missing, self.failed)

    def sentences(self) -> list[str]:
        return [*self._amounts(), *self._failures(), *self._advice()]

    def require_enough(self) -> None:
        """Raise if the run has ended and has left out more than its file allows."""
        if self.ended and self.left_out > self.allowed:
            raise UserError(
                f"the run has left out {_batches(self.left_out)}, and max_left_out under [rules] allows "
                f"{self.allowed:,}. {' '.join(self.sentences())} `swarmgrad export` still writes the model."
            )

    def _amounts(self) -> Iterator[str]:
        if self.wanted:
            yield f"The run has used {_batches(self.used)}, and its epochs ask for {self.wanted:,}."
        elif self.epoch:
            yield f"The run has used {_batches(self.used)}, and one pass over its data has {self.epoch:,}."
        if self.ended and self.unreached:
            yield f"It ended before it came to {_batches(self.unreached)}."
        if self.dropped:
            yield f"Of what its peers drew, {_batches(self.dropped)} in all did not count."
        elif self.dropped is None:
            yield "Since its data was amended, the ledger cannot tell whether all of those counted whole."

    def _failures(self) -> Iterator[str]:
        if self.failed:
            numbers = ", ".join(map(str, self.failed_numbers[:LISTED_BATCHES]))
            which = f", including number {numbers}" if numbers else ""
            yield f"The task failed on {_batches(self.failed)}{which}."
            yield f"The first error was: {self.first_error}."

    def _advice(self) -> Iterator[str]:
        if self.failed:
            yield "Those are learnt only once the organizer has mended the data or the task."
        if self.steps_needed and (not self.ended or self.unreached > self.failed):
            start = (
                "To train on the rest" if self.ended else "At this pace it will end too soon. To prevent that"
            )
            command = "init RUN.toml --from HOME" if self.ended else "amend RUN.toml"
            yield (
                f"{start}, the organizer replaces `epochs` by `steps = {self.steps_needed}` in the run file, "
                f"and runs `swarmgrad {command}`."
            )


def _batches(amount: float) -> str:
    return f"{amount:,.3f}".rstrip("0").rstrip(".") + " batch" + "es" * (amount != 1)
