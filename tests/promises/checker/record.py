"""Holds the record of a load against the promises. It imports nothing of the product."""

from collections import Counter, defaultdict
from collections.abc import Iterator
from pathlib import Path

from safetensors.numpy import load_file

from checker import logs
from checker.history import HOLDING, Event, History, Life, read_events
from checker.verdict import Verdict

MARKS = 32
"""A counted load marks each batch in so many places, so one that counted in only some slices shows."""


class Record:
    def __init__(self, folder: Path) -> None:
        self.folder, self.notes = folder, read_events(folder / "notes.jsonl")
        self.roles = {note["host"]: note["role"] for note in self.of("start")}
        self.members = {note["host"]: note["me"] for note in self.of("status") if note.get("me") is not None}
        self.honest = {host for host, role in self.roles.items() if role in ("join", "watch")}
        liars = {member for host, member in self.members.items() if host not in self.honest}
        lives = defaultdict(list)
        for note in self.of("start"):
            events = read_events(folder / f"{note['host']}.{note['life']}.jsonl")
            peer = self.members.get(note["host"], -1 - note["host"])
            for event in events if note["host"] in self.honest else ():
                if event["event"] == "started":
                    lives[peer].append(Life(peer, []))
                if peer in lives:
                    lives[peer][-1].events.append(event)
        damaged = {self.members.get(note["host"]) for note in self.of("disk")}
        founders, admitted = self.of("founded")[0]["founders"], {p: lives[p] for p in lives if p >= 0}
        self.everybody = History(founders, liars, dict(lives))
        self.history = History(founders, liars, admitted, damaged=damaged)

    def of(self, *kinds: str) -> list[Event]:
        return [note for note in self.notes if note["event"] in kinds]

    def verdicts(self) -> list[Verdict]:
        checks = logs.saved_steps, logs.durable, logs.no_honest_ban, logs.no_honest_suspension
        return [
            logs.same_state(self.everybody),
            *(check(self.history) for check in (*checks, logs.two_thirds, logs.pauses)),
            *self._answers(),
            *self._gradients(),
            *self._changes(),
            self._migration(),
            self._counts(),
            self._progress(),
        ]

    def _answers(self) -> list[Verdict]:
        on_disk, export, verify, status = map(Verdict, ("on-disk", "export", "verify", "status"))
        hashes = self.everybody.hashes | {note["step"]: note["digest"] for note in self.of("migrating")}
        for note in self.of("export"):
            on_disk.expect(note.get("step", 0) >= note["applied"], str(note))
            # The last step may be saved although the load ended before anybody had applied it.
            if note.get("step", 0) not in (0, self.everybody.last_step + 1):
                export.expect(note["digest"] == hashes.get(note["step"]), str(note))
        for note in self.of("verify"):
            verify.expect(not note["code"], str(note))
        for note in self.of("status"):
            if note["applied"] and note["host"] in self.honest:
                status.expect(note.get("step", 0) >= note["applied"], str(note))
        return [on_disk, export, verify, status]

    def _gradients(self) -> list[Verdict]:
        """Without an archive, it is not known which batches a step used. Two hosts must share one."""
        judged, repeated = [], Verdict("step-audit")
        hashes, applied = self.everybody.hashes, self.everybody.earliest("step", *HOLDING)
        formed, known, first = self.of("settled")[0]["time"], set(hashes.values()), defaultdict(dict)
        rounds = any(note["rounds"] for note in self.of("founded"))
        for host in self.roles:
            notes = read_events(self.folder / f"{host}.gradients")
            for note in notes:
                first[note["parameters"], note["seed"]].setdefault(host, note["time"])
                self_test = note["seed"] == notes[0]["seed"]
                within_round = rounds and int(note["seed"][-16:-12], 16)
                if host in self.honest and not self_test and not within_round and note["time"] >= formed:
                    judged.append(note | {"host": host})
        twice = defaultdict(list)
        for (parameters, _), times in first.items():
            twice[parameters] += sorted(times.values())[1:2]
        for step, time in applied.items():
            if time > formed and step - 1 in hashes:
                repeated.expect(any(t < time for t in twice[hashes[step - 1]]), f"nobody checked step {step}")
        # In a counted load, every batch that was dealt has counted in the end.
        checked = {seed for (_, seed), times in first.items() if len(times) > 1}
        for seed in {note["seed"] for note in judged} if self.of("last-epoch") else ():
            repeated.expect(seed in checked, f"only one host computed the batch {seed}")
        return [logs.only_published(judged, known, self.everybody), repeated]

    def _changes(self) -> list[Verdict]:
        amended, upgraded, limited, seatless = map(Verdict, ("amendment", "upgrade", "sign-up", "watcher"))
        # A peer logs the step at which it heard. That all changed their rate at once, `same-state` shows.
        enacted = self.everybody.earliest("number", "amended")
        proposed = self.everybody.earliest("number", "proposed", "amended")
        for note in self.of("amend"):
            numbers = {number for number, time in proposed.items() if note["began"] < time < note["time"] + 1}
            amended.expect(not note["code"] and numbers & enacted.keys(), f"it never took effect: {note}")
        for note in self.of("moment"):
            if note["kind"] == "upgraded":  # The liars get the release only after this wait.
                upgraded.expect(note["met"], "the new rules did not begin without the liars")
        for note in self.of("signed-up"):
            limited.expect(note["admitted"] == note["due"], str(note))
        for host in (host for host, role in self.roles.items() if role == "watch"):
            seatless.expect(host not in self.members, f"host {host} is on the roll")
        return [amended, upgraded, limited, seatless]

    def _migration(self) -> Verdict:
        """Each folder gives the earlier release's last model, and the new run's steps follow on that."""
        verdict = Verdict("migration")
        for last in self.of("migrating"):
            for note in self.of("migrated"):
                is_same = (note.get("step"), note.get("digest")) == (last["step"], last["digest"])
                verdict.expect(is_same, f"{note} is not {last}")
            first = min(event["step"] for _, event in self.everybody.of("applied"))
            verdict.expect(first == last["step"] + 1, f"the new run began with step {first}, after {last}")
            notes = [note for host in self.honest for note in read_events(self.folder / f"{host}.gradients")]
            is_used = any(note["parameters"] == last["digest"] for note in notes)
            verdict.expect(is_used, "nobody trained on the earlier run's last model")
        return verdict

    def _counts(self) -> Verdict:
        """In each member's last weights, every copy of every batch's mark has counted once an epoch."""
        verdict = Verdict("batches-once")
        for last in self.of("last-epoch"):
            epochs = last["epochs"]
            for note in self.of("usage"):
                (weights,) = load_file(self.folder / f"{note['host']}.safetensors").values()
                times = weights[::2].reshape(MARKS, -1) * last["step_batches"]
                is_off = (abs(times - epochs).max(0) > 0.5) | (abs(times.mean(0) - epochs) > 0.1)
                wrong = {int(batch): float(times[:, batch].mean()) for batch in is_off.nonzero()[0][:5]}
                verdict.expect(not wrong, f"host {note['host']}: in {epochs} epochs, batches counted {wrong}")
                is_true = note["ended"] and note["used"] == note["wanted"] == epochs * note["epoch"]
                verdict.expect(is_true, f"the run's own count is off: {note}")
        return verdict

    def _progress(self) -> Verdict:
        verdict, refused = Verdict("progress"), {note["host"] for note in self.of("refused")}
        ended = {(n["host"], n["life"]) for n in self.of("signal") if n["name"] in ("SIGKILL", "SIGTERM")}
        ended |= {(note["host"], note["life"]) for note in self.of("told")}
        finished = {(note["host"], note["life"]) for note in self.of("usage") if note["ended"]}
        verdict.expect(self.of("ended"), "the load was cut short")
        for note in self.of("settled"):
            verdict.expect(note["well"], f"the swarm did not recover: {note}")
        for note in (note for note in self.of("told") if note["kind"] == "no contact"):
            occasion = [each["kind"] for each in self.of("occasion") if each["time"] < note["time"]][-1]
            verdict.expect(occasion == "partition", f"it found no contact: {note}")
        for note in self.of("finished"):
            verdict.expect(not note["idle"], f"hosts {note['idle']} no longer train")
        for note in self.of("exit"):
            if note["host"] in self.honest - refused:
                output = (self.folder / f"{note['host']}.{note['life']}.out").read_text()
                life = note["host"], note["life"]
                asked = life in ended or (life in finished and not note["code"])
                verdict.expect(
                    asked and not note["hung"] and "Traceback" not in output, f"{note}: {output[-300:]}"
                )
        for peer, event in self.history.of("failed", "mishandled", "forked", "unfit"):
            verdict.expect(False, f"peer {peer}: {event}")
        return verdict

    def remarks(self) -> Iterator[str]:
        yield from logs.remarks(self.history)
        for kind in "occasion", "fault":
            yield f"{len(self.of(kind))} {kind}s: {dict(Counter(note['kind'] for note in self.of(kind)))}"
        yield f"lost folders that were sent away: {dict(Counter(note['kind'] for note in self.of('told')))}"
        for word, met in ("struck at", True), ("missed", False):
            yield f"moments {word}: {dict(Counter(n['kind'] for n in self.of('moment') if n['met'] == met))}"
        yield f"the slowest recovery took {max(n['time'] - n['began'] for n in self.of('settled')):.0f} s"
