"""Holds the record of a load against the promises. It imports nothing of the product."""

from collections import Counter, defaultdict
from collections.abc import Iterator
from pathlib import Path

from checker import logs
from checker.history import HOLDING, Event, History, Life, read_events
from checker.verdict import Verdict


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
        self.everybody = History(1, liars, dict(lives))
        self.history = History(1, liars, {p: each for p, each in lives.items() if p >= 0}, damaged=damaged)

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
            self._progress(),
        ]

    def _answers(self) -> list[Verdict]:
        on_disk, export, verify, status = map(Verdict, ("on-disk", "export", "verify", "status"))
        hashes = self.everybody.hashes
        for note in self.of("export"):
            on_disk.expect(note.get("step", 0) >= note["applied"], str(note))
            if note.get("step") in hashes:
                export.expect(note["digest"] == hashes[note["step"]], str(note))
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

    def _progress(self) -> Verdict:
        verdict, refused = Verdict("progress"), {note["host"] for note in self.of("refused")}
        ended = {(n["host"], n["life"]) for n in self.of("signal") if n["name"] in ("SIGKILL", "SIGTERM")}
        ended |= {(note["host"], note["life"]) for note in self.of("told")}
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
                asked = (note["host"], note["life"]) in ended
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
