"""Run a scenario in the simulator, on sizes alone, and report on it as `swarmgrad local` would.

Uplinks, downlinks and delays are simulated. Only gradients take time to compute.
"""

from functools import partial

from msgspec import structs

from swarmgrad.lab.attacks import parts_for
from swarmgrad.lab.local.chronicle import Chronicler
from swarmgrad.lab.local.plan import Plan
from swarmgrad.lab.local.report import Report, build_report
from swarmgrad.lab.local.scenario import Fault
from swarmgrad.lab.local.watch import Trace
from swarmgrad.lab.promises import Checker
from swarmgrad.lab.simulator import Host, Profile, Simulation
from swarmgrad.lab.simulator.simulation import ENDLESS
from swarmgrad.node.setup import workload
from swarmgrad.node.setup.founding import precision_for
from swarmgrad.numeric.specs import Precision
from swarmgrad.protocol.core_jobs import SaveCommits
from swarmgrad.protocol.effects import Effect, Leave, Note, Perform
from swarmgrad.protocol.types.run import TaskSpec

LONGEST_SECONDS = 7 * 86_400
UNMEASURED = dict.fromkeys(("cpu_seconds", "task_cpu_seconds", "training_seconds", "peak_memory_bytes"), 0)


def task_of(plan: Plan) -> TaskSpec:
    return TaskSpec("synthetic", local_steps=plan.scenario.task.get("local_steps", 1))


def precision_of(plan: Plan) -> Precision:
    return precision_for(plan.scenario.precision, task_of(plan))


def simulate(plan: Plan) -> tuple[Report, Simulation]:
    """Raises `BrokenPromise` if the swarm breaks one."""
    rules, _ = plan.scenario.read_rules()
    rules = structs.replace(rules, workload=workload.for_swarm(rules, task_of(plan), plan.peers))
    profiles = [profile_of(plan, number) for number in range(plan.peers)]
    # A run that ended would mix its closing blocks into the last step's figures.
    simulation = Simulation(
        profiles, plan.seed, steps=ENDLESS, rules=rules, floats=plan.floats, precision=precision_of(plan)
    )
    Checker(simulation, frozenset(plan.attackers()))
    trace, chronicler = Trace(plan.attackers()), Chronicler(simulation.genesis)
    for host in simulation.hosts:
        trace.take(host.number, {"event": "started", "time": 0.0})
    simulation.observers.append(partial(_log, simulation, trace, chronicler))
    for fault in plan.scenario.timeline:
        simulation.run_until(lambda fault=fault: trace.last_step >= fault.step, LONGEST_SECONDS)
        simulation.at(fault.seconds, partial(_strike, simulation, trace, fault))
    simulation.run_until(lambda: trace.last_step >= plan.steps, LONGEST_SECONDS)
    return build_report(trace, chronicler.follow(()), {}, 0.0), simulation


def profile_of(plan: Plan, number: int) -> Profile:
    traits, attackers = plan.scenario.traits(number), plan.attackers()
    profile = Profile(dialable=not traits.nat, delay_seconds=traits.delay_ms / 1000)
    profile.punch_odds = traits.punch_odds
    profile.gradient_seconds = (traits.gradient_seconds or profile.gradient_seconds) * traits.slowdown
    if traits.upload_mbit:
        profile.upload_bytes_per_second = traits.upload_mbit * 1e6 / 8
    if traits.download_mbit:
        profile.download_bytes_per_second = traits.download_mbit * 1e6 / 8
    if attack := attackers.get(number):
        first_step, settings = attack.first_step, attack.settings
        profile.parts = parts_for(attack.name, first_step=first_step, settings=settings, allies=[*attackers])
    return profile


def _log(simulation: Simulation, trace: Trace, chronicler: Chronicler, host: Host, effect: Effect) -> None:
    """Adds to a note what a real peer's shell would, and reads each block when it is first saved."""
    if isinstance(effect, Note):
        counters = {"uploaded_bytes": host.sent_bytes, "links": len(host.links)}
        trace.take(
            host.number,
            effect.fields | UNMEASURED | counters | {"event": effect.event, "time": simulation.now},
        )
    elif isinstance(effect, Perform) and isinstance(job := effect.job, SaveCommits):
        news = job.view.height - chronicler.view.height
        if news > 0:
            chronicler.follow(job.commits[-news:])


def _strike(simulation: Simulation, trace: Trace, fault: Fault) -> None:
    for number in fault.named:
        host = simulation.hosts[number]
        if fault.action == "pause":
            simulation.pause(host)
        elif fault.action == "leave":
            simulation.feed(host, Leave())
        elif fault.action in ("kill", "restart"):
            simulation.crash(host)
        else:
            raise NotImplementedError(f"a {fault.action} is not simulated")
        if fault.action == "restart":
            trace.take(number, {"event": "started", "time": simulation.now})
            simulation.start(host)
