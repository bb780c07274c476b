"""Real peers go through a seeded mix of nights, backups, restores, lost files, kills and successors.

No step ever has two hashes in one run, and no peer resumes before a step that another still holds.
"""

import random
import re
import shutil
import time
from itertools import count

import pytest

from swarmgrad.node.events import recent_events
from swarmgrad.node.home import Home
from swarmgrad.node.marks import Marks

NAMES = "organizer", "a", "b", "c"
TEMPTATION_SECONDS = 2


class History:
    def __init__(self, collective, seed):
        self.collective, self.draws, self.numbers = collective, random.Random(seed), count()
        self.running, self.backups, self.hashes = {}, {name: [] for name in NAMES}, {}
        collective.found(min_peers=1)
        self.invitations = collective.invite(len(NAMES) - 1)
        self.back_up("organizer")
        self.start("organizer")
        for name, invitation in zip(NAMES[1:], self.invitations, strict=True):
            self.start(name, invitation, "--address", collective.address())
        self.all_train()

    def home(self, name):
        return self.collective.folder / name

    def start(self, name, *words):
        self.running[name] = self.collective.join(name, *words)
        return self.running[name]

    def stop(self, name, *, cleanly=False):
        peer = self.running.pop(name)
        peer.leave() if cleanly else peer.process.kill()
        peer.wait()
        run = Home(peer.home).run_blob().digest
        for event in peer.events("applied") + peer.events("replayed"):
            known = self.hashes.setdefault((run, event["step"]), event["state_hash"])
            assert known == event["state_hash"], f"{name} has a second hash for step {event['step']}"

    def stop_all(self):
        for name in list(self.running):
            self.stop(name)

    def step(self, name):
        events = recent_events(self.home(name) / "events.jsonl")
        return max((event["step"] for event in events if event["event"] == "applied"), default=0)

    def all_train(self):
        for peer in self.running.values():
            peer.takes_part()
        for peer in self.running.values():
            peer.advances(3)

    def back_up(self, name):
        self.backups[name].append(shutil.copytree(self.home(name), self.home(f"backup{next(self.numbers)}")))

    def night(self, owl, partner):
        """The others stop, and the fewest that can train go on. `owl` is backed up before or after that."""
        early = self.draws.random() < 0.5
        for sleepers in [], [name for name in NAMES if name not in (owl, partner)]:
            for name in sleepers:
                self.stop(name, cleanly=True)
            self.all_train()
            if early != bool(sleepers):
                self.stop(owl)
                self.back_up(owl)
                self.start(owl).takes_part()

    def restore(self, name):
        shutil.rmtree(self.home(name))
        shutil.copytree(self.draws.choice(self.backups[name]), self.home(name))

    def restore_in_place(self, name):
        backup, home = self.draws.choice(self.backups[name]), self.home(name)
        for path in [path for path in home.rglob("*") if path.is_file()]:
            if (
                not (kept := backup / path.relative_to(home)).exists()
                or kept.read_bytes() != path.read_bytes()
            ):
                path.unlink()
        for kept in [path for path in backup.rglob("*") if path.is_file()]:
            if not (path := home / kept.relative_to(backup)).exists():
                shutil.copy(kept, path)

    def restore_the_ledger_alone(self, name):
        self.lose_the_ledger(name)
        for path in self.draws.choice(self.backups[name]).glob("ledger.sqlite*"):
            shutil.copy(path, self.home(name))

    def lose_the_ledger(self, name):
        for path in self.home(name).glob("ledger.sqlite*"):
            path.unlink()

    def flip_a_bit_of_the_log(self, name):
        with (self.home(name) / "ledger.sqlite-wal").open("r+b") as log:
            log.seek(place := 100 + self.draws.randrange(2000))
            byte = log.read(1) or b"\0"
            log.seek(place)
            log.write(bytes([byte[0] ^ 1]))

    def reboot(self, name):
        for path in Marks(Home(self.home(name)), Home(self.home(name)).run_blob().digest).outers:
            path.unlink(missing_ok=True)

    def mishap(self, victim, partner, fault):
        """After its night a sleeper takes its place. It then comes back beside the other sleeper."""
        heir, sleeper = self.draws.sample([name for name in NAMES if name not in (victim, partner)], 2)
        self.start(heir)
        self.all_train()
        self.running[victim].keeps_a_bookmark()
        self.stop(victim, cleanly=True)
        self.all_train()
        self.stop(heir)
        self.stop(partner)
        saved = self.step(heir)
        fault(victim)
        if self.draws.random() < 0.5:
            self.reboot(victim)
        self.start(victim)
        time.sleep(self.draws.uniform(0, 1))
        self.stop(victim)
        tempted = self.start(victim)
        self.start(sleeper)
        tempted.until(lambda: tempted.events("started"))
        time.sleep(TEMPTATION_SECONDS)
        assert not tempted.events("resumed"), f"{victim} went on without {heir}, who holds step {saved}"
        self.stop_all()
        self.start(heir)
        self.start(partner)
        for name in victim, sleeper:
            self.start(name, self.link(heir))
        self.all_train()
        assert all(peer.events("resumed")[0]["step"] >= saved for peer in self.running.values())

    def link(self, name):
        """An invitation that names `name` as a contact, which an old ledger may not know to call."""
        return self.collective.succeed("invite", "--home", self.home(name), "--renew", self.invitations[0])

    def successor(self):
        for name in reversed(NAMES):
            self.stop(name, cleanly=True)
        saved = self.step("organizer")
        said = self.collective.succeed("init", self.home("run.toml"), "--from", self.home("organizer"))
        self.backups = {name: [] for name in NAMES}
        self.back_up("organizer")
        self.invitations = self.collective.invite()
        self.start("organizer")
        for name in NAMES[1:]:
            self.start(name, re.search(r"swarmgrad join (swarmgrad\S+)", said)[1], "--trust-founder")
        self.all_train()
        assert all(peer.events("resumed")[0]["step"] >= saved for peer in self.running.values())


@pytest.mark.timeout(900)
@pytest.mark.parametrize("seed", range(3))
def test_no_mix_of_mishaps_gives_a_step_two_hashes_or_loses_a_saved_one(collective, seed):
    history = History(collective, seed)
    faults = [
        history.restore,
        history.restore_in_place,
        history.restore_the_ledger_alone,
        history.lose_the_ledger,
        history.flip_a_bit_of_the_log,
    ]
    events = history.draws.sample([*faults, None], 6)
    for fault in events:
        if fault:
            history.night(*(pair := history.draws.sample(NAMES, 2)))
            history.mishap(*pair, fault)
        else:
            history.successor()
    history.stop_all()
    assert len(history.hashes) > 50
