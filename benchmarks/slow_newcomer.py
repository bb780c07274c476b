"""A real newcomer on a link that barely carries the aggregates, among peers that keep the least history.

python benchmarks/slow_newcomer.py DIR --mbit 21
"""

import argparse
import sys
from pathlib import Path

from launching import events_of, home_of, local, synthetic, table, with_little_history

PEERS, FLOATS, GRADIENT_SECONDS, JOIN_AT = 3, 8_000_000, 0.4, 50
SHOWN = ("downloading", "loaded", "joined", "resumed")


def scenario(mbit: float) -> str:
    """The first event restarts the founders without a disk budget."""
    return (
        "[precision]\nslice_bits = 3\n[rules]\ncheckpoint_steps = 8\n"
        + table("peer", gradient_seconds=GRADIENT_SECONDS)
        + table("peer", number=PEERS, download_mbit=mbit)
        + table("event", action="restart", numbers=list(range(PEERS)), step=3)
        + table("event", action="join", number=PEERS, step=JOIN_AT)
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("dir", type=Path)
    parser.add_argument("--mbit", type=float, default=21, help="each step's aggregate is 16 Mbit")
    parser.add_argument("--steps", type=int, default=330)
    options = parser.parse_args()
    options.dir.mkdir(parents=True)
    run = options.dir / "run"
    command = local(run, *synthetic(PEERS, FLOATS, options.steps), scenario=scenario(options.mbit))
    *founders, newcomer = (home_of(run, number) for number in range(PEERS + 1))
    with with_little_history(command, founders, 0) as launcher:
        launcher.wait()
    events, step = events_of(newcomer), 0
    for event in events:
        step = event["step"] if event["event"] == "committed" else step
        if event["event"] in SHOWN:
            fields = {key: value for key, value in event.items() if key in ("step", "pieces")}
            print(f"{event['time'] - events[0]['time']:.0f} s, at step {step}: {event['event']} {fields}")
    print("megabytes kept:", [sum(p.stat().st_size for p in h.packs.iterdir()) // 10**6 for h in founders])
    sys.exit(launcher.returncode)


if __name__ == "__main__":
    main()
