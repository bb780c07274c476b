"""Checks the promises against everything that the honest peers of a simulation sign, save and report."""

from collections import defaultdict

import msgspec

from swarmgrad.crypto.hashing import digest
from swarmgrad.lab import invariants
from swarmgrad.lab.simulator import Host, Simulation
from swarmgrad.lab.simulator.fakes import FakeVerifier
from swarmgrad.node.compute.history import WAL_RECORD
from swarmgrad.protocol import effects as fx
from swarmgrad.protocol.core_jobs import SaveBase, SaveCommits, WalRecord
from swarmgrad.protocol.jobs import Repeat
from swarmgrad.protocol.peer import Peer
from swarmgrad.protocol.rules import ledger
from swarmgrad.protocol.rules.state.seals import seal_of
from swarmgrad.protocol.rules.training import confirmations, pledging
from swarmgrad.protocol.rules.training.gradients import GradientSpec
from swarmgrad.protocol.rules.training.roots import Answer
from swarmgrad.protocol.types import bitmap
from swarmgrad.protocol.types.blocks import Block, Work, decode_block
from swarmgrad.protocol.types.commits import Certificate, Commit, Phase, Vote
from swarmgrad.protocol.types.records import Signed, Statement


class BrokenPromise(Exception):
    pass


def _expect(condition: object, complaint: str) -> None:
    if not condition:
        raise BrokenPromise(complaint)


class Checker:
    """Raises `BrokenPromise` out of the simulation. It counts for itself, so wrong rules are caught too."""

    def __init__(self, simulation: Simulation, hostile: frozenset[int] = frozenset()) -> None:
        self._simulation, self.hostile = simulation, hostile
        self.invited = 0
        """How many a lone founder has invited, whether or not they have come."""
        self.view = ledger.genesis(simulation.run, simulation.run_id, FakeVerifier())
        """After the highest block that any honest peer has accepted."""
        self.blocks: list[Block] = []
        self.saved_step = 0
        self.corrupted: set[int] = set()
        """Hosts whose model was tampered with. Their hashes are excused until they load a checkpoint."""
        self.rolled_back: set[int] = set()
        """Hosts that were given an old disk, and so cannot always know that they have voted before."""
        self._tips: list[bytes] = []
        self._hashes: dict[int, str] = {}
        self._checked: set[tuple[int, int, str]] = set()
        """The step, author and root of each gradient that an honest host has repeated."""
        self._lives: dict[int, tuple[int, int]] = {}
        """Each host's current life, and the step that was saved when it began."""
        self._signed: defaultdict[int, dict[tuple[object, ...], object]] = defaultdict(dict)
        simulation.observers.append(self._observe)

    def _observe(self, host: Host, effect: fx.Effect) -> None:
        honest_code = type(host.peer) is Peer
        if (
            isinstance(effect, fx.Note)
            and effect.event == "checked"
            and host.number in self.hostile
            and honest_code
        ):
            self._on_note(host, effect)
        if host.number in self.hostile or host.peer is None:
            return
        if self._lives.get(host.number, (None,))[0] != host.life:
            self.count_saved()
            self._lives[host.number] = host.life, self.saved_step
            self._watch_signing(host, host.peer)
        match effect:
            case fx.Note():
                self._on_note(host, effect)
            case fx.Perform(SaveCommits(commits)):
                for commit in commits:
                    self._on_commit(commit)
            case fx.Perform(SaveBase(_, view)):
                true = self._tips[view.state.height - 1 : view.state.height] == [view.state.tip]
                true = true and self.blocks[view.state.height - 1].seal == seal_of(view.state)
                _expect(true, f"host {host.number} has taken a false snapshot")

    def count_saved(self) -> None:
        """A step is saved once a majority of the honest voters have its block on disk. Call before a loss."""
        keys = {self.view.state.membership.members[peer].key for peer in self.view.grid.voters}
        voters = [host for host in self._simulation.hosts if host.identity.key in keys]
        heights = sorted(host.store.height() for host in voters if host.number not in self.hostile)
        if heights and (height := heights[(len(heights) - 1) // 2]):
            self.saved_step = max(self.saved_step, self.blocks[height - 1].step)

    def _on_note(self, host: Host, note: fx.Note) -> None:
        who, fields = f"host {host.number}", note.fields
        if note.event == "applied" and host.number not in self.corrupted:
            self._check_hash(fields["step"], fields["state_hash"], who)
            _expect(
                fields["step"] <= self.view.state.training.step, f"{who} applied a step that is not committed"
            )
        elif note.event == "checked":
            self._checked.add((fields["step"], fields["peer"], fields["root"]))
        elif note.event == "loaded":
            self.corrupted.discard(host.number)
        elif note.event == "resumed":
            saved = self._lives[host.number][1]
            _expect(fields["step"] >= saved, f"{who} resumed at {fields['step']}, before saved step {saved}")
        elif note.event == "ignored":
            raise BrokenPromise(f"{who} found its own doing invalid: {fields['reason']}")

    def _check_hash(self, step: int, state_hash: str, who: str) -> None:
        _expect(
            self._hashes.setdefault(step, state_hash) == state_hash, f"{who} has another model at step {step}"
        )

    def _on_commit(self, commit: Commit) -> None:
        block, tip = decode_block(commit.block), digest(commit.block)
        if block.height <= len(self._tips):
            _expect(self._tips[block.height - 1] == tip, f"two blocks at height {block.height}")
            return
        self._check_quorum(Phase.PRECOMMIT, tip, commit.certificate)
        if block.work:
            signers = self._check_quorum(Phase.AUDITED, tip, commit.audit)
            for column in self.view.grid.committees:
                _expect(
                    2 * len(signers & set(column)) > len(column), f"step {block.step} has an unaudited slice"
                )
            self._check_gradients(block.step, block.work)
        if block.state_hash:
            self._check_hash(block.hashed_step, block.state_hash.hex(), f"block {block.height}")
        before, self.view = self.view, ledger.extend(self.view, commit.block)
        for claim in invariants.broken(before, self.view):
            raise BrokenPromise(f"after block {block.height} it is false that {claim}")
        self._tips.append(tip)
        self.blocks.append(block)
        hostile = {host.identity.key for host in self._simulation.hosts if host.number in self.hostile}
        for peer in self.view.state.membership.banned:
            _expect(self.view.state.membership.members[peer].key in hostile, f"honest peer {peer} was banned")
        voters = self.view.grid.voters
        seated = sum(self.view.state.membership.members[peer].key in hostile for peer in voters)
        if len(self.hostile) <= self._most_hostile():
            _expect(3 * seated < len(voters), f"the hostile hold {seated} of {len(voters)} seats")

    def _check_gradients(self, step: int, work: Work) -> None:
        """An honest host has got each one's root. Only an honest author's may be left to the hostile."""
        roots = confirmations.of_step(self.view, work)
        members, hosts = self.view.state.membership.members, self._simulation.hosts
        numbers = {host.identity.key: host.number for host in hosts}
        present = self.view.grid.voters - self.view.state.trials.unfit - self.view.state.membership.away
        for peer in roots.keys() & self.view.pledged.keys() if self.hostile else ():
            if (step, peer, roots[peer][:8].hex()) not in self._checked:
                self._repeat(pledging.content(self.view.pledged[peer])[0])
        # The only voter confirms its own gradient, which may fall due once there are others.
        self._checked.update(
            (step, peer, root[:8].hex()) for peer, root in roots.items() if {peer} >= present
        )
        for column, result in enumerate(work.slices):
            for peer in bitmap.unpack(result.contributors):
                debt = self.view.dues.debt(peer, column)
                honest = numbers[members[peer].key] not in self.hostile and bool(self.hostile)
                source, root = (debt.step, debt.root) if debt else (step, roots.get(peer, b""))
                if {peer} >= present:
                    self._checked.add((source, peer, root[:8].hex()))
                checked = (source, peer, root[:8].hex()) in self._checked
                _expect(checked or honest, f"step {step} holds an unchecked gradient of peer {peer}")

    def _repeat(self, spec: GradientSpec) -> None:
        """The hostile sometimes fill a late line. Its pledge must be true all the same."""
        for host in self._simulation.hosts:
            able = host.number not in self.hostile and self._simulation.step_of(host) == spec.step - 1
            true = host.engine.perform(Repeat(spec, lambda: True)) if able and host.engine else None
            if isinstance(true, Answer):
                return self._checked.add((spec.step, spec.peer, true.root[:8].hex()))
        return None

    def _most_hostile(self) -> int:
        """Of all hosts and the invited. A test that takes members off the roll must keep this share."""
        return max(len(self._simulation.hosts), self.invited + 1) * 15 // 100

    def _check_quorum(self, phase: Phase, subject: bytes, certificate: Certificate | None) -> set[int]:
        view = self.view
        if certificate is None:
            raise BrokenPromise(f"block {view.height} has no {phase.name} certificate")
        signers = bitmap.unpack(certificate.signers)
        message = view.domain.vote(view.height, certificate.round, phase, subject)
        counted = view.grid.voters.intersection(signers)
        _expect(3 * len(counted) > 2 * len(view.grid.voters), f"block {view.height} has too few signers")
        _expect(
            view.certificates.verify_bls(signers, message, certificate.signature),
            f"block {view.height} is forged",
        )
        return set(signers)

    def _watch_signing(self, host: Host, peer: Peer) -> None:
        sign = peer.ctx.sign

        def checked(statement: Statement) -> Signed:
            signed = sign(statement)
            if statement.slot is not None:
                reached = statement.height <= peer.ctx.view.height
                _expect(reached, f"host {host.number} signed work on top of an uncommitted block")
                self._on_statement(host, peer.ctx.nonce, statement)
            return signed

        peer.ctx.sign = checked  # type: ignore[method-assign]

    def _on_statement(self, host: Host, nonce: bytes, statement: Statement) -> None:
        """Votes must agree across restarts and lost disks. The rest, only within a life."""
        lasting = isinstance(statement, Vote) and host.number not in self.rolled_back
        key = host.number, None if lasting else nonce, type(statement), statement.slot
        first = self._signed[statement.height].setdefault(key, statement)
        _expect(first == statement, f"host {host.number} signed two versions of {type(statement).__name__}")
        if isinstance(statement, Vote):
            self._check_vote(host, statement)

    def _check_vote(self, host: Host, vote: Vote) -> None:
        who, kept = f"host {host.number}", stored_record(host)
        if kept is None or kept.height != vote.height:
            raise BrokenPromise(f"{who} voted before its promise was on disk")
        if vote.phase is Phase.PRECOMMIT:
            locked = kept.precommitted >= vote.round and kept.lock and kept.lock.round >= vote.round
            _expect(locked, f"{who} voted before its lock was on disk")
            return
        _expect(kept.prevoted >= vote.round, f"{who} voted before its promise was on disk")
        blocks = {digest(block): block for block in kept.blocks}
        _expect(vote.subject in blocks, f"{who} voted before the block was on disk")
        if work := decode_block(blocks[vote.subject]).work:
            _expect(all(map(host.store.has, work.digests)), f"{who} voted before the aggregate was on disk")


def stored_record(host: Host) -> WalRecord | None:
    data = host.store.get(WAL_RECORD)
    return msgspec.msgpack.decode(data, type=WalRecord) if data else None
