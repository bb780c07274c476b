"""The runs that a folder keeps under `earlier/`, and how they descend from each other."""

import sys
from collections.abc import Mapping

from swarmgrad.node.home import Home
from swarmgrad.node.sectors import listing
from swarmgrad.node.storage.store import EARLIER
from swarmgrad.protocol.types.run import origin_of


def earlier(home: Home, run_id: bytes) -> Home:
    """Where a folder keeps a run that it has left."""
    return Home(home.path / EARLIER / run_id.hex()[:12])


def held_runs(home: Home) -> list[Home]:
    """All the runs that the folder has left."""
    return [each for each in map(Home, listing(home.path / EARLIER)) if each.run_file.exists()]


def held_ancestors(home: Home) -> list[Home]:
    """Those of them that its present run descends from, newest first."""
    folders = (earlier(home, run_id) for run_id in lineage_of(home))
    return [folder for folder in folders if folder.run_file.exists()]


def lineage_of(home: Home) -> dict[bytes, int]:
    """The ids of the present run's ancestors, newest first, each with the step that it handed on.

    A run of format 3 or 4 names only its own source, so the kept run files tell the rest.
    """
    lineage, folder = dict[bytes, int](), home
    while folder.run_file.exists() and (origin := origin_of(bytes(folder.run_blob().data))):
        if origin.run_id in lineage:
            break  # Only a damaged folder can lead in a circle.
        lineage |= origin.lineage
        folder = earlier(home, next(reversed(lineage)))
    return lineage


def continues(home: Home, run_id: bytes) -> bool:
    """Whether the folder's run descends from that one."""
    return run_id in lineage_of(home)


def last_shared_step(home: Home, lineage: Mapping[bytes, int]) -> int | None:
    """The last step that the folder's run has in common with a run of this lineage, if they are related."""
    own = lineage_of(home) | {home.run_blob().digest: sys.maxsize}
    return max((min(step, own[name]) for name, step in lineage.items() if name in own), default=None)
