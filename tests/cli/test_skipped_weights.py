"""A real peer and its successor count each weight's own steps, and export what PyTorch's Adam would."""

import runpy

import pytest
from safetensors.numpy import load_file

from tests.parity.test_idle_weights import SCRIPT, USUAL

torch = pytest.importorskip("torch")


def test_a_successor_inherits_how_many_steps_have_skipped_each_head(collective):
    folder, home = collective.folder, collective.folder / "organizer"
    (folder / "headed.py").write_text(SCRIPT.format(**USUAL, batches=90))
    (file := folder / "run.toml").write_text(
        'name = "n"\n[task]\nname = "headed:main"\narithmetic = "plain"\n'
    )
    collective.succeed("init", file, "--address", collective.address(), "--home", home)
    collective.succeed("export", home, folder / "first.safetensors")
    assert collective.join("organizer", "--steps", 40).wait() == 0
    collective.succeed("init", file, "--address", collective.address(), "--from", home)
    assert collective.join("organizer").wait() == 0
    collective.succeed("verify", home)
    collective.succeed("export", home, folder / "last.safetensors")

    first, last = (
        {name: torch.tensor(values) for name, values in load_file(folder / f"{which}.safetensors").items()}
        for which in ("first", "last")
    )
    model, loss, loader, optimizer = runpy.run_path(str(folder / "headed.py"))["build"]()
    model.load_state_dict(first)
    for batch in loader:
        optimizer.zero_grad()
        loss(batch).backward()
        optimizer.step()
    for name, theirs in model.state_dict().items():
        assert torch.dist(last[name], theirs) <= 0.05 * torch.dist(first[name], theirs), name
