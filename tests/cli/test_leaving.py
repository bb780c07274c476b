"""Real peers leave during gradients that do not end until the test says so."""

import signal

TASK = """
import os
import time
from pathlib import Path

import numpy as np

from swarmgrad.tasks import Task, task_factory


class Gated(Task):
    def initial(self):
        return np.ones(50, np.float32)

    def gradient(self, parameters, seed, share):
        gate = Path(os.environ.get("GATE", "no gate"))
        # The others must not run so far ahead that a held peer loses its seat.
        time.sleep(0.5 * any(held.with_suffix(".reached").exists() for held in gate.parent.glob("*.gate")))
        while gate.exists():
            gate.with_suffix(".reached").touch()
            time.sleep(0.05)
        return parameters + np.random.default_rng(list(seed)).standard_normal(50, np.float32)

    def loss(self, parameters):
        return float(parameters @ parameters)


@task_factory
def make(setup):
    return Gated()
"""


def found(collective, **rules):
    (collective.folder / "gated.py").write_text(TASK)
    collective.found(task={"name": "gated:make"}, **rules)


def join(collective, name, *words):
    return collective.join(name, *words, GATE=str(collective.folder / f"{name}.gate"))


def hold(peer):
    peer.home.with_suffix(".gate").touch()
    peer.until(peer.home.with_suffix(".reached").exists)


def release(peer):
    peer.home.with_suffix(".gate").unlink()


def test_most_voters_leave_while_some_cannot_apply_the_last_step(collective):
    found(collective, min_peers=4, checkpoint_steps=1)
    peers = [join(collective, "organizer")]
    for name, invite in zip("abc", collective.invite(3), strict=True):
        peers.append(join(collective, name, invite, "--address", collective.address()))
    for peer in peers:
        peer.takes_part().advances()
    # This one will be the only voter, so the handover cannot end without it.
    heir = peers.pop()
    hold(heir)
    heir.until(lambda: heir.events("committed")[-1]["step"] > heir.step + 1)
    for peer in peers:
        hold(peer)
    for peer in peers:
        peer.process.send_signal(signal.SIGINT)
    for peer in peers:
        assert peer.wait() == 0 and peer.events("stopped")[-1]["seat_released"], peer.output
    release(heir)
    heir.advances(10)
    heir.leave()
    collective.succeed("verify", heir.home)


def test_a_founder_hands_over_to_a_friend_behind_nat_who_waits_for_the_next_block(collective):
    found(collective)
    organizer = join(collective, "organizer")
    organizer.takes_part().advances()
    hold(organizer)
    friend = join(collective, "friend", *collective.invite())
    friend.until(lambda: friend.step >= organizer.step)
    organizer.leave()
    assert organizer.events("stopped")[-1]["seat_released"]
    friend.takes_part().advances()
    release(organizer)
    join(collective, "organizer").takes_part().advances()


def test_a_member_leaves_for_good_during_a_step(collective):
    found(collective)
    organizer = join(collective, "organizer")
    member = join(collective, "member", *collective.invite()).takes_part()
    member.leave()
    hold(organizer)
    assert "has left the run" in collective.succeed("leave", "--home", member.home)
    release(organizer)
    organizer.until(lambda: organizer.events("left")[-1]["reason"] == "for good")
