import json
import sys
import tarfile
from pathlib import Path

import pytest

HERE = Path(__file__).parent


@pytest.fixture
def unpack(tmp_path, monkeypatch):
    """Unpacks a stored run. Returns the release's answers about its peers' folders, by their paths."""

    def unpack(name, stored="folders"):
        path, said_path = HERE / f"{stored}/{name}.tar.xz", HERE / f"{stored}/{name}.json"
        if name == "revision_1":
            path, said_path = HERE.parent / "migration/format6.tar.xz", HERE / "revision_1.json"
        with tarfile.open(path) as archive:
            archive.extractall(tmp_path, filter="data")
        answers = json.loads(said_path.read_text())
        return {tmp_path / home: said for home, said in answers.items()}

    monkeypatch.syspath_prepend(tmp_path)
    yield unpack
    for module in tmp_path.glob("*.py"):  # A later test may have another module of that name.
        sys.modules.pop(module.stem, None)
