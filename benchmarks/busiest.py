"""The links, messages and processor time of the median and the busiest peer, in simulated steps.

    python benchmarks/busiest.py 120 300 --attack abstain
    python benchmarks/busiest.py 300 --star

It takes the `collective` case at other sizes. The processor time is that of the protocol as measured, plus
the usual cost of each signature, which the simulator fakes. It leaves out sockets and arithmetic. Peers
share the check of each block, so only the first pays for it. That is printed by itself.
"""

import argparse
import gc
import time
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import replace
from statistics import median
from typing import Any
from unittest.mock import patch

from cases import CASES
from msgspec import structs
from simulating import precision_of, profile_of, task_of
from wide_area import plan_of

from swarmgrad.lab.promises import Checker
from swarmgrad.lab.simulator import Host, Simulation
from swarmgrad.lab.simulator.fakes import FakeIdentity, FakeVerifier
from swarmgrad.lab.simulator.simulation import ENDLESS
from swarmgrad.node.setup import workload
from swarmgrad.protocol import effects as fx
from swarmgrad.protocol import wire
from swarmgrad.protocol.rules import ledger
from swarmgrad.protocol.types.net_messages import Letter, Parcel, Routed, read_letter
from swarmgrad.protocol.types.records import Record, Signed, encode
from swarmgrad.protocol.types.run import Rules

SIGNATURE_SECONDS = {
    (FakeIdentity, "sign"): 30e-6,
    (FakeIdentity, "bls_sign"): 300e-6,
    (FakeVerifier, "verify"): 70e-6,
    (FakeVerifier, "bls_verify"): 1400e-6,
    (FakeVerifier, "bls_combine"): 60e-6,
}


def kind_of(message: Record) -> str:
    if isinstance(message, Routed):
        return f"routed {kind_of(message.signed)}"
    if isinstance(message, Parcel):
        inside = read_letter(message.signed)
        return "posted " + kind_of(
            wire.decode_message(inside.message) if isinstance(inside, Letter) else inside
        )
    return type(wire.read_sent(message) if isinstance(message, Signed) else message).__name__


class Meter:
    def __init__(self, simulation: Simulation) -> None:
        self._simulation, self._charged = simulation, 0.0
        self.seconds, self.block_seconds = defaultdict[int, float](float), 0.0
        self.read, self.sent_bytes = defaultdict[int, Counter[str]](Counter), Counter[int]()

    def _priced(self, work: Callable[..., Any], seconds: float) -> Callable[..., Any]:
        def call(*arguments: Any) -> Any:
            self._charged += seconds
            return work(*arguments)

        return call

    def _skip_collection(self, phase: str, _: object) -> None:
        """It sweeps the memory of all peers, so the one that it interrupts should not pay."""
        self._charged += time.process_time() * (1 if phase == "start" else -1)

    def _clock(self) -> float:
        return time.process_time() + self._charged

    @contextmanager
    def running(self) -> Iterator[None]:
        handle, apply = self._simulation._handle, ledger.apply

        def handled(host: Host, event: fx.Event) -> list[fx.Effect]:
            start = self._clock() - self.block_seconds
            effects = handle(host, event)
            self.seconds[host.number] += self._clock() - self.block_seconds - start
            if isinstance(event, fx.Received):
                self.read[host.number][kind_of(event.message)] += 1
            sends = (effect for effect in effects if isinstance(effect, fx.Send))
            self.sent_bytes[host.number] += sum(len(send.to) * len(encode(send.message)) for send in sends)
            return effects

        def applied(*arguments: Any, **options: Any) -> Any:
            start = self._clock()
            try:
                return apply(*arguments, **options)
            finally:
                self.block_seconds += self._clock() - start

        with ExitStack() as stack:
            for (owner, name), seconds in SIGNATURE_SECONDS.items():
                stack.enter_context(patch.object(owner, name, self._priced(getattr(owner, name), seconds)))
            stack.enter_context(patch.object(self._simulation, "_handle", handled))
            stack.enter_context(patch.object(ledger, "apply", applied))
            gc.callbacks.append(self._skip_collection)
            stack.callback(gc.callbacks.remove, self._skip_collection)
            yield


def measure(peers: int, options: argparse.Namespace) -> None:
    case = replace(CASES["collective"], peers=peers, attack=options.attack or "lurk", day_seconds=0)
    plan, rules = plan_of(case), Rules(mesh_peers=options.mesh_peers)
    rules = structs.replace(rules, workload=workload.for_swarm(rules, task_of(plan), peers))
    profiles = [profile_of(plan, number) for number in range(peers)]
    hostile = frozenset(plan.attackers() if options.attack else ())
    for number in plan.attackers().keys() - hostile:
        profiles[number].parts = profiles[0].parts
    simulation = Simulation(
        profiles, steps=ENDLESS, rules=rules, floats=case.floats, precision=precision_of(plan), headers=True
    )
    checker, meter, steps = Checker(simulation, hostile), Meter(simulation), options.steps
    simulation.run_until(lambda: checker.view.step >= options.first_steps, 3600)
    began, before = simulation.now, checker.view
    with meter.running():
        simulation.run_until(lambda: checker.view.step >= before.step + steps, 3600)
    honest = [host for host in simulation.hosts if host.number not in hostile]
    batches = checker.view.state.training.counted - before.state.training.counted
    print(
        f"{peers} members, {len(checker.view.crews)} crews, {began:.0f} s until the count: "
        f"{(simulation.now - began) / steps:.1f} s, {batches / steps:.0f} batches and "
        f"{(checker.view.height - before.height) / steps:.1f} blocks a step, "
        f"which take each peer {1e3 * meter.block_seconds / steps:.0f} ms to check"
    )
    for name, values in {
        "links": [len(host.peer.network.links.wanted) for host in honest if host.peer],
        "messages read": [meter.read[host.number].total() / steps for host in honest],
        "kB sent, but for blobs": [meter.sent_bytes[host.number] / steps / 1e3 for host in honest],
        "ms": [1e3 * (meter.seconds[host.number] + meter.block_seconds) / steps for host in honest],
    }.items():
        print(f"  {name}: median {median(values):,.0f}, busiest {max(values):,.0f}")
    ranked = sorted(honest, key=lambda host: meter.seconds[host.number])
    for name, host in ("median", ranked[len(ranked) // 2]), ("busiest", ranked[-1]):
        common = meter.read[host.number].most_common(12)
        print(f"  the {name} reads " + ", ".join(f"{count / steps:,.0f} {kind}" for kind, count in common))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("members", type=int, nargs="+")
    parser.add_argument("--attack", default="", help="without one, the 15%% are honest relays")
    parser.add_argument("--star", action="store_true", help="use the star at any size")
    parser.add_argument("--mesh-peers", type=int, default=Rules().mesh_peers)
    parser.add_argument("--first-steps", type=int, default=3, help="these are not counted")
    parser.add_argument("--steps", type=int, default=4)
    arguments = parser.parse_args()
    with patch("swarmgrad.protocol.net.routes.MOST_GROUPS", 0) if arguments.star else ExitStack():
        for members in arguments.members:
            measure(members, arguments)
