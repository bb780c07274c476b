"""Checks the promises against everything that the honest peers of a simulation sign, save and report."""

from collections import defaultdict
from collections.abc import Iterable

import msgspec

from swarmgrad.crypto.hashing import digest
from swarmgrad.lab import invariants
from swarmgrad.lab.simulator import Host, Simulation
from swarmgrad.node.compute.history import WAL_RECORD
from swarmgrad.protocol import effects as fx
from swarmgrad.protocol.core_jobs import SaveBase, SaveCommits, WalRecord
from swarmgrad.protocol.peer import Peer
from swarmgrad.protocol.rules import ledger, tallies
from swarmgrad.protocol.rules.events import Conviction
from swarmgrad.protocol.types import bitmap
from swarmgrad.protocol.types.blocks import Block, decode_block
from swarmgrad.protocol.types.commits import Certificate, Commit, Phase, Vote
from swarmgrad.protocol.types.entries import Step
from swarmgrad.protocol.types.messages import Submission
from swarmgrad.protocol.types.records import Signed, Statement
from swarmgrad.protocol.types.run import PeerId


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
        self.view = ledger.genesis(simulation.run, simulation.run_id, simulation.genesis.verifier)
        """After the highest block that any honest peer has accepted."""
        self.blocks: list[Block] = []
        self.saved_step = 0
        self.trained: dict[PeerId, int] = {}
        """The last step that has counted each member's work."""
        self.corrupted: set[int] = set()
        """Hosts whose model was tampered with. Their hashes are excused until they are right again."""
        self.faulty: set[int] = set()
        """Honest hosts that may compute wrongly. They may be convicted, and still must not be banned."""
        self.rolled_back: set[int] = set()
        """Hosts that were given an old disk, and so cannot always know that they have voted before."""
        self._tips: list[bytes] = []
        self._hashes: dict[int, str] = {}
        self._counted: set[int] = set()
        """The batches of the present data that steps have used."""
        self._numbers: dict[bytes, int] = {}
        self._lives: dict[int, tuple[int, int]] = {}
        """Each host's current life, and the step that was saved when it began."""
        self._signed: defaultdict[int, dict[tuple[object, ...], object]] = defaultdict(dict)
        simulation.observers.append(self._observe)

    def _hosts(self, members: Iterable[PeerId]) -> set[int]:
        """The numbers of these members' hosts."""
        if len(self._numbers) < len(hosts := self._simulation.hosts):
            self._numbers = {host.identity.key: host.number for host in hosts}
        return {self._numbers[self.view.state.roll.members[member].key] for member in members}

    def _observe(self, host: Host, effect: fx.Effect) -> None:
        if host.number in self.hostile or host.peer is None:
            return
        if self._lives.get(host.number, (None,))[0] != host.life:
            self.count_saved()
            self._lives[host.number] = host.life, self.saved_step
            self._watch_signing(host, host.peer)
        if isinstance(effect, fx.Note):
            self._on_note(host, effect)
        elif isinstance(effect, fx.Perform) and isinstance(effect.job, SaveCommits):
            for commit in effect.job.commits:
                self._on_commit(commit)
        elif isinstance(effect, fx.Perform) and isinstance(effect.job, SaveBase):
            view, last = effect.job.view, effect.job.view.last_height
            true = self._tips[last - 1 : last] == [view.tip]
            true = true and self.blocks[last - 1].seal == ledger.seal_of(view.state)
            _expect(true, f"host {host.number} has taken a false snapshot")

    def count_saved(self) -> None:
        """A step is saved once a majority of the honest voters have its block on disk. Call before a loss."""
        hosts = self._simulation.hosts
        heights = sorted(
            hosts[voter].store.height() for voter in self._hosts(self.view.voters) - self.hostile
        )
        if heights and (height := heights[(len(heights) - 1) // 2]):
            self.saved_step = max(self.saved_step, self.blocks[height - 1].step)

    def _on_note(self, host: Host, note: fx.Note) -> None:
        who, fields = f"host {host.number}", note.fields
        if note.event == "applied" and host.number not in self.corrupted:
            self._check_hash(fields["step"], fields["state_hash"], who)
            _expect(fields["step"] <= self.view.step, f"{who} applied a step that is not committed")
        elif note.event == "loaded" or (
            note.event == "applied" and self._hashes.get(fields["step"]) == fields["state_hash"]
        ):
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
        self._check_quorum(tip, commit.certificate)
        if block.state_hash:
            self._check_hash(block.hashed_step, block.state_hash.hex(), f"block {block.height}")
        before, self.view = self.view, ledger.apply(self.view, commit.block)
        for claim in invariants.broken(before, self.view):
            raise BrokenPromise(f"after block {block.height} it is false that {claim}")
        self._tips.append(tip)
        self.blocks.append(block)
        for step in (entry for entry in block.entries if isinstance(entry, Step)):
            stored = before.voters.intersection(bitmap.unpack(step.stored.signers))
            _expect(3 * len(stored) > 2 * len(before.voters), f"too few have stored step {block.step}")
            self._check_work(step)
        if self.view.state.training.queue.counted < len(self._counted):
            self._counted.clear()  # New data has begun a new queue.
        self._check_sentences()
        if len(self.hostile) <= self._most_hostile:
            seated, seats = len(self._hosts(self.view.voters) & self.hostile), len(self.view.voters)
            _expect(3 * seated < seats, f"the hostile hold {seated} of {seats} seats")

    def _check_sentences(self) -> None:
        for event in (event for event in self.view.events if isinstance(event, Conviction)):
            excused = self.hostile if event.banned else self.hostile | self.faulty | self.corrupted
            fate = "banned" if event.banned else "convicted"
            _expect(self._hosts([event.member]) <= excused, f"honest peer {event.member} was {fate}")

    def _check_work(self, step: Step) -> None:
        """An honest member has computed each update and each slice, and no batch has counted before."""
        number, attempt = self.view.step, self.view.state.training.previous
        if not (attempt and attempt.plan and attempt.number == step.try_number):
            raise BrokenPromise(f"step {number} has no plan")
        jobs = {update.job for update in attempt.plan.updates}
        works = [work for work in attempt.works if work.job in jobs and not work.is_trial]
        crews = [tallies.signers_of(work, work.certified) for work in works]
        _expect(len(crews) == len(jobs), f"step {number} holds an update that no crew was dealt")
        doubtful = self.hostile | self.faulty
        for signers in *crews, *(each.signed.signers for each in step.slices):
            is_checked = self._hosts(signers) - doubtful or (signers and len(doubtful) > self._most_hostile)
            _expect(is_checked, f"step {number} holds a result that no honest member has computed")
        self.trained.update((member, number) for crew in crews for member in crew)
        _expect(self._counted.isdisjoint(attempt.plan.batches), f"step {number} counts a batch again")
        self._counted.update(attempt.plan.batches)

    @property
    def _most_hostile(self) -> int:
        """Of all hosts and the invited. A test that takes members off the roll must keep this share."""
        return max(len(self._simulation.hosts), self.invited + 1) * 15 // 100

    def _check_quorum(self, subject: bytes, certificate: Certificate) -> None:
        view, signers = self.view, bitmap.unpack(certificate.signers)
        counted = view.voters.intersection(signers)
        _expect(3 * len(counted) > 2 * len(view.voters), f"block {view.height} has too few signers")
        message = view.domain.vote(view.height, certificate.round, Phase.PRECOMMIT, subject)
        keys = [view.state.roll.members[signer].bls_key for signer in signers]
        _expect(
            view.verifier.bls_verify(keys, message, certificate.signature), f"block {view.height} is forged"
        )

    def _watch_signing(self, host: Host, peer: Peer) -> None:
        sign = peer.ctx.sign

        def checked(statement: Statement) -> Signed:
            if isinstance(statement, Vote) and not statement.summed:
                self._check_vote(host, peer, statement)
            elif isinstance(statement, Submission) and statement.shares and not statement.summed:
                self._check_stored(host, peer)
            return sign(statement)

        peer.ctx.sign = checked  # type: ignore[method-assign]

    def _check_stored(self, host: Host, peer: Peer) -> None:
        for step in (petition for petition in peer.trainer.petitions() if isinstance(petition, Step)):
            is_stored = all(host.store.has(each.root) for each in step.slices)
            _expect(is_stored, f"host {host.number} vouched for a step before it was on disk")

    def _check_vote(self, host: Host, peer: Peer, vote: Vote) -> None:
        """Votes must agree across restarts and lost disks."""
        who, kept = f"host {host.number}", stored_record(host)
        _expect(vote.height <= peer.ctx.view.height, f"{who} voted on top of an uncommitted block")
        life = peer.ctx.nonce if host.number in self.rolled_back else None
        first = self._signed[vote.height].setdefault(
            (host.number, life, vote.round, vote.phase), vote.subject
        )
        _expect(first == vote.subject, f"{who} voted twice at height {vote.height}")
        if kept is None or kept.height != vote.height:
            kept = WalRecord(vote.height)
        if vote.phase is Phase.TIMEOUT:
            _expect(kept.round >= vote.round, f"{who} left a round that was not on disk")
        elif vote.phase is Phase.PRECOMMIT:
            locked = kept.precommitted >= vote.round and kept.lock and kept.lock.round >= vote.round
            _expect(locked, f"{who} voted before its lock was on disk")
        else:
            _expect(kept.prevoted >= vote.round, f"{who} voted before its promise was on disk")
            _expect(vote.subject in map(digest, kept.blocks), f"{who} voted before the block was on disk")


def stored_record(host: Host) -> WalRecord | None:
    data = host.store.get(WAL_RECORD)
    return msgspec.msgpack.decode(data, type=WalRecord) if data else None
