"""A later release, for upgrades."""

import shutil
from pathlib import Path

import swarmgrad


def next_release(folder):
    """A copy of the package. Its rules have another field in the state, and shorter steps."""
    package = shutil.copytree(Path(swarmgrad.__file__).parent, folder / "swarmgrad")
    (folder / "swarmgrad-9.1.dist-info").mkdir()
    (folder / "swarmgrad-9.1.dist-info/METADATA").write_text("Name: swarmgrad\nVersion: 9.1\n")
    state, old = package / "protocol/rules/state/state.py", "    trials: Trials\n"
    new = f"{old}    novelty: dict[int, int] | msgspec.UnsetType = msgspec.UNSET\n"
    state.write_text("import msgspec\n" + state.read_text().replace(old, new))
    with (package / "protocol/rules/revisions.py").open("a") as file:
        file.write(
            "KNOWN += 1\n"
            "UPGRADES[KNOWN] = lambda run, state: setattr(state, 'novelty', {0: 1})\n"
            "_divisor = View.divisor\n"
            "View.divisor = lambda view, *given: (\n"
            "    _divisor(view, *given) * (1.1 if view.state.follows(KNOWN) else 1)\n"
            ")\n"
        )
    return str(folder)
