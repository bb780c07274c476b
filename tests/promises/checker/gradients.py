"""The promises about gradients, held against what the witness task was really asked to compute."""

from collections import defaultdict
from contextlib import suppress
from itertools import takewhile

import numpy as np
from witness import Bowl

from checker.history import HOLDING, Event, History, Life, read_events
from checker.swarm import Swarm
from checker.verdict import Verdict
from swarmgrad.crypto.hashing import digest
from swarmgrad.errors import Invalid
from swarmgrad.lab.records import Records, open_records
from swarmgrad.node.home import Home
from swarmgrad.protocol.rules import gradients
from swarmgrad.protocol.rules.gradients import GradientSpec
from swarmgrad.protocol.types.statements import DRAW_BYTES

FULL_EFFORT, SETTLING_BLOCKS = 8, 64
OLDEST_INPUT_STEPS = 16
ROUNDS = 8
"""No trial takes more for one block."""


def _batches(swarm: Swarm, records: Records, places: range) -> dict[str, tuple[int, set[int]]]:
    """For each seed that any block could have made due, committed or not: whose it is, and at which steps."""
    found: dict[str, tuple[int, set[int]]] = {}
    keys = {
        identity.key: identity
        for identity in (Home(f.parent).identity() for f in swarm.directory.glob("peers/*/key"))
    }

    def add(step: int, place: int, draw: bytes) -> None:
        seed = GradientSpec(place, step, b"", FULL_EFFORT, draw).batch_seed
        found.setdefault(seed.hex(), (place, set()))[1].add(step)

    views = []
    # Other checks report a ledger that breaks the rules. Here its later batches then count as unknown.
    with suppress(Invalid):
        views.extend(view for view, _ in records.blocks())
    for view in views:
        step, message = view.state.step + 1, view.domain.beacon(view.height, view.state.beacon)
        leaders = {view.state.members[view.leader(round)].key for round in range(ROUNDS)}
        draws = [digest(keys[key].bls_sign(message))[:DRAW_BYTES] for key in leaders & keys.keys()]
        for place in places:
            add(step, place, view.dues.batch(place).draw)
            for draw in draws:
                add(step + 1, place, view.later_dues.batch(place).draw or draw)
    return found


class Notes:
    """The witness task's notes, each with the peer that computed it and whose batch of which step it was."""

    def __init__(self, swarm: Swarm, history: History) -> None:
        pids, notes = swarm.pids(), read_events(swarm.witness_file)
        # The founder calibrates first, on the initial parameters. Each peer repeats a batch as a self-test.
        calibration = list(takewhile(lambda note: note["pid"] not in pids, notes))
        rehearsed = {note["seed"] for note in calibration}
        self.hashes = history.hashes | {0: calibration[0]["parameters"] if calibration else ""}
        with open_records(swarm.directory) as records:
            # A newcomer's place in the ledger need not be its folder's number, but it is below their count.
            self._batches = _batches(swarm, records, range(max(pids.values()) + 1))
        self._lives = {life.start["pid"]: life for life in history.each_life()}
        self.all = [
            note | {"peer": pids[note["pid"]]} | self._batch_of(note)
            for note in notes
            if note["pid"] in pids and note["seed"] not in rehearsed
        ]
        self._founders = history.founders

    def _batch_of(self, note: Event) -> Event:
        """An unused batch is due at several steps: this is the one for its parameters, or for its time."""
        place, steps = self._batches.get(note["seed"], (None, {0}))
        fitting = [step for step in steps if note["parameters"] == self.hashes.get(step - 1)]
        if not fitting and (life := self._lives.get(note["pid"])):
            fitting = [step for step in steps if _step_at(life, note["time"]) == step - 2]
        return {"step": min(fitting or steps), "place": place}

    def of(self, life: Life) -> list[Event]:
        return [note for note in self.all if note["pid"] == life.start["pid"]]

    def on_state(self, note: Event) -> bool:
        return note["parameters"] == self.hashes.get(note["step"] - 1)

    def place(self, life: Life) -> int | None:
        """A founder's is its number. A newcomer's is that of the batches it computes most."""
        places = [note["place"] for note in self.of(life)]
        if life.peer < self._founders:
            return life.peer
        newcomers = [place for place in places if place is not None and place >= self._founders]
        return max(set(newcomers), key=newcomers.count, default=None)


def _step_at(life: Life, time: float) -> int | None:
    steps = [event["step"] for event in life.of(*HOLDING, "loaded") if event["time"] <= time]
    return steps[-1] if steps else None


def witnessed(swarm: Swarm, history: History) -> list[Verdict]:
    """Honest peers contribute and audit only on published states, and each step waits for a recomputation.

    The one exception is a peer's own next batch, while the step before it is undecided. If that step
    turns out otherwise, the peer must compute the batch again before it contributes.
    """
    trained, ahead, audited = Verdict("trains-on-state"), Verdict("only-ahead"), Verdict("gradient-audit")
    notes = Notes(swarm, history)
    for life in history.each_life():
        mine, place = notes.of(life), notes.place(life)
        for note in mine:
            if not notes.on_state(note):
                ahead.expect(
                    note["place"] == place and _step_at(life, note["time"]) == note["step"] - 2,
                    f"peer {life.peer} used unpublished parameters, and not to look ahead: {note}",
                )
        for event in life.of("computed"):
            batch = event["step"], place
            tries = [n for n in mine if (n["step"], n["place"]) == batch and n["time"] <= event["time"]]
            trained.expect(
                tries and notes.on_state(tries[-1]) and tries[-1]["share"] == event["effort"] / FULL_EFFORT,
                f"peer {life.peer}'s gradient for step {event['step']} is not from the published parameters",
            )
    computers: dict[int, dict[int, dict[int, float]]] = defaultdict(lambda: defaultdict(dict))
    for note in filter(notes.on_state, notes.all):
        computers[note["step"]][note["place"]].setdefault(note["peer"], note["time"])
    for step, applied in sorted(history.earliest("step", *HOLDING).items()):
        audited.expect(
            any(
                sum(time < applied + history.skew for time in peers.values()) > 1
                for peers in computers[step].values()
            ),
            f"step {step} was applied before any peer had recomputed another's gradient",
        )
    return [trained, ahead, audited]


def signed(swarm: Swarm, history: History) -> Verdict:
    """Each honest input that was used is, byte for byte, its batch's gradient on the published parameters.

    The product's own rule says which batch is due, so this also demands that none is stale or used twice.
    """
    verdict, hashes, used = Verdict("signs-its-gradient"), Notes(swarm, history).hashes, set()
    with open_records(swarm.directory) as records:
        for step in records.steps():
            current = bytes.fromhex(hashes[step.step - 1])
            for part in step.slices:
                for given in part.inputs:
                    if given.peer not in history.attackers:
                        spec = gradients.owed(step.view, given.peer, part.column, current)
                        state, share = hashes[spec.step - 1], np.float32(spec.effort / FULL_EFFORT)
                        parameters = np.fromfile(swarm.states / state, np.float32)
                        slope = Bowl(len(parameters)).slope(parameters, spec.batch_seed)
                        right = step.codec.encode(slope * share, spec.rounding_key)[part.column]
                        verdict.expect(
                            bytes(given.packed) == bytes(right) and given.statement.state_hash.hex() == state,
                            f"peer {given.peer} signed another gradient for step {step.step}",
                        )
                        piece = spec.batch_seed, part.column, len(step.slices)
                        verdict.expect(
                            piece not in used and step.step - spec.step <= OLDEST_INPUT_STEPS,
                            f"step {step.step} used a stale or spent input of peer {given.peer}",
                        )
                        used.add(piece)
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
                        height - since > SETTLING_BLOCKS,
                        f"peer {peer}'s batch grew again at step {step.step}",
                    )
                last[peer] = now, since if now == effort else seen, height
    return verdict
