"""A load whose run is founded by an earlier release, and migrated while faults strike."""

import re
import time
from pathlib import Path
from signal import SIGTERM

from checker.hosts import Site, until
from checker.occasions import WAYS, Load, together
from checker.swarm import PATIENCE_S, toml

EARLIER_STEPS = 40


class MigratedLoad(Load):
    """Only the new run is judged. It must begin with the model that the earlier release exported."""

    def __init__(self, earlier: Path, site: Site, way: str, attacks: list[str], seed: int) -> None:
        """`earlier` holds the package of a release of format 6."""
        site.release, site.is_earlier = earlier, True
        super().__init__(site, way, attacks, seed)

    def _run_file(self, rate: float, *, founding: bool = False) -> str:
        tables = [("[optimizer]", {"learning_rate": rate}), ("[rules]", {"checkpoint_steps": 8})]
        tables += [("[task]", {"name": "paced:make", "local_steps": WAYS[self.way]})] * founding
        (file := self.site.folder / "run.toml").write_text(f'name = "load"\nsteps = 100000\n{toml(tables)}')
        return str(file)

    def found(self, peers: int, dialable: int) -> bool:
        site, judged = self.site, self.site.record
        site.record = site.folder / "earlier"
        site.record.mkdir()
        site.pace.write_text("1")
        self._organize("init", self._run_file(0.01, founding=True), *self.organizer.address)
        self._start_members(peers, dialable)
        last = self._pause_earlier_run()
        site.record, site.release, site.is_earlier = judged, None, False
        site.note("founded", rounds=WAYS[self.way] > 1, founders=len(site.hosts))
        site.note("migrating", **last)
        for host in site.hosts:
            host.release = None
        line = self._migrated_line()
        for host in site.hosts:
            host.note("migrated", **host.exported())
        self.organizer.start()
        for host in site.hosts[1:]:
            host.invitation = line
            host.start(following=True)
        return self.settle()

    def _pause_earlier_run(self) -> dict[str, object]:
        """Returns the step at which all have stopped, and its model's hash."""
        site = self.site
        assert until(lambda: site.step >= EARLIER_STEPS and all(host.step for host in site.hosts))
        self._organize("amend", "--pause")
        assert until(lambda: all(host.said("amended") for host in site.hosts))
        time.sleep(5)
        assert until(lambda: all(host.step == site.step for host in site.hosts))
        together(*(lambda host=host: host.stop(SIGTERM) for host in site.hosts))
        return self.organizer.exported()

    def _migrated_line(self) -> str:
        """The command is killed later each time, until it ends. The power is cut after each attempt."""
        host, seconds, is_killed = self.organizer, self.draw.uniform(0.4, 0.6), True
        while is_killed and seconds < PATIENCE_S:
            host.note("fault", kind="migration")
            is_killed = bool(host.command("migrate", seconds=seconds).returncode)
            host.note("moment", kind="migration", met=is_killed)
            host.cut_power()
            seconds *= 1.2
        return re.search(r"swarmgrad join (\S{40,})", self._organize("migrate"))[1]
