"""`join --export-every`: exports, and the owner's command on each, in processes that no step waits for."""

import os
import shlex
import shutil
import subprocess
import sys
import threading
import time
from collections.abc import Callable
from contextlib import suppress
from math import inf
from pathlib import Path
from queue import Empty, Queue

import msgspec
import psutil

from swarmgrad.cli.endings import name_steps
from swarmgrad.cli.export import facts_of
from swarmgrad.errors import Invalid, UserError, describe
from swarmgrad.node.events import Event
from swarmgrad.node.home import Home
from swarmgrad.node.inspect.holdings import last_logged_step
from swarmgrad.node.inspect.offline import stored_view
from swarmgrad.node.sectors import read_whole
from swarmgrad.node.storage.files import write_durably
from swarmgrad.node.succession.lineage import held_runs, lineage_of

RECORD = ".swarmgrad-exports.json"
NICENESS = 10
KEPT_HASHES = 1024
IDLE_SECONDS = 0.5
RESTS_PER_FAILURE = 5
"""A failed export is followed by a rest of so many times its own length before an old one is tried again."""


class _Progress(msgspec.Struct):
    """It is kept apart from the exports, since a command may move or delete them."""

    run: str = ""
    """The id, which the record of 0.3.0 lacks."""
    exported: int | None = None
    """No step up to this one is due any more, unless it is owed."""
    owed: list[int] = []
    """The steps that are due and not yet written. The last is the next to be tried again."""
    lost: list[int] = []
    """Those that the peer's folder will never hold, until an exit has named them."""
    writing: int = 0
    """The last step whose export has been begun."""
    unhandled: list[int] = []
    """The exports on which the command has not yet ended."""
    hashes: dict[int, str] = {}
    """The state hashes of the latest steps that were due."""


class _Order(msgspec.Struct):
    """What the last `join` was to export. It is kept in the peer's folder, for `leave`."""

    every: int = 0
    folder: bytes = b""


def remember_order(home: Home, every: int = 0, folder: Path | None = None) -> None:
    if folder or home.exports_file.exists():
        write_durably(home.exports_file, msgspec.json.encode(_Order(every, os.fsencode(folder or ""))))


def write_due_exports(home: Home, tell: Callable[[str], None]) -> None:
    """Before a folder may be deleted. Its peer may have been stopped or killed with exports still due."""
    if not home.exports_file.exists():
        return
    try:
        order = msgspec.json.decode(read_whole(home.exports_file), type=_Order)
    except msgspec.DecodeError:
        raise UserError(f"{home.exports_file} is damaged: delete it if no export is due") from None
    record = Path(os.fsdecode(order.folder), RECORD)
    if not (order.every and record.exists()):
        return
    try:
        exporter = Exporter(home, order.every, record.parent, [], "/", tell)
        step, view = last_logged_step(home), stored_view(home)
        is_last = view and view.state.training.ending and view.step == step
        exporter({"event": "finished" if is_last else "replayed", "step": step})
        exporter.finish()
        exporter.stop()
        exporter.require_all()
    except UserError as error:
        raise UserError(
            f"this peer has not left, since {error}. Keep its folder, and run `swarmgrad leave` again. "
            f"To do without the exports, first delete {home.exports_file}"
        ) from None
    remember_order(home)


def command_words(command: str | None) -> list[str]:
    try:
        words = shlex.split(command or "")
    except ValueError as error:
        raise UserError(f"--then is not a command ({error}): check its quotes") from None
    if words and not shutil.which(words[0]):
        raise UserError(f"--then names the program {words[0]}, which is missing or not executable")
    return words if not words or any("{}" in word for word in words) else [*words, "{}"]


def _shared_steps(home: Home) -> dict[bytes, int]:
    """The last step that the folder's run has in common with each ancestor, and each successor given up."""
    lineage = lineage_of(home)
    own, shared = lineage | {home.run_blob().digest: sys.maxsize}, {}
    for held in held_runs(home):
        with suppress(Invalid, OSError, UserError):  # Its run file may be damaged.
            if common := [min(step, own[name]) for name, step in lineage_of(held).items() if name in own]:
                shared[held.run_blob().digest] = max(common)
    shared.pop(home.run_blob().digest, None)
    return shared | lineage


class Exporter:
    def __init__(
        self, home: Home, every: int, folder: Path, command: list[str], cwd: str, tell: Callable[[str], None]
    ) -> None:
        self._home, self._every, self._folder, self._command = home, every, folder, command
        self._cwd, self._environment, self._tell = cwd, dict(os.environ), tell
        self._modules = {"PYTHONPATH": os.pathsep.join(sys.path)}
        """An export finds the task where its peer does, and looks nowhere else."""
        self._suffix = "" if home.run().task.name == "hf" else ".safetensors"
        self._progress, self._lock = self._read_progress(), threading.Lock()
        self._take_over()
        self._queued = self._progress.exported or 0
        self._progress.owed = [step for step in self._progress.owed if step <= self._queued]
        self._is_archive, self._is_finishing = home.settings().archive, False
        self._retry_at = inf
        """Nothing is tried again until the peer has its model, since it may first mend its folder."""
        self._skip_below, self._failed = 0, dict[int, float]()
        """When each step first failed."""
        self._last_hash: dict[int, str] = {}
        self._stopped = False
        self._resumed_at = sys.maxsize
        """Any later step is new to this peer, even if a damaged log makes it pass for a replayed one."""
        self._due, self._written = self._worker(self._export, self._try_again), self._worker(self._handle)
        for step in list(self._progress.unhandled) if command else ():
            self._written.put(step)

    def _read_progress(self) -> _Progress:
        record = self._folder / RECORD
        try:
            self._folder.mkdir(parents=True, exist_ok=True)
            if not record.exists():
                write_durably(record, b"{}")
            return msgspec.json.decode(record.read_bytes(), type=_Progress)
        except OSError as error:
            raise UserError(f"cannot export to {self._folder} ({error.strerror}): choose another") from None
        except msgspec.DecodeError:
            raise UserError(f"{record} is damaged: delete it") from None

    def _take_over(self) -> None:
        """The folder may have served this run or a relative, whose given-up steps then move aside."""
        progress, run_id = self._progress, self._home.run_blob().digest.hex()
        exports = self._exports()
        models = (path for path in exports if path.suffixes == [".safetensors"])
        files = sorted(models, key=exports.__getitem__)
        earlier = progress.run or (facts_of(files[-1]).get("run") if files else None)
        kept = {name.hex(): step for name, step in _shared_steps(self._home).items()}
        reached = max(last_logged_step(self._home), self._home.run().start)
        if earlier not in (run_id, *kept) and (earlier or (progress.exported or 0) > reached):
            raise UserError(f"{self._folder} has the exports of another run: choose another folder")
        if earlier in kept:
            self._give_up(last := kept[earlier], earlier)
            progress.unhandled = [step for step in progress.unhandled if step <= last]
        progress.run = run_id

    def _exports(self) -> dict[Path, int]:
        named = {path: path.name[5:].partition(".")[0] for path in self._folder.glob("step-*")}
        return {path: int(step) for path, step in named.items() if step.isdecimal()}

    def _give_up(self, last: int, name: str) -> None:
        """The exports after step `last` move aside, and are due again."""
        progress, aside = self._progress, self._folder / f"given-up-{name[:12]}"
        for path in (path for path, step in self._exports().items() if step > last):
            aside.mkdir(exist_ok=True)
            path.rename(aside / path.name)
        progress.exported = progress.exported and min(progress.exported, last)
        progress.owed = [step for step in progress.owed if step <= last]
        progress.hashes = {step: each for step, each in progress.hashes.items() if step <= last}

    def _compare(self, step: int, state_hash: str) -> None:
        """A folder that was restored from a backup may have taken another course since."""
        self._last_hash, path = {step: state_hash}, self._path(step)
        if step > self._queued:
            return
        known = self._progress.hashes.get(step) or (path.is_file() and facts_of(path).get("state_hash"))
        if known and known != state_hash:
            with self._lock:
                self._give_up(step - 1, known)
                self._queued, self._skip_below = step - 1, 0
                self._save()
            self._tell(f"The exports from step {step} on were of another model, and have been moved aside.")

    def __call__(self, event: Event) -> None:
        """Observes the peer. A folder with no export yet begins at the present step."""
        if event["event"] == "resumed":
            self._resumed_at = event["step"]
        again = event["event"] in ("loaded", "replayed") and (
            self._progress.exported is not None or event["step"] > self._resumed_at
        )
        if again or event["event"] in ("applied", "finished"):
            step, self._retry_at = event["step"], 0.0 if self._retry_at == inf else self._retry_at
            if state_hash := event.get("state_hash"):
                self._compare(step, state_hash)
            if self._progress.exported is None:
                with self._lock, suppress(OSError):
                    self._queued = self._progress.exported = step - 1
                    self._save()
            after = self._queued
            due = list(range(after - after % self._every + self._every, step + 1, self._every))
            if event["event"] == "finished" and max([after, *due]) < step:
                due.append(step)
            if step in due:
                hashes = self._progress.hashes | self._last_hash
                self._progress.hashes = dict(sorted(hashes.items())[-KEPT_HASHES:])
            self._progress.owed += due
            for self._queued in due:
                self._due.put(self._queued)

    def _try_again(self) -> None:
        """An archive may have fetched the step meanwhile, or its owner may have made room."""
        with self._lock:
            if self._progress.owed and not self._is_finishing and time.monotonic() >= self._retry_at:
                self._skip_below = 0
                self._due.put(self._progress.owed[-1])

    def finish(self) -> None:
        if self._progress.owed or self._written.unfinished_tasks:
            self._tell("The peer has stopped. Waiting for its last exports, which Ctrl-C leaves for later.")
        with self._lock:
            self._is_finishing = True
        self._due.join()
        self._skip_below = 0
        for step in sorted(self._progress.owed):
            self._due.put(step)
        self._due.join()
        self._written.join()

    def require_all(self) -> None:
        """Call this after `stop`."""
        progress, complaints = self._progress, []
        if progress.owed:
            steps = name_steps(sorted(progress.owed))
            complaints.append(f"the exports of {steps} are still due, and the same command tries them again")
        if progress.lost:
            steps, progress.lost = name_steps(sorted(set(progress.lost))), []
            complaints.append(f"this folder lacks {steps} for its exports: only an archive keeps every step")
            with suppress(OSError):
                self._save()
        if complaints:
            raise UserError(". Also, ".join(complaints))

    def stop(self) -> None:
        """Whatever is cut short from now on is done again at the next start."""
        with self._lock:
            self._stopped = True

    def _worker(self, work: Callable[[int], None], when_idle: Callable[[], None] | None = None) -> Queue[int]:
        def serve() -> None:
            while True:
                try:
                    step = steps.get(timeout=IDLE_SECONDS)
                except Empty:
                    if when_idle:
                        when_idle()
                    continue
                try:
                    work(step)
                except OSError as error:
                    self._tell(f"The export of step {step} met an error: {describe(error)}")
                finally:
                    steps.task_done()

        steps: Queue[int] = Queue()
        threading.Thread(target=serve, daemon=True).start()
        return steps

    def _path(self, step: int) -> Path:
        return self._folder / f"step-{step:08}{self._suffix}"

    def _export(self, step: int) -> None:
        if step < self._skip_below or step not in self._progress.owed:
            return
        began = time.monotonic()
        try:
            self._write(step)
        finally:
            if step in (owed := self._progress.owed):
                owed.remove(step)
                owed.insert(0, step)
                self._failed.setdefault(step, now := time.monotonic())
                # A step that may never come is tried ever more rarely.
                age = now - max(self._failed.values())
                self._retry_at = now + max(RESTS_PER_FAILURE * (now - began), age / RESTS_PER_FAILURE)

    def _write(self, step: int) -> None:
        path = self._path(step)
        export = [sys.executable, "-P", "-m", "swarmgrad", "export", f"--step={step}", str(self._home.path)]
        if not path.exists():
            with self._lock:
                self._progress.writing = step
                self._save()
        # A folder is there if this process was killed before it could record it.
        written = path.is_dir() and self._progress.writing == step
        code, complaint = (0, "") if written else self._run([*export, str(path)], step, exporting=True)
        if code is None:
            return
        if code:
            # Or exports that are slower than the steps would fall behind until all were pruned.
            self._skip_below = 0 if self._is_finishing else self._queued
            self._give_reason(step, complaint or f"exit code {code}")
            return
        self._tell(f"Exported step {step} to {path}")
        with self._lock:
            self._settle(step)
            if self._command:
                self._progress.unhandled.append(step)
                self._written.put(step)
            self._save()

    def _give_reason(self, step: int, complaint: str) -> None:
        is_lacking = f"lacks step {step}" in complaint
        if step not in self._failed:
            reason = "this archive has yet to fetch it" if is_lacking and self._is_archive else complaint
            self._tell(f"Step {step} was not exported: {reason}")
        if is_lacking and not self._is_archive:
            with self._lock:
                self._progress.lost.append(step)
                self._settle(step)
                self._save()

    def _settle(self, step: int) -> None:
        if step in self._progress.owed:  # Or it has been given up meanwhile, with the rest of its course.
            self._progress.owed.remove(step)
            self._progress.exported = max(step, self._progress.exported or 0)

    def _handle(self, step: int) -> None:
        code, _ = self._run([word.replace("{}", str(self._path(step))) for word in self._command], step)
        if code is None:
            return
        if code:
            self._tell(f"The command for step {step} failed with exit code {code}.")
        with self._lock:
            self._progress.unhandled.remove(step)
            self._save()

    def _save(self) -> None:
        write_durably(self._folder / RECORD, msgspec.json.encode(self._progress))

    def _run(self, words: list[str], step: int, *, exporting: bool = False) -> tuple[int | None, str]:
        """The exit code, or None once stopped, and an export's last line of complaint."""
        with self._lock:
            if self._stopped:
                return None, ""
            child = subprocess.Popen(
                words,
                cwd=self._cwd,
                env=self._environment | {"SWARMGRAD_STEP": str(step)} | (self._modules if exporting else {}),
                stdin=subprocess.DEVNULL,
                stdout=subprocess.DEVNULL if exporting else None,
                stderr=subprocess.PIPE if exporting else None,
                errors="replace",
                start_new_session=True,
            )
        with suppress(OSError, psutil.Error):
            psutil.Process(child.pid).nice(NICENESS)
            Path(f"/proc/{child.pid}/oom_score_adj").write_text("1000")  # Linux then kills it, not the peer.
        complaint = (child.communicate()[1] or "").strip().rpartition("\n")[2].removeprefix("swarmgrad: ")
        return None if self._stopped else child.returncode, complaint
