"""Machines on one machine. Each has its own network and ext4 disk, and all that it says is recorded."""

import fcntl
import json
import os
import shutil
import struct
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from itertools import count
from pathlib import Path
from signal import SIGKILL, SIGSTOP, Signals

from blake3 import blake3
from safetensors import safe_open

from checker.history import HOLDING, Event, parse
from checker.swarm import PATIENCE_S, TASKS

EXT4_SHUTDOWN, WITHOUT_FLUSH = 0x8004587D, 2


def shell(line: str, given: str = "") -> None:
    subprocess.run(line, shell=True, check=True, input=given, text=True, stdout=subprocess.DEVNULL)


def until(condition: Callable[[], object], seconds: float = PATIENCE_S, poll_s: float = 0.1) -> bool:
    end = time.monotonic() + seconds
    while not (met := condition()) and time.monotonic() < end:
        time.sleep(poll_s)
    return bool(met)


def _table(name: str, hook: str, *rules: str) -> str:
    return "\n".join(
        [f"table ip {name} {{", "chain c {", f"type filter hook {hook} priority 0;", *rules, "}", "}", ""]
    )


class Host:
    def __init__(self, site: "Site", number: int, role: str, *, dialable: bool) -> None:
        """`role` is `join`, `watch` or the name of an attack."""
        self.site, self.number, self.role, self.ip = site, number, role, f"10.77.{number}.2"
        self.address = [f"--address={self.ip}:{24000 + number}"] * dialable
        self.disk, self.image, self.copy, self.trap, self._model = (
            site.folder / "disks" / f"{number}{end}" for end in ("", ".img", ".copy", ".trap", ".safetensors")
        )
        self.home, self.invitation = self.disk / "home", ""
        self.process: subprocess.Popen | None = None
        self.member: int | None = None
        self.release: Path | None = site.release
        self.events: list[Event] = []
        """Of its latest life."""
        self.life, self.step, self.retired = 0, 0, False
        self.folder_lock, self._log_lock, self._read = threading.RLock(), threading.RLock(), {}
        self._holder = subprocess.Popen(["unshare", "--net", "cat"], stdin=subprocess.PIPE)
        net = Path(f"/proc/{self._holder.pid}/ns/net")
        assert until(lambda: net.readlink() != Path("/proc/self/ns/net").readlink())
        self._enter, gateway = ["nsenter", f"--net={net}"], f"10.77.{number}.1"
        shell(f"ip link add name v{number} type veth peer name eth0 netns {self._holder.pid}")
        shell(f"ip addr add {gateway}/24 dev v{number} && ip link set dev v{number} up")
        links = f"link set lo up\naddr add {self.ip}/24 dev eth0\nlink set eth0 up\n"
        shell(f"nsenter --net={net} ip -batch -", f"{links}route add default via {gateway}\n")
        if not dialable:
            shell(f"nsenter --net={net} nft -f -", _table("router", "input", "iif eth0 ct state new drop"))
        self.disk.mkdir(parents=True)
        lazy = "nodiscard,lazy_itable_init=1,lazy_journal_init=1"
        shell(f"truncate -s 8G '{self.image}' && mkfs.ext4 -q -N 20000 -J size=8 -E {lazy} '{self.image}'")
        self._mount()

    def _mount(self) -> None:
        shell(f"mount -o loop,noinit_itable,discard '{self.image}' '{self.disk}'")

    @property
    def alive(self) -> bool:
        return bool((process := self.process) and process.poll() is None)

    @property
    def output(self) -> str:
        return (self.site.record / f"{self.number}.{self.life}.out").read_text()

    def note(self, event: str, **facts: object) -> None:
        self.site.note(event, host=self.number, life=self.life, **facts)

    def said(self, *kinds: str) -> list[Event]:
        self.copy_log()
        return [event for event in self.events if event["event"] in kinds]

    def _news(self) -> bytes:
        """A log is known by its first line, since it is renamed when it is full."""
        news = b""
        for name in "events.jsonl.1", "events.jsonl":
            with suppress(OSError), (self.home / name).open("rb") as log:
                start = log.seek(self._read.get(first := log.readline(), 0))
                lines = b"".join(log.read().rpartition(b"\n")[:2])
                if first.endswith(b"\n"):
                    self._read[first], news = start + len(lines), news + lines
        return news

    def copy_log(self) -> None:
        with self._log_lock:
            if self.process and (news := self._news()):
                with (self.site.record / f"{self.number}.{self.life}.jsonl").open("ab") as log:
                    log.write(news)
                self.events += (events := parse(news))
                self.step = max([self.step, *(e["step"] for e in events if e["event"] in HOLDING)])

    def _environment(self) -> dict[str, str]:
        search = self.release, TASKS / "loaded", TASKS, os.environ.get("PYTHONPATH")
        path = os.pathsep.join(str(path) for path in search if path)
        return os.environ | {"PYTHONPATH": path, "WITNESS_FILE": os.devnull, "PYTHONUNBUFFERED": "1"}

    def start(self, *, following: bool = False) -> None:
        self.reap()
        words = ["-m", "swarmgrad", self.role, "--home", self.home]
        if self.role not in ("join", "watch"):
            allies = [host.member for host in self.site.liars if host.member is not None]
            words = ["-m", "liar", self.role, self.home, self.site.hosts[0].home, *allies]
        elif following or not (self.home / "run.bin").exists():
            words += [self.invitation, *self.address]
            if not self.site.is_earlier:
                words += ["--private-network"] + ["--any-rates"] * (self.role == "join")
        files = {"TRAP": self.trap, "PACE": self.site.pace}
        files["WITNESS_FILE"] = self.site.record / f"{self.number}.gradients"
        with self._log_lock, (self.site.record / f"{self.number}.{self.life + 1}.out").open("w") as output:
            self._read.clear()  # An old copy or a power cut may have shortened the log.
            self._news()
            self.life, self.events, self.step = self.life + 1, [], 0
            self.note("start", role=self.role)
            self.process = subprocess.Popen(
                [*self._enter, sys.executable, *map(str, words)],
                env=self._environment() | {name: str(file) for name, file in files.items()},
                stdin=subprocess.DEVNULL,
                stdout=output,
                stderr=output,
            )

    def send(self, sign: Signals) -> None:
        if self.alive:
            self.note("signal", name=sign.name)
            self.process.send_signal(sign)

    def reap(self) -> None:
        if self.process:
            ended = until(lambda: not self.alive)
            with self._log_lock:
                self.process.kill()
                self.note("exit", code=self.process.wait(), hung=not ended)
                self.copy_log()
                self.process = None

    def stop(self, sign: Signals = SIGKILL) -> None:
        self.send(sign)
        self.reap()

    def cut_power(self) -> None:
        self.send(SIGSTOP)
        with self.folder_lock:
            time.sleep(0.05)
            self.copy_log()
            handle = os.open(self.disk, os.O_RDONLY)
            fcntl.ioctl(handle, EXT4_SHUTDOWN, struct.pack("I", WITHOUT_FLUSH))
            os.close(handle)
            self.stop()
            assert until(lambda: not subprocess.run(["umount", self.disk], capture_output=True).returncode)
            self._mount()
            self.look("export")

    def replace_folder(self, *, by_copy: bool) -> None:
        """With an old copy, or with nothing but a member's key. Nobody backs up a watcher's."""
        kept = set() if self.role == "watch" else {self.home / "key"}
        with self.folder_lock:
            for path in set(self.home.iterdir()) - kept:
                shutil.rmtree(path) if path.is_dir() else path.unlink()
            if by_copy:
                shell(f"cp -aT '{self.copy}' '{self.home}'")
            shell(f"sync -f '{self.disk}'")
            self.step, self.events = 0, []
            self.note("disk")

    def command(self, *words: object, seconds: float = PATIENCE_S) -> subprocess.CompletedProcess[str]:
        line = [*self._enter, "timeout", "--signal=KILL", seconds, sys.executable, "-m", "swarmgrad", *words]
        line += ["--home", self.home]
        return subprocess.run(list(map(str, line)), env=self._environment(), capture_output=True, text=True)

    def look(self, command: str) -> None:
        """Record what `status`, `verify` or `export` answers."""
        with self.folder_lock:
            if command != "status" and not self.said("applied"):
                return
            applied, answer = self.step, {}
            result = self.command(command, *{"status": ["--json"], "export": [self._model]}.get(command, []))
            if command == "status" and not result.returncode:
                told = json.loads(result.stdout)
                answer = {key: told[key] for key in ("me", "step", "condition", "reason")}
                self.member = self.member if told["me"] is None else told["me"]
            elif command == "export":
                answer = self._take_model()
            self.note(command, code=result.returncode, error=result.stderr[-400:], applied=applied, **answer)

    def exported(self) -> dict[str, object]:
        self.command("export", self._model)
        return self._take_model()

    def _take_model(self) -> dict[str, object]:
        """The step and the hash of what `export` wrote, if anything."""
        if not self._model.exists():
            return {}
        with safe_open(self._model, "np") as tensors:
            digest = blake3(tensors.get_tensor("parameters").tobytes()).hexdigest()
            answer = {"step": int(tensors.metadata()["step"]), "digest": digest}
        self._model.unlink()
        return answer

    def close(self) -> None:
        self.stop()
        self._holder.communicate()
        shell(f"umount -l '{self.disk}'")


class Site:
    """All hosts. It changes routes and mounts, so it needs network and mount namespaces of its own."""

    def __init__(self, folder: Path) -> None:
        self.folder, self.record, self.pace = folder, folder / "record", folder / "pace"
        self.record.mkdir(parents=True)
        self.hosts: list[Host] = []
        self.release: Path | None = None
        """What newcomers install, if not this package."""
        self.is_earlier = False
        """Whether that is a release of format 6, which asks for no consent."""
        self._cuts = count()
        shell("ip link set lo up && echo 1 > /proc/sys/net/ipv4/ip_forward")

    def note(self, event: str, **facts: object) -> None:
        with (self.record / "notes.jsonl").open("a") as file:
            file.write(json.dumps({"event": event, "time": time.time(), **facts}) + "\n")

    def add(self, role: str = "join", invitation: str = "", *, dialable: bool = False) -> Host:
        self.hosts.append(host := Host(self, len(self.hosts), role, dialable=dialable))
        host.invitation = invitation.strip()
        return host

    @property
    def present(self) -> list[Host]:
        return [host for host in self.hosts if not host.retired]

    @property
    def honest(self) -> list[Host]:
        return [host for host in self.present if host.role in ("join", "watch")]

    @property
    def liars(self) -> list[Host]:
        return [host for host in self.present if host not in self.honest]

    @property
    def step(self) -> int:
        for host in self.hosts:
            host.copy_log()
        return max(host.step for host in self.hosts)

    def drop(self, *ways: tuple[list[Host], list[Host]]) -> str:
        """Drop the packets from the first group to the second, of each pair."""
        name, rule = f"cut{next(self._cuts)}", "ip saddr {{{}}} ip daddr {{{}}} drop"
        rules = [rule.format(*(",".join(host.ip for host in group) for group in way)) for way in ways]
        shell("nft -f -", _table(name, "forward", *rules))
        return name

    @contextmanager
    def cut_off(self, some: list[Host], *, one_way: bool = False) -> Iterator[None]:
        others = [host for host in self.hosts if host not in some]
        name = self.drop((some, others), *([] if one_way else [(others, some)]))
        yield
        shell(f"nft delete table ip {name}")
