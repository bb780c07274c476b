"""The checker is worth something only if it fails a build that breaks a promise."""

import shutil
from collections.abc import Callable
from pathlib import Path
from typing import NamedTuple

import pytest
from checker import trials
from checker.swarm import Swarm
from checker.verdict import broken

import swarmgrad


class Mutant(NamedTuple):
    file: str
    edits: dict[str, str]
    trial: Callable
    breaks: set[str]


MUTANTS = {
    "ledger_not_synced": Mutant(
        "node/records.py", {"synchronous = FULL": "synchronous = OFF"}, trials.power_cuts, {"on-disk"}
    ),
    "packs_not_synced": Mutant(
        "node/packs.py", {"os.fsync(descriptor)": "pass"}, trials.power_cuts, {"on-disk"}
    ),
    "majority_for_quorum": Mutant(
        "protocol/grid.py", {"2 * count // 3 + 1": "count // 2 + 1"}, trials.narrow_partition, {"two-thirds"}
    ),
    "gradients_passed_unseen": Mutant(
        "protocol/auditor.py",
        {
            "self._attempt.run(Recompute(": "self._gradient = () if True else (Recompute(",
            "self._auditor.court.examine(": "passed() if True else (",
        },
        trials.wrong_gradients,
        {"gradient-audit"},
    ),
    "tiles_passed_unseen": Mutant(
        "protocol/evidence.py",
        {"if _tile_is_right(": "if True or _tile_is_right("},
        trials.wrong_tiles,
        {"tile-audit"},
    ),
    "jurors_convict_unseen": Mutant(
        "protocol/court.py",
        {"evidence.finding_for(gap, ctx.view.run.calibration))": "Finding.GUILTY)"},
        trials.false_accusations,
        {"no-honest-ban", "ban-evidence", "verify"},
    ),
}


def build(mutant, folder):
    package = folder / "swarmgrad"
    shutil.copytree(Path(swarmgrad.__file__).parent, package)
    source = (package / mutant.file).read_text()
    for old, new in mutant.edits.items():
        assert old in source, f"{mutant.file} has changed: move this edit to where its rule is now"
        source = source.replace(old, new)
    (package / mutant.file).write_text(source)
    return folder


@pytest.mark.parametrize("name", MUTANTS)
def test_the_checker_catches(name, tmp_path):
    mutant = MUTANTS[name]
    with Swarm(tmp_path, build(mutant, tmp_path / "build")) as swarm:
        verdicts = mutant.trial(swarm)
    print(*verdicts, sep="\n")
    assert broken(verdicts) >= mutant.breaks
