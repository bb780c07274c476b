"""Seeded schedules in which volunteers sleep, pause and leave for good, while others lose their disks."""

import random
from dataclasses import replace

from swarmgrad.lab.mishaps import Mishaps, Remedy
from swarmgrad.lab.promises import BrokenPromise, Checker, stored_record
from swarmgrad.lab.schedules import ENDLESS, Schedule, Setting
from swarmgrad.lab.simulator import Host, Profile, Simulation
from swarmgrad.node.compute.history import WAL_RECORD
from swarmgrad.node.marks import Vote
from swarmgrad.protocol import effects as fx
from swarmgrad.protocol.attendance.leaving import LEAVE_SECONDS
from swarmgrad.protocol.core_jobs import ANY_HEIGHT, WalRecord
from swarmgrad.protocol.peer import RecoveredState
from swarmgrad.protocol.rules.state import roll
from swarmgrad.protocol.types.records import encode

EXIT_SECONDS = 3 * LEAVE_SECONDS + 5
"""A leaver waits for at most two minutes for the others, and one for its own disk."""


class Habits(Mishaps):
    """It also stands in for the marks in each machine's memory, which need a real folder."""

    def __init__(
        self, simulation: Simulation, checker: Checker, hostile: frozenset[int], usual: Profile
    ) -> None:
        super().__init__(simulation, checker, hostile, usual)
        self._unproven_through: dict[int, int] = {}
        simulation.observers += self._mark, self._delete_the_key

    def _mark(self, host: Host, effect: fx.Effect) -> None:
        if isinstance(effect, fx.Reached) and effect.milestone is fx.Milestone.RESUMED and host.peer:
            self._unproven_through[host.number] = host.peer.recovery.unproven_through

    def _delete_the_key(self, host: Host, effect: fx.Effect) -> None:
        if (
            isinstance(effect, fx.Stop)
            and not effect.wait
            and host.peer
            and host.peer.ctx.membership.for_good
        ):
            self.gone.add(host.number)
            if not roll.has_left(self._checker.view.state, host.peer.ctx.me):
                raise BrokenPromise(f"host {host.number} says that it has left, and is on the roll")

    def _recall(self, host: Host) -> RecoveredState:
        memory = super()._recall(host)
        return replace(memory, unproven=self._unproven_through.get(host.number, 0) >= memory.view.height)

    def _reboot(self, hosts: list[Host]) -> None:
        self._unproven_through.update((host.number, ANY_HEIGHT) for host in hosts)

    def _room_for_losses(self) -> int:
        self._fewest_voters = len(self._checker.view.grid.voters)
        return super()._room_for_losses()

    def awaiting_owners(self) -> list[Host]:
        """After a reboot, also an only voter that has lost nothing."""
        honest = [host for host in self._sim.hosts if host.number not in self._hostile]
        longest = max(host.store.height() for host in honest)
        return [h for h in honest if h.peer and h.peer.recovery.needs_word and h.store.height() == longest]

    def sleep(self) -> Remedy:
        """Machines are switched off without notice."""
        self._reboot(hosts := self._pick(honest=True))
        return self._stop("sleep", hosts)

    def restore_disk(self) -> Remedy:
        """The marks give an old copy away, unless its machine reboots too."""
        votes = {host: _last_vote(host) for host in self._sim.hosts}
        remedy = super().restore_disk()
        for host in (host for host, vote in votes.items() if _last_vote(host) < vote):
            if self._unproven_through.get(host.number) == ANY_HEIGHT or self._random.random() < 0.5:
                self._reboot([host])
            else:
                host.store.put(WAL_RECORD, encode(WalRecord(0, doubt=ANY_HEIGHT)))
        return remedy

    def take_a_break(self) -> Remedy:
        return self._leave("break", self._pick(honest=True), fx.Leave())

    def resign(self) -> Remedy:
        """It would raise the hostile share. The first two hosts stay, so that somebody can be dialled."""
        hosts = [host for host in self._pick(honest=True) if host.number > 1 and not self._hostile]
        return self._leave("resign", hosts, fx.Leave(for_good=True))

    def _leave(self, fault: str, hosts: list[Host], order: fx.Leave) -> Remedy:
        self._note(fault, hosts)
        sim, peers = self._sim, {host: host.peer for host in hosts if host.peer}
        for host in hosts:
            host.act(host.life, sim.feed, host, order)

        def lingering() -> list[Host]:
            return [host for host in hosts if host.peer is peers[host] and host.paused is None]

        def end() -> None:
            """Some owners wait for the exit, and some press Ctrl-C again."""
            patient = self._random.random() < 0.7
            if patient and not sim.run_until(lambda: not lingering(), EXIT_SECONDS) and not order.for_good:
                raise BrokenPromise(f"hosts {[host.number for host in lingering()]} cannot stop")
            for host in hosts:
                if host.peer is peers[host]:
                    sim.crash(host)
            self._restart(hosts)

        return end


def _last_vote(host: Host) -> Vote:
    return Vote.of(stored_record(host) or WalRecord(0))


class VolunteersSchedule(Schedule):
    mishaps: Habits
    kind_of_mishaps = Habits

    def _draw(self) -> Setting:
        return replace(super()._draw(), steps=ENDLESS)

    def _strike(self, chance: random.Random) -> Remedy | None:
        own = self.mishaps
        habits = {own.take_a_break: 10, own.sleep: 5, own.resign: 3, own.join: 2, own.back_up: 3}
        faults = habits | {
            own.wipe_disk: 5,
            own.restore_disk: 5,
            own.crash: 2,
            own.partition: 2,
            own.ambush: 1,
        }
        return chance.choices(list(faults), list(faults.values()))[0]()


class BeatsSchedule(VolunteersSchedule):
    """The same faults at any time of steps that are long enough for beats."""

    patience = 4

    def _draw(self) -> Setting:
        setting = super()._draw()
        return replace(
            setting, usual=replace(setting.usual, gradient_seconds=self._random.choice([7, 15, 30]))
        )

    def _wait(self) -> None:
        chance = self._random
        self.simulation.run_until(lambda: False, chance.uniform(0, chance.choice([1, 5, 30, 90, 200])))
