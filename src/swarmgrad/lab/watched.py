"""A simulated swarm under the eye of the promise checker, for scripted faults."""

from collections.abc import Callable, Collection, Sequence
from typing import Any

from swarmgrad.lab.attacks import parts_for
from swarmgrad.lab.promises import BrokenPromise, Checker
from swarmgrad.lab.simulator import Host, Profile, Rules, Simulation
from swarmgrad.lab.simulator.fakes import MemoryStore
from swarmgrad.lab.simulator.simulation import ENDLESS
from swarmgrad.protocol import effects as fx
from swarmgrad.protocol import wire
from swarmgrad.protocol.leaving import LEAVE_SECONDS
from swarmgrad.protocol.lifecycle import Course
from swarmgrad.protocol.rules.view import View
from swarmgrad.protocol.types.amendments import Change, Motion
from swarmgrad.protocol.types.records import Signed, encode


class WatchedSwarm(Simulation):
    def __init__(
        self,
        peers: int,
        *,
        hostile: Sequence[int] = (),
        attack: str = "",
        first_step: int = 1,
        hidden: Collection[int] = (),
        delay: float = 0.005,
        gradient: float = Profile.gradient_seconds,
        seed: int = 0,
        invited: int = 0,
        steps: int = ENDLESS,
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
            profiles[number].parts = parts_for(attack, first_step=first_step, settings={}, allies=hostile)
        super().__init__(profiles, seed, steps=steps, rules=Rules(**rules or {}), **options)
        self.checker = Checker(self, frozenset(hostile))
        if invited:
            self.checker.invited = invited
            self.feed(self.hosts[0], fx.Issued(invited))

    @property
    def view(self) -> View:
        """After the highest block that any honest peer has accepted."""
        return self.checker.view

    @property
    def step(self) -> int:
        return self.view.step

    @property
    def honest(self) -> list[Host]:
        return [host for host in self.hosts if host.number not in self.checker.hostile]

    def expect(self, done: Callable[[], object], seconds: float = 120) -> float:
        """Run until something holds. Returns the time taken."""
        start = self.now
        if not self.run_until(done, seconds):
            raise BrokenPromise(f"stuck at block {self.view.last_height} and step {self.step}")
        return self.now - start

    def advance(self, steps: int, hosts: Sequence[Host] = (), seconds: float = 120) -> float:
        """Until the swarm, and each of `hosts`, is that many steps further. Returns the time taken."""
        goal = self.step + steps
        return self.expect(
            lambda: self.step >= goal and all(self.step_of(host) >= goal for host in hosts), seconds
        )

    def propose(self, change: Change | None = None, **terms: Any) -> None:
        """As the organizer. Returns once the ledger has the amendment."""
        motion = Motion(self.view.state.amendments.proposed + 1, encode(change or Change()), **terms)
        self.wish(self.hosts[0], motion=motion)
        self.expect(lambda: self.view.state.amendments.proposed == motion.number)

    def restart(
        self, hosts: Sequence[Host], *, wipe: bool = False, moved: bool = False, unproven: bool = False
    ) -> None:
        """An `unproven` disk may be an old copy, as after a reboot. Its owner's word `moved` denies that."""
        self.checker.count_saved()
        for host in hosts:
            self.crash(host)
        for host in hosts:
            host.store = MemoryStore(created=True) if wipe else host.store
            self.start(host, self.recall(host, owners_word=moved, unproven=unproven))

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
        """Whether it is seated, and one of the last three steps has counted its work."""
        if host.peer is None or not host.peer.ctx.seated:
            return False
        return self.checker.trained.get(host.peer.ctx.me, -3) > self.step - 3

    def sent(self, kind: type) -> list[tuple[Host, fx.Send, Any]]:
        """A growing list of the sender, the effect and the content, for each message of a kind."""
        found: list[tuple[Host, fx.Send, Any]] = []

        def observe(host: Host, effect: fx.Effect) -> None:
            if isinstance(effect, fx.Send):
                message = effect.message
                message = wire.read_sent(message) if isinstance(message, Signed) else message
                if isinstance(message, kind):
                    found.append((host, effect, message))

        self.observers.append(observe)
        return found
