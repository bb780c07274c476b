"""Checks a peer's folder from genesis, trusting nothing in it. Any fault raises `Invalid`."""

from contextlib import closing
from dataclasses import dataclass, field
from itertools import islice

import msgspec

from swarmgrad.crypto.keys import Verifier
from swarmgrad.errors import Invalid, UserError
from swarmgrad.node.compute.checkpoints import Checkpoint, Cutter
from swarmgrad.node.compute.history import PAGE, SNAPSHOT, WAL_RECORD, commits
from swarmgrad.node.home import Home
from swarmgrad.node.inspect import holdings, sealed
from swarmgrad.node.inspect.offline import Reader
from swarmgrad.node.inspect.retrial import Ban, retry
from swarmgrad.node.storage.packs import check_packs
from swarmgrad.node.storage.pruning import pruned_below
from swarmgrad.node.storage.store import DATABASE, Store
from swarmgrad.numeric.model import Model
from swarmgrad.protocol.jobs import WalRecord
from swarmgrad.protocol.rules import ledger
from swarmgrad.protocol.rules.state.state import State
from swarmgrad.protocol.rules.state.view import View
from swarmgrad.protocol.types.blocks import Work, parse, require
from swarmgrad.protocol.types.run import FORMAT, format_of


@dataclass
class Report:
    name: str
    run_id: bytes
    blocks: int = 0
    steps: int = 0
    files: int = 0
    replayed: list[int] = field(default_factory=list)
    """The steps whose state hash was recomputed from their aggregate."""
    checkpoints: list[int] = field(default_factory=list)
    bans: list[Ban] = field(default_factory=list)
    earlier: list[sealed.Link] = field(default_factory=list)
    """The last of each earlier run of today's format."""
    obstacle: str = ""
    """Why the initial parameters could not be computed here."""


def verify(home: Home) -> Report:
    # The log is read before the store is opened, so a running peer can only have more than it claims.
    log = holdings.milestones(home)
    with closing(Reader(home)) as reader:
        report = _Verification(reader, log).run()
    for folder in holdings.earlier_runs(home):
        try:
            report.files += _check_earlier(folder, report)
        except (Invalid, UserError) as error:
            raise Invalid(f"the earlier run in {folder.path} is not whole: {error}") from error
    return report


def _check_earlier(folder: Home, report: Report) -> int:
    """Its ledger and its files, whose number is returned. Older ledgers have a reader of their own."""
    blob = folder.run_blob()
    require(folder.path.name.startswith(blob.digest.hex()[:12]), f"{folder.run_file} is damaged")
    if format_of(bytes(blob.data)) != FORMAT:
        return check_packs(folder.packs)
    with closing(Store(folder.path, readonly=True)) as store:
        report.earlier.append(_check_seals(bytes(blob.data), store))
    return holdings.check_files(folder, folder.run())


def _check_seals(run_file: bytes, store: Store) -> sealed.Link:
    """Returns the last."""
    records = (
        record for first in range(1, store.height() + 1, PAGE) for record in store.records(first, PAGE)
    )
    snapshot = store.get(SNAPSHOT)
    saved = sealed.height_of(snapshot) if snapshot else 0
    for link in sealed.links(run_file, records, Verifier()):
        if snapshot and link.height == saved:
            require(link.names(snapshot), "the stored snapshot is not the state that its block names")
    saved = max(saved, _voted_after(store))
    require(saved <= link.height, f"the ledger ends at block {link.height}, but had reached block {saved}")
    return link


def _voted_after(store: Store) -> int:
    return (
        parse(msgspec.msgpack.Decoder(WalRecord), data).height - 1 if (data := store.get(WAL_RECORD)) else 0
    )


class _Verification:
    def __init__(self, reader: Reader, log: list[holdings.Milestone]) -> None:
        self._reader, self._log, self._run, self._store = reader, log, reader.run, reader.store
        self._report = Report(reader.run.name, reader.run_id)
        self._step_at = [reader.run.start]
        self._hashes = {reader.run.start: reader.run.calibration.initial_digest}
        self._manifests = {reader.run.start: reader.run.checkpoint}
        self._duty = holdings.Duty()
        self._cutter = Cutter(reader.run)

    def run(self) -> Report:
        view = self.check_ledger()
        self._check_log(view.state)
        self._report.files = holdings.check_files(self._reader.home, self._run)
        self._replay(view)
        return self._report

    def check_ledger(self) -> View:
        store, report, view = self._store, self._report, self._reader.genesis()
        founders = self._run.founders
        require(len({member.bls_key for member in founders}) == len(founders), "two founders share a key")
        for peer, member in enumerate(founders):
            proved = view.verifier.verify_possession(member.key, member.bls_key, member.bls_proof)
            require(proved, f"founder {peer} has no proof of its key")
        snapshot = parse(msgspec.msgpack.Decoder(State), data) if (data := store.get(SNAPSHOT)) else None
        report.blocks = store.height()
        self._require_height(max(snapshot.height if snapshot else 0, _voted_after(store)))

        for commit in islice(commits(store), report.blocks):
            before = view.state
            try:
                block, view = ledger.accept(view, commit)
            except Invalid as error:
                raise Invalid(f"block {view.height} is not valid: {error}") from error
            if block.state_hash:
                agreed = self._hashes.setdefault(block.hashed_step, block.state_hash) == block.state_hash
                require(agreed, f"block {block.height} publishes a second hash for step {block.hashed_step}")
            if block.checkpoint:
                self._manifests[block.hashed_step] = block.checkpoint
            if snapshot and snapshot.height == block.height:
                require(snapshot == view.state, "the stored snapshot is not the state that the blocks imply")
            self._step_at.append(block.step)
            report.bans += [Ban(news, block.height, before) for news in view.news if news.event == "banned"]
        report.steps = view.state.training.step
        return view

    def _require_height(self, height: int) -> None:
        last = self._report.blocks
        require(
            0 <= height <= last, f"the ledger ends at block {last}, but this peer has saved block {height}"
        )

    def _check_log(self, state: State) -> None:
        for entry in self._log:
            self._require_height(entry.height)
            require(
                entry.step <= state.training.step,
                f"the ledger ends at step {state.training.step}, "
                f"but events.jsonl has reached step {entry.step}",
            )
            if entry.event == "finished":
                require(
                    entry.step <= state.training.hashed_step,
                    "the ledger has lost the block that ended the run",
                )
        self._duty = holdings.duty_of(self._log, self._step_at.__getitem__)
        if not self._reader.home.events_file.exists():
            # Nothing shows that the peer ever skipped a step, so it is held to them all.
            self._duty.aggregates.update(range(self._run.start + 1, state.training.hashed_step + 1))
        for step, published in self._hashes.items():
            self._compare_with_log(step, published)

    def _compare_with_log(self, step: int, state_hash: bytes) -> None:
        logged = self._duty.hashes.get(step, state_hash.hex())
        require(logged == state_hash.hex(), f"events.jsonl has the wrong state hash for step {step}")

    def _replay(self, view: View) -> None:
        """One pass, which takes up the next held checkpoint wherever the aggregates break off."""
        bans: dict[int | None, list[Ban]] = {}
        for ban in self._report.bans:
            bans.setdefault(ban.needs_step, []).append(ban)
        model = self._initial()
        for block in islice(self._reader.history.blocks(1), self._report.blocks):
            if block.work:
                for ban in bans.pop(block.step - 1, ()):
                    retry(ban, self._reader, view, model)
                model = self._checkpoint(self._step(model, block.step, block.work), block.step)
        for step, remaining in bans.items():
            for ban in remaining:
                retry(ban, self._reader, view, model if model and model.step == step else None)

    def _initial(self) -> Model | None:
        if self._duty.checkpoints and not self._run.task.portable_initial:
            require(self._store.packs("initial"), "the pack with the initial parameters is missing")
        try:
            model = self._reader.history.checkpoint(self._run.start)
        except UserError as error:
            self._report.obstacle = str(error)
            return None
        if model:
            require(
                model.state_hash() == self._hashes[model.step], "the initial parameters are not the run's"
            )
        return model

    def _step(self, model: Model | None, step: int, work: Work) -> Model | None:
        state_hash = self._reader.history.advance(model, work) if model else None
        if state_hash is None:
            if step in self._duty.aggregates and not all(map(self._store.has, work.digests)):
                require(self._was_pruned("aggregate", step), f"the aggregate of step {step} is missing")
            return None
        published = self._hashes.get(step, state_hash)
        require(state_hash == published, f"replaying step {step} does not give its published state hash")
        self._compare_with_log(step, state_hash)
        self._report.replayed.append(step)
        return model

    def _checkpoint(self, model: Model | None, step: int) -> Model | None:
        if model:
            self._cutter.take(model)
        if not ledger.checkpoint_is_due(self._run, step):
            return model
        if model:
            name = self._cutter.manifest(step).digest
            published = self._manifests.get(step, name)
            require(name == published, f"replaying step {step} does not give its published checkpoint")
            held = not Checkpoint(self._store, self._run, step, name).missing()
        elif step in self._manifests:
            model = self._reader.history.checkpoint(step)
            held = model is not None
            if model:
                require(model.state_hash() == self._hashes[step], f"checkpoint {step} has another state hash")
        else:
            return None
        if held:
            self._report.checkpoints.append(step)
        elif step in self._duty.checkpoints:
            require(self._was_pruned("checkpoint", step), f"the checkpoint of step {step} is missing")
        return model

    def _was_pruned(self, kind: str, step: int) -> bool:
        """Looks afresh each time, because a running peer prunes while it is being checked."""
        return step < pruned_below(self._reader.home.path / DATABASE, kind)
