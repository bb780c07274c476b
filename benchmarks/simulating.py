"""Run a scenario in the simulator, and report on it as `swarmgrad local` would.

The vector is short, and each blob takes as long to send as it would at full size. Uplinks and delays are
simulated. So are the cores, if their number is given. Downlinks are unlimited.
"""

import sys
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from functools import partial
from typing import Any
from unittest.mock import patch

from swarmgrad.crypto.keys import TrustingVerifier
from swarmgrad.lab.attacks import parts_for
from swarmgrad.lab.local.chronicle import replay
from swarmgrad.lab.local.plan import Plan
from swarmgrad.lab.local.report import Report, build_report
from swarmgrad.lab.local.scenario import Fault
from swarmgrad.lab.local.watch import Trace
from swarmgrad.lab.promises import Checker
from swarmgrad.lab.simulator import Host, Profile, Simulation
from swarmgrad.node.compute.history import commits
from swarmgrad.node.setup.choice import with_best_crews
from swarmgrad.node.setup.forecast import Forecast
from swarmgrad.numeric.codec import Codec
from swarmgrad.numeric.specs import Precision, TensorSpec
from swarmgrad.protocol import peer
from swarmgrad.protocol.effects import Effect, Note
from swarmgrad.protocol.pace import Pace
from swarmgrad.protocol.rules import ledger
from swarmgrad.protocol.rules.parts.grid import column_count, committee_count
from swarmgrad.protocol.types.run import Rules, TaskSpec

SLICE_FLOATS = 256
ENDLESS = 1_000_000
"""A run that ended would mix its closing blocks into the last step's figures."""
ROUNDS_IN_A_RUN = 230
LONGEST_SECONDS = 7 * 86_400
BLOB_THRESHOLDS = ("SMALL_TILE_BYTES", "SMALL_SLICE_BYTES", "ROUND_TRIP_BYTES")
"""The protocol's constants that it compares with a blob's size, so that they must shrink with the blobs."""


@contextmanager
def at_full_size(plan: Plan) -> Iterator[dict[str, Any]]:
    """Yields the settings of a simulation whose short vector stands for the plan's."""
    columns = column_count(plan.peers, committee_count(plan.peers, plan.peers))
    local_steps = plan.scenario.task.get("local_steps", 1)
    # The checks of a round go by the run's length.
    steps = ROUNDS_IN_A_RUN if local_steps > 1 else ENDLESS
    rules = _rules(plan, steps)
    given = Precision() if local_steps > 1 else Precision().for_single_steps(few_train=bool(rules.few_train))
    precision = given.for_floats(plan.floats, fitted=local_steps > 1)
    full = Codec(plan.floats, columns, precision)
    short = Codec(min(SLICE_FLOATS * columns, plan.floats), columns, precision)
    scale = full.size("input") / short.size("input")
    options = {"floats": short.floats, "local_steps": min(local_steps, 2)}
    with _as_at_full_size(full, scale):
        yield {"steps": steps, "options": options, "scale": scale, "precision": precision, "rules": rules}


def simulate(plan: Plan, cores: float = 0) -> tuple[Report, Simulation]:
    """Raises `BrokenPromise` if the swarm breaks one."""
    with at_full_size(plan) as settings:
        profiles = [profile_of(plan, number) for number in range(plan.peers)]
        simulation = Simulation(profiles, plan.seed, cores=cores, **settings)
        Checker(simulation, frozenset(plan.attackers()))
        trace = Trace(plan.attackers())
        for host in simulation.hosts:
            host.store.keeps_blocks = True
            trace.take(host.number, {"event": "started", "time": 0.0})
        simulation.observers.append(partial(_log, simulation, trace))
        for fault in plan.scenario.timeline:
            simulation.run_until(lambda fault=fault: trace.last_step >= fault.step, LONGEST_SECONDS)
            simulation.at(fault.seconds, partial(_strike, simulation, trace, fault))
        simulation.run_until(lambda: trace.last_step >= plan.steps, LONGEST_SECONDS)
    witness = max(simulation.hosts, key=lambda host: trace.applied[host.number])
    first = ledger.genesis(simulation.run, simulation.run_id, TrustingVerifier())
    return build_report(trace, replay(first, commits(witness.store)), {}, 0.0), simulation


def _rules(plan: Plan, steps: int) -> Rules:
    """As founding would complete them."""
    rules, expected = plan.scenario.rules, plan.expectation()
    if rules.few_train is not None or not expected.peers:
        return rules
    tensors = [TensorSpec("parameters", (plan.floats,), "trained")]
    forecast = Forecast(expected, "internet", rules, TaskSpec("synthetic"), tensors)
    return with_best_crews(forecast, steps, Precision()).rules


@contextmanager
def _as_at_full_size(full: Codec, scale: float) -> Iterator[None]:
    """A peer's first guesses and some of its choices go by the vector's length."""
    guesses, typical = {"step": 1 + full.floats / 3e6, "fetch": 1 + full.size("slice") / 2**18}, Pace.typical

    def at_full_size(pace: Pace, name: str, default: float, *rest: int, **named: int) -> float:
        return typical(pace, name, default * guesses.get(name, 1), *rest, **named)

    modules = [module for name, module in sys.modules.items() if name.startswith("swarmgrad.protocol.")]
    with ExitStack() as patches:
        patches.enter_context(patch.object(Pace, "typical", at_full_size))
        # Where a step takes many minutes, heartbeats would be nearly all of the simulator's work.
        patches.enter_context(
            patch.object(peer, "HEARTBEAT_SECONDS", max(peer.HEARTBEAT_SECONDS, full.floats / 5e7))
        )
        for module in modules:
            for name in vars(module).keys() & BLOB_THRESHOLDS:
                patches.enter_context(patch.object(module, name, getattr(module, name) / scale))
        yield


def profile_of(plan: Plan, number: int) -> Profile:
    traits, attackers = plan.scenario.traits(number), plan.attackers()
    profile = Profile(dialable=not traits.nat, delay_seconds=traits.delay_ms / 1000)
    profile.punch_odds = traits.punch_odds
    profile.gradient_seconds = (traits.gradient_seconds or profile.gradient_seconds) * traits.slowdown
    if traits.upload_mbit:
        profile.upload_bytes_per_second = traits.upload_mbit * 1e6 / 8
    if attack := attackers.get(number):
        first_step, settings = attack.first_step, attack.settings
        profile.parts = parts_for(attack.name, first_step=first_step, settings=settings, allies=[*attackers])
    return profile


def _log(simulation: Simulation, trace: Trace, host: Host, effect: Effect) -> None:
    """Adds to a note what a real peer's shell would."""
    if isinstance(effect, Note):
        unmeasured = dict.fromkeys(("task_cpu_seconds", "peak_memory_bytes"), 0)
        counters = {
            "uploaded_bytes": host.sent_bytes,
            "links": len(host.links),
            "cpu_seconds": host.cpu_seconds,
        }
        event = {"event": effect.event, "time": simulation.now}
        trace.take(host.number, effect.fields | unmeasured | counters | event)


def _strike(simulation: Simulation, trace: Trace, fault: Fault) -> None:
    for number in fault.named:
        host = simulation.hosts[number]
        if fault.action == "pause":
            simulation.pause(host)
        elif fault.action in ("kill", "restart"):
            simulation.crash(host)
        else:
            raise NotImplementedError(f"a {fault.action} is not simulated")
        if fault.action == "restart":
            trace.take(number, {"event": "started", "time": simulation.now})
            simulation.start(host)
