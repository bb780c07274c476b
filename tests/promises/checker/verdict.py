"""The outcome of checking one promise."""

from collections.abc import Iterable
from dataclasses import dataclass, field


@dataclass
class Verdict:
    promise: str
    observations: int = 0
    """Zero means that the record never put the promise to the test."""
    breaches: list[str] = field(default_factory=list)

    def expect(self, kept: object, otherwise: str) -> None:
        self.observations += 1
        if not kept:
            self.breaches.append(otherwise)

    def __str__(self) -> str:
        word = "BROKEN" if self.breaches else "kept" if self.observations else "untried"
        lines = [f"{word:8}{self.promise:20}{len(self.breaches)} of {self.observations} observations fail"]
        return "\n".join(lines + [f"          {breach}" for breach in self.breaches[:5]])


def broken(verdicts: Iterable[Verdict]) -> set[str]:
    return {verdict.promise for verdict in verdicts if verdict.breaches}
