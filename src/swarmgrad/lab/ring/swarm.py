"""A simulated swarm of format 7 peers, which checks that they never disagree on a block or a model."""

from collections.abc import Callable, Collection, Mapping, Sequence
from dataclasses import replace
from typing import Any, cast

from swarmgrad.crypto.hashing import derive, digest
from swarmgrad.lab.ring.disk import Disk
from swarmgrad.lab.ring.machine import FIRST_CHECKPOINT, Machine
from swarmgrad.lab.simulator.fakes import FakeIdentity, FakeVerifier, MemoryStore
from swarmgrad.lab.simulator.hosts import Host, Profile
from swarmgrad.lab.simulator.world import World
from swarmgrad.numeric.specs import OptimizerSpec, Precision
from swarmgrad.protocol import effects as fx
from swarmgrad.protocol.core_jobs import Queue, SaveCommits
from swarmgrad.protocol.options import Options
from swarmgrad.protocol.peer import Peer
from swarmgrad.protocol.rules import ledger, revisions
from swarmgrad.protocol.rules.view import View
from swarmgrad.protocol.training.jobs import ComputeUpdate, TimeBatch
from swarmgrad.protocol.types.run import FORMAT, Calibration, Rules, Run, TaskSpec, Workload
from swarmgrad.protocol.types.signing import member_of

ENDLESS = 1 << 30


def peer_of(host: Host) -> Peer:
    """`Host` is annotated for the peers of format 6, until those go."""
    peer = cast(object, host.peer)
    assert isinstance(peer, Peer), f"host {host.number} is down"
    return peer


class BrokenPromise(Exception):
    pass


class RingSwarm(World):
    def __init__(
        self,
        founders: int,
        *,
        seed: int = 0,
        steps: int = ENDLESS,
        hidden: Collection[int] = (),
        hostile: Mapping[int, type[Peer]] | None = None,
        delay: float = 0.02,
        batch_seconds: float = 0.5,
        floats: int = 10_000,
        history_steps: int | None = None,
        **rules: Any,
    ) -> None:
        """The `hidden` are behind NAT. `history_steps` is as in `Disk`, and `rules` are those of the run."""
        super().__init__(seed, founders)
        self._delay, self._batch_seconds, self._history_steps = delay, batch_seconds, history_steps
        hosts = [self._add(self.profile(dialable=number not in hidden)) for number in range(founders)]
        rules.setdefault("workload", Workload(step_batches=founders, job_batches=2 * founders))
        run = Run(
            format=FORMAT,
            name="simulation",
            seed=seed,
            steps=steps,
            task=TaskSpec("synthetic"),
            calibration=Calibration(floats, floats, bytes(32), 1.0, 0.1, 10.0),
            optimizer=OptimizerSpec(),
            precision=Precision().for_floats(floats),
            rules=Rules(**rules),
            checkpoint=FIRST_CHECKPOINT.digest,
            inviter=hosts[0].identity.key,
            founders=tuple(member_of(host.identity, host.address) for host in hosts),
        )
        self.view = self.genesis = ledger.genesis(run, derive("simulated run", seed), FakeVerifier())
        """`view` follows the longest ledger of any host."""
        self.blocks: dict[int, bytes] = {}
        self.state_hashes: dict[int, str] = {}
        self.hostile = hostile or {}
        self.observers.append(self._check)
        for host in hosts:
            host.store.write_pack("checkpoint", 0, [FIRST_CHECKPOINT])
            self.start(host)

    @property
    def honest(self) -> list[Host]:
        return [host for host in self.hosts if host.number not in self.hostile]

    def profile(self, **traits: Any) -> Profile:
        return replace(Profile(self._batch_seconds, delay_seconds=self._delay), **traits)

    def _check(self, host: Host, effect: fx.Effect) -> None:
        match effect:
            case fx.Perform(SaveCommits(commits, view)):
                for height, commit in enumerate(commits, view.height - len(commits)):
                    if digest(self.blocks.setdefault(height, commit.block)) != digest(commit.block):
                        raise BrokenPromise(f"host {host.number} has another block {height}")
                self.view = max(self.view, cast(View, view), key=lambda each: each.height)
            case fx.Note("applied", {"step": step, "state_hash": state_hash}):
                if self.state_hashes.setdefault(step, state_hash) != state_hash:
                    raise BrokenPromise(f"host {host.number} has another model at step {step}")
            case fx.Note("convicted" | "banned", {"peer": peer}) if peer in self.hostile:
                pass
            case fx.Note("diverged" | "unfollowed" | "rival" | "convicted" | "banned"):
                raise BrokenPromise(f"host {host.number} reports {effect.event}: {effect.fields}")

    def start(self, host: Host, *, unproven: bool = False, moved: bool = False) -> None:
        """An `unproven` disk may be an old copy, as after a reboot. Its owner's word `moved` denies that."""
        host.life, host.stop = host.life + 1, None
        domain, ticket = self.genesis.domain, FakeIdentity(derive("simulated invitation", host.number))
        issued = host.number + 1 - len(self.genesis.run.founders)
        grant = self.hosts[0].identity.sign(domain.grant(ticket.key, issued)) if issued > 0 else None
        options = Options(
            host.identity,
            derive("simulated secret", self.seed, host.number, host.life),
            host.address,
            stop_at=0,
            application=domain.apply(
                host.identity, host.address, (ticket, grant) if grant else None, max(issued, 0)
            ),
            anchor=host.anchor,
            trust=host.trust,
            stay=host.profile.stays,
            revision=revisions.KNOWN,
        )
        disk = Disk(host.store, self.genesis, self._history_steps)
        peer = self.hostile.get(host.number, Peer)(options, disk.recall(unproven=unproven, owners_word=moved))
        host.engine, host.peer = cast(Any, (Machine(disk, self.genesis, host.profile.gradient_seconds), peer))
        self.feed(host, fx.Start())
        self.feed(host, host.wishes)

    def wish(self, hosts: Sequence[Host], **wishes: Any) -> None:
        for host in hosts:
            host.wishes = replace(host.wishes, **wishes)
            self.feed(host, host.wishes)

    def join(self, **traits: Any) -> Host:
        self.start(host := self._add(self.profile(**traits)))
        return host

    def restart(self, hosts: Sequence[Host], *, wipe: bool = False, **how: bool) -> None:
        for host in hosts:
            self.crash(host)
        for host in hosts:
            host.store = MemoryStore(created=True) if wipe else host.store
            self.start(host, **how)

    def _amend(self, host: Host, news: fx.Amend) -> None:
        """No setting changes what a `Machine` computes."""

    def _begin(self, host: Host, request: fx.Perform) -> None:
        job, profile = request.job, host.profile
        host.working[job.queue] = request
        seconds = profile.disk_seconds if job.queue is Queue.DISK else 0.001
        if isinstance(job, ComputeUpdate):
            seconds = profile.gradient_seconds * len(job.job.batches) * (1 + job.twice)
        elif isinstance(job, TimeBatch):
            seconds = profile.gradient_seconds
        self._clock.later(host, seconds * self.random.uniform(0.9, 1.1), self._finish, host, request)

    def step_of(self, host: Host) -> int:
        model = peer_of(host).follower.replica.model if host.peer else None
        return model.step if model else -1

    def expect(self, done: Callable[[], object], seconds: float = 120) -> float:
        """Run until something holds, and return the time that this took."""
        start = self.now
        if not self.run_until(lambda: bool(done()), seconds):
            raise BrokenPromise(
                f"after {seconds} s the ledger is at block {self.view.last_height} and step {self.view.step}"
            )
        return self.now - start

    def advance(self, steps: int, hosts: Sequence[Host] = (), seconds: float = 120) -> float:
        """Run until the ledger, and the model of each of these hosts, is so many steps further."""
        goal = self.view.step + steps
        return self.expect(
            lambda: self.view.step >= goal and all(self.step_of(host) >= goal for host in hosts), seconds
        )
