"""Pulling blobs by digest from whichever peers have them, and serving theirs in turn."""

from collections import Counter
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field

from swarmgrad.crypto.hashing import Blob
from swarmgrad.protocol.context import X
from swarmgrad.protocol.blocks import MAX_BLOCK_BYTES
from swarmgrad.protocol.context import Context, Scope
from swarmgrad.protocol.jobs import CHUNK_BYTES, ReadBlobs
from swarmgrad.protocol.messages import Give, Lack, Want
from swarmgrad.protocol.run import PeerId

REPEATS = 3
"""How often one peer may have the same blob from me within a minute."""
READS_PER_PEER = 8
PICKY_SWEEPS = 4
"""Silent peers are asked in only one of so many sweeps."""
ROUND_TRIP_BYTES = 1 << 18
"""Added to each size, so that one estimate of seconds for a byte fits small blobs as well as large ones."""


@dataclass(eq=False)
class _Pull:
    digest: bytes
    size: range
    scope: Scope
    then: Callable[[Blob], None]
    preferred: Sequence[PeerId]
    exclusive: bool
    bulk: bool
    tried: set[PeerId] = field(default_factory=set)
    source: PeerId | None = None
    asked_at: float = 0
    asked_after: int = 0
    """The bulk bytes that had come by then."""
    attempt: int = 0
    timeouts: int = 0
    sweeps: int = 0


class Fetcher:
    """Asks one peer at a time, and turns to another at a refusal or a silence. A late answer still counts."""

    def __init__(self, ctx: Context) -> None:
        self._ctx = ctx
        self._pulls: dict[bytes, list[_Pull]] = {}
        self._bulk_bytes = 0
        self.asked: set[PeerId] = set()
        """These may send me blobs even if they are not members."""

    def get(
        self,
        digest: bytes,
        size: int | range,
        scope: Scope,
        then: Callable[[Blob], None],
        preferred: Sequence[PeerId] = (),
        *,
        delay: float = 0,
        exclusive: bool = False,
        bulk: bool = False,
    ) -> None:
        """`delay` lets a blob that is probably on its way arrive. `exclusive` asks only `preferred`.

        `bulk` pulls may fill my link, so each is overdue only once there has been time for them all.
        """
        sizes = size if isinstance(size, range) else range(size, size + 1)
        if (blob := self._ctx.held(digest)) and blob.size in sizes:
            return then(blob)
        pull = _Pull(digest, sizes, scope, then, preferred, exclusive, bulk)
        self._pulls.setdefault(digest, []).append(pull)
        return self._retry(pull, delay)

    def get_all(
        self,
        wanted: Sequence[tuple[bytes, int]],
        scope: Scope,
        then: Callable[[list[Blob]], None],
        preferred: Sequence[PeerId],
    ) -> None:
        blobs: dict[bytes, Blob] = {}
        sizes = dict(wanted)

        def collect(blob: Blob) -> None:
            blobs[blob.digest] = blob
            if len(blobs) == len(sizes):
                then([blobs[digest] for digest, _ in wanted])

        for digest, size in sizes.items():
            self.get(digest, size, scope, collect, preferred)

    def arrived(self, sender: PeerId, blob: Blob) -> None:
        for pull in self._pulls.pop(blob.digest, ()):
            pull.attempt = -1  # Cancels its timer.
            self._bulk_bytes += blob.size * pull.bulk
            if pull.source == sender:
                size = self._bulk_bytes - pull.asked_after if pull.bulk else blob.size
                seconds_per_byte = (self._ctx.now - pull.asked_at) / (size + ROUND_TRIP_BYTES)
                self._ctx.pace.record("bulk" if pull.bulk else "fetch", seconds_per_byte)
                self._ctx.forgive("fetch", sender, struck=pull.timeouts > 0)
            if pull.scope.open and blob.size in pull.size:
                pull.then(blob)

    def refused(self, sender: PeerId, digest: bytes | None = None) -> None:
        """Without a digest, everything that was asked of the sender: its link is gone."""
        groups = [self._pulls.get(digest, [])] if digest else list(self._pulls.values())
        for pull in (pull for pulls in groups for pull in pulls if pull.source == sender):
            self._retry(pull, 0)

    def sweep(self) -> None:
        live = {digest: [pull for pull in pulls if pull.scope.open] for digest, pulls in self._pulls.items()}
        self._pulls = {digest: pulls for digest, pulls in live.items() if pulls}
        self.asked &= self._ctx.links

    def _retry(self, pull: _Pull, delay: float) -> None:
        pull.attempt += 1
        attempt = pull.attempt

        def fire() -> None:
            if pull.attempt == attempt:
                if pull.source is not None and delay:
                    if pull.bulk and self._ctx.now < pull.asked_at + self.bulk_patience():
                        return pull.scope.after(delay, fire)
                    self._ctx.strike("fetch", pull.source)
                    pull.timeouts += 1
                self._ask(pull)
            return None

        pull.scope.after(delay, fire)

    def _choose(self, pull: _Pull) -> PeerId | None:
        """Asking a silent peer costs a timeout, so the responsive get a few sweeps first."""
        ctx = self._ctx
        choices = [peer for peer in pull.preferred if peer in ctx.links and peer not in pull.tried]
        picky = not pull.exclusive and pull.sweeps % PICKY_SWEEPS != PICKY_SWEEPS - 1
        if picky:
            choices = [peer for peer in choices if self._is_responsive(peer) or self._is_untried(peer)]
        if not choices and not pull.exclusive and len(pull.tried) < len(pull.preferred) + 4:
            choices = sorted(ctx.links - pull.tried)
            if picky and any(map(self._is_responsive, ctx.links)):
                choices = [peer for peer in choices if self._is_responsive(peer)]
        if picky and "a" in X:
            choices = [peer for peer in choices if ctx.has_spoken(peer)] or choices
        busy = Counter(other.source for pulls in self._pulls.values() for other in pulls if other.scope.open)
        return min(ctx.random.sample(choices, min(3, len(choices))), key=busy.__getitem__, default=None)

    def _is_responsive(self, peer: PeerId) -> bool:
        return self._ctx.is_lively(peer) and not self._ctx.strikes["fetch", peer]

    def _is_untried(self, peer: PeerId) -> bool:
        """A peer outside my row and column, such as an accuser, has had no reason to send me anything."""
        ctx, grid = self._ctx, self._ctx.view.grid
        distant = ctx.seated and peer in grid.place and peer not in grid.neighbours(ctx.me)
        return distant and peer not in ctx.view.quiet and not ctx.strikes["fetch", peer]

    def _ask(self, pull: _Pull) -> None:
        ctx = self._ctx
        source = pull.source = self._choose(pull)
        if source is None:
            pull.tried.clear()
            pull.sweeps += 1
            return self._retry(pull, min(2.0, 0.02 * 2 ** min(pull.sweeps, 8)))
        pull.tried.add(source)
        pull.asked_at, pull.asked_after = ctx.now, self._bulk_bytes
        self.asked.add(source)
        ctx.send([source], Want(pull.digest))
        patience = self._patience("bulk" if pull.bulk else "fetch", pull.size[-1])
        return self._retry(pull, patience * 1.5 ** min(pull.timeouts, 6))

    def bulk_patience(self) -> float:
        """Asking a second peer too soon would make a slow link carry everything twice."""
        pulls = (pull for pulls in self._pulls.values() for pull in pulls if pull.bulk and pull.scope.open)
        return self._patience("bulk", sum(pull.size[-1] for pull in pulls if pull.source is not None))

    def _patience(self, kind: str, size: int) -> float:
        pace = self._ctx.pace
        guess = min(1e-6, pace.typical("upload", 1e-6)) if kind == "fetch" and "b" in X else 1e-6
        return 0.1 + 3 * pace.typical(kind, guess) * (size + ROUND_TRIP_BYTES)


class Server:
    """Answers requests from memory or disk. Old data goes out behind the step's own traffic."""

    def __init__(self, ctx: Context) -> None:
        self._ctx = ctx
        self._served: Counter[tuple[PeerId, bytes]] = Counter()
        self._reading: Counter[PeerId] = Counter()
        self._since = 0.0
        self._spent: Counter[PeerId] = Counter()
        self._hurried: Counter[PeerId] = Counter()
        self._renewed = -1, 0.0
        """The height and the time at which the rations were last renewed."""

    def _is_rationed(self, peer: PeerId) -> bool:
        """A peer that votes is not catching up, unless it has restarted since, which a newer link shows."""
        view = self._ctx.view
        if peer not in view.grid.voters or peer in view.quiet:
            return False
        # A vote shows in the block after its own.
        return view.state.seen[peer] > self._ctx.linked.get(peer, 0) + 1

    def _has_ration(self, peer: PeerId) -> bool:
        """A rationed peer needs no more of me than about one aggregate a step."""
        ctx, view = self._ctx, self._ctx.view
        if self._renewed[0] != view.height or ctx.now > self._renewed[1] + ctx.step_seconds:
            self._renewed = view.height, ctx.now
            self._spent.clear()
            self._hurried.clear()
        aggregate = view.grid.columns * view.codec().size("slice")
        return not self._is_rationed(peer) or self._spent[peer] < max(aggregate, CHUNK_BYTES)

    def allow(self, peer: PeerId, what: bytes) -> bool:
        if self._ctx.now - self._since > 60:
            self._served.clear()
            self._since = self._ctx.now
        self._served[peer, what] += 1
        return self._served[peer, what] <= REPEATS

    def lane(self, peer: PeerId) -> str:
        if "k" not in X: return "step"
        self._has_ration(peer)
        self._hurried[peer] += 1
        return "step" if self._hurried[peer] <= (1 if "K" in X else 2) else "background"

    def allow_page(self, peer: PeerId, start: int) -> bool:
        """A page of the ledger counts like a blob of the largest size that it may have."""
        allowed = self._has_ration(peer) and self.allow(peer, b"page" + start.to_bytes(8))
        self._spent[peer] += allowed * MAX_BLOCK_BYTES
        return allowed

    def want(self, sender: PeerId, digest: bytes) -> None:
        ctx = self._ctx

        def answer(blob: Blob | None, *, fresh: bool) -> None:
            if blob and self._has_ration(sender) and self.allow(sender, digest):
                self._spent[sender] += blob.size
                ctx.send([sender], Give(), blob, self.lane(sender) if fresh else "background")
            else:
                ctx.send([sender], Lack(digest))

        def read(blobs: list[Blob | None]) -> None:
            self._reading -= Counter([sender])
            answer(blobs[0], fresh=False)

        if (blob := ctx.held(digest)) or self._reading[sender] >= READS_PER_PEER:
            answer(blob, fresh=self._is_neighbour(sender) and digest not in ctx.unhurried)
        elif not self._has_ration(sender) or (
            self._served[sender, digest] >= REPEATS and not self.allow(sender, digest)
        ):
            answer(None, fresh=False)
        else:
            self._reading[sender] += 1
            ctx.forever.run(ReadBlobs([digest]), read)

    def _is_neighbour(self, peer: PeerId) -> bool:
        """Any member may dial me, but no step waits for what I send to the others."""
        ctx, grid = self._ctx, self._ctx.view.grid
        return peer in grid.place and (ctx.view.meshed or (ctx.seated and peer in grid.neighbours(ctx.me)))
