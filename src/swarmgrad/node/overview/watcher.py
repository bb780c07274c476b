"""Joins the ledger, the log and the process into one overview."""

import time
from contextlib import suppress
from statistics import fmean, median
from typing import NamedTuple

import psutil
from msgspec.structs import replace

from swarmgrad.errors import Invalid, UserError
from swarmgrad.node.amending.answers import read_answers
from swarmgrad.node.amending.consent import objection
from swarmgrad.node.amending.notices import PAUSED, news_of_rules, notices
from swarmgrad.node.home import Home
from swarmgrad.node.overview.chain import Chain, teams
from swarmgrad.node.overview.log import Log
from swarmgrad.node.overview.report import IF_ENDED, Ban, Condition, Overview
from swarmgrad.node.overview.timing import PHASES
from swarmgrad.node.settings import Settings
from swarmgrad.node.storage.store import Store
from swarmgrad.node.usage.format6 import usage_of
from swarmgrad.protocol.quorums import fewest_voters
from swarmgrad.protocol.rules.membership.membership import cause_of_wait, lack_of_members
from swarmgrad.protocol.rules.membership.shortage import cause_of_shortage
from swarmgrad.protocol.rules.parts.grid import committee_count
from swarmgrad.protocol.rules.state import roll
from swarmgrad.protocol.types.run import TaskSpec

AVERAGED_STEPS = 20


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
        self._settings = Settings()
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

    @property
    def _last_step(self) -> int:
        """`swarmgrad local` may go on past the steps that the run was founded with."""
        view = self._chain.view
        last, pending = view.run.last_step(self._settings.stop_at), view.state.amendments.pending
        if pending and pending.passed and pending.motion.then == "end":
            last = min(last, pending.at or last)
        return max(last, view.state.training.step)

    @property
    def _standstill(self) -> str:
        """A member logs these causes by itself, but a watcher has only the ledger."""
        view = self._chain.view
        return cause_of_wait(view) or lack_of_members(view) or cause_of_shortage(view, ())

    def _condition(self, process: _Process | None, me: int | None) -> tuple[Condition, str]:
        view = self._chain.view
        condition, reason = self._log.condition(time.time(), resting=bool(view.state.amendments.paused_at))
        if process and self._log.pid not in (None, process.pid):
            condition, reason = "starting", ""
        if condition == "failed":
            return condition, reason
        if me is not None and me in self._chain.bans.found:
            return "banned", self._chain.bans.found[me].reason
        if view.state.training.step >= self._last_step:
            return "finished", ""
        if process is None:
            return "stopped", ""
        if process.frozen:
            return "paused", "its process was suspended by a signal"
        if trouble := self._home.trouble():
            return "paused", trouble
        if condition in ("starting", "training") and not self._log.fetching:
            if view.state.amendments.paused_at:
                return "paused", PAUSED
            if self._settings.watching:
                if standstill := self._standstill:
                    return "waiting" if lack_of_members(view) else "paused", standstill
                return "training" if self._log.is_live else "starting", "it only watches"
            if me is None and self._key:
                return "waiting", self._log.refusal or "it has not been admitted yet"
            if lack := lack_of_members(view):
                return "waiting", lack
            if me in view.state.membership.waiting and me not in view.grid.place:
                needed = roll.planned_voters(view.run.rules, view.state)
                return (
                    "waiting",
                    f"newcomers take turns until there are {needed} members; now {view.joined}",
                )
            if me is not None and me not in view.grid.place:
                return "waiting", "it has no seat yet"
        return condition, reason

    def _with_trial(self, ban: Ban) -> Ban:
        jury = self._chain.juries.get(ban.peer, self._log.juries.get(ban.peer))
        accused = next(quote.signer for quote in ban.statements if quote.kind != "Accusation")
        return replace(ban, accused=accused, jury=jury, votes_needed=self._chain.votes_needed.get(ban.peer))

    def _describe(self, process: _Process | None) -> Overview:
        chain, log, view = self._chain, self._log, self._chain.view
        me = next(
            (peer for peer, member in enumerate(view.state.membership.members) if member.key == self._key),
            None,
        )
        condition, reason = self._condition(process, me)
        steps = [step for step in log.steps if not step.paused][-AVERAGED_STEPS:]
        usual = median(step.seconds for step in steps) if steps else None
        seconds = fmean(step.seconds for step in steps) if steps else None
        contribution = log.own_work.summary(usual, self._settings, benched=me in view.benched)
        if contribution and condition == "banned":
            contribution = replace(contribution, advice="")  # No advice can help it any more.
        phases = PHASES if steps and not self._settings.watching else ()  # A watcher sees only whole steps.
        voters, answers = len(view.grid.voters), read_answers(self._home, view.domain.run_id)
        return Overview(
            name=view.run.name,
            run_id=view.domain.run_id.hex(),
            ledger_id=view.state.first_step.hex(),
            task=view.run.task.name,
            about=_about(view.run.task),
            floats=view.run.calibration.floats,
            libraries=view.run.libraries,
            batch_tokens=view.run.task.batch_tokens,
            me=me,
            contribution=contribution,
            time_shares=log.own_work.time_shares(),
            running=process is not None,
            condition=condition,
            reason=reason,
            standstill=self._standstill,
            watching=self._settings.watching,
            evaluates=self._settings.evaluate,
            advice=IF_ENDED if log.alone and me is not None and condition in ("paused", "waiting") else "",
            warnings=log.alarms.standing(),
            time=time.time(),
            last_commit_time=log.last_commit_time,
            step=view.state.training.step,
            steps=self._last_step,
            height=view.state.height,
            loss=log.loss,
            losses=log.curve.points(),
            metrics={name: points for name, curve in log.metrics.items() if (points := curve.points())},
            step_seconds=seconds,
            batches_a_second=chain.step_batches / seconds if seconds else None,
            seconds_left=usual and usual * (self._last_step - view.state.training.step),
            phases={phase: fmean(step.phases[phase] for step in steps) for phase in phases},
            recent_steps=list(log.steps),
            gradients=chain.gradients(),
            radius=chain.radius(),
            audits=chain.audits(),
            resources=log.resources,
            shards=len(shards := {name.hex() for name in view.run.task.shard_names}),
            shards_held=len(shards.intersection(path.name for path in self._home.shards.glob("*"))),
            usage=usage_of(view, [self._home], self._last_step),
            rows=view.grid.rows,
            columns=view.grid.columns,
            quorum=view.quorum,
            roll=roll.size(view.state),
            hostile=view.hostile,
            fewest_voters=fewest_voters(view.hostile),
            dialable=len(view.dialable & view.grid.voters - view.state.membership.away),
            dialable_wanted=view.hostile + committee_count(voters, voters, view.hostile),
            invitations_left=view.run.invitations - len(view.state.membership.invitations),
            peers=(peers := chain.peers()),
            teams=teams(peers),
            cases=chain.cases(),
            bans=[self._with_trial(ban) for ban in chain.bans.found.values()],
            happenings=list(log.happenings),
            missing=log.missing if condition == "paused" else [],
            amendments=notices(view),
            objection=""
            if self._key == view.run.inviter
            else objection(self._home, self._settings, answers, view),
            revision=view.state.revision.number,
            upgrade=news_of_rules(view),
        )
