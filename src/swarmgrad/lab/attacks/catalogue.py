"""The built-in attacks by name, and two that deal the others out among the allies."""

from typing import Annotated, ClassVar

from msgspec import Meta

from swarmgrad.lab.attacks import crews, exchange, floods, forgery, fuzz, gradients, leaders, network, poison
from swarmgrad.lab.attacks.base import Attack

SINGLE: dict[str, type[Attack]] = {
    "sign-flip": gradients.SignFlip,
    "label-flip": poison.LabelFlip,
    "constant": gradients.Constant,
    "stale": gradients.Stale,
    "little-is-enough": gradients.LittleIsEnough,
    "mimic": gradients.Mimic,
    "drift": gradients.Drift,
    "imprecise": gradients.Imprecise,
    "one-value": gradients.OneValue,
    "backdoor": poison.Backdoor,
    "whisper": poison.Whisper,
    "not-finite": gradients.NotFinite,
    "bad-slice": forgery.BadSlice,
    "two-roots": forgery.TwoRoots,
    "cry-wolf": forgery.CryWolf,
    "bide": forgery.Bide,
    "forger": forgery.Forger,
    "replay": forgery.Replay,
    "false-signatures": forgery.FalseSignatures,
    "idle": crews.Idle,
    "shirk": crews.Shirk,
    "boast": crews.Boast,
    "years": crews.Years,
    "veto": crews.Veto,
    "fickle": crews.Fickle,
    "spoil-calls": crews.SpoilCalls,
    "withhold": crews.Withhold,
    "renege": exchange.Renege,
    "trickle": exchange.Trickle,
    "false-pieces": exchange.FalsePieces,
    "hog": exchange.Hog,
    "stall": leaders.Stall,
    "dawdle": leaders.Dawdle,
    "tease": leaders.Tease,
    "two-blocks": leaders.TwoBlocks,
    "censor": leaders.Censor,
    "purge": leaders.Purge,
    "selective": network.Selective,
    "last-moment": network.LastMoment,
    "flood": network.Flood,
    "greedy": network.Greedy,
    "oversized": network.Oversized,
    "false-history": network.FalseHistory,
    "fuzz": fuzz.Fuzz,
    "abstain": network.Abstain,
    "lurk": network.Lurk,
    "silent": network.Silent,
}
APART: dict[str, type[Attack]] = {
    "dally": leaders.Dally,
    "stonewall": exchange.Stonewall,
    "stretch": exchange.Stretch,
    "straggle": crews.Straggle,
    "relapse": gradients.Relapse,
    "launder": gradients.Launder,
    "junk-mail": floods.JunkMail,
    "stuff": floods.Stuff,
    "pester": floods.Pester,
    "flicker": floods.Flicker,
}
"""These need many steps in a row or a swarm of their own, so `mixed` and `unpunishable` do not deal them."""
HEIRS = {
    **dict.fromkeys(("bad-tile", "garbage", "hoard", "decoy"), "bad-slice"),
    **dict.fromkeys(("frame", "echo"), "cry-wolf"),
    **dict.fromkeys(("cherry-pick", "sift"), "withhold"),
    **dict.fromkeys(("drop-inputs", "favour"), "selective"),
    **dict.fromkeys(("false-reports", "squat"), "false-signatures"),
    "inner-product": "sign-flip",
    "wrong-length": "false-pieces",
    "two-versions": "two-roots",
    "accomplice": "bide",
    "sham": "forger",
    "twin-blocks": "two-blocks",
    "usurp": "censor",
}
"""The names of attacks whose targets are gone, each with the nearest attack on today's rules."""


class Mixed(Attack):
    """Every kind at once. With fewer allies than kinds, each ally plays its hand in turns."""

    punishable: ClassVar[bool] = False
    turn: Annotated[int, Meta(ge=1)] = 2
    """Steps for each kind."""

    def kinds(self) -> list[type[Attack]]:
        # A ban ends an ally's turns, so lies come last. A silent peer loses count of the steps.
        return sorted(SINGLE.values(), key=lambda kind: (kind is network.Silent, kind.punishable))

    def start(self) -> None:
        kinds, allies = self.kinds(), sorted(self.allies)
        self.hand = [kind() for kind in kinds[allies.index(self.ctx.me) % len(kinds) :: len(allies)]]
        for attack in self.hand:
            attack.enlist(self.ctx, self._allies, self._emit)
        self._since: int | None = None

    def current(self) -> Attack:
        step = self.ctx.view.step
        self._since = step if self._since is None else self._since
        return self.hand[min((step - self._since) // self.turn, len(self.hand) - 1)]


class Unpunishable(Mixed):
    """Only what leaves no proof, in turns without end: the lasting cost of having attackers."""

    def kinds(self) -> list[type[Attack]]:
        skipped = fuzz.Fuzz, network.Silent
        return [kind for kind in SINGLE.values() if not kind.punishable and kind not in skipped]

    def current(self) -> Attack:
        return self.hand[self.ctx.view.step // self.turn % len(self.hand)]


BUILT_IN = SINGLE | APART | {"mixed": Mixed, "unpunishable": Unpunishable}
