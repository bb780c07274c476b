"""Checks a peer's folder from its oldest state, or from genesis. Any fault raises `Invalid`."""

from contextlib import closing
from dataclasses import dataclass, field

import msgspec

from swarmgrad.errors import Invalid, UserError
from swarmgrad.node.compute import bases
from swarmgrad.node.compute.checkpoints import Checkpoint, Cutter
from swarmgrad.node.compute.history import SNAPSHOT, WAL_RECORD
from swarmgrad.node.events import lost_until
from swarmgrad.node.home import Home
from swarmgrad.node.inspect import holdings, inventory, stretches
from swarmgrad.node.inspect.bans import Ban, Dispute, recompute
from swarmgrad.node.inspect.offline import TRIES, Reader, hashed_step
from swarmgrad.node.storage.numbers import ENDED, read_number
from swarmgrad.node.storage.packs import check_packs
from swarmgrad.node.storage.pruning import pruned_below
from swarmgrad.node.storage.records import Records
from swarmgrad.node.storage.store import DATABASE, Store
from swarmgrad.numeric.bounded import BoundedModel
from swarmgrad.protocol.core_jobs import WalRecord
from swarmgrad.protocol.rules import evidence, ledger, standing, steps
from swarmgrad.protocol.rules.events import Conviction
from swarmgrad.protocol.rules.view import View
from swarmgrad.protocol.types.blocks import Block, StepRecord, decode_block
from swarmgrad.protocol.types.commits import Commit
from swarmgrad.protocol.types.records import parse, require
from swarmgrad.protocol.types.run import FORMAT, PeerId, format_of

_UNEXCUSED = f"is missing, and no file {DATABASE}.pruned-* covers it"


@dataclass
class Report:
    name: str
    run_id: bytes
    start: int
    blocks: int = 0
    ruled: list[int] = field(default_factory=list)
    """The heights of the blocks that were checked by the rules."""
    signed: list[int] = field(default_factory=list)
    """Those that no stored state comes before, so that only their signatures could be checked."""
    steps: int = 0
    files: int = 0
    replayed: list[int] = field(default_factory=list)
    """The steps whose state hash was recomputed from their aggregate."""
    cut: dict[int, float] = field(default_factory=dict)
    """For those of them that the radii have shortened, the least share of a slice that was kept."""
    checkpoints: list[int] = field(default_factory=list)
    bans: list[Ban] = field(default_factory=list)
    unseen_bans: dict[int, int] = field(default_factory=dict)
    """By peer, the height of each ban whose blocks the folder never had."""
    earlier: list["Report"] = field(default_factory=list)
    """On the ledger of each earlier run of today's format."""
    unanchored: tuple[int, bytes] | None = None
    """The last published step and hash, if no signatures lead from the run's founders to this ledger."""
    obstacle: str = ""
    """Why the initial parameters could not be computed here."""


def _check_present(home: Home, tries: int = TRIES) -> Report:
    # The log is read before the store is opened, so a running peer can only have more than it claims.
    rotated, log = holdings.rotated_steps(home), holdings.milestones(home)
    if inventory.is_kept(home):
        log = inventory.log_in_its_place(home)
    if rotated != holdings.rotated_steps(home):
        rotated = range(0)  # The log has just turned over, and the lines between the two are gone.
    with closing(Reader(home)) as reader:
        first = reader.store.first()
        try:
            return _Verification(reader, log, rotated).run()
        except Invalid:
            if not tries or reader.store.first() == first:
                raise
    return _check_present(home, tries - 1)  # Its peer may have pruned what was being read.


def verify(home: Home) -> Report:
    return with_earlier_runs(home, _check_present(home))


def with_earlier_runs(home: Home, report: Report) -> Report:
    """Check the runs that the folder keeps, and add them to the report on its own run."""
    if inventory.is_kept(home):
        inventory.check(home)
    for folder in holdings.earlier_runs(home):
        try:
            report.files += _check_earlier(folder, home, report)
        except (Invalid, UserError) as error:
            raise Invalid(f"the earlier run in {folder.path} is not whole: {error}") from error
    return report


def _check_earlier(folder: Home, home: Home, report: Report) -> int:
    """Its ledger and its files, whose number is returned. Older ledgers have a reader of their own."""
    blob = folder.run_blob()
    require(folder.path.name.startswith(blob.digest.hex()[:12]), f"{folder.run_file} is damaged")
    if (ended := read_number(folder.path / DATABASE, ENDED)) and (folder.path / DATABASE).exists():
        with closing(Records(folder.path / DATABASE, readonly=True)) as records:
            last = records.height()
        require(ended <= last, f"the ledger ends at block {last}, but had reached block {ended}")
    inventory.check(folder)
    if format_of(bytes(blob.data)) != FORMAT:
        return check_packs(folder.packs)
    with closing(Reader(folder, home.shards)) as reader:
        (earlier := _Verification(reader, inventory.log_in_its_place(folder))).check_without_replay()
    report.earlier.append(earlier.report)
    return holdings.check_files(folder, folder.run())


def _voted_after(store: Store) -> int:
    return (
        parse(msgspec.msgpack.Decoder(WalRecord), data).height - 1 if (data := store.get(WAL_RECORD)) else 0
    )


class _Verification:
    def __init__(self, reader: Reader, log: list[holdings.Milestone], rotated: range = range(0)) -> None:
        self._reader, self._log, self._run, self._store = reader, log, reader.run, reader.store
        self.report = Report(reader.run.name, reader.run_id, reader.run.start)
        self._convictions: dict[PeerId, list[Ban]] = {}
        self._step_at = {0: reader.run.start}
        self._hashes = {reader.run.start: reader.run.calibration.initial_digest}
        self._manifests = {reader.run.start: reader.run.checkpoint}
        self._duty, self._rotated = holdings.Duty(), rotated
        self._cutter = Cutter(reader.run)

    def run(self) -> Report:
        view = self._reader.follow(self.check_ledger())
        self._check_log(view)
        self.report.files = holdings.check_files(self._reader.home, view.run)
        self._replay()
        return self.report

    def check_without_replay(self) -> None:
        self._check_log(self.check_ledger())
        for _, commit in stretches.held(self._store, self.report.blocks) if self._duty.aggregates else ():
            if (block := decode_block(commit.block)).work:
                self._step(None, block.step, block.work)

    def check_ledger(self) -> View:
        store, report, genesis = self._store, self.report, self._reader.genesis()
        snapshot = bases.decode_state(data) if (data := store.get(SNAPSHOT)) else None
        voted, report.blocks = _voted_after(store), store.height()
        self._require_height(max(snapshot.height if snapshot else 0, voted))
        require(store.has_all_kept(), "the ledger has lost an old block that it had kept")
        known = self._reader.view() if store.first() > 1 else genesis
        self._check_members(known)

        view, last = genesis, dict[int, Commit]()
        for height, commit in stretches.held(store, report.blocks):
            cached = snapshot if snapshot and snapshot.height == height else None
            try:
                if view.height == height:
                    block, view = self._accept(view, commit)
                else:
                    block = stretches.check_signed(known, height, commit, last.get(height - 1))
                    report.signed.append(height)
                    state = bases.state_at(store, height) or cached
                    if state and ledger.seal_of(state) == block.seal:
                        view = bases.view_with(store, view, state)
            except Invalid as error:
                raise Invalid(f"block {height} is not valid: {error}") from error
            require(
                cached in (None, view.state), "the stored snapshot is not the state that the blocks imply"
            )
            self._note(block)
            last = {height: commit}
        require(view.state.height == report.blocks, "the ledger has lost the state that it began with")
        self._add_old_bans(view)
        report.steps = view.step
        if store.first() > 1 and not stretches.descends_from_founders(store, genesis):
            report.unanchored = max(self._hashes.items())
        return view

    def _check_members(self, view: View) -> None:
        members, founders = view.state.roll.members, self._run.founders
        keys = [member.bls_key for member in members]
        require(len(set(keys)) == len(keys), "two members share a key")
        require(keys[: len(founders)] == [member.bls_key for member in founders], "a state of other founders")
        for peer, member in enumerate(members):
            proved = view.verifier.verify_possession(member.key, member.bls_key, member.bls_proof)
            require(proved, f"member {peer} has no proof of its key")

    def _accept(self, before: View, commit: Commit) -> tuple[Block, View]:
        block, view = decode_block(commit.block), ledger.accept(before, commit)
        for event in view.events:
            if isinstance(event, Conviction):
                found = Ban(event.member, block.height, Dispute.of(event, before, view))
                record = self._convictions.setdefault(event.member, [])
                if not event.banned:
                    record.append(found)
                    continue
                if evidence.third_conviction(view.state, event.member):
                    found.earlier = record[-standing.MOST_STANDING :]
                self.report.bans.append(found)
        self.report.ruled.append(block.height)
        return block, view

    def _note(self, block: Block) -> None:
        if block.state_hash:
            agreed = self._hashes.setdefault(block.hashed_step, block.state_hash) == block.state_hash
            require(agreed, f"block {block.height} publishes a second hash for step {block.hashed_step}")
        if block.checkpoint:
            self._manifests[block.hashed_step] = block.checkpoint
        self._step_at[block.height] = block.step

    def _add_old_bans(self, view: View) -> None:
        report, replayed = self.report, {ban.peer for ban in self.report.bans}
        for peer, height in view.state.roll.banned.items():
            if peer in replayed or not height:  # A ban from an earlier run has no block here.
                continue
            if stretches.check_old_ban(self._store, view, peer, height):
                report.bans.append(Ban(peer, height))
            else:
                report.unseen_bans[peer] = height
        report.bans.sort(key=lambda ban: ban.height)

    def _require_height(self, height: int) -> None:
        last = self.report.blocks
        require(
            0 <= height <= last, f"the ledger ends at block {last}, but this peer has saved block {height}"
        )

    def _check_log(self, view: View) -> None:
        for entry in (entry for entry in self._log if not entry.unsaved):
            self._require_height(entry.height)
            require(
                entry.step <= view.step,
                f"the ledger ends at step {view.step}, but events.jsonl has reached step {entry.step}",
            )
            if entry.event == "finished":
                require(
                    entry.step <= hashed_step(view),
                    "the ledger has lost the block that ended the run",
                )
        path = self._reader.home.events_file
        last = self._step_at.get(lost_until(path), 0) - 1 if path.exists() else hashed_step(view)
        unlogged = () if inventory.is_kept(self._reader.home) else range(self._run.start + 1, last + 1)
        self._duty = holdings.duty_of(
            self._log, lambda height: self._step_at.get(height, -1), unlogged, self._rotated
        )
        for step, published in self._hashes.items():
            self._compare_with_log(step, published)

    def _compare_with_log(self, step: int, state_hash: bytes) -> None:
        logged = self._duty.hashes.get(step, state_hash.hex())
        require(logged == state_hash.hex(), f"events.jsonl has the wrong state hash for step {step}")

    def _replay(self) -> None:
        """One pass, which takes up the next held checkpoint wherever the aggregates break off."""
        bans: dict[int | None, list[Ban]] = {}
        for ban in (each for last in self.report.bans for each in (*last.earlier, last)):
            bans.setdefault(ban.dispute.step if ban.dispute else None, []).append(ban)
        model = self._initial()
        for _, commit in stretches.held(self._store, self.report.blocks):
            if (block := decode_block(commit.block)).work:
                model = model if model and model.step == block.step - 1 else None
                for ban in bans.pop(block.step - 1, ()):
                    recompute(ban, self._reader, model)
                model = self._checkpoint(self._step(model, block.step, block.work), block.step)
        for step, remaining in bans.items():
            for ban in remaining:
                recompute(ban, self._reader, model if model and model.step == step else None)

    def _initial(self) -> BoundedModel | None:
        if self._duty.checkpoints and not self._run.task.portable_initial:
            require(self._store.packs("initial"), "the pack with the initial parameters is missing")
        try:
            model = self._reader.history.checkpoint(self._run.start)
        except UserError as error:
            self.report.obstacle = str(error)
            return None
        if model:
            require(
                model.state_hash() == self._hashes[model.step], "the initial parameters are not the run's"
            )
        return model

    def _step(self, model: BoundedModel | None, step: int, work: StepRecord) -> BoundedModel | None:
        state_hash = self._reader.history.advance(model, work) if model else None
        if state_hash is None:
            if step in self._duty.aggregates and not all(map(self._store.has, work.digests)):
                require(self._was_pruned("aggregate", step), f"the aggregate of step {step} {_UNEXCUSED}")
            return None
        published = self._hashes.get(step, state_hash)
        require(state_hash == published, f"replaying step {step} does not give its published state hash")
        self._compare_with_log(step, state_hash)
        self.report.replayed.append(step)
        if model and model.kept < 1:
            self.report.cut[step] = model.kept
        return model

    def _checkpoint(self, model: BoundedModel | None, step: int) -> BoundedModel | None:
        if model:
            self._cutter.take(model)
        if not steps.checkpoint_is_due(self._run, step):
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
            self.report.checkpoints.append(step)
        elif step in self._duty.checkpoints:
            require(self._was_pruned("checkpoint", step), f"the checkpoint of step {step} {_UNEXCUSED}")
        return model

    def _was_pruned(self, kind: str, step: int) -> bool:
        """Looks afresh each time, because a running peer prunes while it is being checked."""
        return step < pruned_below(self._reader.home.path / DATABASE, kind)
