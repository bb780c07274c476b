"""Tossing the coin of each block of pledges, and the lines that it draws.

Keepers send their parts to the next few leaders, who can withhold the coin but cannot choose it.
Early lines confirm in any case, so a lost coin costs only time.
"""

from collections import defaultdict
from collections.abc import Callable
from itertools import islice
from typing import NamedTuple

from swarmgrad.crypto.threshold import SharedKey
from swarmgrad.protocol.consensus.stage import Stage
from swarmgrad.protocol.rules.parts.lines import Lines, Standard
from swarmgrad.protocol.rules.parts.pledges import Lot
from swarmgrad.protocol.types.blocks import Signed
from swarmgrad.protocol.types.records import Forged
from swarmgrad.protocol.types.run import PeerId
from swarmgrad.protocol.types.statements import CoinPart, Toss

PLEDGE_ROUND_TRIPS = 4
"""The words, the block with its two votes, and the coin."""
CHECKS, UPLOADS = 3, 6
"""A late line has at least so many checks, and an exchange uploads about so many gradients' worth."""
PATIENCE = 1.5
"""In the usual times until a coin is known. Tiles give way to it for no longer."""
TOSSERS = 3
"""So many of the coming leaders spread the coin, so that one who withholds it costs no round."""


class Way(NamedTuple):
    """One way in which a result can be settled."""

    lines: Lines
    standard: Standard


class Coin:
    def __init__(self, stage: Stage) -> None:
        self._stage = stage
        self.expected = stage.view.pledging or bool(self._lots)
        """Nobody then begins on an early line unless the leader calls for it."""
        self._fresh = not self._lots
        self._held: list[Callable[[], None]] = []
        self.drawn_at = 0.0
        """When I learnt the last coin, in seconds from the exchange's start."""
        self.pledged_at: dict[int, float] = {}
        """Likewise when I learnt of each lot."""
        known = enumerate(stage.coins.get(lot.height) for lot in self._lots)
        self._coins = {lot: coin for lot, coin in known if coin}
        self.awaited: set[int] = set()
        """The lots that were drawn after the plan, so that the step waits for them alone."""
        self._parts: defaultdict[int, dict[int, bytes]] = defaultdict(dict)
        """By lot and the keeper's place."""
        self._verdicts: dict[tuple[int, int], bool] = {}
        """On the parts that I have had to check singly."""
        self._key: SharedKey | None = None
        self.tosses: dict[tuple[int, int], Signed] = {}
        """Of this height, by lot and round."""

    @property
    def _lots(self) -> tuple[Lot, ...]:
        return self._stage.view.state.training.pledges.lots

    @property
    def drawn(self) -> dict[int, Way]:
        """By lot, the late lines with the lead that now confirms a pledged root."""
        return {lot: Way(*self._stage.view.late_lines(lot, coin)) for lot, coin in self._coins.items()}

    @property
    def leads(self) -> set[tuple[int, int]]:
        return {(lot, way.standard.lead) for lot, way in self.drawn.items()}

    @property
    def is_lacking(self) -> bool:
        return len(self._coins) < len(self._lots)

    def way(self, author: PeerId) -> Way | None:
        for number, coin in self._coins.items():
            if author in (lot := self._lots[number]).words:
                lines, short = self._stage.view.late_lines(number, coin)
                return Way(lines, lines.overruling if lot.is_stranger(author) else short)
        return None

    def give_way(self, work: Callable[[], None]) -> None:
        """Tiles would hold up the votes on the pledges. They wait instead, where the checks outlast them.

        That goes by the swarm's pace and not by my machine's, so that all owners decide alike.
        """
        stage, pace = self._stage, self._stage.ctx.pace
        usual, block = pace.typical("coin", 0), PLEDGE_ROUND_TRIPS * stage.ctx.round_trip_seconds
        ample = CHECKS * (usual - block) > block + UPLOADS * pace.typical("upload", 0)
        if self.expected and self._fresh and ample and not self.drawn:
            self._held.append(work)
            stage.scope.after(max(PATIENCE * usual - stage.elapsed, 0), self._release)
        else:
            work()

    def _release(self) -> None:
        while self._held:
            self._held.pop(0)()

    def _message(self, lot: int) -> bytes:
        return self._stage.view.domain.coin(self._lots[lot].height)

    @property
    def _shared_key(self) -> SharedKey:
        view, key = self._stage.view, self._stage.view.state.training.key
        if not self._key:
            dealings = list(key.dealings.values()) if key else []
            # Peers of revision 1 take the coin of two equal secrets for a forgery.
            usable = view.state.follows(2) or len({each.commitments[0] for each in dealings}) == len(dealings)
            self._key = SharedKey(view.verifier, dealings if usable else [])
        return self._key

    def sign(self) -> None:
        """Call as each height begins, when the block before it is committed and saved."""
        stage, ctx = self._stage, self._stage.ctx
        self.tosses.clear()
        for lot in range(len(self._lots)):
            self.pledged_at.setdefault(lot, stage.elapsed)
            if part := ctx.keeper.part(stage.view, ctx.me, self._message(lot)):
                signed = stage.outbox.tell_leader(CoinPart(stage.view.height, lot, part), lot)
                for ahead in range(1, 1 if lot in self._coins else TOSSERS):
                    stage.router.to(stage.view.leader(stage.round + ahead), signed)

    def on_part(self, signed: Signed, part: CoinPart) -> None:
        key, lot = self._stage.view.state.training.key, part.lot
        if not (key and lot < len(self._lots) and self._shared_key.dealings and signed.signer in key.keepers):
            return
        if (place := key.keepers.index(signed.signer)) in (parts := self._parts[lot]) or lot in self._coins:
            return
        self._stage.signatures.verify(signed, part)
        parts[place], message = part.signature, self._message(lot)
        unrefuted = (item for item in parts.items() if self._verdicts.get((lot, item[0]), True))
        if len(chosen := dict(islice(unrefuted, key.needed))) < key.needed:
            return
        if coin := self._shared_key.combine(message, chosen):
            self._learn(lot, coin)
        for place, signature in () if coin else chosen.items():
            if (lot, place) not in self._verdicts:
                self._verdicts[lot, place] = self._shared_key.verify_part(place, message, signature)

    def announce(self) -> None:
        """Each leader does, since its predecessors may have told only some."""
        stage, ctx = self._stage, self._stage.ctx
        for lot, coin in self._coins.items():
            for round in range(stage.round, stage.round + (TOSSERS if lot in self._parts else 1)):
                if stage.view.leader(round) == ctx.me and (lot, round) not in self.tosses:
                    self.on_toss(ctx.sign(toss := Toss(stage.view.height, round, lot, coin)), toss)

    def on_toss(self, signed: Signed, toss: Toss) -> None:
        """It proves itself, so that of an earlier round is as good."""
        stage, lot = self._stage, toss.lot
        leading = toss.round < stage.round + TOSSERS and signed.signer == stage.view.leader(toss.round)
        if lot < len(self._lots) and leading and (lot, toss.round) not in self.tosses:
            stage.signatures.verify(signed, toss)
            if toss.coin != self._coins.get(lot):
                if not self._shared_key.verify(self._message(lot), toss.coin):
                    raise Forged("a false coin")
                self._learn(lot, toss.coin)
            self.tosses[lot, toss.round] = signed
            stage.router.spread(signed.signer, signed)

    def _learn(self, lot: int, coin: bytes) -> None:
        self._coins[lot] = self._stage.coins[self._lots[lot].height] = coin
        self.drawn_at = self._stage.elapsed
        if "plan" in self._stage.marks:
            self.awaited.add(lot)
        if self._fresh and lot == 0:
            self._stage.time("coin", self.drawn_at)
        if self._held:
            self._stage.scope.after(self._stage.ctx.round_trip_seconds / 2, self._release)
        self._stage.mark("coin")
