"""The built-in attacks by name, and two that deal the others out among the allies."""

from typing import Annotated, ClassVar

from msgspec import Meta

from swarmgrad.lab.attacks import (
    accusers,
    colluders,
    fuzz,
    gradients,
    leaders,
    network,
    poison,
    roles,
    steering,
    supply,
)
from swarmgrad.lab.attacks.base import Attack

SINGLE: dict[str, type[Attack]] = {
    "sign-flip": gradients.SignFlip,
    "label-flip": poison.LabelFlip,
    "constant": gradients.Constant,
    "stale": gradients.Stale,
    "little-is-enough": gradients.LittleIsEnough,
    "inner-product": gradients.InnerProduct,
    "mimic": gradients.Mimic,
    "drift": gradients.Drift,
    "imprecise": gradients.Imprecise,
    "one-value": gradients.OneValue,
    "backdoor": poison.Backdoor,
    "whisper": poison.Whisper,
    "not-finite": gradients.NotFinite,
    "garbage": gradients.Garbage,
    "wrong-length": gradients.WrongLength,
    "bad-tile": roles.BadTile,
    "bad-slice": roles.BadSlice,
    "hoard": roles.Hoard,
    "decoy": roles.Decoy,
    "bide": colluders.Bide,
    "frame": colluders.Frame,
    "echo": colluders.Echo,
    "shirk": colluders.Shirk,
    "favour": colluders.Favour,
    "drop-inputs": steering.DropInputs,
    "sift": steering.Sift,
    "withhold": steering.Withhold,
    "cherry-pick": steering.CherryPick,
    "accomplice": roles.Accomplice,
    "idle": roles.Idle,
    "false-reports": roles.FalseReports,
    "squat": roles.Squat,
    "stall": leaders.Stall,
    "dawdle": leaders.Dawdle,
    "censor": leaders.Censor,
    "two-blocks": leaders.TwoBlocks,
    "twin-blocks": leaders.TwinBlocks,
    "usurp": leaders.Usurp,
    "cry-wolf": accusers.CryWolf,
    "purge": accusers.Purge,
    "sham": accusers.Sham,
    "forger": accusers.Forger,
    "two-versions": network.TwoVersions,
    "selective": network.Selective,
    "last-moment": network.LastMoment,
    "flood": network.Flood,
    "oversized": network.Oversized,
    "greedy": network.Greedy,
    "false-history": network.FalseHistory,
    "fuzz": fuzz.Fuzz,
    "lurk": network.Lurk,
    "silent": network.Silent,
}
ON_SUPPLY: dict[str, type[Attack]] = {
    "renege": supply.Renege,
    "trickle": supply.Trickle,
    "false-pieces": supply.FalsePieces,
    "hog": supply.Hog,
    "tease": supply.Tease,
}
"""These need a step in which few train, so no mixture deals them out."""


class Mixed(Attack):
    """Every kind at once. With fewer allies than kinds, each ally plays its hand in turns."""

    punishable: ClassVar[bool] = False
    turn: Annotated[int, Meta(ge=1)] = 2
    """Steps for each kind."""

    def kinds(self) -> list[type[Attack]]:
        # A ban ends an ally's turns, so what earns one comes last. A silent peer loses count of the steps.
        return sorted(SINGLE.values(), key=lambda kind: (kind is network.Silent, kind.punishable))

    def start(self) -> None:
        kinds, allies = self.kinds(), sorted(self.allies | {self.ctx.me})
        self.hand = [kind() for kind in kinds[allies.index(self.ctx.me) % len(kinds) :: len(allies)]]
        for attack in self.hand:
            attack.enlist(self.ctx, self.allies, self._emit)
        self._since: int | None = None

    def current(self) -> Attack:
        step = self.ctx.view.state.training.step
        self._since = step if self._since is None else self._since
        return self.hand[min((step - self._since) // self.turn, len(self.hand) - 1)]


class Unpunishable(Mixed):
    """Only what leaves no proof, in turns without end: the lasting cost of having attackers."""

    def kinds(self) -> list[type[Attack]]:
        skipped = fuzz.Fuzz, roles.Hoard, network.Silent
        return [kind for kind in SINGLE.values() if not kind.punishable and kind not in skipped]

    def current(self) -> Attack:
        return self.hand[self.ctx.view.state.training.step // self.turn % len(self.hand)]


BUILT_IN = SINGLE | ON_SUPPLY | {"mixed": Mixed, "unpunishable": Unpunishable}
