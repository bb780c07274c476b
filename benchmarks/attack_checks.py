"""What `attacks.py` checks from outside once a swarm has stopped: its shifts, and the evidence of its bans.

Run as a script on a folder, it is `swarmgrad verify` for a simulated peer, whose keys are stand-ins.
"""

import shutil
import statistics
import subprocess
import sys
from collections.abc import Callable, Collection
from contextlib import closing
from pathlib import Path
from unittest.mock import patch

import launching
from msgspec.structs import replace

from swarmgrad.cli.main import main
from swarmgrad.lab.records import Records
from swarmgrad.lab.shift import shifts
from swarmgrad.lab.simulator import Simulation
from swarmgrad.lab.simulator.fakes import FakeVerifier
from swarmgrad.node.compute.history import commits
from swarmgrad.node.home import Home
from swarmgrad.node.settings import Settings
from swarmgrad.node.storage.store import Store
from swarmgrad.protocol.types.blocks import Entry, Equivocation, Finding, Verdict, decode_block
from swarmgrad.protocol.types.records import encode

VERIFY_REAL = launching.command("verify")
VERIFY_SIMULATED = [sys.executable, __file__]


def measure_shifts(records: Records, hostile: Collection[int]) -> dict[str, float]:
    found = [shift for record in records.steps() for shift in shifts(record, hostile)]
    return {
        "worst_shift": round(max(shift.distance / shift.radius for shift in found), 3),
        "radius_in_spreads": round(statistics.median(shift.radius / shift.spread for shift in found), 2),
    }


def export(simulation: Simulation, folder: Path) -> None:
    """Write the first simulated peer's disk out as a peer's folder."""
    home, source = Home(folder), simulation.hosts[0].store
    with closing(Store(folder)) as store:
        store.append_many(1, source.records(1, source.height()))
        for kind in "aggregate", "checkpoint", "evidence", "tile":
            for number, _ in source.packs(kind):
                blobs = filter(None, map(source.read, source.pack_digests(kind, number)))
                store.write_pack(kind, number, blobs)
    home.save_run(simulation.run.encode())
    home.save_settings(Settings(archive=True))


def _altered(entry: Entry) -> Entry:
    if isinstance(entry, Equivocation):
        return Equivocation(entry.first, entry.first)
    if isinstance(entry, Verdict):
        return replace(
            entry, finding=Finding.GUILTY if entry.finding is Finding.INNOCENT else Finding.INNOCENT
        )
    return entry


def _alter_a_proof(folder: Path) -> bool:
    """Rewrite a block through the store, so that its checksum holds and only the rules can object."""
    with closing(Store(folder)) as store:
        for commit in list(commits(store)):
            block = decode_block(commit.block)
            if (entries := tuple(map(_altered, block.entries))) != block.entries:
                forged = replace(commit, block=encode(replace(block, entries=entries)))
                store.append(block.height, encode(forged))
                return True
    return False


def _alter_an_exhibit(folder: Path) -> bool:
    with closing(Store(folder, readonly=True)) as store:
        names = (
            name for number, _ in store.packs("evidence") for name in store.pack_digests("evidence", number)
        )
        exhibit = next(filter(None, map(store.read, names)), None)
        if exhibit is None:
            return False
        true = bytes(exhibit.data)
    for pack in Home(folder).packs.glob("evidence*"):
        pack.write_bytes(pack.read_bytes().replace(true, bytes([true[0] ^ 1]) + true[1:]))
    return True


TAMPERINGS: dict[str, Callable[[Path], bool]] = {"proof": _alter_a_proof, "exhibit": _alter_an_exhibit}


def check_evidence(folder: Path, command: list[str], bans: int) -> tuple[dict[str, int], list[str]]:
    """Fresh processes must confirm each ban, and refuse each tampered copy. Returns counts and faults."""

    def verify(path: Path) -> subprocess.CompletedProcess[str]:
        return subprocess.run([*command, path], capture_output=True, text=True)

    checked, refused = verify(folder), 0
    lines = checked.stdout.splitlines()
    confirmed = sum("was banned" in line and "not recomputed" not in line for line in lines)
    faults = [f"verify failed: {checked.stderr.strip()[-300:]}"] if checked.returncode else []
    if confirmed != bans:
        faults.append(f"verify confirmed {confirmed} of {bans} bans")
    for name, tamper in TAMPERINGS.items() if bans else ():
        copy = Path(shutil.copytree(folder, folder.with_name(f"{folder.name}-{name}")))
        if tamper(copy):
            checked = verify(copy)
            if checked.returncode and "Traceback" not in checked.stderr:
                refused += 1
            else:
                faults.append(f"verify did not refuse an altered {name}")
        shutil.rmtree(copy)
    return {"bans_verified": confirmed, "tamperings_refused": refused}, faults


if __name__ == "__main__":
    with patch("swarmgrad.node.inspect.offline.Verifier", FakeVerifier):
        sys.exit(main(["verify", sys.argv[1]]))
