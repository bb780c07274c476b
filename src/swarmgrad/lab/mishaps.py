"""The faults that a schedule may strike a simulation with, each within what the promises claim to survive."""

import random
from collections.abc import Callable
from dataclasses import replace
from functools import partial
from typing import Any

from swarmgrad.lab.attacks import statement_in
from swarmgrad.lab.promises import Checker, stored_record
from swarmgrad.lab.simulator import Host, Profile, Simulation
from swarmgrad.lab.simulator.fakes import FakeVerifier, MemoryStore
from swarmgrad.node.compute.history import remember
from swarmgrad.protocol import effects as fx
from swarmgrad.protocol.core_jobs import Apply
from swarmgrad.protocol.jobs import Preview
from swarmgrad.protocol.peer import RecoveredState
from swarmgrad.protocol.quorums import fewest_witnesses, quorum
from swarmgrad.protocol.types.commits import Certified, Phase, Vote
from swarmgrad.protocol.types.records import Signed

Remedy = Callable[[], None]
SHORT_HUNDRED = 0x42C8


def _empty(host: Host) -> None:
    host.store = MemoryStore(created=True)


class Mishaps:
    """Each public method strikes, if the budget allows, and returns what ends the fault, if anything does."""

    def __init__(
        self, simulation: Simulation, checker: Checker, hostile: frozenset[int], usual: Profile
    ) -> None:
        self._sim, self._checker, self._hostile, self._usual = simulation, checker, hostile, usual
        self._random = random.Random(f"faults {simulation.seed}")
        self.log: list[str] = []
        self.gone: set[int] = set()
        self.leaving: set[int] = set()
        self._uninvited: set[int] = set()
        self._losses: dict[int, int] = {}
        """Hosts that may have forgotten promises, with the swarm's height when they did."""
        self._backups = {host.number: host.store.copy() for host in simulation.hosts}
        self._fewest_voters = len(simulation.hosts)
        self._corrupted = False

    def _note(self, fault: str, hosts: list[Host]) -> None:
        self.log.append(
            f"{self._sim.now:.3f} h{self._checker.view.height} {fault} {[h.number for h in hosts]}"
        )

    def _pick(self, most: int | None = None, *, honest: bool = False) -> list[Host]:
        """One running host, a few, or all."""
        hosts = [h for h in self._sim.hosts if h.peer and not (honest and h.number in self._hostile)]
        count = self._random.choice([1, 1, self._random.randint(1, len(self._sim.hosts)), len(hosts)])
        return self._random.sample(hosts, max(0, min(count, len(hosts), count if most is None else most)))

    def _stop(self, fault: str, hosts: list[Host]) -> Remedy:
        self._note(fault, hosts)
        power = self._random.random() < 0.3
        for host in hosts:
            self._sim.crash(host, power=power)
        return partial(self._restart, hosts)

    def _recall(self, host: Host) -> RecoveredState:
        return remember(host.store, self._sim.run, self._sim.run_id, FakeVerifier())

    def _restart(self, hosts: list[Host], *, moved: bool = False) -> None:
        self._note("restart --moved" if moved else "restart", hosts)
        for host in hosts:
            if host.peer is None and host.number not in self.gone:
                host.store.full = False
                invited = host.number not in self._uninvited
                self._sim.start(host, replace(self._recall(host), owners_word=moved), invited=invited)
                if host.number in self.leaving:
                    self._sim.give_notice(host)

    def awaiting_owners(self) -> list[Host]:
        """Those that ask for `--moved` and pass its check, if lost disks leave the honest no quorum."""
        view, honest = self._checker.view, [h for h in self._sim.hosts if h.number not in self._hostile]
        peers = {host: host.peer for host in honest if host.peer}
        lost = {peer.ctx.me for peer in peers.values() if peer.recovery.barred}
        able = view.grid.voters.intersection(peer.ctx.me for peer in peers.values()) - lost
        if not lost or len(able) >= view.quorum:
            return []
        longest = max(host.store.height() for host in honest)
        return [h for h, peer in peers.items() if peer.recovery.needs_word and h.store.height() == longest]

    def give_word(self, hosts: list[Host]) -> None:
        for host in hosts:
            self._sim.crash(host)
        self._restart(hosts, moved=True)

    def restart(self, hosts: list[Host]) -> None:
        self._restart(hosts)

    def crash(self) -> Remedy:
        return self._stop("crash", self._pick())

    def move(self) -> Remedy:
        hosts = self._pick()
        for host in hosts:
            host.port += 1
        return self._stop("move", hosts)

    def pause(self) -> Remedy:
        self._note("pause", hosts := self._pick())
        for host in hosts:
            self._sim.pause(host)

        def resume() -> None:
            self._note("resume", hosts)
            for host in hosts:
                self._sim.resume(host)

        return resume

    def fill_disk(self) -> Remedy:
        self._note("full disk", hosts := self._pick())
        for host in hosts:
            host.store.full = True

        def free() -> None:
            self._note("free disk", hosts)
            for host in hosts:
                host.store.full = False

        return free

    def partition(self) -> Remedy:
        """Even or not, both ways or one, steady or flapping."""
        sim, chance = self._sim, self._random
        count = chance.choice([len(sim.hosts) // 2, chance.randint(1, len(sim.hosts))])
        side, one_way = chance.sample(sim.hosts, count), chance.random() < 0.3
        one, other = [host.number for host in side], [host.number for host in sim.hosts if host not in side]
        period = chance.choice([None, None, 0.05, 0.3, 2])
        self._note(f"partition one_way={one_way} period={period}", side)

        def flap(cut: bool) -> None:
            sim.partition(one, other, one_way=one_way) if cut else sim.heal()
            if period:
                sim.at(period * chance.uniform(0.5, 1.5), lambda: flap(not cut) if period else None)

        def heal() -> None:
            nonlocal period
            period = None
            self._note("heal", [])
            sim.heal()

        flap(cut=True)
        return heal

    def _at_next(self, wanted: Callable[[Host, fx.Effect], bool], strike: Callable[[Host], object]) -> None:
        """Run until a host does what is wanted, which it has not finished when `strike` is called."""
        sim, end, struck = self._sim, self._checker.view.height + 2, list[Host]()

        def watch(host: Host, effect: fx.Effect) -> None:
            if not struck and wanted(host, effect):
                struck.append(host)
                strike(host)

        sim.observers.append(watch)
        sim.run_until(lambda: bool(struck) or self._checker.view.height >= end, 3)
        sim.observers.remove(watch)

    def ambush(self) -> Remedy:
        """Let the next certificate reach only a few, and cut those off. This is when locks matter."""
        sim, phase = self._sim, self._random.choice([Phase.AUDITED, Phase.PRECOMMIT])

        def certifies(_: Host, effect: fx.Effect) -> bool:
            sent = effect.message if isinstance(effect, fx.Send) else None
            return isinstance(sent, Certified) and sent.phase is phase

        def isolate(host: Host) -> None:
            few = [host, *self._random.sample(sim.hosts, self._random.randint(0, len(sim.hosts) // 4))]
            self._note(f"ambush after {phase.name}", few)
            sim.partition([one.number for one in few], [one.number for one in sim.hosts if one not in few])

        self._at_next(certifies, isolate)
        return sim.heal

    def relapse(self) -> None:
        """A voter loses its disk as its vote leaves, and all restart, so that the same round is led again."""

        def votes(host: Host, effect: fx.Effect) -> bool:
            sent = effect.message if isinstance(effect, fx.Send) else None
            return (
                host.number not in self._hostile
                and isinstance(sent, Signed)
                and isinstance(statement_in(sent), Vote)
            )

        def strike(host: Host) -> None:
            if host.peer and self._room_for_losses() > 0:
                others = self._stop(
                    "crash", [other for other in self._sim.hosts if other.peer and other is not host]
                )
                self._lose("empty disk", [host], _empty)()
                others()

        self._at_next(votes, lambda host: self._sim.at(0, partial(strike, host)))

    def _room_for_losses(self) -> int:
        """Enough witnesses must be left. Where everybody answers in the end, one of each quorum will do."""
        self._fewest_voters = voters = min(self._fewest_voters, len(self._checker.view.grid.voters))
        for number, height in list(self._losses.items()):
            kept = stored_record(self._sim.hosts[number])
            if kept and kept.height > max(kept.doubt, height + 1):
                del self._losses[number]
        if self.leaving or self._losses.keys() & self._checker.rolled_back:
            return 0
        absent = len(self._hostile) + len(self.gone)
        return (
            voters - absent - fewest_witnesses(voters, self._checker.view.tolerated)
            if absent
            else voters // 2
        ) - len(self._losses)

    def _lose(self, fault: str, hosts: list[Host], damage: Callable[[Host], None]) -> Remedy:
        remedy = self._stop(fault, hosts)
        self._checker.count_saved()
        for host in hosts:
            self._losses[host.number] = self._checker.view.height
            damage(host)
        return remedy

    def wipe_disk(self) -> Remedy:
        hosts = self._pick(self._room_for_losses(), honest=True)
        return self._lose("empty disk", hosts, _empty)

    def rot_disk(self) -> Remedy:
        hosts = self._pick(self._room_for_losses(), honest=True)
        return self._lose("rotten disk", hosts, lambda host: host.store.rot(self._random))

    def back_up(self) -> None:
        self._backups = {host.number: host.store.copy() for host in self._sim.hosts}

    def restore_disk(self) -> Remedy:
        """Nothing shows that a copy is old, so it counts as a hostile voter, and there is room for one."""
        room = self._room_for_losses() > 0 and not self._losses
        hosts = [host for host in self._pick(int(room), honest=True) if host.number in self._backups]
        self._checker.rolled_back.update(host.number for host in hosts)
        return self._lose(
            "old disk", hosts, lambda host: setattr(host, "store", self._backups[host.number].copy())
        )

    def corrupt_model(self) -> None:
        """Flip a float just before a step. A swarm of one would have nobody to correct it."""
        hosts = self._pick(1, honest=True)
        if self._corrupted or self.leaving or len(self._checker.view.grid.voters) < 2 or not hosts:
            return
        self._note("corrupt", hosts)
        self._corrupted, engine = True, hosts[0].engine
        if engine is None:
            return
        perform, which, armed = engine.perform, self._random.randrange(2), False

        def corrupting(job: Any) -> Any:
            nonlocal armed
            if not isinstance(job, Preview | Apply) or not engine.model:
                return perform(job)
            # The step in hand may have been previewed already, and then it is too late to spoil it.
            late, armed = isinstance(job, Apply) and not armed, True
            if late:
                return perform(job)
            array = engine.model.arrays[which]
            # Short moments are the upper halves of floats, and their last bit would be rounded away.
            sound, array[0] = array[0], array[0] + 1 if array.dtype.kind == "f" else SHORT_HUNDRED
            result = perform(job)
            if isinstance(job, Preview):
                # The step that adopts this preview is spoilt by it, and any other by the next flip.
                array[0] = sound
            else:
                del engine.perform
                self._checker.corrupted.add(hosts[0].number)
            return result

        engine.perform = corrupting  # type: ignore[assignment]

    def join(self) -> None:
        for _ in range(self._random.choice([1, 1, 3])):
            invited = self._sim.run.rules.admission != "open" or self._random.random() < 0.5
            host = self._sim.join(replace(self._usual, dialable=self._random.random() < 0.8), invited=invited)
            self._note("join" if invited else "join on probation", [host])
            if not invited:
                self._uninvited.add(host.number)

    def leave(self) -> None:
        """Leaving would raise the hostile share, and shrink the quorums that cover a lost disk."""
        if not (self._hostile or self._losses or self._corrupted or self.gone):
            self._note("leave", hosts := self._pick())
            for host in hosts:
                self.leaving.add(host.number)
                host.act(host.life, self._sim.give_notice, host)

    def come_back(self) -> None:
        """All that have left start again."""
        hosts, self.leaving = [host for host in self._sim.hosts if host.number in self.leaving], set()
        self._stop("come back", hosts)()

    def destroy(self) -> None:
        """For good. The first two hosts are spared, so that somebody can always be dialled."""
        voters = min(self._fewest_voters, len(self._checker.view.grid.voters))
        room = voters - quorum(voters) - len(self._hostile) - len(self.gone)
        if not (self._losses or self.leaving):
            hosts = [host for host in self._pick(room, honest=True) if host.number > 1]
            self.gone.update(host.number for host in hosts)
            self._stop("destroy", hosts)
