"""Owners leave one after another, and delete their folders whenever `swarmgrad leave` succeeds."""

import re
import shutil
import time
from math import inf
from pathlib import Path
from random import Random
from signal import SIGINT, SIGKILL

from checker.hosts import until
from checker.owners import Owner, failing_library
from checker.swarm import PATIENCE_S, toml
from checker.verdict import Verdict
from swarmgrad.lab.local.sites import Loopback
from swarmgrad.node.setup.capacity import LEAST_LEDGER_ROOM

BATCH_BYTES, BATCHES, EXPORT_STEPS = 2048, 641, 50
PRUNED_BY = 100
"""The step by which only the archives have the first."""
KINDS = "archive", "hidden", "small", "open"


def _named_steps(said: str) -> set[int]:
    """Of the exports that the commands have named as missing."""
    named = set()
    for steps in re.findall(
        r"(?:exports of|folder lacks) steps? (.*?) (?:are still due|for its exports)", said
    ):
        for first, last in re.findall(r"(\d+)(?: to (\d+))?(?! more|\d)", re.sub(r",(?=\d)", "", steps)):
            named.update(range(int(first), int(last or first) + 1))
        if "more" in steps:  # Only the earliest are spelt out.
            named.update(range(max(named), max(named) + EXPORT_STEPS * int(steps.split()[-2]) + 1))
    return named


class Departures:
    """The organizer goes first. The last to stay can be dialled, and has room for all the data."""

    def __init__(self, folder: Path, kinds: list[str], seed: int) -> None:
        self._folder, self._draw, self._site = folder, Random(seed), Loopback()
        self._library, self.kept = failing_library(folder), list[Owner]()
        self._originals: dict[str, str] = {}
        for kind in "organizer", *kinds, "open":
            self._add(kind)
        self._everybody = self.kept.copy()
        names = "shards-kept", "steps-kept", "history-kept", "exports-named", "leave-answers", "progress"
        self.verdicts = [Verdict(name) for name in names]
        self._shards, self._steps, self._history, self._exports, self._answers, self._progress = self.verdicts

    def _add(self, kind: str) -> None:
        folder = self._folder / f"{len(self.kept)}-{kind}"
        options = [f"--address={self._site.address(len(self.kept))}"] * (kind != "hidden")
        if kind == "archive":
            options += ["--archive", "--export-every", EXPORT_STEPS, folder / "exports"]
        elif kind == "small":
            options += ["--disk-gb", (LEAST_LEDGER_ROOM + BATCH_BYTES * BATCHES * 0.7) / 1e9]
        self.kept.append(Owner(folder, self._library, *options))

    def run(self) -> list[Verdict]:
        try:
            self._found()
            organizer, *others, _ = self.kept
            for owner in organizer, *self._draw.sample(others, len(others)):
                self._rot()
                self._depart(owner)
                self._train_to(self._step + 3)
        finally:
            for owner in self._everybody:
                if owner.is_running:
                    owner.stop(SIGKILL)
            self._site.close()
        return self.verdicts

    def _found(self) -> None:
        organizer, *members = self.kept
        (data := self._folder / "data").write_bytes(self._draw.randbytes(BATCH_BYTES * BATCHES))
        tables = [("[task]", {"name": "slow_records:make", "data": [str(data)]})]
        tables += [("[rules]", {"checkpoint_steps": 8, "min_peers": len(self.kept)})]
        (file := self._folder / "run.toml").write_text(f'name = "departures"\nsteps = 100000\n{toml(tables)}')
        founded = organizer.command("init", file, *organizer.options)
        assert not founded.returncode, founded.stderr
        self._originals = organizer.shards
        lines = organizer.command("invite", "--count", len(members)).stdout.split()
        for member, line in zip(members, lines, strict=True):
            member.invitation = line
        self._train_to(PRUNED_BY)

    @property
    def _step(self) -> int:
        return max(owner.step for owner in self.kept)

    @property
    def _members(self) -> list[Owner]:
        """An owner whose leave has failed keeps the folder, but runs no peer."""
        return [owner for owner in self.kept if "leave" not in (owner.process.args if owner.process else ())]

    def _restart(self) -> None:
        """As a service would, after a peer has ended on an error of its disk."""
        for owner in self._members:
            if not owner.is_running:
                owner.join()

    def _train_to(self, step: int) -> None:
        self._restart()
        well = until(lambda: self._restart() or all(each.step >= step for each in self._members), poll_s=1)
        self._progress.expect(well, f"{[(each.name, each.step) for each in self._members]} lack step {step}")

    def _sound(self, owners: list[Owner]) -> set[str]:
        return {name for owner in owners for name, _ in owner.shards.items() & self._originals.items()}

    def _rot(self) -> None:
        """A bit flips in a copy that will be relied on. Some other folder has a sound one."""
        victim, spare = self.kept[-1], self._sound(self.kept[:-1])
        if names := sorted(self._sound([victim]) & spare):
            with (victim.home / "shards" / self._draw.choice(names)).open("r+b") as file:
                byte = file.read(1)[0]
                file.seek(0)
                file.write(bytes([byte ^ 1]))

    def _depart(self, owner: Owner) -> None:
        """The first try meets read errors, on the leaver's disk or on that of a member who stays."""
        code = owner.stop(sign := SIGKILL if owner.is_archive else self._draw.choice([SIGINT, SIGKILL]))
        self._answers.expect(sign == SIGKILL or code in (0, 2), f"{owner.name} stopped with {code}")
        others, applied = [each for each in self.kept if each is not owner], owner.step
        (failing := self._draw.choice([owner, self.kept[-1]]).failing).touch()
        end = inf
        while time.monotonic() < end:
            code, said = owner.leave()
            failing.unlink(missing_ok=True)
            end = min(end, time.monotonic() + PATIENCE_S)
            print(f"{owner.name} left with {code}: {said[-300:]}", flush=True)
            self._answers.expect(code in (0, 2) and "Traceback" not in said, f"{owner.name}: {said[-300:]}")
            if not code:
                return self._delete(owner, others, applied)
            self._restart()
            if self._must_stay(owner, said):
                return self._check_exports(owner, applied)
        return self._answers.expect(False, f"{owner.name} could not leave: {said[-300:]}")

    def _must_stay(self, owner: Owner, said: str) -> bool:
        """Whether the folder is the last archive, and its owner is told so."""
        is_last = owner.is_archive and not any(each.is_archive for each in self._members)
        return is_last and "too few other archives have shown" in said and "Keep its folder" in said

    def _delete(self, owner: Owner, others: list[Owner], applied: int) -> None:
        lost = self._sound([owner]) - self._sound(others)
        self._shards.expect(not lost, f"{owner.name} may go with the last sound copies of {len(lost)} shards")
        last, _ = owner.export() or (0, "")
        is_held = until(lambda: any((each.export() or (0,))[0] >= last for each in reversed(others)))
        self._steps.expect(last and is_held, f"{owner.name} may go with the only copy of step {last}")
        if owner.is_archive:
            self._check_history(owner, others, applied)
            self._check_exports(owner, applied)
        shutil.rmtree(owner.home)
        self.kept.remove(owner)

    def _check_history(self, owner: Owner, others: list[Owner], last: int) -> None:
        for step in 1, self._draw.randint(2, last):
            if own := owner.export(step):
                is_held = any(each.export(step) == own for each in others)
                self._history.expect(is_held, f"{owner.name} may go with the only copy of step {step}")

    def _check_exports(self, owner: Owner, last: int) -> None:
        written = {int(path.stem[5:]) for path in owner.exports.glob("step-*.safetensors")}
        due = {step for step in range(min(written, default=last), last + 1) if not step % EXPORT_STEPS}
        unnamed = sorted(due - written - _named_steps(owner.said))
        self._exports.expect(not unnamed, f"{owner.name} may go, and nothing names the exports {unnamed}")
