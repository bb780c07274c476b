"""Seeded schedules for format 7: a random swarm, random faults, and then a test that it heals."""

import random

from swarmgrad.lab.ring.attacks import ATTACKS
from swarmgrad.lab.ring.swarm import BrokenPromise, RingSwarm, peer_of
from swarmgrad.lab.simulator.fakes import MemoryStore
from swarmgrad.lab.simulator.hosts import Host
from swarmgrad.protocol import adapters
from swarmgrad.protocol import effects as fx
from swarmgrad.protocol.quorums import most_hostile
from swarmgrad.protocol.types.commits import Phase, Vote
from swarmgrad.protocol.types.net_messages import Routed
from swarmgrad.protocol.types.records import Signed

SIZES = 2, 3, 4, 4, 5, 7, 7, 8, 10, 13
ATTACKED_SIZES = 7, 7, 8, 10, 14
FAULTS = 8
HEALING_SECONDS = 300


class Schedule:
    """One host at most loses its disk or gets an old one, and only where the others can vote without it."""

    def __init__(self, seed: int, *, attacked: bool = False) -> None:
        chance = self._chance = random.Random(seed)
        peers = chance.choice(ATTACKED_SIZES if attacked else SIZES)
        liars = range(2, 2 + most_hostile(peers) * attacked)
        self.swarm = RingSwarm(
            peers,
            seed=seed,
            hidden=[number for number in range(2, peers) if chance.random() < 0.4 and number not in liars],
            hostile={number: chance.choice(ATTACKS) for number in liars},
            delay=chance.choice([0.005, 0.02, 0.1]),
            batch_seconds=chance.choice([0.2, 1.0]),
            checkpoint_steps=4,
            history_steps=chance.choice([None, 8]),
        )
        self._unlucky = self.swarm.hosts[-1] if peers >= 7 else None
        self._copy: MemoryStore | None = None
        self._votes: dict[tuple[int, int, int, Phase], bytes] = {}
        self.swarm.observers.append(self._check_vote)

    def _check_vote(self, host: Host, effect: fx.Effect) -> None:
        message = effect.message if isinstance(effect, fx.Send) else None
        signed = message.signed if isinstance(message, Routed) else message
        if (
            isinstance(signed, Signed)
            and host.number not in self.swarm.hostile
            and signed.signer == peer_of(host).ctx.me
        ):
            vote, signer = adapters.read_sent(signed), signed.signer
            if isinstance(vote, Vote):
                earlier = self._votes.setdefault((signer, vote.height, vote.round, vote.phase), vote.subject)
                if earlier != vote.subject:
                    raise BrokenPromise(f"member {signer} has voted twice at height {vote.height}")

    def run(self) -> None:
        swarm = self.swarm
        for _ in range(FAULTS):
            swarm.wait(self._chance.expovariate(1 / self._chance.choice([0.5, 5, 30])))
            self._strike()
        swarm.wait(self._chance.uniform(0, 20))
        self._mend()
        swarm.expect(self._is_whole, HEALING_SECONDS)
        swarm.advance(3, swarm.honest, HEALING_SECONDS)

    def _is_whole(self) -> bool:
        """A leaver may exit only after the others have been mended."""
        self._start(self.swarm.hosts)
        staying = not any(peer_of(host).ctx.membership.leaving for host in self.swarm.hosts)
        return staying and all(peer_of(host).ctx.me in self.swarm.view.voters for host in self.swarm.honest)

    def _start(self, hosts: list[Host]) -> None:
        for host in hosts:
            if host.peer is None:
                self.swarm.start(host, unproven=self._chance.random() < 0.5)

    def _mend(self) -> None:
        self.swarm.heal()
        for host in self.swarm.hosts:
            self.swarm.resume(host)
        self._start(self.swarm.hosts)

    def _strike(self) -> None:
        swarm, chance, unlucky = self.swarm, self._chance, self._unlucky
        some = chance.sample(swarm.hosts, chance.choice([1, 1, len(swarm.hosts) // 3 + 1, len(swarm.hosts)]))
        match chance.choice(
            ["crash", "restart", "partition", "pause", "leave", "mend", "mend", "disk", "join"]
        ):
            case "crash":
                for host in some:
                    swarm.crash(host, power=chance.random() < 0.5)
            case "restart":
                swarm.restart(some, unproven=chance.random() < 0.5)
            case "partition":
                others = [host.number for host in swarm.hosts if host not in some]
                swarm.partition([host.number for host in some], others, one_way=chance.random() < 0.3)
            case "pause":
                swarm.pause(some[0])
            case "leave" if some[0].paused is None:
                swarm.feed(some[0], fx.Leave())
            case "mend":
                self._mend()
            case "disk" if unlucky and self._copy is None:
                self._copy = unlucky.store.copy()
            case "disk" if unlucky and self._copy:
                swarm.crash(unlucky)
                unlucky.store = chance.choice([self._copy.copy(), MemoryStore(created=True)])
                swarm.start(unlucky, unproven=True)
            case "join":
                swarm.join(dialable=chance.random() < 0.6)
