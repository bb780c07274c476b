"""A lab run's folder: founding it, and making each peer's home ready to start."""

import argparse
import dataclasses
import errno
import os
import secrets
import shutil
import socket
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, contextmanager, suppress
from functools import cached_property
from pathlib import Path

import msgspec
from msgspec import structs

from swarmgrad.crypto.hashing import Blob
from swarmgrad.crypto.keys import Identity
from swarmgrad.errors import Invalid, UserError
from swarmgrad.lab.local import budget
from swarmgrad.lab.local.plan import PLAN_FILE, Plan, plan_from, read_plan
from swarmgrad.lab.local.process import Role
from swarmgrad.lab.local.sites import Site
from swarmgrad.node.home import Home
from swarmgrad.node.marks import Marks
from swarmgrad.node.migration.procedure import migrate_together
from swarmgrad.node.settings import Contact, Pass, Settings
from swarmgrad.node.setup.advice import advice_on_script
from swarmgrad.node.setup.choice import SCRIPT_BATCHES, with_best_rounds
from swarmgrad.node.setup.forecast import Forecast
from swarmgrad.node.setup.founding import Charter, check_statistics, found, settle
from swarmgrad.node.setup.overrides import overridden
from swarmgrad.node.setup.workload import steps_for
from swarmgrad.node.storage.files import lock_directory, sync_directory, write_durably
from swarmgrad.node.storage.store import Store
from swarmgrad.numeric.rates import in_rounds
from swarmgrad.numeric.specs import OptimizerSpec
from swarmgrad.protocol.types.run import MAX_SOURCES, PeerId, Rules, Run, TaskSpec
from swarmgrad.protocol.types.signing import Domain, member_of
from swarmgrad.tasks.founding.measured_rounds import require_measured_rounds
from swarmgrad.tasks.founding.stopwatch import Stopwatch
from swarmgrad.tasks.registry import LOCAL_STEPS, default_optimizer, prepare_task, script_steps
from swarmgrad.tasks.rounds.rounds import default_outer
from swarmgrad.terminal import say

PEERS, UNFINISHED = "peers", ".founding"
MARKS = "marks"
"""The peers' outer marks, which last for one launch. A copy of the whole folder is a swarm of its own."""
DISK_THREADS = 16
"""Preparing a home is mostly waiting for fsync, which the disk can do for many homes at once."""


class Swarm:
    """The peers of one founded run that live on this machine."""

    def __init__(self, folder: Path, plan: Plan, site: Site) -> None:
        self.folder, self.plan, self.site = folder, plan, site
        self.numbers = _numbers(folder)
        self.attackers = plan.attackers()
        self.run_blob, self.run = self.home(self.numbers[0]).run_blob(), self.home(self.numbers[0]).run()
        self._common = Settings()

    def home(self, number: int) -> Home:
        return Home(self.folder / PEERS / str(number))

    def key(self, number: int) -> bytes:
        if number < self.plan.peers:
            return self.run.founders[number].key
        return self._identity(number).key

    def _identity(self, number: int) -> Identity:
        return self.home(number).identity() if self.site.holds(number) else Identity(self._key_seed(number))

    def _key_seed(self, number: int) -> bytes:
        return self.site.key_seed(self.plan.seed, number)

    def role(self, number: int) -> Role:
        scenario, attack = self.plan.scenario, self.attackers.get(number)
        partitionable = any(fault.action == "partition" and number in fault.named for fault in scenario.event)
        allies = tuple(self.attackers) if attack else ()
        home = str(self.home(number).path.absolute())
        marks, namespace = str((self.folder / MARKS).absolute()), self.site.namespace(number)
        return Role(number, home, scenario.traits(number), attack, allies, partitionable, namespace, marks)

    def _marks(self, number: int) -> Marks:
        return Marks(self.home(number), self.run_blob.digest, self.folder / MARKS)

    def vouch(self, *, founded: bool) -> None:
        """A launcher that holds every folder can see that a peer has missed no block, and speaks for it."""
        shutil.rmtree(self.folder / MARKS, ignore_errors=True)
        if founded or self.site.holds_all:
            heights = {number: _height(self.home(number)) for number in self.numbers}
            longest = max(heights.values())
            for number, height in heights.items():
                marks = self._marks(number)
                if (vote := marks.last_vote()) and max(height, vote.height) >= longest:
                    marks.vouch(height)

    def has_every_block(self, number: int) -> bool:
        """No other folder has a later one."""
        own = _height(self.home(number))
        return self.site.holds_all and all(_height(self.home(other)) <= own for other in self.numbers)

    def configure(self, *, archive: bool) -> None:
        """Write every peer's settings for this launch."""
        budget.check_memory(len(self.numbers), self.run.calibration.floats)
        before = {number: self.home(number).settings() for number in self.numbers}
        archive = archive or before[self.numbers[0]].archive
        disk_bytes = budget.history_bytes(self.folder, len(self.numbers))
        addresses = {
            number: _address(self.plan, self.site, number, before[number].address) for number in self.numbers
        }
        # The ledger learns a new address only once its peer is reached, so the others are told directly.
        contacts = tuple(
            Contact(self.key(number), address)
            for number, address in addresses.items()
            if address and (number >= self.plan.peers or address != self.run.founders[number].address)
        )
        self._common = Settings(
            contacts=contacts,
            disk_bytes=disk_bytes,
            data_bytes=budget.data_bytes(self.run),
            archive=archive,
            any_data=True,
            any_rates=True,
            stop_at=self.plan.steps,
        )
        with ThreadPoolExecutor(DISK_THREADS) as pool:
            list(pool.map(self._save, addresses, addresses.values(), [s.invitation for s in before.values()]))

    def _save(self, number: int, address: str, invitation: Pass | None) -> None:
        settings = structs.replace(
            self._common,
            listen=address and f"{self.site.listen_host}:{address.rpartition(':')[2]}",
            address=address,
            invitation=invitation,
            threads=self.plan.scenario.traits(number).threads,
            device=self.plan.scenario.traits(number).device,
            mapped=self.plan.scenario.traits(number).mapped,
            evaluate=self.evaluates(number),
        )
        self.home(number).save_settings(settings)

    def evaluates(self, number: int) -> bool:
        return number == self._evaluator

    @cached_property
    def _evaluator(self) -> int:
        """The first honest peer that the scenario leaves alone."""
        scenario = self.plan.scenario
        struck = {number for fault in scenario.event for number in fault.named}
        return next((n for n in range(self.plan.peers) if n not in struck and n not in self.attackers), 0)

    def admit(self, number: int) -> None:
        """Make a newcomer's home. It gets an invitation and the run file, and fetches the rest."""
        if number in self.numbers:
            return
        seed, issued = secrets.token_bytes(32), 1 + sum(other >= self.plan.peers for other in self.numbers)
        grant = self._identity(0).sign(Domain(self.run_blob.digest).grant(Identity(seed).key, issued))
        _make_home(self.home(number), self._key_seed(number), bytes(self.run_blob.data), ())
        self._marks(number).vouch()
        self._save(number, _address(self.plan, self.site, number), Pass(seed, grant, issued))
        self.numbers.append(number)


def _numbers(folder: Path) -> list[int]:
    homes = (path.parent.name for path in (folder / PEERS).glob("*/settings.json"))
    return sorted(int(name) for name in homes if name.isdecimal())


def _height(home: Home) -> int:
    with suppress(Invalid, UserError, OSError), closing(Store(home.path, readonly=True)) as store:
        return store.height()
    return 0


def homes_in(folder: Path) -> list[Home]:
    return [Home(folder / PEERS / str(number)) for number in _numbers(folder)]


def _address(plan: Plan, site: Site, number: int, before: str = "") -> str:
    return "" if plan.scenario.traits(number).nat else site.address(number, before)


def _make_home(home: Home, key_seed: bytes, run: bytes, initial: Sequence[Blob]) -> None:
    home.create_identity(key_seed)
    settle(home, run, initial)


def _charter(plan: Plan, given: argparse.Namespace, shards: Path) -> Charter:
    scenario = plan.scenario
    options = scenario.task | ({"floats": plan.floats} if plan.floats else {})
    require_measured_rounds(plan.task, options)
    task = prepare_task(plan.task, options, given.data or (), shards, plan.seed, say)
    steps, own = given.steps or plan.steps, msgspec.convert(scenario.optimizer, OptimizerSpec)
    rules, sizes = scenario.read_rules(say)
    rules, expected = structs.replace(rules, sources=_sources(plan, rules)), plan.expectation()
    step_batches = sizes.step_batches or plan.peers * (not task.has_rounds)
    forecast = Forecast(
        structs.replace(expected, peers=expected.peers or plan.peers), "internet", rules, task, (),
        step_batches=sizes.step_batches, job_batches=sizes.job_batches,
    )  # fmt: skip
    if scenario.expect and not (
        task.script_optimizer or LOCAL_STEPS in options or "name" in scenario.optimizer
    ):
        forecast = with_best_rounds(forecast, shards, steps, say)
        task, expected = forecast.task, forecast.expected
        steps, own = _exchanges(task, steps), in_rounds(own, task.local_steps)
    elif task.script_optimizer and not sizes.step_batches:
        forecast = dataclasses.replace(forecast, step_batches=SCRIPT_BATCHES)
    elif not scenario.expect:
        forecast = dataclasses.replace(forecast, step_batches=step_batches)
    workload = forecast.workload(task.local_steps)
    if task.has_rounds and workload.job_batches > 1:
        raise UserError("a crew computes one local round in a step: remove job_batches from the scenario")
    if not given.steps and (batches := script_steps(task)):
        workload = structs.replace(workload, total_batches=batches)
        steps = steps_for(workload)
        if advice := advice_on_script(workload, forecast.crews):
            say(advice)
    rules = structs.replace(rules, workload=workload, open_ended=not workload.total_batches)
    usual = default_optimizer(task, steps, scenario.optimizer, workload)
    optimizer = overridden(usual, own, scenario.optimizer)
    outer = default_outer(optimizer, task.local_steps, steps, script=bool(task.script_optimizer))
    return Charter(
        "local", plan.seed, steps, task, optimizer, scenario.precision, rules, outer, expected, report=say
    )


def _exchanges(task: TaskSpec, steps: int) -> int:
    """`--steps` still counts gradients if the rounds were not asked for."""
    return -(-steps // task.local_steps) if task.counts_gradients else steps


def _sources(plan: Plan, rules: Rules) -> tuple[PeerId, ...]:
    """Unless the scenario names them, one honest founder that it leaves alone. Failing that, several."""
    scenario, attackers = plan.scenario, plan.attackers()
    if rules.sources != Rules().sources:
        if not set(rules.sources) <= set(range(plan.peers)):
            raise UserError(f"rules.sources must be founders: give numbers under {plan.peers}")
        return rules.sources
    struck = {number for fault in scenario.event for number in fault.named}
    able = [PeerId(n) for n in range(plan.peers) if n not in attackers and not scenario.traits(n).nat]
    return tuple([number for number in able if number not in struck][:1] or able[:MAX_SOURCES] or [PeerId(0)])


def _found(folder: Path, plan: Plan, given: argparse.Namespace, site: Site) -> Run:
    shards, numbers = folder / "shards", [number for number in range(plan.peers) if site.holds(number)]
    if not numbers:
        raise UserError(f"{plan.peers} peers leave none for this machine: raise --peers")
    budget.check_memory(len(numbers), plan.floats or 0)
    charter = _charter(plan, given, shards)
    seeds = [site.key_seed(plan.seed, number) for number in range(plan.peers)]
    members = [member_of(Identity(seed), _address(plan, site, number)) for number, seed in enumerate(seeds)]
    stopwatch = Stopwatch() if plan.scenario.expect and site.holds_all else None
    run, initial = found(charter, shards, members, stopwatch=stopwatch)
    check_statistics(run)
    encoded = run.encode()

    def make(number: int) -> None:
        home = Home(folder / str(number))
        _make_home(home, seeds[number], encoded, initial)
        home.save_settings(Settings(address=members[number].address))
        # Beside a dataset the plain shards are the model's, and a peer that has them loads before the start.
        plain = run.task.shards if run.task.dataset else ()
        home.shards.mkdir()
        for name in {*map(bytes.hex, run.task.shard_names if number in run.rules.sources else plain)}:
            try:
                os.link(shards / name, home.shards / name)
            except OSError:
                shutil.copy(shards / name, home.shards / name)

    with ThreadPoolExecutor(DISK_THREADS) as pool:
        list(pool.map(make, numbers))
    shutil.rmtree(shards)
    return run


def _earlier_plan(folder: Path) -> Plan | None:
    names = {path.name for path in folder.iterdir()}
    if names >= {PLAN_FILE, PEERS} and _numbers(folder):
        return read_plan(folder)
    if names and not {UNFINISHED} <= names <= {UNFINISHED, PLAN_FILE}:
        raise UserError(f"{folder} is neither empty nor a run: give another --dir")
    return None


@contextmanager
def _locked(folder: Path) -> Iterator[None]:
    """Hold the folder against a second launcher. If it is new and stays empty, take it away again."""
    if folder.exists() and not folder.is_dir():
        raise UserError(f"{folder} is a file: give a folder as --dir")
    made = [path for path in (folder, *folder.parents) if not path.exists()]
    folder.mkdir(parents=True, exist_ok=True)
    try:
        with lock_directory(folder, f"a swarm is running in {folder}: stop it, or give another --dir"):
            yield
    finally:
        with suppress(OSError):
            for path in made:
                path.rmdir()


@contextmanager
def _only_copy(run_id: bytes) -> Iterator[None]:
    """Copies of a folder have the same keys and know the same addresses, so their peers would mingle."""
    with socket.socket(socket.AF_UNIX) as claim:
        try:
            claim.bind(b"\0swarmgrad local " + run_id)
        except OSError as error:  # Only Linux has such names.
            if error.errno == errno.EADDRINUSE:
                raise UserError("a copy of this swarm is running on this machine: let it end first") from None
        yield


def _save_plan(folder: Path, plan: Plan) -> None:
    write_durably(folder / PLAN_FILE, msgspec.json.format(msgspec.json.encode(plan)) + b"\n")


@contextmanager
def open_swarm(options: argparse.Namespace, site: Site) -> Iterator[Swarm]:
    """Found the run that `plan.add_options` describes, or find it again in its folder."""
    folder: Path = options.dir
    with _locked(folder), ExitStack() as stack:
        stack.callback(site.close)
        earlier = _earlier_plan(folder)
        plan = plan_from(options, earlier)
        plan.scenario.check(plan.peers, set(_numbers(folder)))
        budget.claim_descriptors(plan.peers + len(plan.scenario.joiners))
        if earlier is None:
            # The peers' folder appears whole or not at all, so an interrupted founding starts again.
            unfinished = folder / UNFINISHED
            shutil.rmtree(unfinished, ignore_errors=True)
            unfinished.mkdir()
            try:
                run = _found(unfinished, plan, options, site)
                plan = structs.replace(plan, steps=run.steps)
                peers = sum(map(site.holds, range(plan.peers)))
                budget.check_memory(peers, run.calibration.floats)
                budget.check_disk(folder, run, peers, archive=options.archive)
            except BaseException:
                shutil.rmtree(unfinished)
                raise
            _save_plan(folder, plan)
            unfinished.rename(folder / PEERS)
            sync_directory(folder)
        if len({home.run_blob() for home in homes_in(folder)}) > 1:
            # They were migrated one by one, and had stopped at different steps.
            migrate_together(homes_in(folder))
        if earlier and options.steps:
            run = homes_in(folder)[0].run()
            plan = structs.replace(plan, steps=_exchanges(run.task, options.steps))
            if run.rules.workload.total_batches and plan.steps > run.steps:
                raise UserError(
                    f"this run ends with its script's epochs, which take {run.steps:,} steps: "
                    "for more, give --steps to a new run in another folder"
                )
        swarm = Swarm(folder, plan, site)
        if site.holds_all:
            stack.enter_context(_only_copy(swarm.run_blob.digest))
        if earlier is not None:
            _save_plan(folder, plan)
        swarm.vouch(founded=earlier is None)
        swarm.configure(archive=options.archive)
        yield swarm
