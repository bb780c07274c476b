"""What a follower believes of a successor, and is shown of it."""

import re
import shutil

import pytest
from msgspec.structs import replace

from swarmgrad.errors import UserError
from swarmgrad.node.home import Home
from swarmgrad.node.inspect.offline import stored_view
from swarmgrad.node.succession.following import follow

MADE_UP = bytes(32)


def continued(collective, text="steps = 30", *words):
    (file := collective.folder / "more.toml").write_text(f'name = "test"\n{text}\n')
    told = collective.succeed("init", file, "--from", collective.folder / "organizer", *words)
    return re.search(r"swarmgrad join (swarmgrad1-\S+)", told)[1]


@pytest.fixture(scope="module")
def finished(shared_collective):
    """A folder at the last of 12 steps, and a true successor."""
    shared_collective.found(steps=12)
    peer = shared_collective.join("organizer")
    assert peer.wait() == 0
    folder = shutil.copytree(peer.home, shared_collective.folder / "member")
    continued(shared_collective)
    return folder, Home(peer.home).run()


@pytest.mark.parametrize(
    ("lineage", "reason"),
    [
        ([(MADE_UP, 1), (None, 12)], "cannot descend"),
        ([(MADE_UP, 12), (None, 13)], "cannot descend"),
        ([(None, 1), (None, 12)], "cannot descend"),
        ([(None, 13), (None, 12)], "cannot descend"),
        ([(MADE_UP, 13), (b"\1" * 32, 1), (None, 12)], "cannot descend"),
        ([(MADE_UP, 12), (None, 12)], "another model at step 12"),
    ],
)
def test_no_made_up_ancestry_swaps_the_model_of_a_saved_step(finished, tmp_path, lineage, reason):
    folder, true = finished
    member = Home(shutil.copytree(folder, tmp_path / "member"))
    (run_id, step), *ancestors = ((name or true.origin.run_id, step) for name, step in lineage)
    origin = replace(true.origin, run_id=run_id, step=step, ancestors=tuple(ancestors))
    with pytest.raises(UserError, match=reason):
        follow(member, replace(true, origin=origin, checkpoint=MADE_UP).encode(), print)
    assert member.run_blob().digest == true.origin.run_id


@pytest.mark.parametrize("holds_it", [False, True])
def test_an_amendment_that_a_member_never_accepted_is_shown_with_the_successor(collective, holds_it):
    collective.found(min_peers=3)
    first, second = collective.invite(2)
    organizer, member = collective.join("organizer"), collective.join("a", first, "--ask")
    other = collective.join("b", second)
    member.advances()
    member.leave()
    rate = "[optimizer]\nlearning_rate = 0.0007"
    (file := collective.folder / "run.toml").write_text(f"{file.read_text()}\n{rate}")
    collective.succeed("amend", file, "--home", organizer.home)
    organizer.until(lambda: organizer.events("amended"))
    organizer.advances()
    if holds_it:
        member = collective.join("a")
        member.until(lambda: "Taking a break" in member.output)
        member.process.kill()
        member.wait()
    other.process.kill()
    organizer.process.kill()
    organizer.wait()
    line = continued(collective, f"steps = 100_000\n{rate}\n[rules]\nmin_peers = 3")
    organizer = collective.join("organizer")
    organizer.until(lambda: organizer.events("started"))
    member = collective.join("a", line, "--trust-founder")
    member.until(lambda: member.events("started"))
    assert re.search(r"optimizer.learning_rate: \S+ becomes 0.0007", member.output)


def test_a_watcher_can_follow_a_successor_that_lacks_its_steps(collective):
    collective.found(steps=20)
    assert collective.join("organizer", "--steps", 5).wait() == 0
    backup = shutil.copytree(home := collective.folder / "organizer", collective.folder / "backup")
    line = collective.succeed("invite", "--watch", "--home", home).strip()
    organizer = collective.join("organizer", "--stay")
    organizer.until(lambda: organizer.events("lingering"))
    assert collective.start("watch", "w", line).wait() == 0
    organizer.leave()
    shutil.rmtree(home)
    backup.rename(home)
    continued(collective, "steps = 200_000", "--at-step", stored_view(Home(home)).state.training.step)
    collective.join("organizer").advances()
    line = collective.succeed("invite", "--watch", "--home", home).strip()
    watcher = collective.start("watch", "w", line, "--at-step", Home(home).run().start)
    watcher.until(lambda: watcher.step > 20)
