"""The checker is worth something only if it fails a build that breaks a promise."""

import shutil
from collections.abc import Callable
from pathlib import Path
from typing import NamedTuple

import pytest
from checker import trials
from checker.history import HOLDING
from checker.swarm import Swarm
from checker.verdict import broken

import swarmgrad


class Edit(NamedTuple):
    file: str
    old: str
    new: str


class Mutant(NamedTuple):
    edits: list[Edit]
    trial: Callable
    breaks: set[str]
    keeps: frozenset[str] = frozenset()
    """These are put to the test and hold, since another defence steps in."""


FAILING_PROPOSALS = Edit(
    "protocol/consensus/agreement.py",
    "if candidate and free and",
    "if candidate and not (candidate.block.work and self._view.height % 8 == 0) and free and",
)
"""Every eighth step fails after the peers have previewed it. That costs time, and breaks no promise."""
NO_CHECKERS = Edit("protocol/rules/parts/lines.py", "= ring, confirming,", "= ring, Standard(0, 0),")
"""Otherwise peers that send a stale gradient ban each other, which would give the fault away."""
ONE_PASS = Edit("protocol/step/contributor.py", "ctx.marked or unchecked", "False")
"""A peer without checkers would find the fault by itself."""
ONE_ATTESTER = Edit("protocol/rules/training/attesters.py", "majority(len(self._committee))", "2")
REPLICA, MISSED = "protocol/sync/replica.py", 30
FORCED_JUMP = [
    Edit(
        REPLICA,
        "if not self._holds(step)",
        f"if not self._holds(step) and (self._ctx.me, step) != (1, {MISSED})",
    ),
    Edit(REPLICA, "if (far and", f"if (ctx.me == 1 and self._held < {MISSED}) or (far and"),
]
"""The absent archive gets past that step only by a checkpoint, however its ledger and its disk are timed."""
GRADIENT = "self._calculator.gradient(parameters, spec)"
FIRST = "vars(self).setdefault('first', {})"
PAIR = "spec.step // 2"
KEPT = f"{FIRST}.setdefault({PAIR}, {GRADIENT}.copy())"
"""The first gradient of every two steps."""

MUTANTS = {
    "ledger_not_synced": Mutant(
        [Edit("node/storage/records.py", "synchronous = FULL", "synchronous = OFF")],
        trials.power_cuts,
        {"on-disk"},
    ),
    "packs_not_synced": Mutant(
        [Edit("node/storage/packs.py", "sync(descriptor)", "pass")], trials.power_cuts, {"on-disk"}
    ),
    "majority_for_quorum": Mutant(
        [Edit("protocol/quorums.py", "2 * count // 3 + 1", "count // 2 + 1")],
        trials.narrow_partition,
        {"two-thirds"},
    ),
    "gradients_passed_unseen": Mutant(
        [NO_CHECKERS],
        trials.wrong_gradients,
        {"gradient-audit", "signs-its-gradient"},
    ),
    "one_checker": Mutant(
        [NO_CHECKERS._replace(new="= ring, Standard(1, 1),")],
        trials.quiet_pair,
        {"gradient-audit"},
        frozenset({"trains-on-state", "signs-its-gradient"}),
    ),
    "rounds_never_finished": Mutant(
        [
            Edit(
                "tasks/rounds/rounds.py",
                "enumerate(times)",
                "enumerate(times if None in times else times[:-1])",
            )
        ],
        trials.local_steps,
        {"round-audit", "signs-its-gradient"},
    ),
    "last_batch_left_out": Mutant(
        [Edit("tasks/base.py", "for seed in seeds:", "for seed in seeds[:-1]:")],
        trials.few_train,
        {"trains-on-state", "gradient-audit", "signs-its-gradient"},
    ),
    "tiles_passed_unseen": Mutant(
        [
            Edit(
                "protocol/rules/trials/evidence.py",
                "return _tile_is_right(",
                "return True or _tile_is_right(",
            )
        ],
        trials.wrong_tiles,
        {"tile-audit"},
    ),
    "one_attester": Mutant(
        [ONE_ATTESTER],
        trials.allied_tiles,
        {"tile-audit"},
        frozenset({"shift"}),
    ),
    "jurors_convict_unseen": Mutant(
        [
            Edit(
                "protocol/disputes/juror.py",
                "partial(self._cast, trial, tag)",
                "lambda _: self._cast(trial, tag, Finding.GUILTY)",
            ),
            # A ban takes two convictions of one peer, which must not stop computing after the first.
            Edit("protocol/disputes/health.py", "if mark and mark.case and", "if False and"),
            Edit("protocol/disputes/health.py", "self._on_notice = step <= last", "self._on_notice = False"),
            Edit(
                "lab/attacks/accusers.py",
                "if self._hoard and self._hoard[-1][0] == height:",
                "if vars(self).setdefault('victim', signed.signer) != signed.signer:",
            ),
        ],
        trials.false_accusations,
        {"no-honest-ban", "ban-evidence", "verify"},
    ),
    "gaps_left_open": Mutant(
        [*FORCED_JUMP, Edit(REPLICA, "self.backfill.begin(step)", "pass")],
        trials.absent_archive,
        {"archive"},
    ),
    "exhibits_never_sought_again": Mutant(
        [Edit("protocol/peer.py", "self._evidence_backfill.search()", "pass")],
        trials.lost_exhibits,
        {"archive"},
    ),
    "stale_gradient_reused": Mutant(
        [
            NO_CHECKERS,
            ONE_PASS,
            Edit(
                "node/compute/engine.py",
                GRADIENT,
                f"{FIRST}[{PAIR}] if spec.peer % 2 and {PAIR} in {FIRST} else {KEPT}",
            ),
        ],
        trials.quiet,
        {"trains-on-state"},
    ),
    "stale_gradient_signed": Mutant(
        [
            NO_CHECKERS,
            ONE_PASS,
            Edit("node/compute/engine.py", GRADIENT, KEPT),
        ],
        trials.quiet,
        {"signs-its-gradient"},
    ),
}


def build(edits, folder):
    package = folder / "swarmgrad"
    shutil.copytree(Path(swarmgrad.__file__).parent, package)
    for file, old, new in edits:
        source = (package / file).read_text()
        assert old in source, f"{file} has changed: move this edit to where its rule is now"
        (package / file).write_text(source.replace(old, new))
    return folder


def run(trial, edits, folder):
    with Swarm(folder, build(edits, folder / "build")) as swarm:
        verdicts = trial(swarm)
    print(*verdicts, sep="\n")
    return verdicts


@pytest.fixture
def trial(name):
    return MUTANTS[name].trial


@pytest.mark.timeout(900, func_only=True)
@pytest.mark.parametrize("name", MUTANTS)
def test_the_checker_catches(name, turn, tmp_path):
    mutant = MUTANTS[name]
    verdicts = run(mutant.trial, mutant.edits, tmp_path)
    assert broken(verdicts) >= mutant.breaks
    assert {verdict.promise for verdict in verdicts if verdict.observations} - broken(
        verdicts
    ) >= mutant.keeps


def test_no_gradient_is_computed_on_a_failed_proposal(tmp_path):
    verdicts = run(trials.quiet, [FAILING_PROPOSALS], tmp_path)
    assert not broken(verdicts)
    assert {verdict.promise for verdict in verdicts if verdict.observations} >= {
        "only-published",
        "signs-its-gradient",
    }


@pytest.mark.timeout(900)
def test_an_archive_that_jumped_to_a_checkpoint_fills_its_gap(tmp_path):
    """An unchanged build may replay the missed steps instead."""
    verdicts = run(trials.absent_archive, FORCED_JUMP, tmp_path)
    applied = {event["step"] for peer, event in Swarm(tmp_path).history().of(*HOLDING) if peer == 1}
    assert MISSED not in applied and max(applied) > MISSED
    assert not broken(verdicts)
    assert "archive" in {verdict.promise for verdict in verdicts if verdict.observations}
