"""The promises about gradients, held against what the witness task was really asked to compute."""

from collections import defaultdict
from collections.abc import Iterator
from contextlib import suppress
from itertools import takewhile
from math import inf

from checker.history import HOLDING, History, read_events
from checker.logs import only_published
from checker.swarm import Swarm
from checker.verdict import Verdict
from swarmgrad.errors import Invalid
from swarmgrad.lab.records import open_records
from swarmgrad.node.home import Home
from swarmgrad.protocol.rules.order import seeds
from swarmgrad.protocol.rules.view import View
from swarmgrad.protocol.types.jobs import Plan, UpdateJob
from swarmgrad.tasks.rounds.rounds import seed_of_step

MOST_ALLIES = 3
"""With more attackers than this, a shuffled ring lets a crew be smaller than all of them and one."""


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
        self._first: dict[tuple[str, str | None], dict[int, float]] = defaultdict(dict)
        for note in (note for note in self.all if note["share"] == 1):
            for parameters in note["parameters"], None:
                self._first[note["seed"], parameters].setdefault(note["peer"], note["time"])

    def finishers(self, view: View, job: UpdateJob) -> dict[int, float]:
        """When each peer had first computed every batch of a job, from the published parameters.

        Of a round, that is every local step.
        """
        start, task, each = self.hashes.get(view.step, ""), view.run.task, []
        for seed in seeds(view.run, job):
            parts = [seed_of_step(seed, at) for at in range(task.local_steps)] if task.has_rounds else [seed]
            each += [self._first[part.hex(), None if at else start] for at, part in enumerate(parts)]
        return {peer: max(times[peer] for times in each) for peer in set(each[0]).intersection(*each)}


def works(swarm: Swarm) -> Iterator[tuple[View, Plan]]:
    # The verdict `verify` reports a ledger that breaks the rules.
    with open_records(swarm.directory) as records, suppress(Invalid):
        yield from records.works()


def witnessed(swarm: Swarm, history: History) -> list[Verdict]:
    """Before an update counted, an honest peer had computed all of it, and so had enough others."""
    has_rounds = Home(swarm.home(0)).run().task.has_rounds
    trained, audited = Verdict("round-audit" if has_rounds else "trains-on-state"), Verdict("gradient-audit")
    notes, applied = Notes(swarm, history), history.earliest("step", *HOLDING)
    banned = {event["peer"]: event["height"] for _, event in history.of("banned")}
    for view, plan in works(swarm):
        step = view.step + 1
        deadline = applied.get(step, inf) + history.skew
        hostile = sum(banned.get(peer, inf) >= view.height for peer in history.attackers)
        due = min(len(view.voters), max(2, min(hostile, MOST_ALLIES) + 1))
        for job in (update.job for update in plan.updates):
            peers = {peer for peer, time in notes.finishers(view, job).items() if time < deadline}
            where = f"step {step} was applied when only {sorted(peers)} had computed batches {job.batches}"
            trained.expect(peers - history.attackers if has_rounds else peers, where)
            audited.expect(len(peers) >= due and peers - history.attackers, where)
    # An attacker may compute on any parameters, as `backdoor` does.
    honest = [note for note in notes.all if note["peer"] not in history.attackers]
    published = [] if has_rounds else [only_published(honest, set(notes.hashes.values()), history)]
    return [trained, audited, *published]


def counted_once(swarm: Swarm) -> Verdict:
    """No batch counts twice or on old parameters, and each one that was dealt has counted or still waits."""
    verdict, used, first = Verdict("batches-once"), set(), None
    for view, plan in works(swarm):
        training, step = view.state.training, view.step + 1
        dealt = [batch for work in training.current.works for batch in work.job.batches]
        waiting = {*dealt, *training.queue.returned, *training.queue.postponed}
        if first is None:  # The start of the ledger may have been pruned.
            first = 0 if view.step == 0 else training.queue.next
        lost = set(range(first, training.queue.next)) - used - waiting
        verdict.expect(not lost, f"batches {sorted(lost)} have not counted by step {step}, and do not wait")
        is_new = len(set(plan.batches) - used) == len(plan.batches)
        is_fresh = all(update.job.step == view.step for update in plan.updates)
        verdict.expect(is_new and is_fresh, f"step {step} used a stale or spent batch of {plan.batches}")
        used.update(plan.batches)
    return verdict
