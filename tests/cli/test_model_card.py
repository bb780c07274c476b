"""The export of a fine-tune has a model card, whose command gives the same model again."""

import shlex

import pytest

from tests.tasks.test_hf_exports import llama, saved

hub = pytest.importorskip("huggingface_hub")

RUN = """
name = "tuned"
steps = 6
[task]
name = "hf"
model = "./base"
data = ["story.txt"]
context = 16
lora = { r = 2, target_modules = "all-linear" }
"""


def test_the_card_tells_of_the_run_and_its_command_repeats_the_export(collective):
    folder = collective.folder
    saved(llama(), folder / "base")
    (folder / "story.txt").write_text("".join(f"Line {n} tells of a café.\n" for n in range(400)))
    (folder / "run.toml").write_text(RUN)
    home = folder / "organizer"
    collective.succeed("init", folder / "run.toml", "--home", home, "--address", collective.address())
    assert (peer := collective.join("organizer", "--name", "Ada")).wait() == 0
    said = collective.succeed("export", home, folder / "model", "--merge")
    card = hub.ModelCard.load(folder / "model/README.md")
    assert card.data.library_name == "transformers" and "| Step | 6 |" in card.text
    assert f"| State hash | `{said.split('state hash ')[1][:64]}` |" in card.text
    assert f"| Held-out loss | {peer.events('loss')[-1]['loss']:.3g}, from " in card.text
    assert "| 0 | `Ada` | 12 |" in card.text  # A step is planned for two peers.
    places = {"PEER_FOLDER": home, "again": folder / "again"}
    for line in card.text.split("```sh\n")[1].split("```")[0].splitlines():
        collective.succeed(*(places.get(word, word) for word in shlex.split(line)[1:]))
    for name in "model.safetensors", "README.md":
        assert (folder / "again" / name).read_bytes() == (folder / "model" / name).read_bytes()
