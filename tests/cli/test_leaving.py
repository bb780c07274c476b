"""Real peers leave during gradients that do not end until the test says so."""

import signal
import sys
from contextlib import closing

from swarmgrad.node.home import Home
from swarmgrad.node.inspect.offline import Reader, stored_view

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
    found(collective, min_peers=5, checkpoint_steps=1)
    peers = [join(collective, "organizer")]
    for name, invite in zip("abcd", collective.invite(4), strict=True):
        peers.append(join(collective, name, invite, "--address", collective.address()))
    for peer in peers:
        peer.takes_part().advances()
    # These will be the only voters, so the handover cannot end without either.
    heir, _ = peers.pop(), peers.pop()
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


def test_a_founder_hands_over_to_two_friends_in_the_middle_of_a_gradient(collective):
    found(collective)
    organizer = join(collective, "organizer")
    organizer.takes_part().advances()
    hold(organizer)
    friend = join(collective, "friend", *collective.invite())
    other = join(collective, "other", *collective.invite(), "--address", collective.address())
    for peer in friend, other:
        peer.takes_part()
    organizer.leave()
    assert organizer.events("stopped")[-1]["seat_released"]
    friend.takes_part().advances()
    release(organizer)
    join(collective, "organizer").takes_part().advances()


def stopped_member(collective):
    found(collective)
    organizer = join(collective, "organizer")
    join(collective, "friend", *collective.invite()).takes_part()
    member = join(collective, "member", *collective.invite()).takes_part().keeps_a_bookmark()
    member.leave()
    return organizer, member


def left_for_good(peer):
    return stored_view(Home(peer.home)).state.roll.former


def test_a_leave_during_a_step_outlasts_a_restart_of_the_voters(collective):
    organizer, _ = stopped_member(collective)
    hold(organizer)
    leaver = collective.start("leave", "member")
    assert leaver.wait() == 0 and "has left the run" in leaver.output
    organizer.process.kill()
    organizer.wait()
    release(organizer)
    organizer = join(collective, "organizer")
    organizer.takes_part().advances()
    assert left_for_good(organizer)


def test_a_leave_that_is_interrupted_fails(collective):
    organizer, _ = stopped_member(collective)
    organizer.process.kill()
    leaver = collective.start("leave", "member")
    leaver.until(lambda: leaver.events("leaving"))
    leaver.process.send_signal(signal.SIGINT)
    assert leaver.wait() != 0 and "Keep its folder" in leaver.output


def test_a_member_that_has_lost_its_ledger_catches_up_and_leaves(collective):
    organizer, member = stopped_member(collective)
    for path in member.home.glob("ledger.sqlite*"):
        path.unlink()
    assert "has left the run" in collective.succeed("leave", "--home", member.home)
    organizer.advances(2)
    assert left_for_good(organizer)


def test_a_leave_fails_while_the_run_is_paused_and_works_afterwards(collective):
    found(collective, min_peers=3)
    organizer = join(collective, "organizer")
    a, b = (join(collective, name, invite) for name, invite in zip("ab", collective.invite(2), strict=True))
    for peer in a, b:
        peer.takes_part().advances()
    b.process.kill()
    organizer.until(lambda: organizer.events("paused"))
    a.leave()
    result = collective.command("leave", "--home", a.home)
    assert result.returncode and "Keep its folder" in result.stderr and "has left" not in result.stdout
    join(collective, "b")
    assert "has left the run" in collective.succeed("leave", "--home", a.home)
    organizer.advances()
    assert left_for_good(organizer)


def test_a_pair_pauses_while_one_is_stopped_and_the_other_goes_on_alone_once_it_has_left(collective):
    collective.found(min_peers=2, task={"name": "synthetic", "floats": 400_000})
    organizer = collective.join("organizer")
    heir = collective.join("heir", *collective.invite(), "--address", collective.address())
    heir.takes_part().advances()
    organizer.leave()
    heir.until(lambda: heir.events("paused"))
    assert "has left the run" in collective.succeed("leave", "--home", organizer.home)
    heir.advances()
    assert "No fault found" in collective.succeed("verify", heir.home)


LAGGING = """
import sys
from pathlib import Path

from swarmgrad.cli.main import main
from swarmgrad.node.shell import Shell
from swarmgrad.protocol.core_jobs import Apply, SaveBlobs

carry_out, lagging = Shell._carry_out, Path.home() / "lagging"


def slowly(shell, effect):
    job = getattr(effect, "job", None) if lagging.exists() else None
    if isinstance(job, SaveBlobs):
        shell._loop.call_later(1, carry_out, shell, effect)
    elif not isinstance(job, Apply):
        carry_out(shell, effect)


Shell._carry_out = slowly
sys.exit(main(sys.argv[4:]))
"""
"""Its model stands still, and each aggregate reaches its disk a second after the block."""


def test_a_leaver_whose_model_lags_holds_every_step_of_its_ledger(collective):
    collective.found(min_peers=4, checkpoint_steps=4096, task={"name": "synthetic", "floats": 2_000_000})
    organizer = collective.join("organizer")
    *others, last = collective.invite(3)
    for name, invite in zip("ab", others, strict=True):
        collective.join(name, invite, "--address", collective.address())
    leaver = collective.join("leaver", last, prefix=[sys.executable, "-c", LAGGING])
    leaver.takes_part().advances()
    (collective.folder / "lagging").touch()
    organizer.advances(8)
    leaver.leave()
    with closing(Reader(Home(leaver.home))) as reader:
        _, model, saved_step = reader.latest()
    assert model.step == saved_step > leaver.step + 4
