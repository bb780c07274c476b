"""A real newcomer on a link that barely carries the aggregates, among peers that keep the least history.

python benchmarks/slow_newcomer.py DIR --mbit 21
"""

import argparse
import subprocess
import sys
import time
from pathlib import Path

from msgspec.structs import replace

from swarmgrad.node.events import parse_events
from swarmgrad.node.home import Home

PEERS, FLOATS, GRADIENT_SECONDS, JOIN_AT = 3, 8_000_000, 0.4, 50
SHOWN = ("downloading", "loaded", "joined", "resumed")


def scenario(mbit: float) -> str:
    """The first event restarts the founders without a disk budget."""
    return (
        "[precision]\nslice_bits = 2\n[rules]\ncheckpoint_steps = 8\n"
        f"[[peer]]\ngradient_seconds = {GRADIENT_SECONDS}\n"
        f"[[peer]]\nnumber = {PEERS}\ndownload_mbit = {mbit}\n"
        f'[[event]]\naction = "restart"\nnumbers = {list(range(PEERS))}\nstep = 3\n'
        f'[[event]]\naction = "join"\nnumber = {PEERS}\nstep = {JOIN_AT}\n'
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("dir", type=Path)
    parser.add_argument("--mbit", type=float, default=21, help="each step's aggregate is 16 Mbit")
    parser.add_argument("--steps", type=int, default=330)
    options = parser.parse_args()
    options.dir.mkdir(parents=True)
    run, links = options.dir / "run", options.dir / "links.toml"
    links.write_text(scenario(options.mbit))
    words = f"local --task synthetic --floats {FLOATS} --peers {PEERS} --steps {options.steps}"
    command = [sys.executable, "-m", "swarmgrad", *words.split(), "--dir", run, "--scenario", links]
    *founders, newcomer = (Home(run / "peers" / str(number)) for number in range(PEERS + 1))
    with subprocess.Popen(command, stdout=subprocess.DEVNULL) as launcher:
        while launcher.poll() is None and not all(home.pid_file.exists() for home in founders):
            time.sleep(0.05)
        for home in founders:
            home.save_settings(replace(home.settings(), disk_bytes=0))
    events, step = list(parse_events(newcomer.events_file.read_bytes())), 0
    for event in events:
        step = event["step"] if event["event"] == "committed" else step
        if event["event"] in SHOWN:
            fields = {key: value for key, value in event.items() if key in ("step", "pieces")}
            print(f"{event['time'] - events[0]['time']:.0f} s, at step {step}: {event['event']} {fields}")
    print("megabytes kept:", [sum(p.stat().st_size for p in h.packs.iterdir()) // 10**6 for h in founders])
    sys.exit(launcher.returncode)


if __name__ == "__main__":
    main()
