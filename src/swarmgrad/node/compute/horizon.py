"""Pruning the ledger: how far back it stays unbroken, and which older blocks and states stay."""

from contextlib import suppress
from itertools import pairwise
from typing import NamedTuple

import msgspec

from swarmgrad.errors import Invalid
from swarmgrad.node.compute import bases, fingerprints
from swarmgrad.node.compute.history import SNAPSHOT, History, commits
from swarmgrad.node.compute.lowest import Lowest
from swarmgrad.node.storage.records import CACHE
from swarmgrad.node.storage.store import Store
from swarmgrad.protocol.rules import ledger, snapshots
from swarmgrad.protocol.rules.proofs import TRUST_DAYS, signers_needed
from swarmgrad.protocol.rules.view import View
from swarmgrad.protocol.types import bitmap
from swarmgrad.protocol.types.canonical import canonical
from swarmgrad.protocol.types.records import parse
from swarmgrad.protocol.types.run import Run

RECENT_BLOCKS, RECENT_BYTES = 1024, 3 << 20
"""So many stay without their aggregates, or a quick swarm would prune a state while a newcomer fetched it."""
TRUST_SECONDS = TRUST_DAYS * 24 * 3600
MOST_HOPS = 8
HOP_SLACK = 1.1
"""A returning member's state lies between two bases, so its roll may differ from both."""


class _Trail(NamedTuple):
    """The bases by which a member can return from any pruned one."""

    through: int
    """The last base that has been looked at."""
    hops: tuple[tuple[int, int], ...]
    """The height and the clock of each."""
    known: frozenset[int]
    """Who has been on every roll since the last hop."""
    needed: int
    """The most signers that any of those rolls asks for."""


_TRAIL, _TRAIL_RECORD = msgspec.msgpack.Decoder(_Trail), f"{CACHE}hops"


class Horizon:
    def __init__(self, store: Store, run: Run, history: History) -> None:
        self._store, self._run, self._history = store, run, history

    def advance(self, view: View, checkpoint: int, lowest: Lowest) -> None:
        """Delete what only checkpoints before this one need. `view` is that after a stored block."""
        store, base = self._store, self._base(view.state.height, checkpoint)
        first = self._history.first_block_for(self._history.block(base).hashed_step) if base else None
        if store.gaps or not first or first <= store.first() or not bases.state_at(store, base):
            return
        hops = self._hops(view, base)
        bans = view.state.roll.banned.values()
        # The cached state must lie after the pruned blocks too, in case the bases are lost.
        store.put(SNAPSHOT, canonical(view.state))
        fingerprints.keep(store, store.first(), first)
        store.prune(first, {*hops, *(hop + 1 for hop in hops), *bans, *self._island(lowest)})
        store.delete_packs(bases.KIND, base, hops)
        store.compact()

    def _base(self, tip: int, checkpoint: int) -> int:
        """The latest that the ledger may begin with, or 0."""
        store, first = self._store, self._store.first()
        for height, size in reversed(store.packs(bases.KIND)):
            if first <= height < tip:
                each = len(store.records(height, 1)[0]) + size // self._run.rules.checkpoint_steps
                recent = tip - height < min(RECENT_BLOCKS, RECENT_BYTES // each)
                if not recent and self._history.block(height).hashed_step <= checkpoint:
                    return height
        return 0

    def _island(self, lowest: Lowest) -> range:
        """The blocks from which the step with the lowest loss is replayed and checked."""
        history, steps = self._history, lowest.packs(self._run)["aggregate"]
        first = history.find(steps.start - 1) if steps else None
        last = history.publisher(lowest.step) if first else None
        return range(first, (last.height if last else first) + 1) if first else range(0)

    def _hops(self, view: View, base: int) -> set[int]:
        """A base is kept if the next would be out of reach of some state since the last that was kept."""
        store, trail = self._store, self._trail(view)
        passed = [height for height in bases.heights(store) if trail.through < height <= base]
        for height, following in pairwise(passed):
            if state := bases.state_at(store, height):
                own = self._from(bases.view_with(store, view, state), (*trail.hops, (height, state.clock)))
                known, needed = trail.known & own.known, max(trail.needed, own.needed)
                reached = len(known.intersection(self._signers(following + 1))) >= int(HOP_SLACK * needed)
                trail = _Trail(height, trail.hops, known, needed) if reached else own
        fresh = [hop for hop in trail.hops if hop[1] > view.state.clock - TRUST_SECONDS]
        trail = trail._replace(hops=tuple(fresh[-MOST_HOPS:]))
        store.put(_TRAIL_RECORD, msgspec.msgpack.encode(trail))
        return {height for height, _ in trail.hops}

    def _trail(self, view: View) -> _Trail:
        with suppress(Invalid):
            return parse(_TRAIL, self._store.get(_TRAIL_RECORD) or b"")
        return self._from(ledger.genesis(view.founded, view.domain.run_id, view.verifier), ())

    def _from(self, view: View, hops: tuple[tuple[int, int], ...]) -> _Trail:
        known = snapshots.trust_in(view)
        return _Trail(view.last_height, hops, frozenset(bitmap.unpack(known.signers)), signers_needed(known))

    def _signers(self, height: int) -> list[int]:
        with suppress(Invalid):
            for commit in commits(self._store, height, 1):
                return list(bitmap.unpack(commit.certificate.signers))
        return []
