"""`amend` while the ledger moves under it. A simulated swarm runs whenever the command waits."""

from argparse import ArgumentParser
from types import SimpleNamespace

import pytest

from swarmgrad.cli import amend
from swarmgrad.errors import UserError
from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.node.amending.answers import basis_of, offering
from swarmgrad.node.amending.counsel import Counsel
from swarmgrad.node.home import Home
from swarmgrad.node.settings import Settings
from swarmgrad.protocol import effects as fx
from swarmgrad.protocol.types.amendments import NO_CHANGE, Change, Motion
from swarmgrad.protocol.types.entries import Amendment

LONGER = Change(steps=1 << 39)


class Organizer(WatchedSwarm):
    """It gives the command a stand-in for the reader of the organizer's folder."""

    def __init__(self, home):
        super().__init__(4)
        self.home, self.stale = home, []
        self.history = SimpleNamespace(block=lambda height: self.checker.blocks[height - 1])
        self.advance(2)

    @property
    def record(self):
        return self.checker.view.state.amendments

    def look(self):
        return self.stale.pop() if self.stale else self.checker.view

    def consult(self, seconds):
        host = self.hosts[0]
        self.feed(host, Counsel(self.home, Settings(), self.run.inviter).news(host.peer.ctx.view))
        self.wait(seconds)

    def command(self, *words):
        amend.configure(parser := ArgumentParser())
        reader = SimpleNamespace(home=self.home, history=self.history, view=self.look)
        amend._propose(reader, parser.parse_args(words))


@pytest.fixture
def organizer(tmp_path, monkeypatch):
    swarm = Organizer(Home(tmp_path))
    monkeypatch.setattr(amend, "find_process", lambda _: True)
    monkeypatch.setattr(amend, "confirm", lambda _: True)
    monkeypatch.setattr(amend, "time", SimpleNamespace(sleep=swarm.consult, monotonic=lambda: swarm.now))
    return swarm


def test_another_motion_with_the_same_number_is_named_and_not_confirmed(organizer):
    organizer.stale.append(organizer.view)
    organizer.propose(LONGER, at=1000)
    with pytest.raises(UserError, match=f"not taken effect.*becomes {LONGER.steps}"):
        organizer.command("--pause")
    organizer.command("--withdraw")
    organizer.command("--pause")
    assert organizer.run_until(lambda: organizer.record.paused_at, 60) and not organizer.record.editions


def test_the_same_motion_from_before_a_restore_is_not_confirmed_once_it_is_undone(organizer):
    organizer.stale.append(organizer.view)
    organizer.propose(then="pause")
    assert organizer.run_until(lambda: organizer.record.paused_at, 60)
    for host in organizer.hosts:
        organizer.wish(host, lifts=organizer.record.paused_at)
    organizer.advance(2)
    with pytest.raises(UserError, match="is not paused"):
        organizer.command("--pause")


def test_a_withdrawal_that_comes_too_late_fails(organizer):
    organizer.propose(LONGER, at=1000)
    organizer.command("--withdraw")
    assert not organizer.record.pending
    organizer.propose(LONGER, at=organizer.step + 10)
    organizer.stale.append(organizer.view)
    organizer.advance(12)
    with pytest.raises(UserError, match="Amendment 3 took effect"):
        organizer.command("--withdraw")


def test_what_takes_effect_during_the_prompt_is_not_said_to_be_replaced(organizer, monkeypatch):
    organizer.propose(LONGER, at=organizer.step + 10)
    monkeypatch.setattr(amend, "confirm", lambda _: organizer.advance(12))
    with pytest.raises(UserError, match="Amendment 1 took effect"):
        organizer.command("--end")
    organizer.advance(5)
    assert organizer.record.proposed == 1


def test_a_peer_signs_no_motion_once_its_basis_has_gone(organizer):
    organizer.propose(LONGER, at=(last := organizer.step + 10))
    host, motion = organizer.hosts[0], Motion(2, NO_CHANGE, then="pause")

    def accept_with_a_late_wish(block):
        """The peer has heard of the motion just before the block that enacts the last one."""
        if host.peer.ctx.view.step == last and block.work:
            host.peer.ctx.membership.wishes = fx.Wishes(motion)
        on_view(block)
        signed.extend(entry for entry in attendance.entries() if isinstance(entry, Amendment))

    signed, attendance, on_view = [], host.peer._attendance, host.peer.on_view
    with offering(organizer.home, motion, basis_of(organizer.view)):
        organizer.advance(5)
        host.peer.on_view = accept_with_a_late_wish
        organizer.advance(7, [host])
        organizer.consult(5)
    assert not signed and (organizer.record.proposed, organizer.record.enacted) == (1, 1)


def test_the_step_of_a_pause_can_be_named(organizer):
    organizer.command("--pause")
    assert organizer.run_until(lambda: organizer.record.paused_at, 60)
    organizer.command("--resume", "--at-step", str(organizer.step))
    organizer.advance(2)
