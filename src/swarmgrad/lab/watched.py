"""A simulated swarm that never finishes, under the eye of the promise checker, for scripted faults."""

from collections.abc import Collection, Sequence
from dataclasses import replace
from typing import Any

from swarmgrad.lab.attacks import parts_for
from swarmgrad.lab.promises import BrokenPromise, Checker
from swarmgrad.lab.schedules import ENDLESS
from swarmgrad.lab.simulator import Host, Profile, Rules, Simulation
from swarmgrad.lab.simulator.fakes import FakeVerifier, MemoryStore
from swarmgrad.node.compute.history import remember
from swarmgrad.protocol import effects as fx
from swarmgrad.protocol.attendance.leaving import LEAVE_SECONDS
from swarmgrad.protocol.lifecycle import Course
from swarmgrad.protocol.types import bitmap
from swarmgrad.protocol.types.amendments import Change, Motion
from swarmgrad.protocol.types.messages import read_sent
from swarmgrad.protocol.types.records import Signed, encode


class WatchedSwarm(Simulation):
    def __init__(
        self,
        peers: int,
        *,
        hostile: Sequence[int] = (),
        attack: str = "",
        hidden: Collection[int] = (),
        delay: float = 0.005,
        gradient: float = Profile.gradient_seconds,
        seed: int = 0,
        invited: int = 0,
        revision: int = Profile.revision,
        rules: dict[str, Any] | None = None,
        **options: Any,
    ) -> None:
        """The `hidden` are behind NAT. Host 0 has `invited` so many others before it starts."""
        profiles = [
            Profile(gradient, delay_seconds=delay, dialable=number not in hidden, revision=revision)
            for number in range(peers)
        ]
        for number in hostile:
            profiles[number].parts = parts_for(attack, first_step=1, settings={}, allies=hostile)
        super().__init__(profiles, seed, steps=ENDLESS, rules=Rules(**rules or {}), **options)
        if invited:
            self.feed(self.hosts[0], fx.Issued(invited))
        self.checker = Checker(self, frozenset(hostile))

    @property
    def step(self) -> int:
        return self.checker.view.state.training.step

    def advance(self, steps: int, hosts: Sequence[Host] = (), seconds: float = 120) -> float:
        """Until the swarm, and each of `hosts`, is that many steps further. Returns the time taken."""
        start, goal = self.now, self.step + steps
        if not self.run_until(
            lambda: self.step >= goal and all(self.step_of(host) >= goal for host in hosts), seconds
        ):
            raise BrokenPromise(f"stuck at step {self.step}")
        return self.now - start

    def propose(self, change: Change | None = None, **terms: Any) -> None:
        """As the organizer. Returns once the ledger has the amendment."""
        motion = Motion(self.checker.view.state.amendments.count + 1, encode(change or Change()), **terms)
        self.wish(self.hosts[0], motion=motion)
        if not self.run_until(lambda: self.checker.view.state.amendments.count == motion.number, 120):
            raise BrokenPromise("no block has taken the amendment")

    def restart(self, hosts: Sequence[Host], *, wipe: bool = False, moved: bool = False) -> None:
        """`moved` is the word of their owners."""
        self.checker.count_saved()
        for host in hosts:
            self.crash(host)
        for host in hosts:
            host.store = MemoryStore(created=True) if wipe else host.store
            memory = remember(host.store, self.run, self.run_id, FakeVerifier())
            self.start(host, replace(memory, owners_word=moved))

    def leave(self, hosts: Sequence[Host], seconds: float, *, for_good: bool = False) -> float:
        """Returns how long the last one took to exit. None may have run out of patience."""
        start, seen = self.now, len(self.notes)
        for host in hosts:
            self.feed(host, fx.Leave(for_good))
        leavers = [host.peer.ctx.life for host in hosts if host.peer]
        self.run_until(lambda: all(life.course is not Course.LEAVING for life in leavers), seconds)
        departed = {number for _, number, note in self.notes[seen:] if note.event == "departed"}
        if late := {host.number for host in hosts} - departed:
            raise BrokenPromise(f"{len(late)} leavers are still there after {seconds} s")
        if not self.run_until(lambda: not any(host.peer for host in hosts), 2 * LEAVE_SECONDS + 1):
            raise BrokenPromise("a leaver that is free has not exited")
        self.wait(0.1)
        return self.now - start

    def contributed(self, host: Host) -> bool:
        """Whether it is seated, and one of the last three blocks used its gradient."""
        if host.peer is None or not host.peer.ctx.seated:
            return False
        works = [block.work for block in self.checker.blocks[-3:] if block.work]
        return any(bitmap.contains(work.slices[0].contributors, host.peer.ctx.me) for work in works)

    def sent(self, kind: type) -> list[tuple[Host, fx.Send, Any]]:
        """A growing list of the sender, the effect and the content, for each message of a kind."""
        found: list[tuple[Host, fx.Send, Any]] = []

        def observe(host: Host, effect: fx.Effect) -> None:
            if isinstance(effect, fx.Send):
                message = read_sent(effect.message) if isinstance(effect.message, Signed) else effect.message
                if isinstance(message, kind):
                    found.append((host, effect, message))

        self.observers.append(observe)
        return found
