"""A step's export is the same whatever amendments and successors have come after it."""

import shutil

import pytest

from swarmgrad.node.home import Home
from swarmgrad.node.inspect.offline import stored_run
from tests.cli.test_model_card import RUN
from tests.tasks.test_hf_exports import llama, saved

AVERAGING = """
name = "n"
steps = {}
[task]
name = "synthetic"
floats = 500
[optimizer]
learning_rate = 0.01
average_decay = 0.9
"""


def exported(cli, home, target, *words):
    cli("export", home, target, *words)
    files = sorted(target.iterdir()) if target.is_dir() else [target]
    found = [file.read_bytes() for file in files if file.is_file()]
    shutil.rmtree(target) if target.is_dir() else target.unlink()
    return found


def test_a_successor_changes_no_export_of_an_earlier_step(collective, cli):
    home, file = collective.folder / "organizer", collective.folder / "run.toml"
    file.write_text(AVERAGING.format(60))
    cli("init", file, "--home", home, "--address", collective.address())
    assert collective.join("organizer").wait() == 0

    def exports():
        return [exported(cli, home, file.with_suffix(".safetensors"), "--step", at) for at in (30, 59, 60)]

    before = exports()
    for steps in 70, 80:
        file.write_text(AVERAGING.format(steps))
        cli("init", file, "--from", home)
        assert exports() == before
        assert collective.join("organizer").wait() == 0
    for pack in Home(home).packs.glob("*.pack"):
        pack.unlink()
    assert "Wrote step 70" in cli("export", home, file.with_suffix(".safetensors"), "--step", 70)


def test_a_fine_tunes_card_has_the_loss_on_the_data_that_its_step_had(collective, cli):
    folder, home = collective.folder, collective.folder / "organizer"
    saved(llama(), folder / "base")
    (story := folder / "story.txt").write_text("".join(f"Line {n} tells of a café.\n" for n in range(400)))
    (file := folder / "run.toml").write_text(RUN.replace("steps = 6", "steps = 100_000"))
    collective.succeed("init", file, "--home", home, "--address", collective.address())
    (peer := collective.join("organizer", "--archive")).advances()

    def facts():
        card, *others = exported(cli, home, folder / "model", "--step", 3, "--merge")
        return card.split(b"## Contributors")[0], others

    before = facts()
    assert b"Held-out loss" in before[0]
    story.write_text("".join(f"{n * n} = {n} x {n}\n" for n in range(900)))
    collective.succeed("amend", file, "--home", home)
    peer.until(lambda: peer.events("amended"))
    peer.advances()
    peer.leave()
    assert facts() == before
    first, present = Home(home).run().task, stored_run(Home(home)).task
    copy = Home(shutil.copytree(home, folder / "copy"))
    for name in set(first.shard_names) - set(present.shard_names):
        (copy.shards / name.hex()).unlink()
    card, *others = exported(cli, copy.path, folder / "model", "--step", 3, "--merge")
    assert others == before[1] and b"Held-out loss" not in card
    collective.succeed("init", file, "--from", home)
    assert facts() == before
    file.write_text(file.read_text().replace("r = 2", "r = 2, lora_alpha = 64"))
    assert "would rescale the trained adapter" in collective.command("init", file, "--from", home).stderr


@pytest.mark.parametrize("step", [0, 17])
def test_a_successor_can_begin_at_any_step_that_is_held(collective, cli, step):
    collective.found(steps=40)
    peer = collective.join("organizer")
    assert peer.wait() == 0
    said = cli("export", peer.home, collective.folder / "step.safetensors", "--step", step)
    told = cli("init", collective.folder / "run.toml", "--from", peer.home, "--at-step", step)
    run = Home(peer.home).run()
    assert f"(steps {step + 1} to 40)" in told and run.calibration.initial_digest.hex() in said
    assert (run.start, run.origin.place.next - len(run.origin.place.returned)) == (step, run.origin.batches)
