"""The faults that a schedule may strike a simulation with, each within what the promises claim to survive."""

import random
from collections.abc import Callable
from dataclasses import replace
from functools import partial

from swarmgrad.lab.promises import BrokenPromise, Checker, stored_record
from swarmgrad.lab.simulator import Host, Profile, Simulation
from swarmgrad.lab.simulator.fakes import MemoryStore
from swarmgrad.node.compute.history import WAL_RECORD
from swarmgrad.protocol import effects as fx
from swarmgrad.protocol import wire
from swarmgrad.protocol.core_jobs import ANY_HEIGHT, WalRecord
from swarmgrad.protocol.leaving import LEAVE_SECONDS
from swarmgrad.protocol.quorums import fewest_witnesses, quorum
from swarmgrad.protocol.types.commits import Certified, Phase, Vote
from swarmgrad.protocol.types.records import Signed, encode

Remedy = Callable[[], None]
EXIT_SECONDS = 3 * LEAVE_SECONDS + 5
"""A leaver waits for at most two minutes for the others, and one for its own disk."""


def _empty(host: Host) -> None:
    host.store = MemoryStore(created=True)


def _last_vote(host: Host) -> tuple[int, int, int]:
    record = stored_record(host) or WalRecord(0)
    return record.height, record.prevoted, record.precommitted


class Mishaps:
    """Each public method strikes, if the budget allows, and returns what ends the fault, if anything does.

    It also stands in for the marks that a real peer keeps in its machine's memory, which a reboot erases.
    """

    def __init__(self, simulation: Simulation, checker: Checker, usual: Profile) -> None:
        self._sim, self._checker, self._hostile, self._usual = simulation, checker, checker.hostile, usual
        self._random = random.Random(f"faults {simulation.seed}")
        self.log: list[str] = []
        self.gone: set[int] = set()
        self._losses: dict[int, int] = {}
        """Hosts that may have forgotten promises, with the swarm's height when they did."""
        self._backups = {host.number: host.store.copy() for host in simulation.hosts}
        self._unproven_through: dict[int, int] = {}
        self._has_corrupted = False
        simulation.observers += self._mark, self._delete_the_key

    def _note(self, fault: str, hosts: list[Host]) -> None:
        self.log.append(
            f"{self._sim.now:.3f} h{self._checker.view.height} {fault} {[h.number for h in hosts]}"
        )

    def _mark(self, host: Host, effect: fx.Effect) -> None:
        if isinstance(effect, fx.Reached) and effect.milestone is fx.Milestone.RESUMED and host.peer:
            self._unproven_through[host.number] = host.peer.follower.recovery.unproven_through

    def _delete_the_key(self, host: Host, effect: fx.Effect) -> None:
        if (
            isinstance(effect, fx.Stop)
            and not effect.wait
            and host.peer
            and host.peer.ctx.membership.for_good
        ):
            self.gone.add(host.number)
            if not self._checker.view.has_left(host.peer.ctx.me):
                raise BrokenPromise(f"host {host.number} says that it has left, and is on the roll")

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
        return partial(self.restart, hosts)

    def restart(self, hosts: list[Host], *, moved: bool = False) -> None:
        self._note("restart --moved" if moved else "restart", hosts)
        for host in hosts:
            if host.peer is None and host.number not in self.gone:
                host.store.full = False
                memory = self._sim.recall(host, owners_word=moved)
                unproven = self._unproven_through.get(host.number, 0) >= memory.view.height
                self._sim.start(host, replace(memory, unproven=unproven))

    def give_word(self) -> None:
        """Owners whose peers ask for `--moved` give it, if they pass its check and the run needs them."""
        view, honest = self._checker.view, [h for h in self._sim.hosts if h.number not in self._hostile]
        longest = max(host.store.height() for host in honest)
        peers = {host: host.peer for host in honest if host.peer}
        asking = [host for host, peer in peers.items() if peer.follower.recovery.needs_word]
        able = view.voters.intersection(peer.ctx.me for host, peer in peers.items() if host not in asking)
        if len(able) < view.quorum and (hosts := [host for host in asking if host.store.height() == longest]):
            for host in hosts:
                self._sim.crash(host)
            self.restart(hosts, moved=True)

    def crash(self) -> Remedy:
        return self._stop("crash", self._pick())

    def sleep(self) -> Remedy:
        """Machines are switched off without notice."""
        self._reboot(hosts := self._pick(honest=True))
        return self._stop("sleep", hosts)

    def _reboot(self, hosts: list[Host]) -> None:
        self._unproven_through.update((host.number, ANY_HEIGHT) for host in hosts)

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
        sim.run_until(lambda: bool(struck) or self._checker.view.height >= end, 12)
        sim.observers.remove(watch)

    def ambush(self) -> Remedy:
        """Let the next certificate reach only a few, and cut those off. This is when locks matter."""
        sim, phase = self._sim, self._random.choice([Phase.PREVOTE, Phase.PRECOMMIT])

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
                and isinstance(wire.read_sent(sent), Vote)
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
        view = self._checker.view
        voters = min(len(view.voters), len(view.next_voters), len(view.state.last_voters or view.voters))
        for number, height in list(self._losses.items()):
            kept = stored_record(self._sim.hosts[number])
            if kept and kept.height > max(kept.doubt, height + 1):
                del self._losses[number]
        if self._losses.keys() & self._checker.rolled_back:
            return 0
        absent = len(self._hostile) + len(self.gone)
        room = voters - absent - fewest_witnesses(voters, view.tolerated) if absent else voters // 2
        return room - len(self._losses)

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
        """An old copy may count as a hostile voter, and there is room for one.

        The marks give it away, unless its machine reboots too. A copy on another machine has sound ones.
        """
        room = self._room_for_losses() > 0 and not self._losses
        hosts = [host for host in self._pick(int(room), honest=True) if host.number in self._backups]
        self._checker.rolled_back.update(host.number for host in hosts)

        def restore(host: Host) -> None:
            voted, host.store = _last_vote(host), self._backups[host.number].copy()
            fate = self._random.choice(["reboot", "marked", "unmarked"])
            if fate == "reboot" or self._unproven_through.get(host.number) == ANY_HEIGHT:
                self._reboot([host])
            elif fate == "marked" and _last_vote(host) < voted:
                host.store.put(WAL_RECORD, encode(WalRecord(0, doubt=ANY_HEIGHT)))

        return self._lose("old disk", hosts, restore)

    def corrupt_model(self) -> None:
        """A float changes in memory. A swarm of one would have nobody to correct it."""
        hosts = self._pick(1, honest=True)
        if self._has_corrupted or len(self._checker.view.voters) < 2 or not hosts:
            return
        if (engine := hosts[0].engine) and engine.model:
            self._note("corrupt", hosts)
            self._has_corrupted = True
            self._checker.corrupted.add(hosts[0].number)
            self._checker.faulty.add(hosts[0].number)
            engine.model.parameters[0] += 1

    def join(self) -> None:
        for _ in range(self._random.choice([1, 1, 3])):
            self._note("join", [self._sim.join(replace(self._usual, dialable=self._random.random() < 0.8))])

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
            self.restart(hosts)

        return end

    def destroy(self) -> None:
        """For good. The first two hosts are spared, so that somebody can always be dialled."""
        view = self._checker.view
        voters = min(len(view.voters), len(view.next_voters))
        room = voters - quorum(voters) - len(self._hostile) - len(self.gone)
        is_calm = all(host.peer and not host.peer.ctx.membership.leaving for host in self._sim.hosts)
        if is_calm and not self._losses:
            hosts = [host for host in self._pick(room, honest=True) if host.number > 1]
            self.gone.update(host.number for host in hosts)
            self._stop("destroy", hosts)
