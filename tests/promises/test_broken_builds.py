"""The checker is worth something only if it fails a build that breaks a promise."""

import shutil
import subprocess
import sys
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
    by_own_rules: frozenset[str] = frozenset()
    """These break if the checker reads the ledger with the broken rules, as if those were released."""


FAILING_PROPOSALS = Edit(
    "protocol/consensus/agreement.py",
    "if candidate and free and",
    "if candidate and not (candidate.block.work and self._view.step % 8 == self.round == 0) and free and",
)
"""The first proposal of every eighth step fails. That costs time, and breaks no promise."""
FAILING_TRIES = Edit(
    "protocol/training/attempt.py",
    "if self._exchange.stored and",
    "if attempt.number % 16 and self._exchange.stored and",
)
"""Every sixteenth try makes no step, and must return its batches. No liar can force that, given helpers."""
NO_LIARS = Edit("protocol/types/run.py", "le=HOSTILE_PERCENT)] = HOSTILE_PERCENT", "le=HOSTILE_PERCENT)] = 0")
LONE_SIGNERS = [NO_LIARS, Edit("protocol/types/run.py", "Meta(ge=1, le=64)] = 2", "Meta(ge=1, le=64)] = 1")]
"""Each member is a crew. The ledger still keeps its rules, so `verify` cannot give the fault away."""
NO_EVIDENCE = Edit(
    "protocol/rules/evidence.py", "return member not in state.roll.banned and", "return False and"
)
"""Otherwise a liar may be banned before any of its slices has counted, if honest ones were quicker."""
REPLICA, MISSED = "protocol/sync/replica.py", 30
FORCED_JUMP = [
    Edit(
        REPLICA,
        "if not self._holds(step)",
        f"if not self._holds(step) and (self._ctx.me, step) != (1, {MISSED})",
    ),
    Edit(REPLICA, "if (is_hopeless", f"if (ctx.me == 1 and self._held < {MISSED}) or (is_hopeless"),
]
"""The absent archive gets past that step only by a checkpoint, however its ledger and its disk are timed."""
GRADIENT = "self.gradient(parameters, order.seeds(self.run, job), updates.scheduled_step(self.run, job))"
FIRST = "vars(self).setdefault('first', {})"
PAIR = "job.step // 2"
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
        LONE_SIGNERS, trials.wrong_gradients, {"gradient-audit", "signs-its-gradient", "contributors"}
    ),
    "one_checker": Mutant(
        [NO_LIARS],
        trials.quiet_pair,
        {"gradient-audit"},
        frozenset({"trains-on-state", "signs-its-gradient"}),
    ),
    "rounds_never_finished": Mutant(
        [
            Edit(
                "tasks/rounds/rounds.py",
                "zip(seeds, times, strict=True)",
                "zip(seeds, times if None in times else times[:-1])",
            )
        ],
        trials.local_steps,
        {"round-audit", "signs-its-gradient"},
    ),
    "last_batch_left_out": Mutant(
        [Edit("tasks/base.py", "if len(seeds) == 1:", "if len(seeds := seeds[:-1] or seeds) == 1:")],
        trials.quiet,
        {"trains-on-state", "gradient-audit", "signs-its-gradient"},
    ),
    "batches_at_half_weight": Mutant(
        [Edit("node/compute/updates.py", "batches, plan.divisor)", "batches, 2 * plan.divisor)")],
        trials.quiet,
        {"one-weight", "slice-audit"},
        frozenset({"signs-its-gradient"}),
    ),
    "unused_batches_dropped": Mutant(
        [FAILING_TRIES, Edit("protocol/rules/queue.py", "returned[:0] = batches", "returned[:0] = []")],
        trials.wrong_gradients,
        {"verify"},
        by_own_rules=frozenset({"batches-once"}),
    ),
    "slices_passed_unseen": Mutant(
        [*LONE_SIGNERS, NO_EVIDENCE],
        trials.few_wrong_slices,
        {"slice-audit", "contributors"},
        frozenset({"shift"}),
    ),
    "two_allies_suffice": Mutant(
        [Edit("protocol/rules/ring.py", "> max(self.hostile, faulty):", "> 1:")],
        trials.allied_pair,
        {"verify"},
    ),
    "slices_not_projected": Mutant(
        [
            Edit("numeric/bounded.py", "self.radii.published(codec, self.spec)", "1e30"),
            Edit("numeric/selftest.py", "if steps != EXPECTED or", "if False and"),
        ],
        trials.captured_crews,
        {"moves"},
    ),
    "evidence_passed_unseen": Mutant(
        [
            Edit(
                "protocol/rules/tallies.py",
                "    draft.check_bls(signers,",
                "    is_wrong or draft.check_bls(signers,",
            ),
            # Otherwise all may be suspended before anybody is framed twice, and then no try opens for a ban.
            Edit("protocol/rules/evidence.py", "banned = stand", "banned = member in (3, 4) or stand"),
        ],
        trials.forged_evidence,
        {"no-honest-ban", "no-suspension", "ban-evidence", "verify"},
    ),
    "gaps_left_open": Mutant(
        [*FORCED_JUMP, Edit(REPLICA, "self.backfill.begin(step)", "pass")],
        trials.absent_archive,
        {"archive"},
    ),
    "stale_gradient_reused": Mutant(
        [
            *LONE_SIGNERS,
            Edit(
                "node/compute/engine.py",
                GRADIENT,
                f"{FIRST}[{PAIR}] if job.batches[0] % 2 and {PAIR} in {FIRST} else {KEPT}",
            ),
        ],
        trials.quiet,
        {"trains-on-state"},
    ),
    "stale_gradient_signed": Mutant(
        [
            *LONE_SIGNERS,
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


JUDGE = """
import sys
from pathlib import Path
from checker import gradients, swarm, verdict

run = swarm.Swarm(Path(sys.argv[1]))
print(*verdict.broken([gradients.counted_once(run)]))
"""


def broken_by_own_rules(folder):
    environment = Swarm(folder).environment(folder / "build")
    return set(
        subprocess.check_output([sys.executable, "-c", JUDGE, folder], env=environment, text=True).split()
    )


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
    assert not mutant.by_own_rules or broken_by_own_rules(tmp_path) >= mutant.by_own_rules


def test_every_edit_still_finds_its_place():
    """It takes no time, unlike the builds."""
    edits = [*FORCED_JUMP, FAILING_PROPOSALS, *(edit for mutant in MUTANTS.values() for edit in mutant.edits)]
    package = Path(swarmgrad.__file__).parent
    assert not [edit for edit in edits if edit.old not in (package / edit.file).read_text()]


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
