"""Getting the bytes behind a case from their holder to its jurors, and onto the disks that keep a ban."""

from collections.abc import Callable, Iterable, Sequence
from functools import partial

from swarmgrad.crypto.hashing import Blob
from swarmgrad.protocol.context import Context, Scope
from swarmgrad.protocol.grid_routes import routes_of
from swarmgrad.protocol.jobs import ReadBlobs, SaveBlobs
from swarmgrad.protocol.net.fetch import Fetcher
from swarmgrad.protocol.net.routes import MIN_RELAYS
from swarmgrad.protocol.rules.state.state import Case, LedgerEvent
from swarmgrad.protocol.rules.trials import cases, evidence, juries
from swarmgrad.protocol.types.run import PeerId

SMALL_EVIDENCE_BYTES = 1 << 20
"""Every peer keeps a ban's exhibits up to this size. Larger ones stay with jurors and archives."""
SHARING_JURORS = 6
"""How many of a case's jurors I dial for its exhibits."""
HELD_BLOCKS = 4
"""A case's exhibits stay in memory for so long after it, for those who keep its verdict."""


def _parties(case: Case) -> list[PeerId]:
    """Who should have the exhibits: first the one that loses the case without them."""
    return [case.accuser, case.accused[0]]


class Exhibits:
    def __init__(self, ctx: Context, fetcher: Fetcher) -> None:
        self._ctx, self._fetcher = ctx, fetcher
        self._recording: dict[Scope, Sequence[PeerId]] = {}
        """Each with the jurors to dial for it."""
        self._retrying: Scope | None = None
        self._carried: dict[bytes, Scope] = {}

    @property
    def recording(self) -> bool:
        """The exhibits of a new ban are still on their way to my disk."""
        return any(scope.open and scope is not self._retrying for scope in self._recording)

    def links(self) -> set[PeerId]:
        """Either a holder or a juror may be unable to take calls, and jurors pass exhibits on."""
        state, me, peers = self._ctx.view.state, self._ctx.me, set[PeerId]()
        for case in state.trials.cases.values():
            jurors = juries.called(case) if self._has_any(case) else ()
            for holder in _parties(case)[: 1 + juries.is_hung(state, case)]:
                hidden = not state.membership.members[holder].address
                if me == holder:
                    # Links that I have not asked for would share a budget with any flood.
                    peers.update(jurors)
                elif me in jurors:
                    peers.update(self._sharers(case) if hidden else (), [holder])
        return peers.union(*(jurors for scope, jurors in self._recording.items() if scope.open))

    def _has_any(self, case: Case) -> bool:
        if evidence.has_exhibits(case.charge):
            return True
        return not case.refuted and bool(evidence.shown_input(self._ctx.view, cases.accusation_of(case)))

    def _sharers(self, case: Case) -> list[PeerId]:
        """Jurors that can pass on what a holder behind NAT has given them. One is likely to be honest."""
        view = self._ctx.view
        return self._dialable(case)[: max(SHARING_JURORS, 2 * routes_of(view).width)]

    def review(self) -> None:
        """Where few take calls, no honest one may be on a jury. So all pass on a hung case's exhibits."""
        ctx, view = self._ctx, self._ctx.view
        for key in self._carried.keys() - view.state.trials.cases.keys():
            self._carried.pop(key).close()
        for key, case in view.state.trials.cases.items():
            stuck = juries.is_hung(view.state, case) and _parties(case)[0] not in view.dialable
            if stuck and key not in self._carried and ctx.me in view.dialable:
                routes, self._carried[key] = routes_of(view), ctx.forever.child()
                if (routes.star or routes.pooled) and routes.width > MIN_RELAYS:
                    self.collect(case, self._carried[key], lambda _: None)

    def keep(self) -> None:
        """A case may wait in line for longer than its exhibits would stay in memory.

        Call before the blobs are swept, since a peer that was cut off learns of the case many blocks late.
        """
        ctx = self._ctx
        for case in ctx.view.state.trials.cases.values():
            if ctx.me in (case.accuser, *case.accused):
                for blob in self._held(case):
                    ctx.blobs.hold(blob, ctx.view.height + HELD_BLOCKS)

    def _held(self, case: Case) -> list[Blob]:
        wanted = evidence.exhibits(self._ctx.view, cases.accusation_of(case))
        return [blob for digest, _ in wanted if (blob := self._ctx.blobs.held(digest))]

    def record(self, news: Iterable[LedgerEvent], ended: Callable[[Case, bool], None]) -> None:
        """Collect the exhibits behind the last block's bans, for `swarmgrad verify`."""
        ctx = self._ctx
        for case in cases.behind_bans(news):
            wanted = evidence.exhibits(ctx.view, cases.accusation_of(case))
            # Beyond a mesh a slice has dozens of tiles, and a message for each would swamp a wave of bans.
            few = ctx.view.meshed or len(wanted) == 1
            if few and sum(size for _, size in wanted) <= SMALL_EVIDENCE_BYTES:
                self._record(case, (), partial(ended, case))
            elif self.archiving:
                # None of my neighbours need have been a juror.
                self._record(case, self._dialable(case), partial(ended, case))

    def retry(self, case: Case, ended: Callable[[bool], None], relink: Callable[[], None]) -> None:
        """One more attempt, for which a finished run does not wait."""
        self._retrying = self._record(case, self._dialable(case), ended, relink)

    def _dialable(self, case: Case) -> list[PeerId]:
        return [
            juror for juror in juries.called(case) if self._ctx.view.state.membership.members[juror].address
        ]

    @property
    def archiving(self) -> bool:
        return self._ctx.options.archive

    def _record(
        self,
        case: Case,
        dial: Sequence[PeerId],
        ended: Callable[[bool], None],
        relink: Callable[[], None] = lambda: None,
    ) -> Scope:
        """`ended` learns whether the exhibits are on my disk."""
        ctx, scope = self._ctx, self._ctx.forever.child()

        def widen() -> None:
            self._recording[scope] = dial
            relink()

        def end(saved: bool) -> None:
            scope.close()
            ended(saved)

        self._recording = {other: jurors for other, jurors in self._recording.items() if other.open}
        self._recording[scope], patience = dial[:SHARING_JURORS], 8 * ctx.step_seconds + 10
        if len(dial) > SHARING_JURORS:
            # The first may be hostile or down, and a false accuser chooses which jurors it serves.
            scope.after(patience / 4, widen)
        scope.after(patience, partial(end, False))
        self.collect(case, scope, lambda _: end(True), juries.called(case))
        return scope

    def collect(
        self, case: Case, scope: Scope, then: Callable[[list[Blob]], None], sources: Sequence[PeerId] = ()
    ) -> None:
        wanted = evidence.exhibits(self._ctx.view, cases.accusation_of(case))

        def fetched(blobs: list[Blob]) -> None:
            scope.run(SaveBlobs("evidence", case.opened, blobs), lambda _: then(blobs))

        def looked(found: list[Blob | None]) -> None:
            pairs = zip(found, wanted, strict=True)
            blobs = [blob for blob, named in pairs if blob and (blob.digest, blob.size) == named]
            if len(blobs) == len(wanted):
                # A liar may name any blob, such as a slice that will be pruned.
                fetched(blobs)
            else:
                parties = _parties(case)
                hidden = self._ctx.view.dialable.isdisjoint([self._ctx.me, parties[0]])
                likely = parties + self._sharers(case) if hidden else parties
                self._fetcher.get_all(wanted, scope, fetched, sources or likely)

        if wanted:
            scope.run(ReadBlobs([digest for digest, _ in wanted]), looked)
        else:
            scope.after(0, partial(then, []))
