"""Starting a swarm's processes and watching them until the run ends. It stands in for their owners."""

import signal
import time
from contextlib import closing, suppress
from itertools import product

from msgspec.structs import replace

from swarmgrad.errors import Diverged, Invalid, UserError
from swarmgrad.lab.local.chronicle import Chronicle, Chronicler, read_chronicle
from swarmgrad.lab.local.crew import Crew
from swarmgrad.lab.local.faults import Faults
from swarmgrad.lab.local.nursery import OUTPUT, Exited
from swarmgrad.lab.local.process import read_orders
from swarmgrad.lab.local.progress import Progress
from swarmgrad.lab.local.swarm import Swarm
from swarmgrad.lab.local.watch import Tail, Trace
from swarmgrad.node.events import Event

PRELOAD = {"text": ["swarmgrad.tasks.builtin.text_model"]}
POLL_SECONDS, POLL_SECONDS_PER_PEER = 0.02, 0.0003
STRAGGLER_SECONDS = 5.0
"""A peer that has shown no life for this long is not waited for, at the start or at the end."""
CATCH_UP_SECONDS = 60.0
"""The longest wait at the end for peers that are still catching up."""
HOPELESS_SECONDS = 60.0
"""A swarm in which every peer has paused, and nothing changes, gets this long."""
OWNER_SECONDS = 3.0
"""A peer that asks for `--moved` gets it once no peer has caught up any further for this long."""
BANNED_SECONDS = 60.0
"""Banned peers hear nothing more, so a machine that holds only attackers stops after this much silence."""
CHRONICLE_STEPS = 32
"""The ledger is read this often, before the peers can prune it."""
NEWS = ("convicted", "banned", "joined", "left", "returned", "expired")
"""What is worth a line."""
SIGNS_OF_CATCHING_UP = ("started", "committed", "applied", "replayed", "loaded", "downloading", "finished")


class Launcher:
    def __init__(self, swarm: Swarm) -> None:
        self.swarm, self.trace = swarm, Trace(swarm.attackers)
        self.startup_seconds = 0.0
        """From the first process's start until all were ready."""
        self.crashes: list[str] = []
        self.divergence: Diverged | None = None
        self._crew = Crew(
            PRELOAD.get(swarm.plan.task, []) + ["swarmgrad.lab.attacks"] * bool(swarm.attackers)
        )
        self._faults = Faults(swarm, self._crew)
        self._progress = Progress(self.trace, swarm.plan.steps)
        self._tails: dict[int, Tail] = {}
        self._announced: set[object] = set()
        self._pauses: dict[int, Event] = {}
        self._moving: set[int] = set()
        self._launched = self._stirred = self._looked_at = time.time()
        self._finished_at: float | None = None
        self._last_exit = ""
        self._chronicler, self._chronicled = Chronicler.for_run(swarm.home(swarm.numbers[0])), 0
        self._read()

    def run(self, start_at: float = 0.0, timeout_seconds: float = float("inf")) -> None:
        """Returns or raises only after every peer is gone."""
        # A shell starts background jobs with SIGINT ignored, and they must still stop when sent one.
        stops = signal.SIGINT, signal.SIGTERM
        usual = {number: signal.signal(number, signal.default_int_handler) for number in stops}
        try:
            with closing(self._progress), closing(self._crew):
                self._start(start_at)
                while not (self.divergence or self._is_over()):
                    if time.time() - self._launched > timeout_seconds:
                        raise Invalid(f"the time was up at step {self.trace.last_step}")
                    self._poll()
                if left := len(self._faults.pending):
                    self._progress.say(f"the run ended before {left} of the scenario's events")
                time.sleep(self.swarm.site.linger_seconds)
        finally:
            for number, handler in usual.items():
                signal.signal(number, handler)
            self._read()

    def _start(self, start_at: float) -> None:
        """Peers start together, so that none is taken for dead in the first step."""
        crew, swarm = self._crew, self.swarm
        for number in swarm.numbers:
            if not read_orders(swarm.home(number)).leave:
                crew.start(swarm.role(number), held=True)
                self._mourn(crew.wait(0))
        everyone, changed = len(crew.running), time.time()
        while left := len(crew.preparing):
            self._mourn(crew.wait(POLL_SECONDS))
            if len(crew.preparing) < left:
                changed = time.time()
            elif left < everyone and time.time() - changed > STRAGGLER_SECONDS + changed - self._launched:
                break
        self.startup_seconds = time.time() - self._launched
        time.sleep(max(0, start_at - time.time()))
        crew.release()
        self._stirred = time.time()

    def _poll(self) -> None:
        self._mourn(self._crew.wait(POLL_SECONDS + POLL_SECONDS_PER_PEER * len(self._tails)))
        self._read()
        for fault in self._faults.advance(self.trace.last_step):
            self._stirred = time.time()
            peers = ", ".join(map(str, fault.named))
            self._progress.say(f"step {self.trace.last_step}: {fault.action} {peers}".strip())
        self._give_owners_word()
        self._keep_chronicle()
        self._progress.show()

    def _foremost(self) -> list[int]:
        return sorted(self.swarm.numbers, key=lambda number: -self.trace.applied[number])

    def _keep_chronicle(self) -> None:
        if self.trace.last_step >= self._chronicled + CHRONICLE_STEPS:
            self._chronicled = self.trace.last_step
            for skipping, number in product((False, True), self._foremost()[:3]):
                with suppress(UserError, Invalid, OSError):  # The scenario may be wiping that disk.
                    if self._chronicler.read(self.swarm.home(number), skipping=skipping):
                        return

    def _give_owners_word(self) -> None:
        """Make the check that a lost disk asks for, and stop its peer, to start it with `--moved`."""
        asking = {n for n, pause in self._pauses.items() if "--moved" in pause["reason"]} - self._moving
        if not asking or time.time() < max(self._stirred, self._looked_at) + OWNER_SECONDS:
            return
        self._looked_at = time.time()
        # A voter that has kept its disk holds the lock on a last step that only the lost ones had saved.
        due = self.trace.last_step - bool(self._pauses.keys() - asking)
        for number in sorted(asking & self._crew.running.keys()):
            if (
                self.swarm.has_every_block(number)
                and len(read_chronicle(self.swarm.home(number)).steps) >= due
            ):
                self._progress.say(f"no folder is ahead of peer {number}'s, so it starts again with --moved")
                self._moving.add(number)
                self._crew.signal(number, signal.SIGTERM)

    def _read(self) -> None:
        for number in self.swarm.numbers:
            if number not in self._tails:
                self._tails[number] = Tail(self.swarm.home(number).events_file)
            for event in self._tails[number].read():
                self.trace.take(number, event)
                if event["time"] >= self._launched:
                    self._notice(number, event)

    def _notice(self, number: int, event: Event) -> None:
        name = event["event"]
        # A halted swarm goes on making blocks without steps.
        idling = name == "committed" and (number in self._pauses or number in self.swarm.attackers)
        if name in SIGNS_OF_CATCHING_UP and not idling:
            self._stirred = max(self._stirred, event["time"])
        if number in self.swarm.attackers:
            return
        if name in NEWS and (news := (name, event["peer"], event["height"])) not in self._announced:
            self._announced.add(news)
            who = f"peer {event['peer']}" if event["peer"] < self.swarm.plan.peers else "a newcomer"
            self._progress.say(f"step {event['step']}: {who} {name}")
        elif name == "paused":
            self._pauses[number] = event
            if (pause := (name, self.trace.last_step)) not in self._announced:
                self._announced.add(pause)
                self._progress.say(f"peer {number} has paused: {event['reason']}")
        elif name == "failed" and event.get("type") == Diverged.__name__:
            self.divergence = self.divergence or Diverged(event["reason"])
        elif name in ("unpaused", "started"):
            self._pauses.pop(number, None)

    def _mourn(self, exits: list[Exited]) -> None:
        for ended in exits:
            number, output = ended.number, self.swarm.home(ended.number).path / OUTPUT
            moving = number in self._moving
            self._moving.discard(number)
            if moving and not ended.code:
                self._pauses.pop(number, None)
                self._crew.start(replace(self.swarm.role(number), moved=True))
                continue
            if number in self._faults.killed and ended.code == -signal.SIGKILL:
                self._faults.killed.remove(number)
                self._last_exit = f"the scenario killed peer {number}"
                continue
            self._read()
            if self.divergence:
                return
            if ended.code > 0:
                reason = output.read_text(errors="replace").strip().rpartition("\n")[2]
                self._last_exit = f"peer {number} failed: {reason} (see {output})"
            else:
                how = f"was ended by {signal.Signals(-ended.code).name}" if ended.code else "has stopped"
                self._last_exit = f"peer {number} {how}"
            crashed = ended.code > 0 or -ended.code in (signal.SIGSEGV, signal.SIGABRT, signal.SIGBUS)
            if crashed and number not in self.swarm.attackers:
                self.crashes.append(self._last_exit)
            self._progress.say(self._last_exit)

    def _has_finished(self, number: int) -> bool:
        lives = self.trace.lives[number]
        current = bool(lives) and lives[-1].started >= self._launched
        return current and lives[-1].finished

    def _is_over(self) -> bool:
        swarm, silence = self.swarm, time.time() - self._stirred
        honest = [number for number in swarm.numbers if number not in swarm.attackers]
        running = [number for number in honest or swarm.numbers if number in self._crew.running]
        if self._finished_at is None and any(map(self._has_finished, honest or swarm.numbers)):
            self._finished_at = time.time()
        if self._finished_at is not None:
            late = time.time() - self._finished_at > CATCH_UP_SECONDS
            return late or silence > STRAGGLER_SECONDS + 2 * self._last_step_seconds() or self._done(running)
        if not honest:
            return not running or silence > BANNED_SECONDS
        if not self._faults.waiting_on_clock(self.trace.last_step):
            self._check_hope(running)
        return False

    def _done(self, running: list[int]) -> bool:
        trace = self.trace
        measured = trace.last_step in trace.losses or not any(map(self.swarm.evaluates, running))
        return measured and all(map(self._has_finished, running))

    def _last_step_seconds(self) -> float:
        last, before = (self.trace.steps.get(self.trace.last_step - back) for back in (0, 1))
        return last.time - before.time if last and before and before.time > self._launched else 0.0

    def _check_hope(self, running: list[int]) -> None:
        """A frozen peer reports no pause, so the launcher waits for whoever froze it."""
        if not running:
            raise Invalid(f"no honest peer is left at step {self.trace.last_step}: {self._last_exit}")
        if self.swarm.site.holds_all and all(number in self._pauses for number in running):
            latest = max((self._pauses[number] for number in running), key=lambda event: event["time"])
            if time.time() - max(latest["time"], self._stirred) > HOPELESS_SECONDS:
                raise Invalid(f"every peer has paused: {latest['reason']}; {self._last_exit}".rstrip("; "))

    def chronicle(self) -> tuple[int, Chronicle]:
        """The longest ledger that an honest peer holds, with that peer's number."""
        best = self.swarm.numbers[0], Chronicle()
        for number in self._foremost():
            with suppress(UserError):
                found = read_chronicle(self.swarm.home(number), self._chronicler)
                best = max((number, found), best, key=lambda pair: len(pair[1].steps))
                if len(found.steps) >= self.trace.last_step:
                    break
        return best

    def joiner_keys(self) -> dict[int, bytes]:
        return {n: self.swarm.key(n) for n in self.swarm.numbers if n >= self.swarm.plan.peers}
