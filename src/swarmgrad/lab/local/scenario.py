"""The scenario file: each peer's machine and link, the attacks, and the faults that strike a run."""

import tomllib
from collections.abc import Callable
from pathlib import Path
from typing import Annotated, Any, Literal

import msgspec
from msgspec import Meta, Struct

from swarmgrad.errors import UserError
from swarmgrad.node.setup.forecast import Expectation
from swarmgrad.node.setup.founding import check_choices
from swarmgrad.node.setup.tables import Sizes, read_rules
from swarmgrad.numeric.specs import OptimizerSpec, Precision
from swarmgrad.protocol.types.run import Positive, Rules

Number = Annotated[int, Meta(ge=0)]
Seconds = Annotated[float, Meta(ge=0, le=1e9)]
Mbit = Annotated[float, Meta(gt=0, le=1e9)]
Variable = Annotated[str, Meta(pattern=r"^[^=\x00]+$")]
Value = Annotated[str, Meta(pattern=r"^[^\x00]*$")]


class Table(Struct, frozen=True, forbid_unknown_fields=True, kw_only=True, omit_defaults=True):
    pass


class Naming(Table, frozen=True, kw_only=True):
    number: Number | None = None
    numbers: Annotated[tuple[Number, ...], Meta(min_length=1)] = ()

    @property
    def named(self) -> tuple[int, ...]:
        return self.numbers if self.number is None else (self.number, *self.numbers)


class Traits(Struct, frozen=True):
    """One peer's machine and link."""

    slowdown: float = 1.0
    gradient_seconds: float = 0.0
    upload_mbit: float | None = None
    download_mbit: float | None = None
    delay_ms: float = 0.0
    nat: bool = False
    punch_odds: float = 0.0
    threads: int = 1
    device: str = "cpu"
    mapped: bool = False
    env: dict[str, str] = {}


class PeerTable(Naming, frozen=True):
    """Traits for the peers that it names, or for all if it names none. What it leaves out is None."""

    slowdown: Annotated[float, Meta(ge=1, le=1e6)] | None = None
    gradient_seconds: Seconds | None = None
    upload_mbit: Mbit | None = None
    download_mbit: Mbit | None = None
    delay_ms: Seconds | None = None
    nat: bool | None = None
    punch_odds: Annotated[float, Meta(ge=0, le=1)] | None = None
    threads: Positive | None = None
    device: str | None = None
    mapped: bool | None = None
    env: dict[Variable, Value] | None = None


class Attack(Table, frozen=True):
    name: str
    count: Positive = 1
    first_step: Positive = 1
    settings: dict[str, Any] = {}


Action = Literal[
    "kill", "pause", "resume", "restart", "lose-disk", "copy-disk", "restore-disk", "truncate-disk",
    "corrupt-disk", "partition", "heal", "join", "leave",
]  # fmt: skip


class Fault(Naming, frozen=True):
    """Strikes `seconds` after `step` is committed. Without a step, the seconds count from the start."""

    action: Action
    step: Number = 0
    seconds: Seconds = 0.0
    one_way: bool = False

    def __post_init__(self) -> None:
        if not self.named and self.action != "heal":
            raise ValueError(f"a {self.action} needs `number` or `numbers`")
        if self.one_way and self.action != "partition":
            raise ValueError("only a partition can be `one_way`")


class Scenario(Table, frozen=True):
    peer: tuple[PeerTable, ...] = ()
    attack: tuple[Attack, ...] = ()
    event: tuple[Fault, ...] = ()
    task: dict[str, Any] = {}
    optimizer: dict[str, Any] = {}
    """Changes to the task's own choice."""
    precision: Precision = Precision()
    rules: dict[str, Any] = {}
    expect: Expectation | None = None
    """With it, the way of training is chosen as by `init` at a public address."""

    def __post_init__(self) -> None:
        try:
            msgspec.convert(self.optimizer, OptimizerSpec)
        except msgspec.ValidationError as error:
            raise ValueError(f"[optimizer]: {error}") from error
        rules, _ = self.read_rules()
        check_choices(self.optimizer, self.precision, rules)
        if self.expect:
            self.expect.check(rules)

    def read_rules(self, report: Callable[[str], None] = lambda _: None) -> tuple[Rules, Sizes]:
        """`report` gets a sentence on each key that no longer has an effect."""
        return read_rules(self.rules, report, "the scenario")

    def traits(self, number: int) -> Traits:
        """Later tables add to earlier ones."""
        merged: dict[str, Any] = {}
        for table in self.peer:
            if not table.named or number in table.named:
                merged |= msgspec.to_builtins(table)
        return Traits(**{key: merged[key] for key in Traits.__struct_fields__ if key in merged})

    @property
    def timeline(self) -> list[Fault]:
        return sorted(self.event, key=lambda fault: (fault.step, fault.seconds))

    @property
    def joiners(self) -> list[int]:
        return [number for fault in self.event if fault.action == "join" for number in fault.named]

    def check(self, founders: int, joined: set[int]) -> None:
        """Refuse a scenario that this swarm cannot carry out."""
        if taken := [number for number in self.joiners if number < founders]:
            raise UserError(f"peer {taken[0]} is a founder: number the peers that join from {founders} up")
        known = {*range(founders), *joined, *self.joiners}
        tables: tuple[Naming, ...] = (*self.peer, *self.event)
        if unknown := {number for table in tables for number in table.named} - known:
            raise UserError(
                f"the scenario names peer {min(unknown)}, but the founders are 0 to {founders - 1}: "
                "raise --peers, or let it join"
            )
        if (fewest := self.read_rules()[0].min_peers) > len(known):
            raise UserError(
                f"training would wait for {fewest} peers and the swarm has {len(known)}: "
                "raise --peers, or lower min_peers"
            )
        copied: set[int] = set()
        for fault in self.timeline:
            if fault.action == "copy-disk":
                copied.update(fault.named)
            elif fault.action == "restore-disk" and not copied.issuperset(fault.named):
                raise UserError("a restore-disk has nothing to restore: put a copy-disk before it")
        if all(self.traits(number).nat for number in range(founders)) and len(known) > 1:
            raise UserError("every founder is behind NAT, so none can be reached: give one an address")


def read_scenario(path: Path) -> Scenario:
    try:
        return msgspec.convert(tomllib.loads(path.read_text(encoding="utf-8-sig")), Scenario)
    except OSError as error:
        raise UserError(f"cannot read the scenario {path}: {error.strerror}") from error
    except (UnicodeDecodeError, tomllib.TOMLDecodeError, msgspec.ValidationError) as error:
        raise UserError(f"{path} is not a valid scenario: {error}") from error
