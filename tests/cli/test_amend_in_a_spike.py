"""New data for a run whose loss has blown up must not make that loss pass for a normal one."""

from contextlib import closing

import pytest

from swarmgrad.node.amending.drafting import drafts, read_change
from swarmgrad.node.home import Home
from swarmgrad.node.inspect.offline import Reader


def test_the_first_loss_on_new_data_is_that_of_a_good_model(tmp_path, cli, monkeypatch):
    pytest.importorskip("torch")
    for name, line in ("old", "one small step "), ("new", "another small step "):
        (tmp_path / f"{name}.txt").write_text("".join(f"{line}{n}\n" for n in range(4000)))
        task = f'name = "text"\ndata = "{name}.txt"\nwidth = 16\nlayers = 1\ncontext = 16\nlocal_steps = 1'
        (tmp_path / f"{name}.toml").write_text(f'name = "test"\nsteps = 500\n[task]\n{task}')
    home = Home(tmp_path / "home")
    cli("init", tmp_path / "old.toml", "--home", home.path, "--address", "127.0.0.1:1")
    with closing(Reader(home)) as reader, drafts(home) as draft:
        first, ruined = reader.run.calibration.initial_loss, reader.latest()
        ruined.model.parameters[:] *= 30
        assert reader.task.loss(ruined.model.parameters) > 10 * first
        monkeypatch.setattr(reader, "latest", lambda: ruined)
        change = read_change(tmp_path / "new.toml", reader, draft, 0, print)
    assert change.data.first_loss == pytest.approx(first, rel=0.1)
