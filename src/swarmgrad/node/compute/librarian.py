"""Carries out the jobs that read or write the ledger and the stored blobs. They need no model and no task."""

from collections.abc import Callable
from contextlib import suppress
from functools import singledispatchmethod
from itertools import islice
from typing import Any

from swarmgrad.crypto.hashing import Blob
from swarmgrad.errors import DiskError, Invalid
from swarmgrad.node.compute import bases, fingerprints, handovers
from swarmgrad.node.compute.history import SNAPSHOT, WAL_RECORD, History, commits, sound_blocks
from swarmgrad.node.compute.leftovers import Leftovers
from swarmgrad.node.storage.overflow import Overflow
from swarmgrad.protocol import core_jobs as jobs
from swarmgrad.protocol.rules import ledger
from swarmgrad.protocol.rules.proofs import witnesses
from swarmgrad.protocol.rules.view import View
from swarmgrad.protocol.types.blocks import StepRecord
from swarmgrad.protocol.types.canonical import canonical
from swarmgrad.protocol.types.commits import Commit
from swarmgrad.protocol.types.records import MAX_BLOCK_BYTES, encode
from swarmgrad.protocol.types.sync_messages import Base

SNAPSHOT_BLOCKS = 32
SEARCHED_STATES = 4


class Librarian:
    def __init__(
        self, store: Overflow, history: History, files: Callable[[bytes], Blob | None] = lambda _: None
    ) -> None:
        """`files` finds blobs that live outside the store."""
        self._store, self._history, self._files = store, history, files
        self.leftovers = Leftovers(store)
        self.saved: View | None = None
        """The view after the last block that this process has stored."""
        self._just_saved: dict[bytes, Blob] = {}
        """The last aggregate. Its step looks for it once it is committed, and need not wait for the disk."""

    @singledispatchmethod
    def perform(self, job: object) -> Any:
        raise TypeError(f"no such job: {job!r}")

    @perform.register
    def _save_record(self, job: jobs.SaveRecord) -> None:
        record, data = job.record, encode(job.record)
        only_doubt = record == jobs.WalRecord(record.height, doubt=record.doubt)
        return self._store.put(WAL_RECORD, data) if only_doubt else self._store.promise(WAL_RECORD, data)

    @perform.register
    def _hold_writes(self, job: jobs.HoldWrites) -> None:
        self._store.hold()

    @perform.register(jobs.SaveCommits)
    def _save_commits(self, job: jobs.SaveCommits) -> None:
        store, state = self._store, job.view.state
        before = state.height - len(job.commits)
        for base in job.bases:
            bases.save(store, base.state)
        handovers.add(store, job.handovers)
        store.append_many(before + 1, [encode(commit) for commit in job.commits])
        if before // SNAPSHOT_BLOCKS != state.height // SNAPSHOT_BLOCKS:
            store.put(SNAPSHOT, canonical(state))
        self.saved = job.view

    @perform.register(jobs.SaveBase)
    def _save_base(self, job: jobs.SaveBase) -> None:
        handovers.add(self._store, job.handovers)
        bases.begin_at(self._store, job.commits, job.view.state)

    @perform.register
    def _find_first(self, job: jobs.FindFirst) -> int:
        return self._store.first()

    @perform.register
    def _read_fingerprint(self, job: jobs.ReadFingerprint) -> bytes:
        return fingerprints.read(self._store, job.height)

    @perform.register
    def _find_base(self, job: jobs.FindBase) -> Base | int | None:
        store, links = self._store, handovers.read(self._store)
        heights = [height for height in bases.heights(store) if job.trust.height <= height <= job.latest]
        for height in reversed(heights[-SEARCHED_STATES:]):
            page = self._read_commits(jobs.ReadCommits(height))
            offer = Base(tuple(page), handovers=links)
            state = bases.state_at(store, height) if page and witnesses(job.trust, offer) else None
            if state and (proofs := witnesses(job.trust, offer, len(state.roll.members))):
                first = self._history.first_block_for(state.training.checkpoint[0]) or 0
                proof, pieces = page[: page.index(proofs[-1]) + 1], bases.pieces(store, height)
                return Base(tuple(proof), tuple(pieces), first if first >= store.first() else 0, links)
        return max(heights[:-SEARCHED_STATES], default=None)

    @perform.register
    def _save_blobs(self, job: jobs.SaveBlobs) -> None:
        self._store.write_pack(job.kind, job.number, job.blobs)
        if job.kind == "aggregate":
            self._just_saved = {blob.digest: blob for blob in job.blobs}

    @perform.register
    def _read_blobs(self, job: jobs.ReadBlobs) -> list[Blob | None]:
        def read(name: bytes) -> Blob | None:
            if job.asked_at is None and (blob := self._just_saved.pop(name, None)) and self._store.has(name):
                return blob
            # The disk goes first, since a blob that is being pruned is kept before it is deleted.
            stored = self._store.read(name) or self._files(name)
            left = None if job.asked_at is None else self.leftovers.asked_for(name, job.asked_at)
            return stored or left

        return list(map(read, job.digests))

    @perform.register
    def _prepend(self, job: jobs.PrependCommits) -> tuple[Commit, int] | None:
        return bases.prepend(self._store, job.commits)

    @perform.register
    def _find_gaps(self, job: jobs.FindGaps) -> list[tuple[int, StepRecord]]:
        works = (block.work for block in sound_blocks(self._store, job.heights.start, job.heights.stop - 1))
        return [(work.number, work) for work in works if work and not all(map(self._store.has, work.roots))]

    @perform.register
    def _list_steps(self, job: jobs.ListSteps) -> list[int]:
        def numbers(kind: str) -> set[int]:
            unread = self._store.unread_packs(kind)  # First, since one may become readable meanwhile.
            return unread.union(number for number, _ in self._store.packs(kind))

        unread, start = self._store.unread_packs("checkpoint"), self._history.stored_start()
        is_stored = start.step in unread or not start.missing()
        has_start = 0 in numbers("initial") or (start.step and is_stored)
        return sorted(numbers("aggregate") | ({start.step} if has_start else set()))

    @perform.register
    def _check_start(self, job: jobs.CheckStart) -> list[bytes]:
        return [digest for digest in self._history.stored_start().digests if not self._store.read(digest)]

    @perform.register
    def _check_steps(self, job: jobs.CheckSteps) -> set[int]:
        sound = set()
        with suppress(Invalid, DiskError):
            for work in islice(self._history.works(job.steps.start, page=1), len(job.steps)):
                if all(map(self._store.read, work.roots)):
                    sound.add(work.number)
        return sound

    @perform.register(jobs.Replay)
    def _replay(self, job: jobs.Replay) -> View | None:
        store, view = self._store, job.view
        with suppress(Invalid):
            for commit in islice(commits(store, view.height, page=1), job.last - view.last_height):
                view = ledger.apply(view, commit.block, is_committed=True)
        if view is job.view and view.height < store.first() and (state := bases.oldest(store)):
            return bases.view_with(store, view, state)
        return None if view is job.view else view

    @perform.register(jobs.MendCommits)
    def _mend_commits(self, job: jobs.MendCommits) -> View | None:
        view = job.view
        with suppress(Invalid):
            for length, commit in enumerate(job.commits, 1):
                view = ledger.accept(view, commit, trust_voters=True)
                # Past voters can sign another block for this height, so certificates are not enough.
                following = sound_blocks(self._store, view.height, view.height)
                if view.tip in (job.tip, *(block.parent for block in following)):
                    self._store.append_many(job.view.height, map(encode, job.commits[:length]))
                    return view
        return None

    @perform.register
    def _read_commits(self, job: jobs.ReadCommits) -> list[Commit]:
        found, size = [], 0
        with suppress(Invalid):
            for commit in commits(self._store, job.start, page=1):
                found.append(commit)
                size += len(encode(commit))
                if size > MAX_BLOCK_BYTES or len(found) == job.most:
                    break
        return found
