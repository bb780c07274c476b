"""Faults, and the delicate moments in a run's life at which they strike."""

import json
import re
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from itertools import cycle
from random import Random
from signal import SIGCONT, SIGKILL, SIGSTOP, SIGTERM

from checker.hosts import Host, Site, shell, until
from checker.release import next_release
from checker.swarm import PATIENCE_S, toml
from swarmgrad.signup import invitation

FAULTS = "kill", "stop", "freeze", "sleep", "cut", "one-way", "break", "power", "old-disk", "empty-disk"
WAYS = {"steps": 1, "rounds": 4}
"""Their `local_steps`."""
STEP_BATCHES = 4
"""About one for each crew."""
EPOCH = 101
"""The batches or rounds in an epoch of a counted load. Steps straddle its end."""
LONG_STEP_PACE, SIGN_UPS, DRAIN_SECONDS = 50, 2, 20


def together(*jobs: Callable[[], object]) -> None:
    with ThreadPoolExecutor(len(jobs)) as pool:
        list(pool.map(lambda job: job(), jobs))


def strike(host: Host, fault: str, seconds: float) -> None:
    """One fault, from its start to its end."""
    if (fault == "old-disk" and not host.copy.exists()) or (fault == "empty-disk" and not host.invitation):
        fault = "power"
    host.note("fault", kind=fault, seconds=seconds)
    match fault:
        case "freeze":
            host.send(SIGSTOP)
            time.sleep(seconds)
            host.send(SIGCONT)
        case "sleep":  # Its links close meanwhile, and its network is back only after it has woken.
            with host.site.cut_off([host]):
                host.send(SIGSTOP)
                time.sleep(16 + seconds)
                host.send(SIGCONT)
                time.sleep(1)
        case "cut" | "one-way":
            with host.site.cut_off([host], one_way=fault == "one-way"):
                time.sleep(1 + seconds)
        case "break":
            host.command("pause")
            time.sleep(seconds)
            host.command("resume")
        case _:
            host.cut_power() if fault == "power" else host.stop(SIGTERM if fault == "stop" else SIGKILL)
            if fault.endswith("disk"):
                host.replace_folder(by_copy=fault == "old-disk")
            time.sleep(seconds)
            host.start()
            if fault == "empty-disk":
                _answer_code(host)


def _answer_code(host: Host) -> None:
    """An early invitation does not do for a lost folder. Its owner asks the member that is furthest on."""
    until(lambda: host.said("started") or not host.alive)
    if asked := re.search("`swarmgrad (invite --renew --code .*?)`", host.output):
        host.note("told", kind="a code")
        friend = max((each for each in host.site.honest if each.role == "join"), key=lambda each: each.step)
        with friend.folder_lock:
            host.invitation = friend.command(*asked[1].split()).stdout.strip()
        host.start()


class Load:
    def __init__(self, site: Site, way: str, attacks: list[str], seed: int) -> None:
        self.site, self.way, self.draw, self._attacks = site, way, Random(seed), cycle(attacks)
        self.organizer, self._hostile = site.add(dialable=True), 0

    def _run_file(self, rate: float, *, founding: bool = False) -> str:
        steps = WAYS[self.way]
        tables = [("[optimizer]", {"learning_rate": rate})]
        tables += [("[rules]", {"checkpoint_steps": 8, "step_batches": STEP_BATCHES})]
        tables += [("[task]", {"name": "paced:make", "local_steps": steps})] * founding
        (file := self.site.folder / "run.toml").write_text(f'name = "load"\nsteps = 100000\n{toml(tables)}')
        return str(file)

    def _organize(self, *words: object) -> str:
        with self.organizer.folder_lock:
            result = self.organizer.command(*words)
        assert not result.returncode, result.stderr
        return result.stdout

    def found(self, peers: int, dialable: int) -> bool:
        site = self.site
        site.pace.write_text("1")
        site.note("founded", rounds=WAYS[self.way] > 1, founders=1)
        self._organize("init", self._run_file(0.01, founding=True), *self.organizer.address)
        self._start_members(peers, dialable)
        return self.settle()

    def _start_members(self, peers: int, dialable: int) -> None:
        """Half of those behind NAT can punch no link to each other."""
        site, self._hostile = self.site, peers * 15 // 100
        for line in self._organize("invite", "--count", peers - self._hostile - 1).split():
            site.add("join", line, dialable=len(site.hosts) < dialable)
        site.drop((site.hosts[dialable::2], site.hosts[dialable::2]))
        for host in site.hosts:
            host.start()

    def _replace_liars(self) -> None:
        banned = {event["peer"] for host in self.site.honest for event in host.said("banned")}
        for liar in self.site.liars:
            if liar.member in banned:
                liar.retired = True
                liar.stop()
        for _ in range(missing := self._hostile - len(self.site.liars)):
            (liar := self.site.add(next(self._attacks))).start()
            until(lambda liar=liar: liar.look("status") or liar.member is not None, poll_s=1)
            assert liar.member is not None, f"the attacker {liar.role} never joined"
        for liar in self.site.liars:
            # It learns of its allies as it starts, and can attack new rules only with their release.
            if missing or not liar.alive or liar.release != self.site.release:
                liar.stop()
                liar.release = self.site.release
                liar.start()

    def _go_on(self, hosts: list[Host], steps: int = 3) -> bool:
        site, began, due = self.site, time.time(), self.site.step + steps
        well = until(lambda: site.step >= due and all(h.step >= due and h.said("applied") for h in hosts))
        site.note("settled", well=well, began=began, behind=[h.number for h in hosts if h.step < due])
        return well

    def finish(self) -> None:
        """Whatever has happened to a member, it must train again."""
        due, members = self.site.step, self._members

        def idle() -> list[int]:
            return [h.number for h in members if not any(e["step"] > due for e in h.said("computed"))]

        until(lambda: not idle())
        self.site.note("finished", idle=idle())

    @property
    def _members(self) -> list[Host]:
        return [host for host in self.site.present if host.role == "join"]

    @property
    def _floor(self) -> int:
        hostile = (len(self._members) + len(self.site.liars)) * 15 // 100
        return 3 * (hostile + -(-hostile // 6)) + 1

    def settle(self) -> bool:
        """With no fault left and no help, every honest host must apply new steps."""
        site, well = self.site, self._go_on(self.site.honest)
        for host in site.honest:
            if not well or host.member is None:
                host.look("status")
        if well:
            self._replace_liars()
            for host in self.draw.sample(site.honest, 4):
                host.send(SIGSTOP)
                shell(f"sleep 0.05; rm -rf '{host.copy}' && cp -a '{host.home}' '{host.copy}'")
                host.send(SIGCONT)
        return well

    def _faults(self, most: int = 4, *spared: Host) -> list[Callable[[], None]]:
        """No more disks go back at once than one, since the liars use up the rest of the tolerance."""
        hosts = [host for host in self.site.honest if host not in spared]
        return [
            partial(
                strike, host, self.draw.choice(FAULTS[:-2] if n else FAULTS[-3:]), self.draw.uniform(0, 6)
            )
            for n, host in enumerate(self.draw.sample(hosts, min(len(hosts), self.draw.randint(2, most))))
        ]

    def _upon(self, host: Host, *kinds: str) -> None:
        known = len(host.said(*kinds))
        self.site.note("moment", kind=kinds[0], met=until(lambda: host.said(*kinds)[known:], 30, 0.003))

    def mixture(self) -> None:
        together(*self._faults(7))

    def partition(self) -> None:
        """Neither half has a quorum."""
        self.site.note("fault", kind="partition")
        with self.site.cut_off(self.draw.sample(self.site.present, len(self.site.present) // 2)):
            together(partial(time.sleep, 18), *self._faults(2))
        for host in self.site.honest:
            if "no contact in the invitation can be reached" in host.output:  # Its owner tries again.
                host.note("told", kind="no contact")
                host.start()
            _answer_code(host)

    def blackout(self) -> None:
        together(*(partial(strike, host, "power", self.draw.uniform(0, 3)) for host in self.site.honest))

    def pruning(self) -> None:
        def trap(host: Host, fault: str) -> None:
            host.trap.touch()
            self.site.note("moment", kind="pruning", met=until(lambda: not host.trap.exists(), 40))
            strike(host, fault, 0)
            host.trap.unlink(missing_ok=True)

        until(lambda: self.site.step > 100)
        hosts = self.draw.sample(self.site.honest, 3)
        together(*(partial(trap, host, self.draw.choice(["kill", "power"])) for host in hosts))

    def _arrival(self, host: Host) -> None:
        """It loses power as it takes a snapshot, and a source dies as it tries again."""
        until(lambda: self.site.step > 100)
        host.start()
        self._upon(host, "snapshot")
        strike(host, "power", 0)
        self._upon(host, "downloading", "loaded")
        source = self.draw.choice([each for each in self.site.honest if each.address])
        together(partial(strike, source, "kill", 2), *self._faults(2, host, source))

    def snapshot(self) -> None:
        self._arrival(self.site.add("join", self._organize("invite")))

    def watcher(self) -> None:
        self._arrival(self.site.add("watch", self._organize("invite", "--watch")))

    def _amend(self, *words: str) -> None:
        began, result = time.time(), self.organizer.command("amend", *words)
        self.site.note("amend", began=began, code=result.returncode, error=result.stderr[-400:])

    def _await_amendment(self, since: float) -> None:
        hosts = self.site.honest
        until(lambda: any(e["time"] > since for host in hosts for e in host.said("amended", "lapsed")))

    def amendment(self) -> None:
        """The organizer loses power as soon as it has been told that the ledger has the amendment."""
        began = time.time()
        self._amend(self._run_file(self.draw.uniform(0.002, 0.02)))
        together(partial(strike, self.organizer, "power", 3), *self._faults(4, self.organizer))
        self._await_amendment(began)

    def pause(self) -> None:
        """The organizer pauses the run, and faults change who is there for the draw that follows."""
        began = time.time()
        self._amend("--pause")
        self._await_amendment(began)
        together(lambda: time.sleep(4) or self._amend("--resume"), *self._faults(4, self.organizer))

    def sign_up(self) -> None:
        """One more comes than the key admits, while the organizer is down."""
        key = self._organize("invite", "--delegate", "--per-day", SIGN_UPS, "--uses", SIGN_UPS)
        jobs = [partial(strike, self.organizer, "power", 8), *self._faults(3, self.organizer)]
        hosts = [self.site.add("join", invitation(key)) for _ in range(SIGN_UPS + 1)]
        for host in hosts:
            host.start()
        together(lambda: self._upon(hosts[0], "asking") or strike(hosts[0], "power", 0), *jobs)
        until(lambda: sum(h.look("status") or h.member is not None for h in hosts) >= SIGN_UPS, poll_s=1)
        time.sleep(5)
        for host in hosts:
            host.look("status")
            if host.member is None:
                host.retired = True
                host.stop()
                host.note("refused")
        self.site.note("signed-up", admitted=sum(not host.retired for host in hosts), due=SIGN_UPS)

    def seats(self) -> None:
        """Within one long step, two give up their seats and return, and others fail."""
        self.site.pace.write_text(str(LONG_STEP_PACE))
        time.sleep(3)
        leavers = self.draw.sample(self.site.honest, 2)
        together(*(partial(strike, host, "stop", 5) for host in leavers), *self._faults(2, *leavers))
        self.site.pace.write_text("1")

    def upgrade(self, away: int = 0) -> None:
        """The liars never declare the release. Faults strike between the two checkpoints that decide."""
        site, absent = self.site, self.draw.sample(self.site.honest[1:], away)
        if site.release:
            return self.mixture()
        site.release = next_release(site.folder / "release")
        for host in absent:
            host.note("fault", kind="stop")
            host.stop(SIGTERM)
        hosts = [host for host in site.honest if host not in absent]
        for host in hosts:
            host.release = site.release
            strike(host, self.draw.choice(["kill", "stop", "power"]), 0)
            until(partial(host.said, "applied"), 3)
        for kind in "upgrading", "upgraded":
            met = until(lambda kind=kind: any(host.said(kind, "upgraded") for host in hosts))
            site.note("moment", kind=kind, met=met)
            together(*self._faults(3, *absent)[bool(away) :])
        for host in absent:
            host.release = site.release
            host.start()
        return None

    def upgrade_at_floor(self) -> None:
        """So many are away that only the fewest voters are left."""
        self.upgrade(max(len(self._members) + len(self.site.liars) - self._floor, 0))

    def drain(self) -> None:
        """In long steps, one after another dies without notice, until over a third of the voters has."""
        hidden = [host for host in self._members if not host.address]
        count = min((len(self._members) + len(self.site.liars)) // 3 + 1, len(hidden))
        dead = self.draw.sample(hidden, min(count, len(self._members) - 2 * self._floor // 3 - 1))
        self.site.pace.write_text(str(LONG_STEP_PACE))
        for host in dead:
            time.sleep(DRAIN_SECONDS)
            host.note("fault", kind="drain")
            host.stop()
        self.site.pace.write_text("1")
        self._go_on([host for host in self._members if host not in dead])
        for host in dead:
            host.start()

    def night(self) -> None:
        """Of the honest, only a quorum of the floor stays. Then the sleepers relieve others at once."""
        relay = self.draw.choice([host for host in self._members if host.address])
        others = [host for host in self._members if host is not relay]
        self.draw.shuffle(others)
        spare = len(others) - 2 * self._floor // 3
        for asleep in others[:spare], others[::-1][:spare]:
            self.site.note("fault", kind="night")
            for host in asleep:
                host.send(SIGTERM)
            for host in asleep:
                host.reap()
            self._go_on([host for host in self._members if host not in asleep], 8)
            for host in asleep:
                host.start()
            until(lambda asleep=asleep: all(host.said("resumed") for host in asleep))


class CountedLoad(Load):
    """A run by epochs, whose last weights show how often each batch has counted."""

    epochs = 1000

    def _run_file(self, rate: float, *, founding: bool = False) -> str:
        """An amendment changes `job_batches`, since another rate would change the weight of a mark."""
        steps, folder = WAYS[self.way], self.site.folder
        (data := folder / "data").write_text(str(EPOCH * steps))
        plain = {"learning_rate": 1, "momentum": 0, "weight_decay": 0}
        tables = [("[optimizer]", plain | {"name": "sgd", "warmup_steps": 0, "decay_steps": 0})]
        tables += [("[outer]", {"learning_rate": 1, "momentum": 0})] * (steps > 1)
        self._jobs = 4 if founding else self._jobs + 1
        workload = {"step_batches": STEP_BATCHES, "job_batches": self._jobs}
        tables += [("[rules]", {"checkpoint_steps": 8} | workload)]
        tables += [("[precision]", {"input_bits": 8, "slice_bits": 8})]
        tables += [("[task]", {"name": "marked:make", "local_steps": steps, "data": [str(data)]})]
        (file := folder / "run.toml").write_text(f'name = "load"\nepochs = {self.epochs}\n{toml(tables)}')
        return str(file)

    def finish(self) -> None:
        """The run is cut to a whole number of epochs, and every member exports its last weights."""
        super().finish()
        self.epochs = self.site.step * STEP_BATCHES // EPOCH + 2
        self._amend(self._run_file(1))
        self.site.note("last-epoch", epochs=self.epochs, step_batches=STEP_BATCHES)
        until(lambda: all(host.said("finished") for host in self.site.honest), 2 * PATIENCE_S)
        for host in self.site.honest:
            host.command("export", self.site.record / f"{host.number}.safetensors")
            host.note("usage", **json.loads(host.command("status", "--json").stdout)["usage"])


OCCASIONS = (
    "mixture", "amendment", "seats", "pruning", "snapshot", "watcher", "upgrade", "sign_up", "pause",
    "night", "drain", "partition", "blackout",
)  # fmt: skip
