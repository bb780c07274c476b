"""The jobs of a simulated format 7 peer that read or write its ledger and its blobs."""

from collections.abc import Iterator
from contextlib import suppress
from functools import singledispatchmethod
from itertools import islice
from typing import Any

from msgspec import msgpack

from swarmgrad.crypto.hashing import Blob
from swarmgrad.errors import Invalid
from swarmgrad.node.storage.store import Store
from swarmgrad.protocol import core_jobs
from swarmgrad.protocol.rules import ledger, snapshots
from swarmgrad.protocol.rules.view import View
from swarmgrad.protocol.sync import stripes
from swarmgrad.protocol.sync.memory import Memory
from swarmgrad.protocol.types.blocks import decode_block
from swarmgrad.protocol.types.canonical import canonical
from swarmgrad.protocol.types.commits import Commit, decode_commit
from swarmgrad.protocol.types.records import encode
from swarmgrad.protocol.types.sync_messages import MAX_COMMITS, Base

WAL_RECORD, HANDOVERS, STATE = "promises", "handovers", "state"


class Disk:
    """It knows no damage, and keeps no fingerprints of the blocks that it prunes."""

    def __init__(self, store: Store, genesis: View, history_steps: int | None) -> None:
        """It keeps the blocks and aggregates of so many steps beyond those that it needs, or else all."""
        self.store, self._genesis, self._history_steps = store, genesis, history_steps

    def recall(self) -> Memory[View]:
        store, view = self.store, self._genesis
        if store.created:
            store.put(WAL_RECORD, encode(core_jobs.WalRecord(0, doubt=core_jobs.ANY_HEIGHT)))
            store.created = False
        if bases := self._bases():
            view = self._view_at(bases[0])
        for commit in self._commits(view.height):
            view = ledger.apply(view, commit.block, is_committed=True)
        record = msgpack.decode(data, type=core_jobs.WalRecord) if (data := store.get(WAL_RECORD)) else None
        tail = list(self._commits(self._first_needed(view.checkpoint[0])))
        blank = record is not None and record.doubt >= view.height
        return Memory(view, tail, record, blank)

    def _commits(self, start: int) -> Iterator[Commit]:
        while records := self.store.records(start, MAX_COMMITS) if start >= self.store.first() else ():
            yield from map(decode_commit, records)
            start += len(records)

    def _bases(self) -> list[int]:
        """The heights of the stored states, the latest first."""
        stored = (height for height, _ in reversed(self.store.packs(STATE)))
        return [height for height in stored if self.store.first() <= height <= self.store.height()]

    def _state_at(self, height: int) -> Blob:
        blob = self.store.read(self.store.pack_digests(STATE, height)[0])
        assert blob
        return blob

    def _view_at(self, height: int) -> View:
        block = next(self._commits(height)).block
        return snapshots.view_at(self._genesis, block, bytes(self._state_at(height).data))

    def _first_needed(self, checkpoint: int) -> int:
        """The height of the block with the first step of a checkpoint."""
        step = stripes.first_step(self._genesis.run, checkpoint)
        blocks = (decode_block(commit.block) for commit in self._commits(self.store.first()))
        return next((block.height for block in blocks if block.step >= step), 1)

    def _handovers(self) -> tuple[Commit, ...]:
        return msgpack.decode(self.store.get(HANDOVERS) or encode(()), type=tuple[Commit, ...])

    @singledispatchmethod
    def perform(self, job: core_jobs.Job[Any]) -> Any:
        raise NotImplementedError(type(job).__name__)

    @perform.register
    def _save_record(self, job: core_jobs.SaveRecord) -> None:
        self.store.put(WAL_RECORD, encode(job.record))

    @perform.register(core_jobs.SaveCommits)
    def _save_commits(self, job: core_jobs.SaveCommits[View]) -> None:
        for base in job.bases:
            self.store.write_pack(STATE, base.last_height, [Blob.of(canonical(base.state))])
        if job.handovers:
            self.store.put(HANDOVERS, encode((*self._handovers(), *job.handovers)[-MAX_COMMITS:]))
        self.store.append_many(job.view.height - len(job.commits), map(encode, job.commits))

    @perform.register(core_jobs.SaveBase)
    def _save_base(self, job: core_jobs.SaveBase[View]) -> None:
        self.store.write_pack(STATE, job.view.last_height, [Blob.of(canonical(job.view.state))])
        self.store.put(HANDOVERS, encode(job.handovers))
        self.store.begin_at(job.view.height - len(job.commits), [encode(commit) for commit in job.commits])

    @perform.register
    def _read_commits(self, job: core_jobs.ReadCommits) -> list[Commit]:
        with suppress(Invalid):
            return list(islice(self._commits(job.start), MAX_COMMITS))
        return []

    @perform.register
    def _find_first(self, job: core_jobs.FindFirst) -> int:
        return self.store.first()

    @perform.register
    def _read_fingerprint(self, job: core_jobs.ReadFingerprint) -> bytes:
        return b""

    @perform.register
    def _find_base(self, job: core_jobs.FindBase) -> Base | None:
        for height in (height for height in self._bases() if height >= job.trust.height):
            page, view, state = (
                self._read_commits(core_jobs.ReadCommits(height)),
                self._view_at(height),
                self._state_at(height),
            )
            offer = Base(tuple(page), handovers=self._handovers())
            if proofs := snapshots.PROOFS.witnesses(job.trust, offer, len(view.state.roll.members)):
                commits, first = page[: page.index(proofs[-1]) + 1], self._first_needed(view.checkpoint[0])
                return Base(tuple(commits), ((state.digest, state.size),), first, offer.handovers)
        return None

    @perform.register
    def _save_blobs(self, job: core_jobs.SaveBlobs) -> None:
        self.store.write_pack(job.kind, job.number, job.blobs)

    @perform.register
    def _read_blobs(self, job: core_jobs.ReadBlobs) -> list[Blob | None]:
        return list(map(self.store.read, job.digests))

    @perform.register
    def _tidy(self, job: core_jobs.Tidy) -> None:
        """History is cut only at a checkpoint, so that the oldest stored state can still be offered."""
        run = self._genesis.run
        if self._history_steps is not None:
            oldest = (
                stripes.next_checkpoint(run, job.keep_from - self._history_steps) - run.rules.checkpoint_steps
            )
            if oldest > run.start:
                self.store.prune(first := self._first_needed(oldest))
                self.store.delete_packs(STATE, first)
                self.store.delete_packs("aggregate", oldest)
                self.store.delete_packs("checkpoint", oldest)
