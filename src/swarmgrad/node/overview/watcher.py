"""Joins the ledger, the log and the process into one overview."""

import time
from contextlib import suppress
from statistics import fmean, median
from typing import NamedTuple

import psutil

from swarmgrad.errors import Invalid, UserError
from swarmgrad.node.amending.answers import read_answers
from swarmgrad.node.amending.consent import objection
from swarmgrad.node.amending.notices import PAUSED, news_of_rules, notices
from swarmgrad.node.home import Home
from swarmgrad.node.overview import bans
from swarmgrad.node.overview.chain import AVERAGED_STEPS, Chain, teams
from swarmgrad.node.overview.log import STALLED, Log
from swarmgrad.node.overview.own_work import contribution
from swarmgrad.node.overview.report import IF_ENDED, Condition, Overview
from swarmgrad.node.overview.shards import Shards
from swarmgrad.node.overview.timing import PHASES
from swarmgrad.node.settings import Settings
from swarmgrad.node.storage.store import Store
from swarmgrad.node.usage import Usage, expected_steps, usage_of
from swarmgrad.protocol.data import holders
from swarmgrad.protocol.quorums import fewest_voters
from swarmgrad.protocol.rules import roll, stalls
from swarmgrad.protocol.types.run import PeerId, TaskSpec


class _Process(NamedTuple):
    pid: int
    frozen: bool


def find_process(home: Home) -> _Process | None:
    """None unless the peer runs. Ids are reused and folders are copied, so one of its files must be open."""
    try:
        process = psutil.Process(int(home.pid_file.read_text()))
        try:
            held = {str(path.resolve()) for path in (home.path / "ledger.sqlite", home.pid_file)}
            ours = any(file.path in held for file in process.open_files())
        except psutil.AccessDenied:
            ours = process.create_time() <= home.pid_file.stat().st_mtime + 1
        if ours and (status := process.status()) != psutil.STATUS_ZOMBIE:
            return _Process(process.pid, status == psutil.STATUS_STOPPED)
        return None
    except (OSError, ValueError, OverflowError, psutil.Error):
        return None


def _about(task: TaskSpec) -> str:
    if task.name == "hf" and (model := task.options.get("model")):
        return f"a {'LoRA ' if task.options.get('lora') else ''}fine-tune of {model}"
    kinds = {"hf": "a language model", "text": "a language model on bytes", "synthetic": "a synthetic model"}
    return kinds.get(task.name, "the organizer's own model")


class Watcher:
    """Each `look` reads only what is new. It writes nothing, and takes no lock that a peer would wait for.

    Use it from one thread at a time, and outside the peer's process: SQLite shares a database's index between
    the connections of one process, so a reader that came first would make the peer's read-only.
    """

    def __init__(self, home: Home) -> None:
        self._home = home
        self._store: Store | None = None
        self._opened_as: object = None
        self._settings, self._shards = Settings(), Shards(home.shards)
        self._begin()

    def _begin(self) -> None:
        home = self._home
        self._chain = Chain(home.run(), home.run_blob().digest)
        self._read_settings()
        self._log = Log(home.events_file, watching=self._settings.watching)
        self._key: bytes | None = None
        with suppress(UserError, OSError):
            self._key = home.identity().key

    def close(self) -> None:
        if self._store:
            self._store.close()
        self._store = None

    def _open(self) -> Store:
        """A connection is made for a database that is either live or at rest, and is blind to the other."""
        paths = self._home.path.glob("ledger.sqlite*")
        found = {path.name: path for path in paths if path.stem == "ledger"}
        live = "ledger.sqlite-wal" in found
        files = {name: (path.stat().st_ino, live or path.stat().st_mtime_ns) for name, path in found.items()}
        if self._store is None or files != self._opened_as:
            self.close()
            self._store, self._opened_as = Store(self._home.path, readonly=True), files
            if self._home.run_blob().digest != self._chain.view.domain.run_id:
                self._begin()
        return self._store

    def _refresh(self) -> None:
        store = self._open()
        if store.height() < self._chain.view.state.height:
            self._begin()
        self._chain.refresh(store)
        self._log.refresh()
        self._read_settings()

    def _read_settings(self) -> None:
        with suppress(UserError, OSError):
            self._settings = self._home.settings()

    def look(self) -> Overview:
        try:
            self._refresh()
        except (Invalid, OSError):
            # The peer may have started or stopped in the middle of the read.
            self.close()
            self._refresh()
        return self._describe(find_process(self._home))

    def _condition(self, process: _Process | None, me: PeerId | None, usage: Usage) -> tuple[Condition, str]:
        view = self._chain.view
        condition, reason = self._log.condition(time.time(), resting=bool(view.state.amendments.paused_at))
        if process and self._log.pid not in (None, process.pid):
            condition, reason = "starting", ""
        if condition == "failed":
            return condition, reason
        if me in view.state.roll.banned:
            return "banned", bans.reason_for(view, me)
        if usage.gave_up:
            return "failed", "the task fails on batch after batch"
        if usage.ended:
            return "finished", ""
        if process is None:
            return "stopped", ""
        if process.frozen:
            return "paused", "its process was suspended by a signal"
        if trouble := self._home.trouble():
            return "paused", trouble
        is_stalled = condition == "paused" and reason.startswith(STALLED)
        if (is_stalled or condition in ("starting", "training")) and not self._log.fetching:
            if view.paused:
                return "paused", PAUSED
            if me is None and self._key and not self._settings.watching:
                return "waiting", self._log.refusal or "it has not been admitted yet"
            if cause := stalls.cause(view).reason:
                return "paused" if view.state.training.last_step else "waiting", cause
            if self._settings.watching and not is_stalled:
                return "training" if self._log.is_live else "starting", "it only watches"
        return condition, reason

    def _describe(self, process: _Process | None) -> Overview:
        chain, log, view = self._chain, self._log, self._chain.view
        keys = (PeerId(peer) for peer, each in enumerate(view.state.roll.members) if each.key == self._key)
        me, peers, settings = next(keys, None), chain.peers(), self._settings
        # `swarmgrad local` may stop at another step than the run was founded with.
        usage = usage_of(view, [self._home], settings.stop_at or None)
        last_step, stall = expected_steps(view, settings.stop_at), stalls.cause(view)
        condition, reason = self._condition(process, me, usage)
        steps = [step for step in log.steps if not step.paused][-AVERAGED_STEPS:]
        usual = median(step.seconds for step in steps) if steps else None
        seconds = fmean(step.seconds for step in steps) if steps else None
        takes_part = condition in ("training", "waiting", "paused")
        phases = PHASES if steps and not self._settings.watching else ()  # A watcher sees only whole steps.
        answers = read_answers(self._home, view.domain.run_id)
        held = self._shards.count(shards := holders.needed(view))
        return Overview(
            name=view.run.name,
            run_id=view.domain.run_id.hex(),
            checkpoint=(view.checkpoint[0], view.checkpoint[1].hex()),
            task=view.run.task.name,
            about=_about(view.run.task),
            floats=view.run.calibration.floats,
            libraries=view.run.libraries,
            batch_tokens=view.run.task.batch_tokens,
            me=me,
            contribution=None if me is None else contribution(peers[me], settings),
            idle=log.own_work.idleness(view, me, settings) if me is not None and takes_part else "",
            time_shares=log.own_work.time_shares(),
            running=process is not None,
            condition=condition,
            reason=reason,
            standstill=stall.reason,
            watching=self._settings.watching,
            evaluates=self._settings.evaluate,
            advice=IF_ENDED if log.alone and me is not None and condition in ("paused", "waiting") else "",
            warnings=log.alarms.standing(),
            time=time.time(),
            last_commit_time=log.last_commit_time,
            step=view.state.training.step,
            steps=last_step,
            height=view.state.height,
            loss=log.loss,
            losses=log.curve.points(),
            metrics={name: points for name, curve in log.metrics.items() if (points := curve.points())},
            step_seconds=seconds,
            batches_a_second=chain.step_batches / seconds if seconds else None,
            seconds_left=usual and usual * (last_step - view.state.training.step),
            phases={phase: fmean(step.phases[phase] for step in steps) for phase in phases},
            recent_steps=list(log.steps),
            crews=chain.crews(),
            resources=log.resources,
            shards=len(shards),
            shards_held=held.sound,
            shards_unchecked=held.unchecked,
            usage=usage,
            quorum=view.quorum,
            roll=len(roll.members(view.state)),
            hostile=view.hostile,
            fewest_voters=fewest_voters(view.hostile),
            dialable=len(view.dialable & view.voters - view.quiet),
            invitations_left=roll.room(view.rules, view.state),
            peers=peers,
            teams=teams(peers),
            bans=list(chain.bans.found.values()),
            happenings=list(log.happenings),
            missing=(log.missing or sorted(stall.missing)) if condition in ("paused", "waiting") else [],
            amendments=notices(view),
            objection=""
            if self._key == view.run.inviter
            else objection(self._home, self._settings, answers, view),
            revision=view.revision,
            upgrade=news_of_rules(view),
        )
