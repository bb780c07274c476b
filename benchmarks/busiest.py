"""The messages and links of the busiest peers in one calm, simulated step, with most members behind NAT.

python benchmarks/busiest.py 60 120 240
"""

import argparse
from collections import Counter
from statistics import median

from swarmgrad.lab.simulator import Host
from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.protocol import effects as fx


def measure(members: int, hidden_share: float, first_steps: int) -> str:
    hidden, read = range(round((1 - hidden_share) * members), members), Counter[int]()
    swarm = WatchedSwarm(members, hidden=hidden, delay=0.04, gradient=2, options={"floats": 64})
    for host in swarm.hosts:
        host.profile.punch_odds = 0.8

    def count(_: Host, effect: fx.Effect) -> None:
        if isinstance(effect, fx.Send):
            read.update(effect.to)

    swarm.advance(first_steps, seconds=600)
    swarm.observers.append(count)
    swarm.advance(1, seconds=600)
    links = [len(host.links) for host in swarm.hosts]
    return (
        f"{members} members: the median reads {median(read.values()):,.0f} messages and the busiest "
        f"{max(read.values()):,}; the median has {median(links):.0f} links and the busiest {max(links)}"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("members", type=int, nargs="+")
    parser.add_argument("--hidden-share", type=float, default=0.85)
    parser.add_argument("--first-steps", type=int, default=3, help="these are not counted")
    options = parser.parse_args()
    for members in options.members:
        print(measure(members, options.hidden_share, options.first_steps), flush=True)


if __name__ == "__main__":
    main()
