"""Where the other voters stand. Neighbours say so on their links, and the rest are polled through relays."""

from collections import Counter, deque
from collections.abc import Callable, Iterable
from itertools import filterfalse
from math import inf
from statistics import median

from swarmgrad.protocol.core import Core
from swarmgrad.protocol.net.routes import MIN_RELAYS
from swarmgrad.protocol.net.routing import Router
from swarmgrad.protocol.pace import bounded
from swarmgrad.protocol.rules import clock
from swarmgrad.protocol.types.net_messages import Routed
from swarmgrad.protocol.types.records import Signed
from swarmgrad.protocol.types.run import PeerId
from swarmgrad.protocol.types.sync_messages import Poll, Status, StatusReply

POLLS_PER_LINK = 10
"""The polls that I send through one link at once. A relay passes on that many in one heartbeat."""
POLLS_UNDER_WAY = 64
"""After a general reboot all poll all, and the relays' queues hold about so many polls of each."""
LEAST_WAIT_SECONDS, LONGEST_WAIT_SECONDS, VOTERS_PER_SECOND = 1.0, 8.0, 16
"""The bounds on the time after which a poll counts as lost. Few voters cannot fill a queue for long."""
SEARCH_SECONDS = 3.0
"""While the ledger stands still, I ask this often after the distant voters that are silent."""
ANSWER_LIFE_SECONDS = 60.0
"""How long an answer shows that a voter is there."""
STUCK_SECONDS = 10
"""The least time without a block that counts as a pause, if no cause is known."""
SILENCE_SHARE, BRIEF_SECONDS, RAREST_SECONDS = 1 / 16, 1.0, 30.0
"""In a pause, a silent member is polled again after this share of its silence, once that is not brief."""
EVERY_RELAY_TRIES = 4
"""One in so many polls of a silent member goes without regard to which relays have served me."""
SOUGHT_AT_ONCE = 16
"""The new voters that one search polls. Silence may come of overload, so they are few."""


def _sits_out(said: Status | Poll, height: int, round: int) -> bool:
    return said.height == height and said.muted_through >= round


class StatusPoll:
    """Every answer dates from after my start: links are new, and a polled peer signs my start-up nonce."""

    def __init__(self, ctx: Core, router: Router, status: Callable[[], Status]) -> None:
        self._ctx, self._router, self._status = ctx, router, status
        self.latest: dict[PeerId, Status] = {}
        self._muted: dict[PeerId, Status | Poll] = {}
        self._heard_at: dict[PeerId, float] = {}
        self._sought: dict[PeerId, float] = {}
        """When I began to look for each distant voter."""
        self._asked_at = 0.0
        self._in_vain: dict[PeerId, tuple[float, float]] = {}
        """The times of the first and the last poll that each member has left unanswered."""
        self.carriers: set[PeerId] = set()
        """The neighbours that have brought me another's answer."""
        self._tries: Counter[PeerId] = Counter()
        """How often I have polled each member since its last answer."""
        self._polled_at: dict[PeerId, float] = {}
        self._last_polls: deque[tuple[PeerId, float]] = deque(maxlen=3 * POLLS_UNDER_WAY)
        self._sitting_out: tuple[tuple[int, int], set[PeerId]] = (0, 0), set()
        """For the last height and round that were asked about. Every answer leads to that question."""

    def hear(self, peer: PeerId, status: Status) -> None:
        if peer >= 0:
            self.latest[peer], self._heard_at[peer] = status, self._ctx.now
            self._in_vain.pop(peer, None)
            self._tries.pop(peer, None)
            self.hear_of_rounds(peer, status)

    def hear_of_rounds(self, peer: PeerId, said: Status | Poll) -> None:
        if said.muted_through >= 0:
            self._muted[peer] = said
            turn, peers = self._sitting_out
            peers.add(peer) if _sits_out(said, *turn) else peers.discard(peer)

    @property
    def room(self) -> int:
        """For further polls. More would only lengthen the queues in which the last ones wait.

        A poll is lost after twice the time that answers have lately taken, as most may be to the dead.
        """
        now, heard_at = self._ctx.now, self._heard_at
        ages = [now - at for peer, at in self._last_polls if heard_at.get(peer, -inf) < at]
        times = [heard_at[peer] - at for peer, at in self._last_polls if heard_at.get(peer, -inf) >= at]
        longest = min(len(self._ctx.view.voters) / VOTERS_PER_SECOND, LONGEST_WAIT_SECONDS)
        lost = max(min(2 * median(times) if times else inf, longest), LEAST_WAIT_SECONDS)
        return max(POLLS_UNDER_WAY - sum(age < lost for age in ages), 0)

    def _rests(self, peer: PeerId) -> bool:
        first, last = self._in_vain.get(peer, (0, 0))
        rest = min(SILENCE_SHARE * (last - max(first, self._ctx.committed_at)), RAREST_SECONDS)
        return rest > max(BRIEF_SECONDS, self._ctx.now - last)

    def poll(
        self, peers: Iterable[PeerId], *, detour: bool, dialled_too: bool = True, paced: bool = False
    ) -> int:
        """Returns how many were asked. Those whom I have asked least lately go first."""
        ctx, distant = self._ctx, sorted(filterfalse(self._rests, set(peers) - self._ctx.links))
        if not dialled_too:
            distant = [peer for peer in distant if not self._router.is_dialled(peer)]
        signed = self._sign_poll()
        count = min(len(distant), POLLS_PER_LINK * len(ctx.links), self.room if paced else len(distant))
        distant = ctx.random.sample(distant, len(distant) if count else 0)
        if count < len(distant):
            distant.sort(key=lambda peer: self._polled_at.get(peer, -inf))
        for peer in distant[:count]:
            unanswered, self._polled_at[peer] = peer in self._in_vain, ctx.now
            self._in_vain[peer] = self._in_vain.get(peer, (ctx.now,))[0], ctx.now
            self._last_polls.append((peer, ctx.now))
            self._tries[peer] += 1
            if paced and len(distant) > POLLS_PER_LINK and (carriers := self._carriers_to(peer)):
                ctx.send(carriers, Routed(peer, signed))
            elif self._router.routes.star:
                # I need only most of the answers, and soon ask again.
                self._router.scatter(peer, signed, MIN_RELAYS)
            elif unanswered or len(distant) <= POLLS_UNDER_WAY:
                self._router.to(peer, signed, detour=detour and unanswered)
            else:
                relays = self._router.relays(peer)
                ctx.send(ctx.random.sample(relays, min(MIN_RELAYS, len(relays))), Routed(peer, signed))
        return count

    def _sign_poll(self) -> Signed:
        return self._ctx.sign(Poll(self._ctx.view.height, self._status().muted_through))

    def _carriers_to(self, peer: PeerId) -> list[PeerId]:
        """Most relays may be silent, so one that has served me is worth several others, until it stops."""
        if (tries := self._tries[peer]) % EVERY_RELAY_TRIES == 0:
            return []
        proven = [relay for relay in self._router.all_relays(peer) if relay in self.carriers]
        return self._ctx.random.sample(proven, min(tries, MIN_RELAYS, len(proven)))

    def look_for(self, peers: set[PeerId], everybody: bool = False) -> set[PeerId]:
        """Call on each heartbeat with the voters to keep asking. Returns those that have failed to answer.

        Unless it must be `everybody`, I ask a sample, and more only while a third of it is silent. If all
        asked everybody in each slow step, the signatures alone would keep a large swarm from finishing it.
        """
        ctx, now = self._ctx, self._ctx.now
        self._sought = {peer: since for peer, since in self._sought.items() if peer in peers}

        def unheard(seconds: float) -> set[PeerId]:
            sought, heard_at = self._sought.items(), self._heard_at
            return {peer for peer, since in sought if heard_at.get(peer, -inf) < max(since, now - seconds)}

        begins = not self._sought or (everybody and len(self._sought) < len(peers))
        if peers and (begins or now >= self._asked_at + SEARCH_SECONDS):
            again, others = sorted(unheard(ANSWER_LIFE_SECONDS / 2)), sorted(peers - self._sought.keys())
            doubtful = 3 * len(unheard(ANSWER_LIFE_SECONDS)) >= len(self._sought)
            most = len(peers) if everybody else SOUGHT_AT_ONCE
            new = ctx.random.sample(others, min(most, len(others))) if doubtful or everybody else []
            self._sought |= dict.fromkeys(new, now)
            asked = [*new, *ctx.random.sample(again, min(most, len(again)))]
            self.poll(asked, detour=True)
            if linked := sorted(ctx.links.intersection(asked)):
                ctx.send(linked, ctx.sign(Poll(ctx.view.height)))
            self._asked_at = now
        if not ctx.links:
            return peers
        return {peer for peer in unheard(ANSWER_LIFE_SECONDS) if now >= self._sought[peer] + SEARCH_SECONDS}

    @property
    def blank(self) -> set[PeerId]:
        """The voters whose last word was that they have lost their ledgers, and may not vote yet."""
        return {peer for peer, said in self.latest.items() if said.blank} & self._ctx.view.voters

    @property
    def awaited(self) -> set[PeerId]:
        """Those that have not answered since I began to look for them."""
        return {peer for peer, since in self._sought.items() if self._heard_at.get(peer, -inf) < since}

    @property
    def searching(self) -> bool:
        """Some voter that I look for has neither answered nor failed to."""
        early = self._ctx.now - SEARCH_SECONDS
        return any(since > max(early, self._heard_at.get(peer, -inf)) for peer, since in self._sought.items())

    def answer(self, sender: PeerId, poll: Signed) -> None:
        """The answer starts back the way that the poll came, which is known to work."""
        ctx, status = self._ctx, self._status()
        self._in_vain.pop(poll.signer, None)
        signed = ctx.sign(StatusReply(status.height, poll.nonce, status))
        ctx.send([sender], signed if sender == poll.signer else Routed(poll.signer, signed, detour=True))
        is_unasked = ctx.now > self._polled_at.get(poll.signer, -inf) + LEAST_WAIT_SECONDS
        if sender != poll.signer and is_unasked and not (ctx.life.resumed or poll.signer in self.latest):
            # After a general reboot this finds the living, however many dead my own polls are waiting for.
            self._polled_at[poll.signer] = ctx.now
            ctx.send([sender], Routed(poll.signer, self._sign_poll()))

    def adopt_pace(self) -> None:
        """Until I have timed a step, the median of the voters' figures is a better guess than the default."""
        ctx = self._ctx
        told = [said.step_seconds for peer, said in self.latest.items() if peer in ctx.view.voters]
        mostly_honest = len(told) > max(1, 2 * ctx.view.hostile)
        if mostly_honest and not ctx.pace.typical("step", 0) and (seconds := median(told)) > 0:
            ctx.pace.adopt("step", seconds)

    def is_overdue(self, seconds: float) -> bool:
        """Whether that is unusually long for a block, by the ledger's pace and that of my neighbours."""
        ctx = self._ctx
        told = [said.step_seconds for peer, said in self.latest.items() if peer in ctx.links]
        usual = bounded(median(told or [0]), ctx.step_seconds, told, ctx.hostile_links)
        return seconds > STUCK_SECONDS + 3 * max(usual, 0 if ctx.view.crews else clock.MIN_TICK_SECONDS)

    @property
    def unsaved(self) -> set[PeerId]:
        """Those, myself included, that have the last block but have said that it is not on their disks."""
        ctx = self._ctx
        statuses = {peer: self.latest[peer] for peer in ctx.links & self.latest.keys()}
        return {
            peer
            for peer, said in (statuses | {ctx.me: self._status()}).items()
            if said.height == ctx.view.height and said.saved_height < ctx.view.last_height
        }

    @property
    def full(self) -> set[PeerId]:
        """Those of the `unsaved` that have said so long after the block. Just after it, everybody does."""
        ctx = self._ctx
        late = ctx.committed_at + STUCK_SECONDS
        return {peer for peer in self.unsaved if self._heard_at.get(peer, ctx.now) > late}

    def is_in_doubt(self, peer: PeerId) -> bool:
        """It has said that it sits out some rounds of my height."""
        return peer in self._muted and self._muted[peer].height == self._ctx.view.height

    def sitting_out(self, round: int) -> set[PeerId]:
        """The voters that have said that they will not vote in this round of my height."""
        if (turn := (self._ctx.view.height, round)) != self._sitting_out[0]:
            self._muted = {peer: said for peer, said in self._muted.items() if said.height >= turn[0]}
            self._sitting_out = turn, {peer for peer, said in self._muted.items() if _sits_out(said, *turn)}
        return set(self._sitting_out[1])
