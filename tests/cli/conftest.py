import itertools
import json
import os
import re
import signal
import subprocess
import sys
import time
from contextlib import closing

import pytest

from swarmgrad.cli.main import main
from swarmgrad.lab.local.sites import Loopback
from swarmgrad.lab.local.watch import Tail
from swarmgrad.node.bookmark import Bookmark
from swarmgrad.node.home import Home
from swarmgrad.node.inspect.offline import Reader

PATIENCE_SECONDS = 180


class Running:
    """One `swarmgrad join` process."""

    def __init__(self, home, process, log):
        self.home, self.process, self.log = home, process, log
        self._tail, self._events = Tail(home / "events.jsonl"), []
        self._earlier = len(self._all_events())

    def _all_events(self):
        self._events += self._tail.read()
        return self._events

    def events(self, name):
        return [event for event in self._all_events()[self._earlier :] if event["event"] == name]

    @property
    def step(self):
        return max((event["step"] for event in self.events("applied")), default=0)

    @property
    def output(self):
        return self.log.read_text()

    def until(self, condition):
        deadline = time.monotonic() + PATIENCE_SECONDS
        while not condition():
            assert self.process.poll() is None or condition(), self.output
            assert time.monotonic() < deadline, self.output
            time.sleep(0.05)

    def takes_part(self):
        self.until(lambda: self.events("resumed"))
        return self

    def finishes(self):
        """A peer that is stopped before it has measured the last loss claims no success."""
        self.until(lambda: self.events("finished"))
        self.until(lambda: any(event["step"] == self.step for event in self.events("loss")))
        return self

    def asks_at(self, state):
        last = f"block {state.height:,} (step {state.training.step:,})"
        return f"is past {last}, then stop this peer and join with --moved" in self.output

    def advances(self, steps=5):
        """Steps that it only catches up with do not count, since it may not have voted by then."""
        self.follows(steps, since=self.takes_part().events("resumed")[-1]["step"])

    def follows(self, steps=5, since=0):
        """For a peer that need not take part, such as a watcher."""
        target = max(self.step, since) + steps
        self.until(lambda: self.step >= target)

    def keeps_a_bookmark(self):
        """Without one, a lost ledger needs a new invitation."""
        home = Home(self.home)
        self.until(lambda: Bookmark(home, home.run_blob().digest).made_at)
        return self

    def wait(self):
        return self.process.wait(PATIENCE_SECONDS)

    def leave(self, how=signal.SIGINT):
        self.process.send_signal(how)
        assert self.wait() == 0, self.output


def _state_of(peer):
    with closing(Reader(Home(peer.home))) as reader:
        return reader.view().state


class Collective:
    """Runs the commands as people would, with every home under one folder."""

    def __init__(self, folder):
        self.folder = folder
        modules = os.pathsep.join([str(folder), *filter(None, [os.environ.get("PYTHONPATH")])])
        self.environment = {**os.environ, "PYTHONPATH": modules, "HOME": str(folder)}
        self._processes, self._site, self._places = [], Loopback(), itertools.count()

    def address(self):
        """A new one, which no other test or outgoing link can take while its peer is starting or down."""
        return self._site.address(next(self._places))

    def command(self, *words, module="swarmgrad"):
        line = [sys.executable, "-m", module, *map(str, words)]
        return subprocess.run(
            line, capture_output=True, text=True, env=self.environment, timeout=PATIENCE_SECONDS
        )

    def succeed(self, *words):
        result = self.command(*words)
        assert result.returncode == 0, result.stderr
        return result.stdout

    def found(self, address=None, name="test", steps=100_000, task=None, **rules):
        tables = {"task": task or {"name": "synthetic", "floats": 500}, "rules": rules}
        lines = [f"name = {json.dumps(name)}", f"steps = {steps}"]
        for title, table in tables.items():
            lines += [f"[{title}]", *(f"{key} = {json.dumps(value)}" for key, value in table.items())]
        (self.folder / "run.toml").write_text("\n".join(lines))
        home = self.folder / "organizer"
        self.succeed("init", self.folder / "run.toml", "--home", home, "--address", address or self.address())

    def invite(self, count=1, name="organizer"):
        return self.succeed("invite", "--home", self.folder / name, "--count", count).split()

    def join(self, name, *words, **options):
        return self.start("join", name, *words, **options)

    def renewed(self, name, friend, *words):
        """The line that a `friend` makes for the code which a lost folder's `join` prints."""
        refused = self.join(name, *words)
        assert refused.wait() == 2
        code = re.search(r"--code (\w+)", refused.output)[1]
        return self.succeed("invite", "--home", self.folder / friend, "--renew", "--code", code).strip()

    def vouch_for(self, lost, keeper):
        """As its owner would, once it has all of the `keeper`'s blocks and asks again."""
        lost.until(
            lambda: (held := _state_of(lost)).height == _state_of(keeper).height and lost.asks_at(held)
        )
        assert not lost.events("resumed")
        lost.process.kill()
        lost.wait()
        return self.join(lost.home.name, "--moved")

    def start(self, command, name, *words, prefix=(), **environment):
        home, log = self.folder / name, self.folder / f"{name}.{len(self._processes)}.log"
        line = [*prefix, sys.executable, "-m", "swarmgrad", command, "--home", home, *map(str, words)]
        running = Running(home, None, log)
        with log.open("w") as output:
            running.process = subprocess.Popen(
                line, stdout=output, stderr=output, env=self.environment | environment
            )
        self._processes.append(running.process)
        return running

    def close(self):
        for process in self._processes:
            process.kill()
            process.wait()
        self._site.close()


@pytest.fixture
def collective(tmp_path):
    made = Collective(tmp_path)
    yield made
    made.close()


@pytest.fixture(scope="module")
def shared_collective(tmp_path_factory):
    made = Collective(tmp_path_factory.mktemp("collective"))
    yield made
    made.close()


@pytest.fixture
def cli(capsys):
    """Runs a command in this process. Returns what it printed, or with `fails` its one line of complaint."""

    def run(*words, fails=False):
        capsys.readouterr()
        code = main([str(word) for word in words])
        output, complaint = capsys.readouterr()
        assert bool(code) == fails, output + complaint
        assert not fails or complaint.count("\n") == 1
        return complaint if fails else output

    return run
