"""check.py on logs from separate machines, each time with one breach or one harmless oddity written in."""

import gzip
import json
import re
import subprocess
import sys
from pathlib import Path

import msgspec
import pytest
from checker.history import History, Life
from checker.logs import only_published

PEERS, STEPS = 7, 10
VOTED = {"proposal": 0.1, "prevote": 0.2, "precommit": 0.3}


def line(kind, time, **fields):
    return {"event": kind, "time": time, **fields}


def life(first, last, height=None):
    """A process that resumes after step `first`. Step k is block k, and is committed at second k."""
    events = [line("started", first + 0.5, pid=first, height=first if height is None else height)]
    events.append(line("resumed", first + 0.6, step=first, height=first))
    for step in range(first + 1, last + 1):
        events.append(line("committed", step, height=step, step=step, marks=VOTED))
        events.append(line("applied", step, step=step, state_hash=f"hash {step}", radius=1.0))
    return events + [line("finished", last, step=last)] * (last == STEPS)


def edited(events, kind, at, **changes):
    return [e | changes if e["event"] == kind and e["step"] == at else e for e in events]


def check(folder, logs, *options):
    """Each log is on a machine of its own. A peer with a list of logs had its machine replaced."""
    host = {"run_id": b"run", "founders": PEERS, "attackers": [PEERS - 1], "crashes": []}
    for peer in {*range(PEERS), *logs}:
        for index, events in enumerate(logs.get(peer, [life(0, STEPS)])):
            machine = folder / f"fetch{index}" / f"node{peer}"
            machine.mkdir(parents=True)
            text = "".join(json.dumps(event) + "\n" for event in events) + '{"event": "torn\0\0'
            (machine / f"events-{peer}.jsonl.gz").write_bytes(gzip.compress(text.encode()))
            (machine / "host.msgpack.gz").write_bytes(gzip.compress(msgspec.msgpack.encode(host)))
    command = [sys.executable, Path(__file__).with_name("check.py"), folder, *options]
    result = subprocess.run(command, capture_output=True, text=True)
    breaches = set(re.findall(r"^BROKEN +(\S+)", result.stdout, re.M))
    assert (result.returncode, result.stderr) == (bool(breaches), "")
    return breaches


FORKED = edited(life(0, STEPS), "applied", 4, state_hash="another")
STALE = life(0, 3) + edited(life(6, STEPS), "resumed", 6, step=5)
ABSTAINING = edited(life(0, STEPS), "committed", 5, marks={"proposal": 0.1})
BAN = line("banned", 5, peer=2, height=5, step=5)
CONVICTION = line("convicted", 5, peer=2, height=5, step=5)


def seat(change, peer, height):
    return line(change, height, peer=peer, height=height, step=height)


def voting(*heights):
    return [
        e | {"marks": {"proposal": 0.1}} if e["event"] == "committed" and e["height"] not in heights else e
        for e in life(0, STEPS)
    ]


# Block 9 has five votes: a quorum of the seven founders, and not of eight members.
LATE = voting(*range(1, 9), 10)
UNSEATING = [*ABSTAINING, seat("unseated", 0, 4)]


def admitting(height):
    return {0: [[*LATE, seat("seated", 7, height)]], 1: [LATE], 7: [voting(10)]}


# Block 9 has seven votes with that of peer 3, a quorum of ten. Six would be none of the other nine.
GROWN = {1: [LATE], 2: [LATE]} | {peer: [life(0, STEPS)] for peer in (7, 8, 9)}
NEWCOMERS = [*LATE, *(seat("seated", peer, 1) for peer in (7, 8, 9))]
CASES = {
    "nothing": ({}, set()),
    "an attacker's lie": ({6: [FORKED]}, set()),
    "a replaced machine": ({0: [life(0, 3), life(6, STEPS, height=0)]}, set()),
    "a log collected twice": ({0: [life(0, 3), life(0, STEPS)]}, set()),
    "tails lost with the power": ({peer: [life(0, 3) + life(6, STEPS)] for peer in range(4)}, set()),
    "two abstentions": ({0: [ABSTAINING], 1: [ABSTAINING]}, set()),
    "three abstentions": ({0: [ABSTAINING], 1: [ABSTAINING], 2: [ABSTAINING]}, {"two-thirds"}),
    "one abstention of six": ({0: [UNSEATING], 1: [ABSTAINING]}, set()),
    "two abstentions of six": ({0: [UNSEATING], 1: [ABSTAINING], 2: [ABSTAINING]}, {"two-thirds"}),
    "two abstentions before a newcomer's seat": (admitting(9), set()),
    "three abstentions before a newcomer's seat": (admitting(9) | {2: [LATE]}, {"two-thirds"}),
    "three abstentions, one by a seated newcomer": (admitting(8), {"two-thirds"}),
    "three abstentions of ten": (GROWN | {0: [[*NEWCOMERS, seat("unseated", 3, 9)]]}, set()),
    "three abstentions of nine, and a vote without a seat": (
        GROWN | {0: [[*NEWCOMERS, seat("unseated", 3, 8)]]},
        {"two-thirds"},
    ),
    "an honest conviction": ({0: [[*life(0, STEPS), CONVICTION]]}, {"no-suspension"}),
    "the conviction of a peer that had lost its disk": (
        {0: [[*life(0, STEPS), CONVICTION]], 2: [life(0, 3), life(6, STEPS, height=0)]},
        {"no-suspension"},
    ),
    "a fork": ({0: [FORKED]}, {"same-state"}),
    "an early resume": ({0: [STALE]}, {"saved-steps"}),
    "a lost block": ({0: [life(0, 3) + life(6, STEPS, height=2)]}, {"durable"}),
    "an honest ban": ({0: [[*life(0, STEPS), BAN]]}, {"no-honest-ban"}),
    "a mute pause": ({0: [[*life(0, STEPS), line("paused", STEPS, reason="")]]}, {"pause-says-why"}),
    "a stuck peer": ({0: [life(0, 3)]}, {"progress"}),
}


@pytest.mark.parametrize("name", CASES)
def test_finds_exactly_the_breach(name, tmp_path):
    logs, expected = CASES[name]
    assert check(tmp_path, logs) == expected


def test_options_excuse_what_was_done_on_purpose(tmp_path):
    logs = {0: [STALE], 1: [life(0, 3)], 2: [life(0, 8) + life(8, STEPS, height=2)]}
    assert not check(tmp_path, logs, "--skew=1", "--down=1", "--damaged=2")


@pytest.mark.parametrize(
    ("plans", "notes", "breaches"),
    [
        ([1], ["true", "other"], 1),
        ([1, 2], ["true", "other", "other"], 0),
        ([1, 2], ["true", "other", "third"], 1),
        ([1, 2], ["other", "true"], 1),
    ],
)
def test_only_a_plan_that_was_given_up_excuses_unpublished_parameters(plans, notes, breaches):
    """The plans of step 1 are fixed at times 1 and 2, and the gradients come at 0.5, 1.5 and 2.5."""
    events = [{"event": "started", "time": 0}]
    for height in plans:
        events += [
            {"event": kind, "height": height, "step": 1, "time": height} for kind in ("committed", "planned")
        ]
    events.append({"event": "applied", "step": 1, "state_hash": "true", "time": 3})
    gradients = [{"parameters": name, "time": at + 0.5} for at, name in enumerate(notes)]
    history = History(1, set(), {0: [Life(0, events)]})
    assert len(only_published(gradients, {"true"}, history).breaches) == breaches
