"""A step that a stopped peer has voted for may be committed elsewhere. Only its owner can give it up."""

import shutil
import time

import pytest

from swarmgrad.errors import UserError
from swarmgrad.node.home import Home
from swarmgrad.node.inspect.offline import stored_view
from swarmgrad.node.succession.continuation import follow

POWER_CUT = """
import os, sys
if "join" in sys.orig_argv:
    from swarmgrad.node.shell import SaveRecord, Shell
    from swarmgrad.protocol.types.blocks import decode_block

    def attempt(shell, job, sound=Shell._attempt):
        result = sound(shell, job)
        if isinstance(job, SaveRecord) and job.record.precommitted >= 0:
            if any(block.work and block.step == 6 for block in map(decode_block, job.record.blocks)):
                os._exit(9)
        return result

    Shell._attempt = attempt
"""


@pytest.fixture(scope="module")
def cut_off(shared_collective):
    """Two of four members that have lost power just after their last vote for step 6."""
    shared_collective.found(min_peers=4)
    (shared_collective.folder / "sitecustomize.py").write_text(POWER_CUT)
    lines = shared_collective.invite(3)
    peers = [shared_collective.join("organizer"), *map(shared_collective.join, "abc", lines)]
    deadline = time.monotonic() + 180
    while len(homes := [peer.home for peer in peers if peer.process.poll() == 9]) < 2:
        assert time.monotonic() < deadline
        time.sleep(0.05)
    for peer in peers:
        peer.process.kill()
    return homes[:2]


@pytest.fixture
def stopped(cut_off, shared_collective, tmp_path):
    founder, follower = (Home(shutil.copytree(home, tmp_path / home.name)) for home in cut_off)
    file, address = shared_collective.folder / "run.toml", shared_collective.address()
    return founder, follower, ("init", file, "--from", founder.path, "--address", address)


def test_its_founder_and_its_follower_must_each_give_the_step_up(stopped, cli):
    founder, follower, init = stopped
    assert "add --at-step 5" in cli(*init, fails=True) and not founder.run().origin
    cli(*init, "--at-step", 5)
    with pytest.raises(UserError, match="voted for step 6"):
        follow(follower, founder.run_file.read_bytes(), print)
    assert not follower.run().origin
    follow(follower, founder.run_file.read_bytes(), print, at_step=5)
    assert follower.run().start == 5


def test_nobody_is_asked_if_the_successor_needs_all_who_remain(stopped, cli):
    founder, follower, init = stopped
    members = enumerate(stored_view(founder).state.membership.members)
    staying = founder.identity().key, follower.identity().key
    cli(*init, "--without", *(peer for peer, member in members if member.key not in staying))
    follow(follower, founder.run_file.read_bytes(), print)
    assert follower.run().start == 5
