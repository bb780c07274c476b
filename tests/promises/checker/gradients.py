"""The promises about gradients, held against what the witness task was really asked to compute."""

from collections import defaultdict
from collections.abc import Iterator
from contextlib import suppress
from itertools import takewhile
from math import ceil, inf

import numpy as np
from witness import Bowl

from checker.history import HOLDING, Event, History, read_events
from checker.swarm import Swarm
from checker.verdict import Verdict
from swarmgrad.errors import Invalid
from swarmgrad.lab.records import open_records
from swarmgrad.node.compute.last_digits import settled
from swarmgrad.node.home import Home
from swarmgrad.protocol.rules.state.view import View
from swarmgrad.protocol.rules.training import gradients
from swarmgrad.protocol.rules.training.gradients import GradientSpec
from swarmgrad.protocol.types import bitmap
from swarmgrad.protocol.types.blocks import Work
from swarmgrad.tasks.rounds.rounds import Rounds, seed_of_step

FULL_EFFORT, SETTLING_TRIES = 8, 64
OLDEST_INPUT_STEPS = 16
LATE_LEAD = 3
"""The fewest checks of a gradient in a large swarm: see docs/specification.md."""


class Notes:
    """The witness task's notes, each with the peer that computed it."""

    def __init__(self, swarm: Swarm, history: History) -> None:
        pids, notes = swarm.pids(), read_events(swarm.witness_file)
        # The founder calibrates first, on the initial parameters. Each peer repeats a batch as a self-test.
        calibration = list(takewhile(lambda note: note["pid"] not in pids, notes))
        rehearsed = {note["seed"] for note in calibration}
        self.hashes = history.hashes | {0: calibration[0]["parameters"] if calibration else ""}
        self.all = [
            note | {"peer": pids[note["pid"]]}
            for note in notes
            if note["pid"] in pids and note["seed"] not in rehearsed
        ]
        self._by_batch: dict[tuple[str, str], list[Event]] = defaultdict(list)
        for note in reversed(self.all):
            self._by_batch[note["seed"], note["parameters"]].append(note)

    def on_published(self, seed: str, step: int) -> list[Event]:
        """Those of a batch on the parameters that were published for a step, the latest first."""
        return self._by_batch[seed, self.hashes.get(step - 1, "")]

    def computers(self, seed: str, step: int, effort: int | None = None) -> dict[int, float]:
        """When each peer first computed it."""
        notes = self.on_published(seed, step)
        return {n["peer"]: n["time"] for n in notes if effort is None or n["share"] == effort / FULL_EFFORT}

    def finishers(self, spec: GradientSpec) -> dict[int, float]:
        """When each peer had first computed every batch of a gradient."""
        each = [self.computers(seed.hex(), spec.step, spec.effort) for seed in spec.batch_seeds]
        return {peer: max(times[peer] for times in each) for peer in set(each[0]).intersection(*each)}


def _used(view: View, work: Work) -> set[GradientSpec]:
    return {
        gradients.owed(view, peer, column, b"")
        for column, result in enumerate(work.slices)
        for peer in bitmap.unpack(result.contributors)
    }


def _works(swarm: Swarm) -> Iterator[tuple[View, Work]]:
    # Other checks report a ledger that breaks the rules.
    with open_records(swarm.directory) as records, suppress(Invalid):
        yield from records.works()


def _only_published(notes: Notes) -> Verdict:
    """No gradient is computed on a proposal's parameters, whether to send it or to check another's."""
    verdict, published = Verdict("only-published"), set(notes.hashes.values())
    for note in notes.all:
        verdict.expect(note["parameters"] in published, f"a gradient on unpublished parameters: {note}")
    return verdict


def _checked(author: int, others: set[int], attackers: set[int], due: int, *, pledged: bool) -> bool:
    """Allies may sign unseen, so only an honest author shows how many checks a build demands.

    They may also fill a late line. `signs-its-gradient` shows that such a gradient was true all the same.
    """
    if author not in attackers:
        return len(others) >= due
    return bool(others - attackers) or (pledged and len(others) >= LATE_LEAD)


def witnessed(swarm: Swarm, history: History) -> list[Verdict]:
    """Each honest input that was used is from published parameters, and every input was checked first."""
    trained, audited = Verdict("trains-on-state"), Verdict("gradient-audit")
    notes, applied = Notes(swarm, history), history.earliest("step", *HOLDING)
    if Home(swarm.home(0)).run().task.has_rounds:
        return [_rounds(swarm, history, notes)]
    folders = {
        Home(key.parent).identity().key: int(key.parent.name) for key in swarm.directory.glob("peers/*/key")
    }
    gone = {event["peer"]: event["height"] for _, event in history.of("left", "banned", "expired")}
    for view, work in _works(swarm):
        step = view.state.training.step + 1
        for spec in _used(view, work):
            if (peer := folders[view.state.membership.members[spec.peer].key]) not in history.attackers:
                trained.expect(
                    peer in notes.finishers(spec),
                    f"peer {peer}'s gradient for step {spec.step} is not from the published parameters",
                )
        deadline = applied.get(step, inf) + history.skew
        alone = len(view.grid.voters - view.state.membership.away) == 1
        hostile = {peer for peer in history.attackers if gone.get(peer, inf) >= view.height}
        due = max(min(len(hostile), LATE_LEAD), 1)
        for spec in () if alone else _used(view, work):
            author = folders[view.state.membership.members[spec.peer].key]
            others = {peer for peer, time in notes.finishers(spec).items() if time < deadline} - {author}
            audited.expect(
                _checked(author, others, history.attackers, due, pledged=spec.peer in view.pledged),
                f"step {step} was applied when only {sorted(others)} had checked peer {author}'s gradient",
            )
    return [trained, _only_published(notes), audited]


def _rounds(swarm: Swarm, history: History, notes: Notes) -> Verdict:
    """An honest peer took each round that counts from its first local step to its last, before it counted."""
    verdict, applied = Verdict("round-audit"), history.earliest("step", *HOLDING)
    finishers = defaultdict(dict)
    for note in notes.all:
        finishers[note["seed"]].setdefault(note["peer"], note["time"])
    for view, work in _works(swarm):
        deadline = applied.get(view.state.training.step + 1, inf) + history.skew
        for spec in _used(view, work):
            steps = ceil(view.run.task.local_steps * spec.effort / FULL_EFFORT)
            first, last = (seed_of_step(spec.batch_seed, number).hex() for number in (0, steps - 1))
            began = notes.computers(first, spec.step).keys() - history.attackers
            verdict.expect(
                any(finishers[last].get(peer, inf) < deadline for peer in began),
                f"no honest peer had computed peer {spec.peer}'s round of step {spec.step} when it counted",
            )
    return verdict


def signed(swarm: Swarm, history: History) -> Verdict:
    """Each honest input that was used is, byte for byte, its batch's gradient on the published parameters.

    That holds for the attackers' too. The product's own rule says which batch is due, so
    this also demands that none is stale or used twice.
    """
    verdict, hashes, used = Verdict("signs-its-gradient"), Notes(swarm, history).hashes, set()
    with open_records(swarm.directory) as records:
        run = records.run
        task = Bowl(run.calibration.floats)
        task.gradient = lambda parameters, seed, share, bowl=task: bowl.slope(parameters, seed)
        if run.task.has_rounds:
            task = Rounds(task, run.task.local_steps, run.task.local_optimizer)
        for step in records.steps():
            current, slices = bytes.fromhex(hashes[step.step - 1]), {}
            for column, given in [(part.column, given) for part in step.slices for given in part.inputs]:
                spec = gradients.owed(step.view, given.peer, column, current)
                state = hashes[spec.step - 1]
                if spec not in slices:
                    parameters = np.fromfile(swarm.states / state, np.float32)
                    seeds = spec.batch_seeds
                    each = [task.contribution(parameters, seed, spec.effort, spec.step) for seed in seeds]
                    true = sum(each[1:], each[0]) / np.float32(len(each))
                    slices[spec] = step.codec.encode(settled(run, true), spec.rounding_key)
                verdict.expect(
                    bytes(given.packed) == bytes(slices[spec][column])
                    and given.statement.state_hash.hex() == state,
                    f"peer {given.peer} signed another gradient for step {step.step}",
                )
                pieces = [(seed, column, len(step.slices)) for seed in spec.batch_seeds]
                verdict.expect(
                    len(set(pieces) - used) == spec.batches and step.step - spec.step <= OLDEST_INPUT_STEPS,
                    f"step {step.step} used a stale or spent input of peer {given.peer}",
                )
                used.update(pieces)
    return verdict


def efforts(swarm: Swarm) -> Verdict:
    """Nobody's part of a batch is used unless the ledger had it, and none grows soon after a change."""
    verdict, last, announced = Verdict("effort"), {}, {}
    with open_records(swarm.directory) as records:
        for step in records.steps():
            announced[step.step] = step.view.effort
            for given in (given for part in step.slices for given in part.inputs):
                peer, effort = given.peer, given.statement.effort
                due = announced[given.statement.step](peer)
                if min(effort, due) < FULL_EFFORT:
                    verdict.expect(effort == due, f"step {step.step} used effort {effort} of peer {peer}")
            height = step.view.height
            for peer in range(swarm.founders):
                # Blocks without a step are not in the records, so a change is dated as early as it can be.
                effort, since, seen = last.get(peer, (FULL_EFFORT, 0, 0))
                if (now := step.view.effort(peer)) > effort:
                    verdict.expect(
                        height - since > SETTLING_TRIES,
                        f"peer {peer}'s batch grew again at step {step.step}",
                    )
                last[peer] = now, since if now == effort else seen, height
    return verdict
