"""Real peers leave during gradients that do not end until the test says so."""

import signal
import sys
import time
from contextlib import closing

from swarmgrad.node.home import Home
from swarmgrad.node.inspect.offline import Reader
from swarmgrad.protocol.attendance.leaving import NOTICE_SECONDS, QUICK_SECONDS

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


def stopped_member(collective):
    found(collective)
    organizer = join(collective, "organizer")
    member = join(collective, "member", *collective.invite()).takes_part().keeps_a_bookmark()
    member.leave()
    return organizer, member


def left_for_good(peer):
    return [event for event in peer.events("left") if event["reason"] == "for good"]


def test_a_leave_during_a_step_outlasts_a_restart_of_the_voters(collective):
    organizer, _ = stopped_member(collective)
    hold(organizer)
    leaver = collective.start("leave", "member")
    leaver.until(lambda: leaver.events("leaving"))
    # Longer than a leaver stays who means to come back.
    time.sleep(NOTICE_SECONDS + QUICK_SECONDS + 2)
    assert leaver.process.poll() is None, leaver.output
    organizer.process.kill()
    organizer.wait()
    release(organizer)
    organizer = join(collective, "organizer")
    assert leaver.wait() == 0 and "has left the run" in leaver.output
    organizer.until(lambda: left_for_good(organizer))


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


SLOW_HEIR = """
import sys
from pathlib import Path

from swarmgrad.cli.main import main
from swarmgrad.node.shell import Shell
from swarmgrad.protocol.disputes.mempool import Mempool
from swarmgrad.protocol.effects import Send
from swarmgrad.protocol.types.messages import Want

carry_out, knock, held, was_ready = Shell._carry_out, Mempool.knock, Path.home() / "held", []


def slowly(shell, effect):
    # While it is held, it asks for nothing until a second after it has its seat.
    ctx = shell.peer.ctx
    if not (isinstance(effect, Send) and isinstance(effect.message, Want) and held.exists()):
        carry_out(shell, effect)
    elif ctx.me in ctx.view.grid.voters:
        shell._loop.call_later(1, held.unlink, True)
        shell._loop.call_later(1, carry_out, shell, effect)
    else:
        shell._loop.call_later(0.1, slowly, shell, effect)


def once_the_voter_leaves(mempool, *, ready):
    # It is held from when it is ready for a seat, and its request is late.
    if ready and not was_ready:
        was_ready.append(True)
        held.touch()
    knock(mempool, ready=bool(was_ready) and held.with_name("leaving").exists())


Shell._carry_out, Mempool.knock = slowly, once_the_voter_leaves
main(sys.argv[4:])
"""


def test_the_last_voter_stays_until_its_heir_has_the_last_step(collective):
    collective.found(min_peers=2, task={"name": "synthetic", "floats": 400_000})
    voter = collective.join("organizer")
    heir = collective.join("heir", *collective.invite())
    heir.takes_part().advances()
    heir.leave()
    voter.advances()
    heir = collective.join("heir", prefix=[sys.executable, "-c", SLOW_HEIR])
    heir.until((collective.folder / "held").exists)
    voter.advances(3)
    voter.process.send_signal(signal.SIGINT)
    voter.until(lambda: voter.events("leaving"))
    (collective.folder / "leaving").touch()
    assert voter.wait() == 0 and voter.events("stopped")[-1]["seat_released"]
    heir.until(lambda: heir.step > voter.step + 1)


LAGGING = """
import sys
from pathlib import Path

from swarmgrad.cli.main import main
from swarmgrad.node.shell import Shell
from swarmgrad.protocol.jobs import Apply, SaveBlobs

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
