import json
import sys
import tarfile
from pathlib import Path

import pytest

FOLDERS = Path(__file__).with_name("folders")


@pytest.fixture
def unpack(tmp_path, monkeypatch):
    """Unpacks a run in `folders/`. Returns the release's answers about its peers' folders, by their paths."""

    def unpack(name):
        with tarfile.open(FOLDERS / f"{name}.tar.xz") as archive:
            archive.extractall(tmp_path, filter="data")
        answers = json.loads((FOLDERS / f"{name}.json").read_text())
        return {tmp_path / home: said for home, said in answers.items()}

    monkeypatch.syspath_prepend(tmp_path)
    yield unpack
    for module in tmp_path.glob("*.py"):  # A later test may have another module of that name.
        sys.modules.pop(module.stem, None)
