"""Reads the tables of an organizer's TOML file, and says what to do about a key that is wrong or gone."""

from collections.abc import Callable, Iterable, Mapping
from dataclasses import dataclass
from difflib import get_close_matches
from typing import Annotated, Any, Literal, TypeVar, get_args, get_origin

import msgspec
from msgspec import Meta, Struct, structs

from swarmgrad.errors import UserError
from swarmgrad.protocol.types.run import MAX_JOB_BATCHES, MAX_STEP_BATCHES, Rules

Table = TypeVar("Table", bound=Struct)

GONE = {
    "rules.trainers": "step_batches now says how many rounds a step has",
    "rules.few_train": "all members now train in crews",
    "rules.layout_blocks": "the swarm now draws new crews whenever that pays",
    "rules.absence_blocks": "a silent member now loses its seat after a minute",
    "rules.shuffle_batches": "each epoch is now a shuffle of all the batches",
    "rules.audit_rate": "every gradient is now checked before it counts",
    "precision.tile_bits": "a step now sends only inputs and slices",
}
"""Keys of earlier releases. A file may still have them."""


class Sizes(Struct, frozen=True):
    """The keys under `[rules]` from which the workload follows. Founding chooses those that are left out."""

    step_batches: Annotated[int, Meta(ge=1, le=MAX_STEP_BATCHES)] = 0
    job_batches: Annotated[int, Meta(ge=1, le=MAX_JOB_BATCHES)] = 0


_NOT_CHOSEN = "workload", "open_ended"
RULES_KEYS = *(key for key in Rules.__struct_fields__ if key not in _NOT_CHOSEN), *Sizes.__struct_fields__


@dataclass(frozen=True)
class Tables:
    source: object
    """What an error calls the file."""
    report: Callable[[str], None]
    elsewhere: Mapping[str, Iterable[str]]
    """The keys of the file's other tables, by their titles, for a key that stands in the wrong one."""

    def read(self, table: Mapping[str, Any], kind: type[Table], title: str) -> Table:
        table, prefix = self._without_gone(table, title), f"{title}." if title else ""
        self.check_keys(table, kind.__struct_fields__, title)
        for field in structs.fields(kind):
            value = table.get(field.name, field.default)
            if get_origin(field.type) is Literal and value not in get_args(field.type):
                choices = " or ".join(map(repr, get_args(field.type)))
                raise UserError(f"{self.source}: {prefix}{field.name} is {value!r}: choose {choices}")
        try:
            return msgspec.convert(table, kind)
        except msgspec.ValidationError as error:
            raise UserError(f"fix {self.source}: {error}".replace("`$.", f"`{prefix}")) from error

    def rules(self, table: Mapping[str, Any]) -> tuple[Rules, Sizes]:
        table = self._without_gone(table, "rules")
        self.check_keys(table, RULES_KEYS, "rules")
        sizes = {key: table.pop(key) for key in Sizes.__struct_fields__ if key in table}
        return self.read(table, Rules, "rules"), self.read(sizes, Sizes, "rules")

    def check_keys(self, table: Mapping[str, Any], known: Iterable[str], title: str) -> None:
        known = list(known)
        for key in table:
            if key not in known:
                advice = self._advice(key, known)
                raise UserError(f"{self.source}: there is no key {key!r} {_place(title)}: {advice}")

    def _without_gone(self, table: Mapping[str, Any], title: str) -> dict[str, Any]:
        kept = dict(table)
        for key in table:
            if reason := GONE.get(f"{title}.{key}"):
                self.report(f"{self.source}: {key} {_place(title)} has no effect, since {reason}.")
                del kept[key]
        return kept

    def _advice(self, key: str, known: list[str]) -> str:
        for title, keys in self.elsewhere.items():
            if key in keys:
                return f"it belongs {_place(title)}"
        if close := get_close_matches(key, known, 1):
            return f"did you mean {close[0]!r}?"
        return f"choose from {', '.join(known)}"


def _place(title: str) -> str:
    return f"under [{title}]" if title else "at the top"


def read_rules(
    table: Mapping[str, Any], report: Callable[[str], None], source: object
) -> tuple[Rules, Sizes]:
    """A `[rules]` table of some other file than a run file."""
    return Tables(source, report, {}).rules(table)
