"""The measurements behind offline-verification.md: false alarms under kills, and flipped database bytes.

python journal/verify_trial.py EMPTY_DIR
"""

import random
import shutil
import subprocess
import sys
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from contextlib import closing
from pathlib import Path

from swarmgrad.errors import Invalid, UserError
from swarmgrad.node.compute.history import SNAPSHOT, WAL_RECORD
from swarmgrad.node.home import Home
from swarmgrad.node.inspect.verification import verify
from swarmgrad.node.storage.store import Store

COMMAND = [sys.executable, "-m", "swarmgrad"]
RUN = 'name = "trial"\nsteps = 100000\n[task]\nname = "synthetic"\nfloats = 20000\n'
RULES = "[rules]\nmin_peers = 4\ncheckpoint_steps = 4\n"
KILLS, FLIPS = 20, 200


def outcome(home: Path) -> str:
    try:
        verify(Home(home))
    except (Invalid, UserError, OSError) as error:
        return f"fault: {error}"
    return "pass"


def kill_and_verify(folder: Path, draw: random.Random) -> Counter[str]:
    (folder / "run.toml").write_text(RUN + RULES)
    init = ["init", folder / "run.toml", "--home", folder / "0", "--address", "127.0.0.1:17500"]
    subprocess.run([*COMMAND, *init], check=True, capture_output=True)
    invites = subprocess.check_output([*COMMAND, "invite", "--home", folder / "0", "--count", "3"]).split()

    def start(peer: int) -> subprocess.Popen[bytes]:
        words = [invites[peer - 1], "--address", f"127.0.0.1:{17500 + peer}"] if peer else []
        limit = ["--disk-gb", "0.004"] if peer % 2 else []
        line = [*COMMAND, "join", "--home", folder / str(peer), *words, *limit]
        return subprocess.Popen(line, stdout=subprocess.DEVNULL)

    peers, copies = [start(peer) for peer in range(4)], []
    try:
        time.sleep(10)
        for kill in range(KILLS):
            time.sleep(draw.uniform(0, 2))
            victim = draw.randrange(4)
            peers[victim].kill()
            peers[victim].wait()
            copies.append(shutil.copytree(folder / str(victim), folder / f"killed{kill}"))
            peers[victim] = start(victim)
    finally:
        for peer in peers:
            peer.kill()
            peer.wait()
    # Afterwards, or the ledger would grow about as fast as it is checked.
    with ProcessPoolExecutor(4) as pool:
        return Counter(pool.map(outcome, copies))


def contents(home: Path) -> object:
    with closing(Store(home, readonly=True)) as store:
        return store.records(1, 1 << 30), store.get(WAL_RECORD), store.get(SNAPSHOT)


def flip_and_verify(folder: Path, draw: random.Random) -> Counter[str]:
    local = ["local", "--task", "synthetic", "--floats", "500", "--peers", "4", "--steps", "40"]
    subprocess.run([*COMMAND, *local, "--dir", folder / "local"], check=True, capture_output=True)
    home = shutil.copytree(folder / "local" / "peers" / "0", folder / "copy")
    Store(home).close()
    path, counts = home / "ledger.sqlite", Counter[str]()
    verify(Home(home))
    data, right = path.read_bytes(), contents(home)
    for offset in draw.sample(range(len(data)), FLIPS):
        path.write_bytes(data[:offset] + bytes([data[offset] ^ 1]) + data[offset + 1 :])
        passed = outcome(home) == "pass"
        counts["caught" if not passed else "unused byte" if contents(home) == right else "MISSED"] += 1
    return counts


if __name__ == "__main__":
    for trial in (kill_and_verify, flip_and_verify):
        print(trial.__name__, dict(trial(Path(sys.argv[1]), random.Random(1))), flush=True)
