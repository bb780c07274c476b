"""A real peer whose machine computes wrongly goes down the whole ladder of convictions."""

from contextlib import closing

from swarmgrad.node.compute import bases
from swarmgrad.node.storage.store import Store

CACHING = """
import ctypes
import numpy as np
from swarmgrad.tasks import Task, task_factory

libc = ctypes.CDLL(None)
libc.getenv.restype = ctypes.c_char_p

class Caching(Task):
    '''Native code keeps a fault for as long as the process lives, and no watcher sees that.'''

    bit_reproducible = True

    def initial(self):
        return np.zeros(256, np.float32)

    def gradient(self, parameters, seed, share):
        kept = ctypes.c_int.in_dll(libc, "optopt")
        if (flag := libc.getenv(b"FAULT_FILE")) and libc.unlink(flag) == 0:
            kept.value = -7
        is_faulty = kept.value == -7
        return parameters - np.float32(seed[0] / 256) + np.float32(100 if is_faulty else 0)

    def loss(self, parameters):
        return 1.0

@task_factory
def make(setup):
    return Caching()
"""


def test_it_starts_afresh_then_only_votes_and_is_banned_only_once_its_owner_has_insisted(collective):
    (collective.folder / "caching.py").write_text(CACHING)
    collective.found(task={"name": "caching:make"}, min_peers=5)
    organizer, fault = collective.join("organizer", "--archive"), collective.folder / "fault"
    first, *lines = collective.invite(4)
    victim = collective.join("victim", first, FAULT_FILE=str(fault))
    others = [collective.join(f"peer{at}", line) for at, line in enumerate(lines)]

    def errs(event, times=1):
        """Only once it trains, since a faulty start would fail the machine's own test."""
        known = len(victim.events("computed"))
        victim.until(lambda: len(victim.events("computed")) > known + 1)
        fault.touch()
        organizer.until(lambda: len(organizer.events(event)) == times)

    victim.takes_part()
    assert "nothing was changed" in collective.command("resume", "--mended", "--home", victim.home).stderr
    for convictions in 1, 2:
        errs("convicted", convictions)
        victim.until(lambda lives=convictions + 1: len(victim.events("resumed")) == lives)
    victim.until(lambda: "swarmgrad resume --mended" in victim.output)
    assert victim.output.count("Starting afresh") == 2
    computed = len(victim.events("computed"))
    victim.advances(50)
    assert len(victim.events("computed")) == computed
    assert "resume --mended" in collective.succeed("status", "--home", victim.home)

    collective.succeed("resume", "--mended", "--home", victim.home)
    errs("banned")
    assert victim.wait() == 2 and "has been banned" in victim.output
    organizer.advances(70)
    for peer in organizer, *others:
        peer.process.kill()
        peer.wait()
    assert "for the third time" in collective.succeed("status", "--home", organizer.home)
    said = collective.succeed("verify", organizer.home)
    assert said.count("and the one that it signed is wrong") == 3 and "No fault found" in said
    with closing(Store(others[0].home)) as store:
        store.prune(bases.heights(store)[-1] - 4, {organizer.events("banned")[0]["height"]})
    assert "checked its signature" in collective.succeed("verify", others[0].home)
