"""Tells a volunteer what the peer is doing, in a progress line and plain sentences."""

import re
import shutil
import time
from collections import deque
from itertools import pairwise
from statistics import median
from typing import TextIO

from swarmgrad.cli.endings import explain_wait
from swarmgrad.cli.outlet import outlet_of
from swarmgrad.node.amending.consent import reason_to_ask
from swarmgrad.node.amending.notices import PAUSED, news_of_rules, notices
from swarmgrad.node.events import Event
from swarmgrad.node.overview.own_work import OwnWork
from swarmgrad.node.overview.report import IF_ENDED
from swarmgrad.node.settings import Settings
from swarmgrad.node.steward import FRESH_START
from swarmgrad.node.usage import expected_steps
from swarmgrad.protocol.core import NOBODY, Core
from swarmgrad.protocol.rules import amending, course, roll, seats, stalls
from swarmgrad.protocol.rules.state import Census
from swarmgrad.protocol.types.run import name_peers
from swarmgrad.terminal import inert

TERMINAL_SECONDS, LOG_SECONDS = 0.2, 10.0
REPEAT_SECONDS = 60.0
FIRST_DIAL_SECONDS = FLUSH_SECONDS = 5.0
MAX_LINE = 400
IDLE_STEPS = 3
_CLEAR_LINE = "\r\x1b[K"

_SENTENCES = {
    "paused": "Paused: {reason}. Training then resumes by itself.",
    "unpaused": "The run goes on.",
    "unreachable": "No peer can be reached ({reason}). Still trying.",
    "refused": "Not admitted: {reason}.",
    "amended": "Amendment {number} is in effect.",
    "lapsed": "The pending amendment was withdrawn, or too few members agreed in time.",
    "upgraded": "Revision {revision} of the rules is in effect.",
    "snapshot": "Going on from the signed state of step {step}.",
    "forked": "Two blocks follow step {step}: {blocks[0]} and {blocks[1]}.",
    "rival": "Warning: {reason}. Compare `swarmgrad verify` with a member whom you trust.",
    "unfollowed": "Warning: {reason}.",
    "mishandled": "Warning: some of this peer's work ended in an error, which is a bug: {reason}.",
    "downloading": "Downloading the model of step {step}.",
    "awaiting_data": "Waiting for training data: {reason}.",
    "stocking": "Downloading the task's files: {held} of {shards} are here.",
    "diverged": "This machine's model differs from the swarm's at step {step}. Fetching the swarm's.",
    "damaged": "Block {height} of this peer's ledger is damaged. Asking others for it.",
    "mended": "Block {height} has been mended.",
    "disk": "The disk is in trouble: {reason}.",
    "batch_failed": "The task has failed on a batch of step {step}: {reason}.",
    "left_out": "The run has left out a batch, since the task keeps failing on it.",
    "skipped": "This peer trains no more until it can compute again: {reason}.",
    "unfit": "This peer only votes from now on: {reason}.",
    "resumed": "Taking part from step {step}.",
    "banned": "{who} was banned at step {step}, for another wrong result.",
    "twin": "Warning: {reason}. If you have copied its folder, stop one of the two.",
    "closed": "Nobody can reach this peer at {address}: forward that port on your router. "
    "Meanwhile it takes part from behind NAT.",
    "reached": "Others can reach this peer at {address}.",
    "retiring": "Serving the model no longer: {reason}.",
    "leaving": "Leaving. Press Ctrl-C to stop at once.",
}
_SOURCE_GOES = (
    "This peer is the source of the data, so keep its folder until `swarmgrad leave` has succeeded."
)
_NEWS = {
    "joined": "{who} joined.",
    "left": "{who} left.",
    "expired": "{who} has been away for so long that the run no longer counts it.",
    "returned": "{who} is back.",
    "convicted": "{who} signed a wrong result, and is suspended from training.",
}
"""Told about others only once I take part, so that catching up does not recite the run's history."""


class Narrator:
    ctx: Core | None = None

    def __init__(self, output: TextIO, settings: Settings) -> None:
        self._settings, self._work, self._advice = settings, OwnWork(), ""
        self._idle = "", 0
        """The last reason why this peer did not train, without its figures, and since which step."""
        self._outlet, self._live = outlet_of(output), output.isatty()
        self._applied: deque[Event] = deque(maxlen=20)
        self._loss: float | None = None
        self._loss_step = 0
        self._shown_at = -LOG_SECONDS
        self._last = "", 0.0
        self._started_at = 0.0
        self._taking_part = False
        self._line_is_open, self._resumed_at = False, 0.0
        self._waiting = self._cut = 0

    def __call__(self, event: Event) -> None:
        name, ctx = event["event"], self.ctx
        if ctx is None:
            return
        self._work.observe(event)
        if name in ("applied", "replayed"):
            self._applied.append(event)
            self._cut += 1 if name == "applied" and "kept" in event else 0
            self._tell_idleness(ctx)
            self._tell_of_newcomers(ctx)
            self._show_progress(ctx)
        elif name == "loss":
            self._loss, self._loss_step = event["loss"], event["step"]
        elif (sentence := self._sentence(event, ctx)) and self._is_news(sentence):
            self._last = sentence, time.monotonic()
            self.say(sentence)
        if name == "resumed":
            self._resumed_at = event["time"]
        self._taking_part |= name in ("resumed", "finished")

    def _is_news(self, sentence: str) -> bool:
        return sentence != self._last[0] or time.monotonic() > self._last[1] + REPEAT_SECONDS

    def _sentence(self, event: Event, ctx: Core) -> str:
        name, run, mine = event["event"], ctx.view.run, event.get("peer") == ctx.me
        if name == "unreachable" and event["time"] < self._started_at + FIRST_DIAL_SECONDS:
            return ""  # A contact that has gone refuses sooner than the others answer.
        if name == "started":
            self._started_at = event["time"]
            if ctx.options.watching:
                return f"Watching {run.name[:100]!r}, without taking part."
            address = f"at {ctx.options.address}" if ctx.options.address else "behind NAT"
            return f"Running a peer of {run.name[:100]!r} {address}."
        is_early = name in ("resumed", "joined") and not course.may_train(run.rules, ctx.view.state)
        if is_early and (cause := stalls.cause(ctx.view).reason):
            return f"Waiting: {cause}."
        if name in ("resumed", "joined") and ctx.me in roll.newcomers(ctx.view.state):
            return "Admitted. Newcomers vote and train once enough of the invited members have joined."
        if name in ("paused", "unpaused", "unreachable") and ctx.view.state.training.ending:
            return ""
        if name in ("paused", "unreachable") and ctx.me != NOBODY and not ctx.links:
            return f"{_SENTENCES[name].format_map(event)} {IF_ENDED}"
        if name == "proposed" and (pending := ctx.view.state.amendments.pending):
            proposed = amending.proposed(run, ctx.view.state, pending.motion)
            asks = ctx.options.identity.key != run.inviter and bool(
                reason_to_ask(self._settings, proposed, ctx.view.state.training)
            )
            return f"{notices(ctx.view)[-1]}." + " To agree, run `swarmgrad amend --accept`." * asks
        if name in ("amended", "resumed") and ctx.view.state.amendments.paused_at:
            return f"At step {ctx.view.state.training.step:,} {PAUSED}."
        if name == "upgrading":
            return f"Upgrade: {news_of_rules(ctx.view)}."
        if name == "expecting":
            who = name_peers(event["peers"])
            return f"Waiting up to {event['seconds']} s for {who} to come back for the model. Ctrl-C stops."
        if name == "left_behind":
            who = name_peers(event["peers"]).capitalize()
            return f"{who} may lack the final model. To serve it, run `swarmgrad join --stay`."
        if name == "lingering":
            until = "you press Ctrl-C" if event["stay"] else "this peer's neighbours have it too"
            return f"The run has ended. Serving the model until {until}."
        if name == "leaving" and event.get("reason") == FRESH_START:
            return "Starting afresh, in case this process has kept something damaged."
        if name == "leaving" and ctx.membership.for_good:
            return "Waiting for a block that records the leave, which can take a step. Ctrl-C gives up."
        if name == "departed" and run.is_source(ctx.options.identity.key) and run.task.disk_bytes:
            return "" if ctx.view.state.training.ending or ctx.membership.for_good else _SOURCE_GOES
        if name == "stopping":
            return explain_wait(event["wait"])
        if name == "stopped":
            if event["owes"]:
                return ""  # The error that follows says what is left undone.
            if event["for_good"]:
                return "This peer has left the run."
            kept = " The run still counts on this peer's vote, and may pause until it can do without."
            kept = "" if event["seat_released"] else kept
            return kept.strip() if event["reason"] else f"Stopped.{kept} The same command resumes."
        if mine and name in ("left", "returned"):
            return ""  # A peer also counts as away while it loads its model. A real stop has its own words.
        template = _SENTENCES.get(name) or (_NEWS.get(name) if mine or self._taking_part else None)
        who = f"This peer (number {ctx.me})" if mine else f"Peer {event.get('peer')}"
        return template.format_map({**event, "who": who}) if template else ""

    @property
    def _step_seconds(self) -> float | None:
        """A median, which a pause does not spoil."""
        new = (event for event in self._applied if event["event"] == "applied")
        times = (event["time"] for event in new if event["time"] >= self._resumed_at)
        gaps = [later - earlier for earlier, later in pairwise(times)]
        return median(gaps) if gaps else None

    def _tell_idleness(self, ctx: Core) -> None:
        """A reason that lasts for only a step or two, as after a start, is not worth telling."""
        if ctx.membership.leaving:
            return
        reason = "" if ctx.me == NOBODY else self._work.idleness(ctx.view, ctx.me, self._settings)
        gist = re.sub(r"[\d.,]+ \w+", "", reason)
        if gist != self._idle[0]:
            self._idle = gist, ctx.view.step
        elif gist != self._advice and ctx.view.step >= self._idle[1] + IDLE_STEPS:
            self._advice = gist
            self.say(f"This peer does not train just now, because {reason}." if gist else "Training again.")

    def _tell_of_newcomers(self, ctx: Core) -> None:
        """Only the organizer knows whether the others who are invited will come."""
        view = ctx.view
        if ctx.options.identity.key != view.run.inviter:
            return
        state, told = view.state, self._waiting
        is_lull = state.clock >= state.admission.admitted_at + course.LULL_SECONDS
        self._waiting = len(roll.newcomers(state)) if is_lull else 0
        needed = seats.floor(view.rules, Census(roll.planned_size(view.rules, state), frozenset()))
        if self._waiting > told and len(roll.members(state)) < needed:
            self.say(
                f"Newcomers that do not train yet: {self._waiting}. They wait until the run has {needed} "
                "members, since it counts all who may still come. If those will not, run "
                "`swarmgrad invite --withdraw-unused`. You can invite them again later."
            )

    def progress(self, ctx: Core) -> str:
        state, parts = ctx.view.state, []
        step = self._applied[-1]["step"] if self._applied else state.training.step
        if spent := self._work.time_shares():
            parts.append(f"training {spent.training:.0%} of the time")
        if self._loss is not None:
            # A large model is measured rarely, and would seem to have stopped learning.
            when = f" at step {self._loss_step:,}" if self._loss_step < step else ""
            parts.append(f"loss {self._loss:.4g}{when}")
        if step + 1 < state.training.step:
            parts.append(f"catching up with step {state.training.step:,}")
        elif seconds := self._step_seconds:
            parts.append(f"{seconds:.2f} s a step")
        if (last := state.training.last_step) and last.batches < last.divisor:
            parts.append(f"{last.batches:,} of {last.divisor:,} batches")
        if self._cut:
            parts.append(f"{self._cut:,} shortened by the radii")
        peers, crews = len(ctx.view.voters), len(ctx.view.crews)
        parts.append(f"{peers} peer{'s' * (peers != 1)}" + f" in {crews} crews" * (crews > 1))
        return ", ".join([f"Step {step:,} of {expected_steps(ctx.view):,}", *parts])

    def _show_progress(self, ctx: Core) -> None:
        if time.monotonic() - self._shown_at < (TERMINAL_SECONDS if self._live else LOG_SECONDS):
            return
        self._shown_at = time.monotonic()
        if self._live:
            self._outlet.write(_CLEAR_LINE + self.progress(ctx)[: shutil.get_terminal_size().columns - 1])
            self._line_is_open = True
        else:
            self.say(self.progress(ctx))

    def say(self, sentence: str) -> None:
        self._outlet.write(_CLEAR_LINE * self._line_is_open + inert(sentence)[:MAX_LINE] + "\n")
        self._line_is_open = False

    def close(self) -> None:
        if self.ctx and self._applied and self._taking_part:
            self.say(self.progress(self.ctx))
        self.flush()

    def flush(self) -> None:
        self._outlet.flush(FLUSH_SECONDS)
