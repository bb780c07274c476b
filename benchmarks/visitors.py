"""What a flood from strangers costs a swarm: this starts one, and then calls at every peer with fresh keys.

python benchmarks/visitors.py --visitors 0 8 32
"""

import argparse
import asyncio
import multiprocessing
import secrets
import tempfile
import time
from pathlib import Path

import uvloop
from launching import run_swarm, synthetic

from swarmgrad.crypto.keys import Identity
from swarmgrad.node.home import Home
from swarmgrad.node.net.transport import Transport
from swarmgrad.protocol.types.blocks import encode
from swarmgrad.protocol.types.messages import Status

PEERS, FLOATS, STEPS = 4, 1_000_000, 60


class Deaf:
    def limits(self, key):
        return 2**22, 0

    def __getattr__(self, name):
        return lambda *arguments: None


async def flood(home, count):
    peers = {member.key: member.address for member in home.run().founders}
    visitors = [
        Transport(Identity(secrets.token_bytes(32)), home.run_blob().digest, Deaf()) for _ in range(count)
    ]
    junk = encode(Status("tell", 0))
    for visitor in visitors:
        visitor.want(peers)
    while True:
        for visitor in visitors:
            for key in list(peers) * 250:
                visitor.send(key, junk)
            await asyncio.sleep(0.05 / count)


def run_flood(folder, count):
    while not (started := list(folder.glob("peers/*/pid"))):
        time.sleep(0.01)
    uvloop.run(flood(Home(started[0].parent), count))


def measure(count):
    with tempfile.TemporaryDirectory() as scratch:
        folder = Path(scratch, "run")
        flooder = multiprocessing.Process(target=run_flood, args=(folder, count), daemon=True)
        if count:
            flooder.start()
        report = run_swarm(folder, *synthetic(PEERS, FLOATS, STEPS))
        if count:
            flooder.kill()
    print(f"{count} visitors: goodput {report['goodput']:.1f}, p99 step {report['p99_step_seconds']:.2f} s")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--visitors", type=int, nargs="+", default=[0, 8, 32])
    for count in parser.parse_args().visitors:
        measure(count)
