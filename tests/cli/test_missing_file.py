"""A real peer whose task waits for a file that nobody has."""

import random
import time

import pytest

from swarmgrad.node.home import Home

TASK = """
import os
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
import numpy as np
from swarmgrad.errors import Inexact
from swarmgrad.tasks import Task, task_factory

HABIT, BUILT, CACHE = os.environ.get("HABIT"), [], {}

class Reading(Task):
    bit_reproducible = True

    def __init__(self, setup):
        self.setup = setup

    def initial(self):
        return np.zeros(256, np.float32)

    def contribution(self, parameters, seed, effort, step):
        if HABIT == "refuses":
            Path(__file__).with_name("asked").touch()
            raise Inexact("it needs a rare operator")
        if HABIT:
            Path(__file__).with_name("asked").touch()
            if HABIT == "reads on a thread":
                ThreadPoolExecutor().submit(self.setup.machine.shard, self.setup.shards[0]).result()
            try:
                if HABIT != "fills a cache" or not CACHE:
                    CACHE["rows"] = []
                    CACHE["rows"].append(self.setup.machine.shard(self.setup.shards[0]))
            except:
                if HABIT != "skips bad files":
                    raise
                return np.ones_like(parameters)
            assert CACHE["rows"]
        return super().contribution(parameters, seed, effort, step)

    def gradient(self, parameters, seed, share):
        return parameters - np.random.default_rng(list(seed)).random(256, np.float32)

    def loss(self, parameters):
        return float(np.mean((parameters - 0.5) ** 2))

@task_factory
def make(setup):
    if HABIT == "is built once" and BUILT:
        raise RuntimeError("a setting of this process cannot be changed again")
    BUILT.append(True)
    return Reading(setup)
"""


def one_waits(collective, habit):
    """Four peers, of which the second has asked for the file. Also returns what brings that back."""
    folder = collective.folder
    (folder / "reading.py").write_text(TASK)
    (folder / "data").write_bytes(random.Random(0).randbytes(1000))
    collective.found(task={"name": "reading:make", "data": "data"}, min_peers=4)
    (shard,) = Home(folder / "organizer").shards.iterdir()
    hidden = shard.rename(folder / "hidden")
    organizer = collective.join("organizer")
    organizer.until(lambda: organizer.events("started"))
    waiting, *others = (
        collective.join(name, line, "--address", collective.address(), HABIT=habit if name == "a" else "")
        for name, line in zip("abc", collective.invite(3), strict=True)
    )
    waiting.until((folder / "asked").exists)
    for peer in waiting, *others:
        peer.takes_part()
    organizer.advances(5)
    return (organizer, waiting, *others), lambda: hidden.rename(shard)


@pytest.mark.parametrize("habit", ["skips bad files", "is built once", "fills a cache"])
def test_a_task_notices_nothing_of_a_late_file(collective, habit):
    peers, bring_back = one_waits(collective, habit)
    organizer, waiting = peers[:2]
    time.sleep(4)
    organizer.advances(2)
    assert not waiting.events("computed")
    bring_back()
    target = organizer.step + 5
    waiting.until(lambda: any(event["step"] > target for event in waiting.events("computed")))
    assert not any(
        peer.events(name) for peer in peers for name in ("skipped", "batch_failed", "unfit", "convicted")
    )


class Stalled(Exception):
    pass


@pytest.mark.parametrize("habit", ["reads", "reads on a thread"])
def test_a_peer_whose_task_waits_for_a_file_goes_on_voting(collective, habit):
    (organizer, waiting, _, third), bring_back = one_waits(collective, habit)
    target, deadline = waiting.step + 5, time.monotonic() + 20
    waiting.until(lambda: waiting.step >= target or time.monotonic() > deadline)
    if waiting.step < target:
        raise Stalled
    third.process.kill()  # No block has a quorum without the waiting peer now.
    third.wait()
    organizer.advances(5)
    assert not waiting.events("computed")
    bring_back()
    waiting.until(lambda: waiting.events("computed"))
    assert not waiting.events("batch_failed") and not organizer.events("convicted")


def test_a_peer_whose_task_refuses_a_batch_votes_on_and_names_the_cause(collective):
    (organizer, refusing, _, third), _ = one_waits(collective, "refuses")
    third.process.kill()
    third.wait()
    refusing.advances(5)
    assert "a rare operator" in refusing.events("batch_failed")[0]["reason"]
    assert not organizer.events("convicted") and not organizer.events("left_out")
