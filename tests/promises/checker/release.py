"""A later release, for upgrades."""

import shutil
from pathlib import Path

import swarmgrad


def next_release(folder):
    """A copy of the package. Its rules have another field in the state."""
    package = shutil.copytree(Path(swarmgrad.__file__).parent, folder / "swarmgrad")
    (folder / "swarmgrad-9.1.dist-info").mkdir()
    (folder / "swarmgrad-9.1.dist-info/METADATA").write_text("Name: swarmgrad\nVersion: 9.1\n")
    state, old = package / "protocol/rules/state.py", "    coming_revision: int = 0\n"
    new = f"{old}    novelty: dict[int, int] | msgspec.UnsetType = msgspec.UNSET\n"
    state.write_text("import msgspec\n" + state.read_text().replace(old, new))
    with (package / "protocol/rules/revisions.py").open("a") as file:
        file.write(
            "KNOWN += 1\n"
            "_require_known = require_known\n"
            "def require_known(state):\n"
            "    _require_known(state)\n"
            "    if state.revision == KNOWN:\n"
            "        state.novelty = {0: state.height}\n"
        )
    return str(folder)
